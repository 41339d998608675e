package io.sealflow.operators.custom;

import com.sun.management.ThreadMXBean;
import io.sealflow.api.Codec;
import io.sealflow.operators.state.ScratchStore;
import io.sealflow.operators.state.StateField;
import io.sealflow.operators.state.StateLayout;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Undoes the changes that a failed callback has made inside stored objects.
 *
 * <p>Small objects are encoded before each writing callback. For a large one that would take
 * quadratic time, so its partition retains a snapshot and a log of the callbacks since, which a
 * failure replays. Callbacks are deterministic, so the result does not depend on when the snapshot
 * was taken (journal/bug-changed-object.md).
 */
final class ObjectBackup {
  /** A snapshot is replaced once its log has this fraction of its size, which bounds the heap. */
  private static final int SNAPSHOT_BYTES_PER_LOG_BYTE = 8;

  // It is also replaced once its callbacks and replays have taken this multiple of its own time,
  // plus the constant. That bounds the duration of a replay.
  private static final int REPLAY_TIME_FACTOR = 4;
  private static final long MIN_REPLAY_NANOS = 10_000_000;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** A checkpoint omits the snapshot, and restores a placeholder. */
  private static final Codec<Object> TRANSIENT_CODEC =
      new Codec<>() {
        @Override
        public void write(Object value, DataOutput output) {}

        @Override
        public Object read(DataInput input) {
          return false;
        }
      };

  /** A partition's state before the callbacks of {@code log}. */
  private static final class Snapshot {
    final @Nullable EncodedObject[] objects;
    final long generation;
    long[] words = {};
    long byteCount;

    /** That of all callbacks in {@code log}. */
    int definitionIndex;

    long remainingNanos;

    /** Null if the snapshot serves one callback, and therefore holds only the mutable objects. */
    @Nullable CallbackLog log;

    Snapshot(int objectCount, long generation) {
      objects = new EncodedObject[objectCount];
      this.generation = generation;
    }
  }

  private final StateLayout layout;
  private final Invocation invocation;
  private final ScratchStore store;
  private final EncodedObject.Encoder encoder;
  private final List<StateField> mutableFields;

  /** The objects that the undo log covers: strings and long arrays. */
  private final List<StateField> otherFields;

  private final int snapshotIndex;

  /** The snapshot for the running callback, or null if a codec has thrown {@link #codecFailure}. */
  private @Nullable Snapshot snapshot;

  private @Nullable Exception codecFailure;
  private long callbackStartNanos;

  /**
   * The thread's allocation. For small objects it is that of the last commit, which saves a call.
   */
  private long callbackStartBytes;

  /** Adds a field to the layout of {@code binding}. */
  ObjectBackup(ComponentBinding binding, ScratchStore store) {
    this.store = store;
    layout = binding.layout;
    invocation = binding.invocation;
    encoder = new EncodedObject.Encoder(store);
    List<StateField> objects =
        layout.getFields().stream()
            .filter(field -> field.kind() == StateField.Kind.OBJECT)
            .toList();
    mutableFields =
        objects.stream().filter(field -> binding.mutableObjects.get(field.index())).toList();
    otherFields = objects.stream().filter(field -> !mutableFields.contains(field)).toList();
    snapshotIndex = layout.addObject(StateField.INTERNAL_PREFIX + "backup", TRANSIENT_CODEC);
  }

  /** Precedes each writing callback. */
  void beginCallback(StateView state) {
    snapshot = findRetainedSnapshot(state);
    if (snapshot == null) {
      discardSnapshot(state);
      try {
        snapshot = takeSnapshot(state);
      } catch (IOException | RuntimeException exception) {
        // It matters only if the callback fails, or the object is still there at a checkpoint.
        codecFailure = exception;
        return;
      }
    }
    if (snapshot.log != null) {
      callbackStartNanos = System.nanoTime();
      callbackStartBytes = THREADS.getCurrentThreadAllocatedBytes();
    }
  }

  /** Follows a writing callback that has succeeded. */
  void commitCallback(StateView state) {
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - callbackStartBytes;
    callbackStartBytes += allocatedBytes;
    for (int index = 0; snapshot != null && index < mutableFields.size(); index++) {
      state.recordAllocation(mutableFields.get(index).index(), allocatedBytes);
    }
    if (snapshot != null && snapshot.log != null) {
      snapshot.log.appendCallback(invocation);
      snapshot.remainingNanos -= System.nanoTime() - callbackStartNanos;
    }
    snapshot = null;
  }

  /** Must follow a change of the component's slots outside a callback, other than their reset. */
  void discardSnapshot(StateView state) {
    state.putObject(snapshotIndex, null);
  }

  /**
   * Rebuilds the mutable objects after a writing callback has failed and its assignments have been
   * undone. {@code replayCallback} runs the bound invocation and discards its output.
   */
  void restoreObjects(StateView state, Runnable replayCallback) {
    Snapshot source = snapshot;
    if (source == null) {
      throw new IllegalStateException(
          "a failed callback cannot be undone, because a codec threw " + codecFailure,
          codecFailure);
    }
    store.recordDecoding(source.byteCount);
    decodeFields(mutableFields, source, state);
    if (source.log != null && source.log.getByteCount() > 0) {
      // The runtime changes timers and access times between callbacks, which a replay omits.
      long[] words = state.copyWords();
      List<@Nullable Object> others =
          otherFields.stream()
              .<@Nullable Object>map(field -> state.getStoredObject(field.index()))
              .toList();
      state.putWords(source.words);
      decodeFields(otherFields, source, state);
      long startNanos = System.nanoTime();
      source.log.replayCallbacks(invocation, replayCallback);
      source.remainingNanos -= System.nanoTime() - startNanos;
      state.putWords(words);
      for (int index = 0; index < others.size(); index++) {
        state.putObject(otherFields.get(index).index(), others.get(index));
      }
    }
  }

  private @Nullable Snapshot findRetainedSnapshot(StateView state) {
    if (!(state.getStoredObject(snapshotIndex) instanceof Snapshot retained)) {
      return null;
    }
    if (retained.generation != store.getGeneration()) {
      store.recordRewrite(retained.byteCount);
      return null;
    }
    return retained.log != null
            && retained.definitionIndex == invocation.definitionIndex
            && retained.log.getByteCount() < retained.byteCount / SNAPSHOT_BYTES_PER_LOG_BYTE
            && retained.remainingNanos > 0
        ? retained
        : null;
  }

  private Snapshot takeSnapshot(StateView state) throws IOException {
    store.discardIfOversized();
    long startNanos = System.nanoTime();
    Snapshot taken = new Snapshot(snapshotIndex, store.getGeneration());
    if (encodeFields(mutableFields, state, taken)) {
      encodeFields(otherFields, state, taken);
      store.recordSnapshot(taken.byteCount);
      taken.words = state.copyWords();
      taken.log = new CallbackLog();
      taken.definitionIndex = invocation.definitionIndex;
      taken.remainingNanos =
          MIN_REPLAY_NANOS + REPLAY_TIME_FACTOR * (System.nanoTime() - startNanos);
      state.putObject(snapshotIndex, taken);
    }
    return taken;
  }

  /** Returns whether one of the objects is large. */
  private boolean encodeFields(List<StateField> fields, StateView state, Snapshot target)
      throws IOException {
    boolean hasLargeObject = false;
    for (StateField field : fields) {
      Object value = state.getStoredObject(field.index());
      if (value != null) {
        EncodedObject encoded = encoder.encodeObject(layout.getCodec(field), value);
        target.objects[field.index()] = encoded;
        target.byteCount += encoded.byteCount();
        state.recordEncodedSize(field.index(), encoded.byteCount());
        hasLargeObject |= encoded.isLarge();
      }
    }
    return hasLargeObject;
  }

  private void decodeFields(List<StateField> fields, Snapshot source, StateView state) {
    for (StateField field : fields) {
      // The heap need not hold both copies.
      state.putObject(field.index(), null);
      EncodedObject encoded = source.objects[field.index()];
      try {
        if (encoded != null) {
          state.putObject(field.index(), encoded.decodeObject(layout.getCodec(field)));
          state.recordEncodedSize(field.index(), encoded.byteCount());
        }
      } catch (IOException | UncheckedIOException exception) {
        throw new IllegalStateException(
            "the codec of %s cannot read what it wrote: %s".formatted(field.name(), exception),
            exception);
      }
    }
  }
}
