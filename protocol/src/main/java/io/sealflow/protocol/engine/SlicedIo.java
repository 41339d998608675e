package io.sealflow.protocol.engine;

import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * The remainder of a read or write of a stream, which is done in short slices so that the event
 * loop can run other tasks between them. Nothing else may use the stream until it is complete.
 */
public interface SlicedIo {
  SlicedIo DONE = () -> true;

  /** Starts a part, and returns its remainder. */
  interface Part {
    SlicedIo start() throws IOException;
  }

  /** Starts the part for {@code item}, and returns its remainder. */
  interface ItemPart<T> {
    SlicedIo start(T item) throws IOException;
  }

  /** A part that fits one slice. */
  interface Action {
    void run() throws IOException;
  }

  /** Runs one slice; returns true when none remains, after which it must not be called. */
  boolean proceed() throws IOException;

  /**
   * Returns whether the next slice may run on another thread, because it uses only its stream and
   * objects that nothing else uses until this is complete.
   */
  default boolean isDetachable() {
    return false;
  }

  /** Returns these slices, declared as {@link #isDetachable detachable}. */
  default SlicedIo asDetachable() {
    return new SlicedIo() {
      @Override
      public boolean proceed() throws IOException {
        return SlicedIo.this.proceed();
      }

      @Override
      public boolean isDetachable() {
        return true;
      }
    };
  }

  /**
   * Returns these slices, which pass the file name to {@code listener} before they throw a {@link
   * CorruptFileException}.
   */
  default SlicedIo onCorruption(Consumer<String> listener) {
    return new SlicedIo() {
      @Override
      public boolean proceed() throws IOException {
        try {
          return SlicedIo.this.proceed();
        } catch (CorruptFileException e) {
          listener.accept(e.getFileName());
          throw e;
        }
      }

      @Override
      public boolean isDetachable() {
        return SlicedIo.this.isDetachable();
      }
    };
  }

  /** Runs all remaining slices. */
  default void complete() throws IOException {
    boolean isComplete = false;
    while (!isComplete) {
      isComplete = proceed();
    }
  }

  /** Returns these slices, followed by those of {@code next}, which starts only then. */
  default SlicedIo andThen(Part next) {
    return forEach(List.<Part>of(() -> this, next), Part::start);
  }

  /** Returns one slice that runs {@code action}. */
  static SlicedIo of(Action action) {
    return () -> {
      action.run();
      return true;
    };
  }

  /** Returns the slices of {@code count} consecutive starts of {@code part}. */
  static SlicedIo repeat(int count, Part part) {
    return forEach(Collections.nCopies(count, part), Part::start);
  }

  /** Returns the slices of each of {@code items}, which must not change until they are complete. */
  static <T> SlicedIo forEach(Iterable<T> items, ItemPart<T> part) {
    Iterator<T> remaining = items.iterator();
    return new SlicedIo() {
      private SlicedIo current = DONE;
      private boolean isCurrentComplete = true;

      @Override
      public boolean proceed() throws IOException {
        if (isCurrentComplete) {
          current = remaining.hasNext() ? part.start(remaining.next()) : DONE;
        }
        isCurrentComplete = current.proceed();
        return isCurrentComplete && !remaining.hasNext();
      }

      @Override
      public boolean isDetachable() {
        return !isCurrentComplete && current.isDetachable();
      }
    };
  }
}
