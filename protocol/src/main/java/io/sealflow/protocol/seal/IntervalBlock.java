package io.sealflow.protocol.seal;

import java.util.Arrays;

/**
 * Consecutive intervals of a {@link SealMap}. Blocks are immutable, and a map that is derived from
 * another shares those that do not change.
 */
final class IntervalBlock {
  static final int[] NO_BOUNDS = {};
  private static final int TIME_BYTES = 8;

  /** Interval i starts at the key with {@code heads[i]} and the tail i. */
  final long[] heads;

  /** The tails in one array, because an object for each would prolong every full collection. */
  final byte[] tailBytes;

  /** The start and the end of each tail in {@link #tailBytes}; empty if all tails are. */
  private final int[] tailBounds;

  /** The time of each interval, or only the first two if they alternate. */
  private final long[] times;

  private final int timeIndexMask;
  final long minTime;
  final long maxTime;

  /** An estimate of the size in the encoding of {@link SealMapCodec}. */
  final long encodedBytes;

  /** Set by {@link SealMapInterner} before it publishes the block. */
  boolean isInterned;

  /** Takes the arrays, except for {@code allTimes}, which may be longer than {@code heads}. */
  IntervalBlock(long[] heads, byte[] tailBytes, int[] tailBounds, long[] allTimes) {
    this.heads = heads;
    this.tailBytes = tailBytes;
    this.tailBounds = tailBounds;
    long min = SealMap.CLOSED;
    long max = SealMap.OPEN;
    long bytes = 0;
    boolean alternates = true;
    for (int index = 0; index < heads.length; index++) {
      min = Math.min(min, allTimes[index]);
      max = Math.max(max, allTimes[index]);
      boolean repeatsTime = index >= 2 && allTimes[index] == allTimes[index - 2];
      alternates &= index < 2 || repeatsTime;
      bytes += estimateBytes(index, repeatsTime);
    }
    minTime = min;
    maxTime = max;
    encodedBytes = bytes;
    times = Arrays.copyOf(allTimes, alternates ? Math.min(2, heads.length) : heads.length);
    timeIndexMask = alternates ? 1 : -1;
  }

  int size() {
    return heads.length;
  }

  /** Returns a number of leading intervals that have all the times of the block. */
  int getTimeCount() {
    return times.length;
  }

  long getTime(int index) {
    return times[index & timeIndexMask];
  }

  int getTailStart(int index) {
    return tailBounds.length == 0 ? 0 : tailBounds[2 * index];
  }

  int getTailEnd(int index) {
    return tailBounds.length == 0 ? 0 : tailBounds[2 * index + 1];
  }

  SealKey getStart(int index) {
    return new SealKey(
        heads[index],
        tailBounds.length == 0
            ? SealKey.NO_TAIL
            : Arrays.copyOfRange(tailBytes, getTailStart(index), getTailEnd(index)));
  }

  /** Compares the start of interval {@code index} with a key. */
  int compareStart(int index, long head, byte[] tail) {
    return heads[index] != head
        ? Long.compare(heads[index], head)
        : Arrays.compareUnsigned(
            tailBytes, getTailStart(index), getTailEnd(index), tail, 0, tail.length);
  }

  /** Compares the starts of two intervals. */
  int compareStart(int index, IntervalBlock other, int otherIndex) {
    return heads[index] != other.heads[otherIndex]
        ? Long.compare(heads[index], other.heads[otherIndex])
        : Arrays.compareUnsigned(
            tailBytes,
            getTailStart(index),
            getTailEnd(index),
            other.tailBytes,
            other.getTailStart(otherIndex),
            other.getTailEnd(otherIndex));
  }

  /** Returns the last interval that starts at or before the key, which is not below the block. */
  int findInterval(long head, byte[] tail) {
    int low = 0;
    int high = heads.length - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (compareStart(middle, head, tail) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  long hashStart(int index) {
    long hash = heads[index];
    for (int position = getTailStart(index); position < getTailEnd(index); position++) {
      hash = hash * 31 + tailBytes[position];
    }
    return hash * 0x9e3779b97f4a7c15L;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof IntervalBlock block
        && Arrays.equals(heads, block.heads)
        && Arrays.equals(times, block.times)
        && Arrays.equals(tailBounds, block.tailBounds)
        && Arrays.equals(tailBytes, block.tailBytes);
  }

  @Override
  public int hashCode() {
    return (Arrays.hashCode(heads) * 31 + Arrays.hashCode(times)) * 31 + Arrays.hashCode(tailBytes);
  }

  int estimateBytes(int index) {
    return estimateBytes(index, index >= 2 && getTime(index) == getTime(index - 2));
  }

  private int estimateBytes(int index, boolean repeatsTime) {
    long distance = index == 0 ? -1 : heads[index] - heads[index - 1];
    int tailLength = getTailEnd(index) - getTailStart(index);
    return 1
        + (Long.SIZE - Long.numberOfLeadingZeros(distance)) / Byte.SIZE
        + (repeatsTime && tailLength == 0 ? 0 : TIME_BYTES + tailLength);
  }
}
