package io.sealflow.client;

import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.ProducerState;
import java.util.Arrays;

/** Collects the digests of saved events until they are appended to the log. */
final class DigestRecorder {
  private static final int INITIAL_CAPACITY = 16;

  /** Ranges are merged from this capacity on. */
  private static final int MERGE_CAPACITY = 4 * EventDigests.MAX_EXACT_COUNT;

  private long[] sequences = new long[INITIAL_CAPACITY];
  private long[] sums = new long[INITIAL_CAPACITY];
  private int count;
  private long sum;

  /** The last of the earlier sessions' events that have no digest, if there are any. */
  private long undigestedSequence = ProducerState.NO_SEQUENCE;

  DigestRecorder(ProducerState state) {
    EventDigests digests = state.digests();
    sum = digests.getSum(digests.size() - 1);
    long undigestedCount = state.lastSequence() - digests.getSequence(digests.size() - 1);
    if (undigestedCount > 0) {
      // No retry has this many events in the range, so it is never compared.
      sum += Math.min(undigestedCount, Integer.MAX_VALUE) + 1;
      undigestedSequence = state.lastSequence();
    }
  }

  /** Adds the rows {@code fromRow} to {@code toRow - 1}, whose digests are {@code rowDigests}. */
  void addEvents(EventsRequest request, long[] rowDigests, int fromRow, int toRow) {
    if (undigestedSequence != ProducerState.NO_SEQUENCE) {
      addPoint(undigestedSequence);
      undigestedSequence = ProducerState.NO_SEQUENCE;
    }
    for (int row = fromRow; row < toRow; ) {
      if (count == sequences.length) {
        makeRoom();
      }
      int addedCount = Math.min(toRow - row, sequences.length - count);
      long runningSum = sum;
      for (int index = 0; index < addedCount; index++) {
        runningSum += rowDigests[row + index];
        sequences[count + index] = request.getSequence(row + index);
        sums[count + index] = runningSum;
      }
      sum = runningSum;
      count += addedCount;
      row += addedCount;
    }
  }

  int size() {
    return count;
  }

  /** Removes and returns the first {@code maxCount} points. */
  EventDigests takePoints(int maxCount) {
    int takenCount = Math.min(count, maxCount);
    EventDigests points =
        new EventDigests(Arrays.copyOf(sequences, takenCount), Arrays.copyOf(sums, takenCount));
    count -= takenCount;
    System.arraycopy(sequences, takenCount, sequences, 0, count);
    System.arraycopy(sums, takenCount, sums, 0, count);
    return EventDigests.EMPTY.append(points);
  }

  private void addPoint(long sequence) {
    if (count == sequences.length) {
      makeRoom();
    }
    sequences[count] = sequence;
    sums[count++] = sum;
  }

  private void makeRoom() {
    if (count >= MERGE_CAPACITY) {
      count = EventDigests.mergeRanges(sequences, sums, count);
    }
    if (count > sequences.length / 4) {
      sequences = Arrays.copyOf(sequences, 2 * sequences.length);
      sums = Arrays.copyOf(sums, sequences.length);
    }
  }
}
