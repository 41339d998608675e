package io.sealflow.client;

import io.sealflow.protocol.log.EventDigests;
import org.jspecify.annotations.Nullable;

/**
 * Compares retries with the digests of the saved events. A range can be compared once all of its
 * events have been repeated in order, in any number of requests.
 */
final class RetryComparison {
  private long lastSequence = Long.MAX_VALUE;
  private long rangeStart;
  private long rangeSum;

  /** Why the last compared range of the present run of retries differs, or null. */
  private @Nullable String conflict;

  /**
   * Refuses each of {@code rows} whose range differs, or cannot be compared and is adjacent to one
   * that differs.
   *
   * @param rows the retries that count as saved by their sequence numbers
   */
  void refuseConflicts(EventDigests digests, EventsRequest request, long[] rowDigests, int[] rows) {
    int undecidedIndex = 0;
    for (int index = 0; index < rows.length; index++) {
      long sequence = request.getSequence(rows[index]);
      int range = digests.findRange(sequence);
      addEvent(sequence, digests.getSequence(range - 1), rowDigests[rows[index]]);
      if (range == digests.size() || digests.getSequence(range) != sequence) {
        continue;
      }
      long expectedSum = digests.getSum(range) - digests.getSum(range - 1);
      if ((int) expectedSum == (int) rangeSum) {
        conflict = expectedSum == rangeSum ? null : describeConflict(sequence);
        refuseRows(request, rows, undecidedIndex, index + 1);
        undecidedIndex = index + 1;
      }
    }
    refuseRows(request, rows, undecidedIndex, rows.length);
  }

  private void addEvent(long sequence, long start, long digest) {
    boolean isNewRun = sequence <= lastSequence;
    conflict = isNewRun ? null : conflict;
    rangeSum = (isNewRun || start != rangeStart ? 0 : rangeSum) + digest;
    rangeStart = start;
    lastSequence = sequence;
  }

  private String describeConflict(long sequence) {
    return (int) rangeSum == 1
        ? "a different event was saved under sequence number " + sequence
        : "at least one of the events with the sequence numbers %d to %d differs from the saved one"
            .formatted(rangeStart + 1, sequence);
  }

  private void refuseRows(EventsRequest request, int[] rows, int fromIndex, int toIndex) {
    for (int index = fromIndex; conflict != null && index < toIndex; index++) {
      request.refuseRow(
          rows[index],
          ProducerException.Code.SEQUENCE_CONFLICT,
          conflict + "; a new event needs a new sequence number");
    }
  }
}
