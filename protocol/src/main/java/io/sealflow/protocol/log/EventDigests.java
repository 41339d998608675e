package io.sealflow.protocol.log;

import java.util.Arrays;

/**
 * Checksums of a producer's saved events, by which a retry is told from another event under a used
 * sequence number.
 *
 * <p>Each point holds the sum of the digests of all events up to its sequence number, so two
 * adjacent points give the digest of the range between them, and removing a point merges two
 * ranges. The first and the latest events have a range each, and ranges grow with their distance
 * from both ends.
 *
 * @param sequences ascending
 * @param sums the high half is the sum of the events' hashes, and the low half counts the events
 */
public record EventDigests(long[] sequences, long[] sums) {
  public static final EventDigests EMPTY = new EventDigests(new long[0], new long[0]);

  /** Up to this many points are all kept. The metadata holds them for each closed log. */
  public static final int MAX_EXACT_COUNT = 1024;

  /** A merged range is at least this many times shorter than its distance from the nearer end. */
  private static final int DISTANCE_PER_LENGTH = 16;

  /** The first points, which a producer that numbers from the start again hits. */
  public static final int LEADING_COUNT = 16;

  public EventDigests {
    if (sequences.length != sums.length) {
      throw new IllegalArgumentException(
          sequences.length + " sequence numbers do not match " + sums.length + " sums");
    }
  }

  public int size() {
    return sequences.length;
  }

  /** Returns the sequence number of the point {@code index}; for -1, one below every number. */
  public long getSequence(int index) {
    return index < 0 ? ProducerState.NO_SEQUENCE : sequences[index];
  }

  /** Returns the sum of the point {@code index}; for -1, zero. */
  public long getSum(int index) {
    return index < 0 ? 0 : sums[index];
  }

  /** Returns the index of the point that ends the range of {@code sequence}, or {@link #size}. */
  public int findRange(long sequence) {
    int index = Arrays.binarySearch(sequences, sequence);
    return index < 0 ? -index - 1 : index;
  }

  /** Returns these points followed by {@code later}, with ranges merged if they are too many. */
  public EventDigests append(EventDigests later) {
    int count = size() + later.size();
    long[] allSequences = Arrays.copyOf(sequences, count);
    long[] allSums = Arrays.copyOf(sums, count);
    System.arraycopy(later.sequences, 0, allSequences, size(), later.size());
    System.arraycopy(later.sums, 0, allSums, size(), later.size());
    if (count <= MAX_EXACT_COUNT) {
      return new EventDigests(allSequences, allSums);
    }
    int keptCount = mergeRanges(allSequences, allSums, count);
    return new EventDigests(
        Arrays.copyOf(allSequences, keptCount), Arrays.copyOf(allSums, keptCount));
  }

  /** Returns only the leading points. */
  EventDigests truncate() {
    int count = Math.min(size(), LEADING_COUNT);
    return new EventDigests(Arrays.copyOf(sequences, count), Arrays.copyOf(sums, count));
  }

  /** Removes some of the first {@code count} points in place, and returns how many remain. */
  public static int mergeRanges(long[] sequences, long[] sums, int count) {
    long first = sequences[0];
    long last = sequences[count - 1];
    int keptCount = 1;
    for (int index = 1; index < count; index++) {
      long previous = sequences[keptCount - 1];
      if (index == count - 1
          || sequences[index + 1] - previous
              > Math.min(previous - first, last - sequences[index + 1]) / DISTANCE_PER_LENGTH) {
        sequences[keptCount] = sequences[index];
        sums[keptCount++] = sums[index];
      }
    }
    return keptCount;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof EventDigests digests
        && Arrays.equals(sequences, digests.sequences)
        && Arrays.equals(sums, digests.sums);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(sequences) * 31 + Arrays.hashCode(sums);
  }
}
