package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.PoisonRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How an engine treats the callbacks of custom components.
 *
 * @param timeout for one callback; null to limit neither its time nor its memory
 * @param onUninterruptible called on another thread if a callback cannot be aborted, in which case
 *     the engine's thread may never return
 * @param clock the monotonic nanoseconds by which a slice of slow callbacks ends
 */
public record CallbackPolicy(
    @Nullable Duration timeout,
    CallbackFilter filter,
    Consumer<PoisonRecordException> onUninterruptible,
    LongSupplier clock) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);

  /** For tests in process, which may run under a debugger. */
  public static final CallbackPolicy UNLIMITED =
      new CallbackPolicy(null, List.of(), null, unused -> {});

  /** Creates a policy whose slices do not end by time, for an engine with a thread of its own. */
  public CallbackPolicy(
      @Nullable Duration timeout,
      CallbackFilter filter,
      Consumer<PoisonRecordException> onUninterruptible) {
    this(timeout, filter, onUninterruptible, () -> 0);
  }

  /** Creates a policy with the filter {@link CallbackFilter#of}. */
  public CallbackPolicy(
      @Nullable Duration timeout,
      List<PoisonRecord> skippedRecords,
      @Nullable PoisonRecord knownRecord,
      Consumer<PoisonRecordException> onUninterruptible) {
    this(timeout, CallbackFilter.of(skippedRecords, knownRecord), onUninterruptible);
  }

  public CallbackPolicy withClock(LongSupplier newClock) {
    return new CallbackPolicy(timeout, filter, onUninterruptible, newClock);
  }
}
