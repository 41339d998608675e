package io.sealflow.protocol.log;

import java.util.Arrays;

/**
 * Merges ascending {@link EventDigests} points by their distance from both ends, as they are added.
 * It stores only those that it keeps, so an event costs one addition (journal/cpu.md).
 */
final class DigestMerger {
  /** A merged range is at least this many times shorter than its distance from the nearer end. */
  private static final int DISTANCE_PER_LENGTH = 16;

  private static final int SPARE_CAPACITY = 32;

  private final long lastSequence;
  private long[] sequences;
  private long[] sums;
  private int count;

  // The last added point, which may not be stored yet.
  private long sequence = ProducerState.NO_SEQUENCE;
  private long sum;

  /** The first sequence number that is too far from the last stored point to join its range. */
  private long limit;

  /** Starts with {@code points}; {@code lastSequence} is the producer's latest. */
  DigestMerger(EventDigests points, long lastSequence) {
    this.lastSequence = lastSequence;
    sequences = new long[points.size() + SPARE_CAPACITY];
    sums = new long[sequences.length];
    for (int index = 0; index < points.size(); index++) {
      addPoint(points.getSequence(index), points.getSum(index));
    }
  }

  /** Returns the sequence number of the last added point. */
  long getSequence() {
    return sequence;
  }

  long getSum() {
    return sum;
  }

  /** Adds {@code eventCount} events of {@code entry} with consecutive sequence numbers. */
  void addEvents(EntryDigests entry, int firstIndex, long firstSequence, int eventCount) {
    for (int offset = 0; offset < eventCount; ) {
      addPoint(firstSequence + offset, sum + entry.sumDigests(firstIndex + offset, 1));
      offset++;
      int joinedCount = (int) Math.max(0, Math.min(limit - sequence - 1, eventCount - offset));
      sum += entry.sumDigests(firstIndex + offset, joinedCount);
      sequence += joinedCount;
      offset += joinedCount;
    }
  }

  EventDigests build() {
    storeLastPoint();
    return new EventDigests(Arrays.copyOf(sequences, count), Arrays.copyOf(sums, count));
  }

  private void addPoint(long nextSequence, long nextSum) {
    if (nextSequence >= limit) {
      storeLastPoint();
    }
    sequence = nextSequence;
    sum = nextSum;
    if (count == 0) {
      storeLastPoint();
    }
  }

  private void storeLastPoint() {
    if (sequence == (count == 0 ? ProducerState.NO_SEQUENCE : sequences[count - 1])) {
      return;
    }
    if (count == sequences.length) {
      sequences = Arrays.copyOf(sequences, 2 * count);
      sums = Arrays.copyOf(sums, 2 * count);
    }
    sequences[count] = sequence;
    sums[count++] = sum;
    limit =
        sequence
            + 1
            + Math.min(
                (sequence - sequences[0]) / DISTANCE_PER_LENGTH,
                (lastSequence - sequence) / (DISTANCE_PER_LENGTH + 1));
  }
}
