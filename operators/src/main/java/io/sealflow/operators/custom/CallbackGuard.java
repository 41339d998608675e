package io.sealflow.operators.custom;

import io.sealflow.api.Schema;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.guard.CallbackMonitor;
import io.sealflow.operators.guard.GuardedCode;
import io.sealflow.operators.guard.ProcessDefaults;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.engine.CallbackFilter;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.EqualRecordCounts;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Applies a {@link CallbackPolicy} to the callbacks of one custom operator. */
final class CallbackGuard implements GuardedCode {
  private static final int MAX_DESCRIPTION_LENGTH = 1000;

  private record CapturedCallback(
      CallbackPolicy getPolicy, @Nullable ProcessDefaults getDefaults, Callback callback)
      implements GuardedCode {
    @Override
    public PoisonRecord describeCallback() {
      return callback.record();
    }

    @Override
    public PoisonRecordException createFailure(String reason) {
      return new PoisonRecordException(callback, reason);
    }
  }

  private final CallbackPolicy policy;
  private final @Nullable ProcessDefaults defaults;
  private final Signature signature;
  private final Schema keySchema;
  private final Invocation invocation;
  private final RuleVersion rules;

  /** The sorted hashes of the component's records that the filter lists. */
  private final long[] listedHashes;

  private final long[] listedPrefixes;

  /** Null if the identity of a callback does not include its state. */
  private final @Nullable LongSupplier stateHash;

  /** Indexed by input. */
  private final boolean[] hasUnorderedWrites;

  private final Map<Long, EqualRecordCounts> countsByHash = new TreeMap<>();

  private final Runnable flushOutputs;
  private final boolean isDryRun;
  private CallbackMonitor monitor = CallbackMonitor.getCurrent();
  private boolean hasStopped;

  CallbackGuard(
      CallbackPolicy policy,
      @Nullable ProcessDefaults defaults,
      Signature signature,
      Schema keySchema,
      Invocation invocation,
      RuleVersion rules,
      @Nullable LongSupplier stateHash,
      Runnable flushOutputs) {
    this.flushOutputs = flushOutputs;
    this.stateHash = stateHash;
    this.rules = rules;
    this.policy = policy;
    this.defaults = defaults;
    this.signature = signature;
    this.keySchema = keySchema;
    this.invocation = invocation;
    hasUnorderedWrites = new boolean[signature.inputs().size()];
    if (rules.isAtLeast(RuleVersion.V3) && stateHash == null) {
      signature
          .getWriters()
          .forEach(input -> hasUnorderedWrites[signature.inputs().indexOf(input)] = true);
    }
    isDryRun = policy.filter().isDryRun(signature.name());
    listedHashes =
        policy.filter().getListedRecords().stream()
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
    if (listedHashes.length > 0
        && Arrays.binarySearch(
                listedPrefixes, CallbackHashes.getPrefix(CallbackHashes.hashArguments(invocation)))
            >= 0
        && Arrays.binarySearch(listedHashes, computeHash()) >= 0
        && trySkipCallback()) {
      return false;
    }
    if (isDryRun) {
      return false;
    }
    if (!monitor.isCurrent()) {
      monitor = CallbackMonitor.getCurrent();
    }
    monitor.beginCallback(this);
    return true;
  }

  private boolean trySkipCallback() {
    Callback callback = createCallback(0);
    CallbackFilter.Action action = policy.filter().selectAction(callback);
    if (action == CallbackFilter.Action.STOP) {
      hasStopped = true;
      // Runs buffer different rows. The flush makes the output at the stop the same in all of them.
      flushOutputs.run();
      throw new PoisonRecordException(callback, "has exceeded its limits before");
    }
    boolean isSkipped = action == CallbackFilter.Action.SKIP;
    countsByHash.put(callback.record().hash(), callback.counts().addRecord(isSkipped));
    return isSkipped;
  }

  /** Returns the error of a callback that has not begun, or null in a dry run. */
  @Nullable ErrorCode getSkipError() {
    return isDryRun ? null : ErrorCode.POISON_RECORD;
  }

  /** Returns whether the filter has stopped the engine, so that no callback is unfinished. */
  boolean hasStopped() {
    return hasStopped;
  }

  /** {@code begunCount} is 1 if {@link #countsByHash} includes the invocation, and otherwise 0. */
  private Callback createCallback(int begunCount) {
    PoisonRecord record = describeCallback();
    EqualRecordCounts counts = countsByHash.get(record.hash());
    return new Callback(
        record,
        getKind(),
        counts == null || Arrays.binarySearch(listedHashes, record.hash()) < 0
            ? EqualRecordCounts.ZERO
            : new EqualRecordCounts(counts.skipCount(), counts.callbackCount() - begunCount));
  }

  @Override
  public PoisonRecordException createFailure(String reason) {
    return captureCallback().createFailure(reason);
  }

  /** Returns the identity of the invocation's callback, which later invocations do not change. */
  GuardedCode captureCallback() {
    return new CapturedCallback(policy, defaults, createCallback(1));
  }

  private Callback.Kind getKind() {
    if (!rules.isAtLeast(RuleVersion.V3) || invocation.callback != Invocation.Callback.RECORD) {
      return Callback.Kind.OTHER;
    }
    return hasUnorderedWrites[invocation.input]
        ? Callback.Kind.UNORDERED_WRITE
        : Callback.Kind.RECORD;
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
  public @Nullable ProcessDefaults getDefaults() {
    return defaults;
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
    long hash = computeHash();
    return new PoisonRecord(
        signature.name(), hash, description, hash ^ CallbackHashes.hashArguments(invocation));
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
