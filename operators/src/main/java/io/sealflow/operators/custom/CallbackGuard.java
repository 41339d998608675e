package io.sealflow.operators.custom;

import io.sealflow.api.Schema;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.guard.CallbackMonitor;
import io.sealflow.operators.guard.GuardedCode;
import io.sealflow.protocol.engine.CallbackPolicy;
import io.sealflow.protocol.engine.PoisonRecordException;
import io.sealflow.protocol.id.PoisonRecord;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies a {@link CallbackPolicy} to the callbacks of one custom operator. */
final class CallbackGuard implements GuardedCode {
  private static final int MAX_DESCRIPTION_LENGTH = 1000;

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

  private final Map<Long, Integer> skipCounts = new TreeMap<>();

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
    listedHashes =
        Stream.concat(policy.skippedRecords().stream(), Stream.ofNullable(policy.knownRecord()))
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
        && Arrays.binarySearch(listedHashes, computeHash()) >= 0) {
      if (trySkipCallback()) {
        return false;
      }
      PoisonRecord known = policy.knownRecord();
      if (known != null && known.equals(describeCallback())) {
        throw new PoisonRecordException(known, "has exceeded its limits before");
      }
    }
    if (!monitor.isCurrent()) {
      monitor = CallbackMonitor.getCurrent();
    }
    monitor.beginCallback(this);
    return true;
  }

  /**
   * Replicas that apply writes in different orders cannot tell equal records apart. The result
   * depends only on their number, so each decision skips one: the next that a replica gets.
   */
  private boolean trySkipCallback() {
    long hash = computeHash();
    long decisionCount =
        policy.skippedRecords().stream()
            .filter(record -> record.hash() == hash && record.component().equals(signature.name()))
            .count();
    if (decisionCount <= skipCounts.getOrDefault(hash, 0)) {
      return false;
    }
    if (isUnorderedWrite()) {
      skipCounts.merge(hash, 1, Integer::sum);
    }
    return true;
  }

  private boolean isUnorderedWrite() {
    String input = signature.inputs().get(invocation.input).name();
    return rules.isAtLeast(RuleVersion.V3)
        && stateHash == null
        && invocation.callback == Invocation.Callback.RECORD
        && signature.paths().stream()
            .anyMatch(path -> path.from().equals(input) && path.label().isWriting());
  }

  Map<Long, Integer> getSkipCounts() {
    return skipCounts;
  }

  /** See {@link CallbackMonitor#endCallback}. */
  void endCallback(@Nullable Throwable failure) {
    monitor.endCallback(failure);
  }

  /**
   * Repeats a callback that has succeeded, in order to undo {@code failedCallback}. An exceeded
   * limit is attributed to the latter, because the output of the former may be committed.
   */
  void replayCallback(PoisonRecord failedCallback, Runnable callback) {
    record Replay(CallbackPolicy getPolicy, PoisonRecord describeCallback) implements GuardedCode {
      @Override
      public boolean reportsResourceErrors() {
        return false;
      }
    }
    monitor.beginCallback(new Replay(policy, failedCallback));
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
