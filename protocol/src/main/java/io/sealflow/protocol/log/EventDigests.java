package io.sealflow.protocol.log;

import java.util.Arrays;
import java.util.List;

/**
 * Checksums of a producer's saved events, by which a retry is told from another event under a used
 * sequence number.
 *
 * <p>Each point holds the sum of the digests of all events up to its sequence number, so two
 * adjacent points give the digest of the range between them, and removing a point merges two
 * ranges. The first and the latest events have a range each, and ranges grow with their distance
 * from both ends. The latest events are not here yet, but in {@link RecentDigests}.
 *
 * @param sequences ascending
 * @param sums the high half is the sum of the events' hashes, and the low half counts the events
 */
public record EventDigests(long[] sequences, long[] sums) {
  public static final EventDigests EMPTY = new EventDigests(new long[0], new long[0]);

  /** Up to this many points are all kept. The metadata holds them for each closed log. */
  private static final int MAX_EXACT_COUNT = 1024;

  /** The first points, which a producer that numbers from the start again hits. */
  private static final int LEADING_COUNT = 16;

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
    EventDigests joined = new EventDigests(allSequences, allSums);
    return count <= MAX_EXACT_COUNT
        ? joined
        : new DigestMerger(joined, allSequences[count - 1]).build();
  }

  /** Returns these points followed by one for each event of {@code entries}. */
  public EventDigests appendEntries(List<EntryDigests> entries) {
    int count = size() + entries.stream().mapToInt(EntryDigests::getEventCount).sum();
    long[] allSequences = Arrays.copyOf(sequences, count);
    long[] allSums = Arrays.copyOf(sums, count);
    int pointCount = size();
    for (EntryDigests entry : entries) {
      entry.writePoints(allSequences, allSums, pointCount);
      pointCount += entry.getEventCount();
    }
    return new EventDigests(allSequences, allSums);
  }

  /**
   * Adds a range for the events without digests up to {@code lastSequence}. Its count exceeds its
   * length, so no retry is ever compared with it.
   */
  EventDigests appendUncomparableRange(long lastSequence) {
    long length = lastSequence - getSequence(size() - 1);
    long sum = getSum(size() - 1) + Math.min(length, Integer.MAX_VALUE) + 1;
    return length <= 0
        ? this
        : append(new EventDigests(new long[] {lastSequence}, new long[] {sum}));
  }

  /** Returns only the leading points. */
  EventDigests truncate() {
    int count = Math.min(size(), LEADING_COUNT);
    return new EventDigests(Arrays.copyOf(sequences, count), Arrays.copyOf(sums, count));
  }

  /** Returns the union with {@code other}, which holds points of the same events. */
  EventDigests unionPoints(EventDigests other) {
    long[] allSequences = new long[size() + other.size()];
    long[] allSums = new long[allSequences.length];
    int index = 0;
    int otherIndex = 0;
    int count = 0;
    while (index < size() || otherIndex < other.size()) {
      boolean isOwn =
          otherIndex == other.size()
              || (index < size() && sequences[index] <= other.sequences[otherIndex]);
      allSequences[count] = isOwn ? sequences[index] : other.sequences[otherIndex];
      allSums[count] = isOwn ? sums[index++] : other.sums[otherIndex++];
      if (count == 0 || allSequences[count] > allSequences[count - 1]) {
        count++;
      }
    }
    return new EventDigests(Arrays.copyOf(allSequences, count), Arrays.copyOf(allSums, count));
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
