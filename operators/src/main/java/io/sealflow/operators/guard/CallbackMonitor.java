package io.sealflow.operators.guard;

import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shows the {@link Watchdog} which callback a thread is running, and receives its abort. A callback
 * costs two stores, a fence and two loads; it reads no clock.
 */
public final class CallbackMonitor {
  private static final ThreadLocal<CallbackMonitor> MONITORS =
      ThreadLocal.withInitial(() -> Watchdog.addMonitor(new CallbackMonitor()));
  private static final VarHandle SEQUENCE = findSequenceHandle();
  private static final long POLL_INTERVAL_NANOS = 20_000;

  /** Unwinds the stack of an aborted callback. */
  private static final class AbortError extends Error {
    private static final long serialVersionUID = 1;
  }

  private record Abort(long sequence, String reason) {}

  /**
   * A class whose initializer was aborted stays unusable in this process, although it may work on
   * other replicas.
   */
  private static volatile boolean hasAbortedInitializer;

  final Thread thread = Thread.currentThread();

  /** Odd while a callback runs. Its release store publishes {@link #code} and the invocation. */
  private long sequence;

  private @Nullable GuardedCode code;
  private volatile @Nullable Abort abort;

  private CallbackMonitor() {}

  /** Returns the monitor of the calling thread. */
  public static CallbackMonitor getCurrent() {
    return MONITORS.get();
  }

  /**
   * Runs rarely used component code, such as {@code configure}, under the limits of {@code policy}.
   *
   * @throws PoisonRecordException if it exceeds them
   */
  public static <T> T callGuarded(
      CallbackPolicy policy,
      @Nullable ProcessDefaults defaults,
      String component,
      String description,
      Supplier<T> action) {
    record NamedCode(
        CallbackPolicy getPolicy,
        @Nullable ProcessDefaults getDefaults,
        PoisonRecord describeCallback)
        implements GuardedCode {}
    CallbackMonitor monitor = getCurrent();
    if (isInCallback(monitor.sequence)) {
      return action.get();
    }
    monitor.beginCallback(
        new NamedCode(policy, defaults, new PoisonRecord(component, 0, description)));
    T result;
    try {
      result = action.get();
    } catch (Throwable failure) {
      monitor.endCallback(failure);
      throw failure;
    }
    monitor.endCallback(null);
    return result;
  }

  /** See {@link #callGuarded}. */
  public static void runGuarded(
      CallbackPolicy policy,
      @Nullable ProcessDefaults defaults,
      String component,
      String description,
      Runnable action) {
    callGuarded(
        policy,
        defaults,
        component,
        description,
        () -> {
          action.run();
          return true;
        });
  }

  public boolean isCurrent() {
    return thread.equals(Thread.currentThread());
  }

  @SuppressWarnings("ReferenceEquality") // It only saves the write barrier.
  public void beginCallback(GuardedCode source) {
    if (code != source) {
      code = source;
    }
    // Either this thread sees a change of the defaults, or the changing thread sees this callback.
    SEQUENCE.setVolatile(this, sequence + 1);
    ProcessDefaults defaults = source.getDefaults();
    if (defaults != null && !defaults.isInstalled()) {
      SEQUENCE.setVolatile(this, sequence + 1);
      defaults.install(() -> SEQUENCE.setVolatile(this, sequence + 1));
    }
  }

  /** Returns once the present callback, if it needs particular defaults, has ended. */
  void waitUntilDefaultsAreUnused() {
    long observed = (long) SEQUENCE.getVolatile(this);
    GuardedCode source = code;
    if (isInCallback(observed) && Objects.requireNonNull(source).getDefaults() != null) {
      waitUntilCallbackEnds(observed);
    }
  }

  private void waitUntilCallbackEnds(long callbackSequence) {
    while (getSequence() == callbackSequence && thread.isAlive()) {
      LockSupport.parkNanos(POLL_INTERVAL_NANOS);
    }
  }

  /**
   * Returns whether the heap is full of objects that no callback holds. Unless the calling thread
   * is in one, it first waits for the running callbacks that have a timeout.
   */
  static boolean isHeapExhausted() {
    if (!isInCallback(getCurrent().sequence)) {
      Watchdog.getMonitors().forEach(CallbackMonitor::waitUntilLimitedCallbackEnds);
    }
    return HeapUsage.isNearlyFull();
  }

  private void waitUntilLimitedCallbackEnds() {
    long observed = getSequence();
    if (isInCallback(observed) && Objects.requireNonNull(code).getPolicy().timeout() != null) {
      waitUntilCallbackEnds(observed);
    }
  }

  /**
   * Ends a callback that has returned, or has thrown {@code failure}.
   *
   * @throws PoisonRecordException if it was aborted, even if the component caught the abort
   * @throws OutOfMemoryError if the heap is full for another reason than this callback
   */
  public void endCallback(@Nullable Throwable failure) {
    SEQUENCE.setRelease(this, sequence + 1);
    if (abort != null || failure != null) {
      checkOutcome(failure);
    }
  }

  /** Runs {@code work} without limits, after which those of the running callback start again. */
  <T> T callBetweenCallbacks(Supplier<T> work) {
    GuardedCode source = Objects.requireNonNull(code);
    SEQUENCE.setRelease(this, sequence + 1);
    String reason = takeAbortReason();
    if (reason != null) {
      beginCallback(source);
      throw abortOwnCallback(reason);
    }
    try {
      return work.get();
    } finally {
      beginCallback(source);
    }
  }

  /** Aborts the callback of the calling thread, and returns the error that unwinds it. */
  Error abortOwnCallback(String reason) {
    abortCallback(sequence, reason);
    return new AbortError();
  }

  /** Only the monitored thread may call this. */
  boolean isInCallback() {
    return isInCallback(sequence);
  }

  static boolean isInCallback(long sequence) {
    return (sequence & 1) == 1;
  }

  long getSequence() {
    return (long) SEQUENCE.getAcquire(this);
  }

  @Nullable GuardedCode getCode() {
    return code;
  }

  /** Makes the callback {@code abortedSequence} fail, unless it has ended. */
  void abortCallback(long abortedSequence, String reason) {
    abort = new Abort(abortedSequence, reason);
  }

  /**
   * Wakes a callback that was aborted a tick ago. Its end therefore sees the abort, takes the lock
   * and clears the interrupt, which would otherwise close the next file that the thread uses.
   */
  synchronized void interruptCallback(long abortedSequence) {
    if (getSequence() == abortedSequence) {
      thread.interrupt();
    }
  }

  void throwIfAborted() {
    Abort current = abort;
    if (current != null && current.sequence == sequence) {
      if (StackWalker.getInstance()
          .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("<clinit>")))) {
        hasAbortedInitializer = true;
      }
      throw new AbortError();
    }
  }

  private void checkOutcome(@Nullable Throwable failure) {
    GuardedCode source = Objects.requireNonNull(code);
    String reason = takeAbortReason();
    if (reason == null && failure instanceof OutOfMemoryError error) {
      if (source.getPolicy().timeout() == null || isHeapExhausted()) {
        throw error;
      }
      reason = "ran out of memory";
    } else if (reason == null && failure instanceof NoClassDefFoundError && hasAbortedInitializer) {
      reason = "needs a class whose initialization was aborted";
    } else if (reason == null && !source.reportsResourceErrors()) {
      reason = findResourceError(failure);
    }
    if (reason != null) {
      throw source.createFailure(reason);
    }
  }

  /** The depth at which a stack overflows depends on which methods this process has compiled. */
  private static @Nullable String findResourceError(@Nullable Throwable failure) {
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    for (Throwable cause = failure; cause != null && visited.add(cause); cause = cause.getCause()) {
      if (cause instanceof StackOverflowError) {
        return "overflowed the stack";
      }
      if (cause instanceof OutOfMemoryError) {
        return "ran out of memory";
      }
    }
    return null;
  }

  private @Nullable String takeAbortReason() {
    Abort current = abort;
    if (current == null) {
      return null;
    }
    synchronized (this) {
      abort = null;
      if (current.sequence != sequence - 1) {
        return null;
      }
      Thread.interrupted();
      return current.reason;
    }
  }

  private static VarHandle findSequenceHandle() {
    try {
      return MethodHandles.lookup().findVarHandle(CallbackMonitor.class, "sequence", long.class);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("the field sequence is missing", exception);
    }
  }
}
