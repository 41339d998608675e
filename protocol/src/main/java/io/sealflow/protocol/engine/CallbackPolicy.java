package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.PoisonRecord;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How an engine treats the callbacks of custom components.
 *
 * @param timeout for one callback; null to limit neither its time nor its memory
 * @param skippedRecords go to the sink {@code errors} without a callback
 * @param deferredRecords are not folded, but wait in the snapshot for a corrected jar
 * @param knownRecord causes a {@link PoisonRecordException} at once, without a callback
 * @param isKnownRecordDue whether {@code knownRecord} applies to the current input
 * @param occurrences select the equal unordered write to which a skip or {@code knownRecord}
 *     applies; by default the next one. An uncounted {@code knownRecord} gets its callbacks.
 * @param skipLimit for one of {@code skippedRecords} that is no unordered write, how many equal
 *     records are skipped up to the current input, or {@link #ALL_RECORDS}
 * @param onValueIdentifiedRecord called before each record for which {@link
 *     PoisonRecordException#isValueIdentified} would be true
 * @param onUninterruptible called on another thread if a callback cannot be aborted, in which case
 *     the engine's thread may never return
 */
public record CallbackPolicy(
    @Nullable Duration timeout,
    List<PoisonRecord> skippedRecords,
    List<PoisonRecord> deferredRecords,
    @Nullable PoisonRecord knownRecord,
    BooleanSupplier isKnownRecordDue,
    List<RecordOccurrence> occurrences,
    ToIntFunction<PoisonRecord> skipLimit,
    Runnable onValueIdentifiedRecord,
    Consumer<PoisonRecordException> onUninterruptible) {
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(5);
  public static final int ALL_RECORDS = Integer.MAX_VALUE;

  /** For tests in process, which may run under a debugger. */
  public static final CallbackPolicy UNLIMITED =
      new CallbackPolicy(null, List.of(), null, unused -> {});

  /** Creates a policy that defers no record. */
  public CallbackPolicy(
      @Nullable Duration timeout,
      List<PoisonRecord> skippedRecords,
      @Nullable PoisonRecord knownRecord,
      Consumer<PoisonRecordException> onUninterruptible) {
    this(
        timeout,
        skippedRecords,
        List.of(),
        knownRecord,
        () -> true,
        List.of(),
        unused -> ALL_RECORDS,
        () -> {},
        onUninterruptible);
  }
}
