package io.sealflow.client;

import io.sealflow.client.ProducerException.Code;
import io.sealflow.protocol.log.EventDigests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares ascending retries with the digest of one range of saved events. That needs all events of
 * the range, in any number of requests, so the outcomes of its rows are pending until the last one.
 */
final class RetryComparison {
  private static final int MAX_DESCRIBED_COUNT = 8192;

  /**
   * A retry that is not known to have been refused.
   *
   * @param lateMessage the message of a forgotten WINDOW_SEALED that it may have got, or null
   * @param knownOutcome null unless a format has changed, so that an equal retry may have other
   *     values
   */
  record Retry(
      EventsRequest request,
      int row,
      @Nullable String lateMessage,
      EarlierDefinition.@Nullable Outcome knownOutcome) {
    long getSequence() {
      return request.getSequence(row);
    }

    boolean isPredictedLate() {
      return lateMessage != null
          && request.predictedLateRows != null
          && request.predictedLateRows.get(row);
    }
  }

  /** Consecutive retries of one request, from {@code first} on, with equal late messages. */
  private static final class Run {
    final Retry first;
    int rowCount = 1;

    Run(Retry first) {
      this.first = first;
    }

    Retry getRetry(int index) {
      return new Retry(first.request, first.row + index, first.lateMessage, first.knownOutcome);
    }
  }

  private final long firstSequence;
  private final long lastSequence;
  private final long expectedSum;
  private final boolean isInputImmutable;
  private final List<Run> pendingRuns = new ArrayList<>();
  private long nextSequence;
  private boolean isAbandoned;
  private boolean hasOtherFormats;

  /** Whether a retry so far counts as saved only after a comparison. */
  private boolean needsComparison;

  /** The sums of the retries' digests, for each alternative of {@link #addRetry}. */
  private long[] sums = new long[1];

  /** The sum of the retries that cannot have been late. */
  private long timelySum;

  /** The sum of the retries that the caller does not predict to have been late. */
  private long predictedSum;

  /** Starts the comparison of the range that contains {@code sequence}. */
  RetryComparison(EventDigests digests, long sequence, boolean isInputImmutable) {
    this.isInputImmutable = isInputImmutable;
    int range = digests.findRange(sequence);
    boolean hasDigest = range < digests.size();
    firstSequence = digests.getSequence(range - 1) + 1;
    lastSequence = hasDigest ? digests.getSequence(range) : Long.MAX_VALUE;
    expectedSum = hasDigest ? digests.getSum(range) - digests.getSum(range - 1) : 0;
    nextSequence = sequence;
  }

  boolean canContinueAt(long sequence) {
    return sequence >= nextSequence && sequence <= lastSequence;
  }

  long getExpectedSum() {
    return expectedSum;
  }

  /** Notes that the next retry may be unchanged even if its values differ from the saved ones. */
  void allowOtherValues() {
    hasOtherFormats = true;
  }

  /**
   * Adds the next retry.
   *
   * @param digests its digest, followed by those that it would have had without fields that the
   *     saved digest may not cover
   */
  void addRetry(Retry retry, long[] digests) {
    long sequence = retry.getSequence();
    nextSequence = sequence + 1;
    if (getEventCount(expectedSum) == 1 && sequence != lastSequence && !retry.isPredictedLate()) {
      refuseAsUnknown(retry, "its refusal or gap is no longer remembered");
      return;
    }
    addDigests(digests);
    hasOtherFormats |= retry.knownOutcome != null;
    needsComparison |= !isInputImmutable || retry.knownOutcome == EarlierDefinition.Outcome.UNKNOWN;
    timelySum += retry.lateMessage == null ? digests[0] : 0;
    predictedSum += retry.isPredictedLate() ? 0 : digests[0];
    addPending(retry);
    if (sequence == lastSequence) {
      resolvePending(compareSums());
    }
  }

  /** Keeps outcomes pending only if later requests can still complete the range. */
  void finishRequest() {
    long maxCount = getEventCount(sums[0]) + (lastSequence - nextSequence + 1);
    if (isAbandoned || !needsComparison || !hasDigest() || maxCount < getEventCount(expectedSum)) {
      abandonPending();
    }
  }

  /** Resolves the pending retries without a comparison. */
  void abandonPending() {
    isAbandoned = true;
    resolvePending(this::resolveUncompared);
  }

  private void addDigests(long[] digests) {
    int knownCount = sums.length;
    if (digests.length > knownCount) {
      sums = Arrays.copyOf(sums, digests.length);
      Arrays.fill(sums, knownCount, sums.length, sums[0]);
    }
    for (int index = 0; index < sums.length; index++) {
      sums[index] += digests[index < digests.length ? index : 0];
    }
  }

  /** Returns what gives each retry of the whole range its outcome. */
  private Consumer<Retry> compareSums() {
    if (sums[0] == expectedSum) {
      return equal -> {};
    }
    if (timelySum == expectedSum) {
      return RetryComparison::refuseIfLate;
    }
    if (predictedSum == expectedSum) {
      return RetryComparison::refuseIfPredictedLate;
    }
    long count = getEventCount(expectedSum);
    boolean isDifferent =
        !hasOtherFormats
            && count == getEventCount(sums[0])
            && (count == 1 || timelySum == sums[0])
            && Arrays.stream(sums).noneMatch(sum -> sum == expectedSum);
    return isDifferent ? this::refuseAsDifferent : this::resolveUncompared;
  }

  private void resolvePending(Consumer<Retry> resolver) {
    for (Run run : pendingRuns) {
      run.first.request.deferredOutcomes.add(
          () -> IntStream.range(0, run.rowCount).mapToObj(run::getRetry).forEach(resolver));
      run.first.request.pendingRunCount--;
    }
    pendingRuns.clear();
  }

  private void addPending(Retry retry) {
    // A message for each row of a long range would take more memory than the rows.
    Retry pending =
        retry.lateMessage != null && hasDigest() && getEventCount(expectedSum) > MAX_DESCRIBED_COUNT
            ? new Retry(
                retry.request,
                retry.row,
                "its window was sealed when it was first sent",
                retry.knownOutcome)
            : retry;
    Run last = pendingRuns.isEmpty() ? null : pendingRuns.get(pendingRuns.size() - 1);
    if (last != null && last.getRetry(last.rowCount).equals(pending)) {
      last.rowCount++;
    } else {
      pendingRuns.add(new Run(pending));
      retry.request.pendingRunCount++;
    }
  }

  private static void refuseIfLate(Retry retry) {
    if (retry.lateMessage != null) {
      retry.request.refuseRow(retry.row, Code.WINDOW_SEALED, retry.lateMessage);
    }
  }

  private static void refuseIfPredictedLate(Retry retry) {
    if (retry.isPredictedLate()) {
      refuseIfLate(retry);
    }
  }

  private void refuseAsDifferent(Retry retry) {
    boolean isSingle = getEventCount(expectedSum) == 1;
    retry.request.refusals.add(
        new SendResult.Refusal(
            retry.row,
            retry.getSequence(),
            isSingle ? Code.SEQUENCE_CONFLICT : Code.OUTCOME_UNKNOWN,
            isSingle
                ? "a different event was saved under sequence number "
                    + lastSequence
                    + "; a new event needs a new sequence number"
                : "at least one of the events "
                    + describeRange()
                    + " differs from the saved one, and repeating them cannot tell which",
            true));
  }

  private void resolveUncompared(Retry retry) {
    if (retry.lateMessage != null) {
      refuseAsUnknown(retry, "it is no longer known whether it was saved or late");
    } else if (retry.knownOutcome == EarlierDefinition.Outcome.UNKNOWN) {
      refuseAsUnknown(retry, "the source has changed how it parses a field since");
    } else if (!isInputImmutable) {
      refuseAsUnknown(
          retry,
          hasDigest()
              ? "only all saved events "
                  + describeRange()
                  + " together, with the fields that they had, can be compared"
              : "no checksum of it is stored");
    }
  }

  private static void refuseAsUnknown(Retry retry, String reason) {
    retry.request.refuseRow(
        retry.row,
        Code.OUTCOME_UNKNOWN,
        "sequence number "
            + retry.getSequence()
            + " has been used, and "
            + reason
            + "; repeating only this request cannot resolve that");
  }

  private String describeRange() {
    return "with the sequence numbers " + firstSequence + " to " + lastSequence;
  }

  private boolean hasDigest() {
    return expectedSum != 0 && getEventCount(expectedSum) <= lastSequence - firstSequence + 1;
  }

  static long getEventCount(long sum) {
    return Integer.toUnsignedLong((int) sum);
  }
}
