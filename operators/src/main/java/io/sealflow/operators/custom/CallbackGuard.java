package io.sealflow.operators.custom;

import io.sealflow.api.Schema;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.guard.CallbackMonitor;
import io.sealflow.operators.guard.GuardedCode;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.engine.RecordOccurrence;
import io.sealflow.protocol.id.PoisonRecord;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a {@link CallbackPolicy} to the callbacks of one custom operator. */
final class CallbackGuard implements GuardedCode {
  private static final int MAX_DESCRIPTION_LENGTH = 1000;

  private record CapturedCallback(
      CallbackPolicy getPolicy,
      PoisonRecord describeCallback,
      @Nullable RecordOccurrence occurrence,
      boolean isValueIdentified)
      implements GuardedCode {
    @Override
    public PoisonRecordException createFailure(String reason) {
      return new PoisonRecordException(describeCallback, occurrence, isValueIdentified, reason);
    }
  }

  private final CallbackPolicy policy;
  private final Signature signature;
  private final Schema keySchema;
  private final Invocation invocation;
  private final RuleVersion rules;

  /** The sorted hashes of the component's skipped and known records. */
  private final long[] listedHashes;

  private final long[] listedPrefixes;

  /** Null if the identity of a callback does not include its state. */
  private final @Nullable LongSupplier stateHash;

  /** Indexed by input. */
  private final boolean[] hasUnorderedWrites;

  private final Map<Long, EqualRecordCounts> countsByHash = new TreeMap<>();

  private CallbackMonitor monitor = CallbackMonitor.getCurrent();

  CallbackGuard(
      CallbackPolicy policy,
      Signature signature,
      Schema keySchema,
      Invocation invocation,
      RuleVersion rules,
      @Nullable LongSupplier stateHash) {
    this.stateHash = stateHash;
    this.rules = rules;
    this.policy = policy;
    this.signature = signature;
    this.keySchema = keySchema;
    this.invocation = invocation;
    hasUnorderedWrites = new boolean[signature.inputs().size()];
    if (rules.isAtLeast(RuleVersion.V3) && stateHash == null) {
      signature
          .getWriters()
          .forEach(input -> hasUnorderedWrites[signature.inputs().indexOf(input)] = true);
    }
    listedHashes =
        Stream.of(
                policy.skippedRecords().stream(),
                Stream.ofNullable(policy.knownRecord()),
                policy.occurrences().stream().map(RecordOccurrence::record))
            .flatMap(records -> records)
            .filter(record -> record.component().equals(signature.name()))
            .mapToLong(PoisonRecord::hash)
            .sorted()
            .toArray();
    listedPrefixes = Arrays.stream(listedHashes).map(CallbackHashes::getPrefix).toArray();
  }

  /**
   * Begins the invocation's callback, or returns false if it is to be skipped.
   *
   * @throws PoisonRecordException if it is known to exceed the limits
   */
  boolean beginCallback() {
    if (isValueIdentified()) {
      policy.onValueIdentifiedRecord().run();
    }
    if (listedHashes.length > 0
        && Arrays.binarySearch(
                listedPrefixes, CallbackHashes.getPrefix(CallbackHashes.hashArguments(invocation)))
            >= 0
        && Arrays.binarySearch(listedHashes, computeHash()) >= 0
        && trySkipCallback()) {
      return false;
    }
    if (!monitor.isCurrent()) {
      monitor = CallbackMonitor.getCurrent();
    }
    monitor.beginCallback(this);
    return true;
  }

  /**
   * Replicas that apply writes in different orders cannot agree on one of several equal records.
   * The result depends only on their number, so each decision skips one, which the replica selects.
   */
  private boolean trySkipCallback() {
    long hash = computeHash();
    EqualRecordCounts counts = countsByHash.getOrDefault(hash, EqualRecordCounts.ZERO);
    long selectedCount =
        policy.occurrences().stream()
            .filter(
                each ->
                    matchesRecord(each.record(), hash) && each.skipCount() == counts.skipCount())
            .mapToLong(RecordOccurrence::callbackCount)
            .findFirst()
            .orElse(counts.callbackCount());
    int skipLimit = getSkipLimit(hash);
    boolean isSkipped = skipLimit > counts.skipCount() && counts.callbackCount() >= selectedCount;
    PoisonRecord known = policy.knownRecord();
    if (!isSkipped
        && counts.callbackCount() == selectedCount
        && known != null
        && policy.isKnownRecordDue().getAsBoolean()
        && known.equals(describeCallback())) {
      throw new PoisonRecordException(
          known, null, isValueIdentified(), "has exceeded its limits before");
    }
    if (isUnorderedWrite() || (isSkipped && skipLimit != CallbackPolicy.ALL_RECORDS)) {
      countsByHash.put(hash, counts.addRecord(isSkipped));
    }
    return isSkipped;
  }

  private int getSkipLimit(long hash) {
    List<PoisonRecord> skipped =
        policy.skippedRecords().stream().filter(record -> matchesRecord(record, hash)).toList();
    return skipped.isEmpty() || isUnorderedWrite()
        ? skipped.size()
        : policy.skipLimit().applyAsInt(skipped.getFirst());
  }

  private boolean matchesRecord(PoisonRecord record, long hash) {
    return record.hash() == hash && record.component().equals(signature.name());
  }

  /** Returns that of the callback that has begun last, or null unless it is an unordered write. */
  private @Nullable RecordOccurrence findOccurrence(PoisonRecord record) {
    if (!isUnorderedWrite()) {
      return null;
    }
    EqualRecordCounts counts = countsByHash.get(record.hash());
    return counts == null || Arrays.binarySearch(listedHashes, record.hash()) < 0
        ? RecordOccurrence.ofUncounted(record)
        : new RecordOccurrence(record, counts.skipCount(), counts.callbackCount() - 1);
  }

  @Override
  public PoisonRecordException createFailure(String reason) {
    return captureCallback().createFailure(reason);
  }

  /** Returns the identity of the invocation's callback, which later invocations do not change. */
  GuardedCode captureCallback() {
    PoisonRecord record = describeCallback();
    return new CapturedCallback(policy, record, findOccurrence(record), isValueIdentified());
  }

  private boolean isUnorderedWrite() {
    return invocation.callback == Invocation.Callback.RECORD
        && hasUnorderedWrites[invocation.input];
  }

  private boolean isValueIdentified() {
    return rules.isAtLeast(RuleVersion.V3)
        && invocation.callback == Invocation.Callback.RECORD
        && !hasUnorderedWrites[invocation.input];
  }

  Map<Long, EqualRecordCounts> getEqualRecordCounts() {
    return countsByHash;
  }

  /** See {@link CallbackMonitor#endCallback}. */
  void endCallback(@Nullable Throwable failure) {
    monitor.endCallback(failure);
  }

  /**
   * Repeats a callback that has succeeded, in order to undo {@code failedCallback}. An exceeded
   * limit is attributed to the latter, because the output of the former may be committed.
   */
  void replayCallback(GuardedCode failedCallback, Runnable callback) {
    monitor.beginCallback(failedCallback);
    try {
      callback.run();
    } catch (Throwable failure) {
      monitor.endCallback(failure);
      throw new IllegalStateException(
          "component '%s' is not deterministic, or its codec loses state: a callback that had succeeded threw %s when it was repeated"
              .formatted(signature.name(), failure),
          failure);
    }
    monitor.endCallback(null);
  }

  @Override
  public CallbackPolicy getPolicy() {
    return policy;
  }

  @Override
  public boolean reportsResourceErrors() {
    return !rules.isAtLeast(RuleVersion.V3);
  }

  @Override
  public PoisonRecord describeCallback() {
    Signature.Input input = signature.inputs().get(invocation.input);
    String description =
        switch (invocation.callback) {
          case RECORD -> "the record of input '" + input.name() + "' " + formatRow(input.schema());
          case TIMER ->
              "the timer at %s of partition %s"
                  .formatted(Instant.ofEpochMilli(invocation.timeMillis), formatRow(keySchema));
          case CLOSE, NONE -> "the close of partition " + formatRow(keySchema);
        };
    if (description.codePointCount(0, description.length()) > MAX_DESCRIPTION_LENGTH) {
      description =
          description.substring(0, description.offsetByCodePoints(0, MAX_DESCRIPTION_LENGTH))
              + "...";
    }
    return new PoisonRecord(signature.name(), computeHash(), description);
  }

  private String formatRow(Schema schema) {
    return ErrorReporter.formatRow(schema, getView().getRows(), invocation.row);
  }

  private ValuesView getView() {
    return invocation.callback == Invocation.Callback.RECORD ? invocation.record : invocation.key;
  }

  private long computeHash() {
    return CallbackHashes.addState(
        CallbackHashes.hashArguments(invocation), stateHash == null ? 0 : stateHash.getAsLong());
  }
}
