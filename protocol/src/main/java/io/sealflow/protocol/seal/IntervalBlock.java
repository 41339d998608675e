package io.sealflow.protocol.seal;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive intervals of a {@link SealMap}. Blocks are immutable, and a map that is derived from
 * another shares those that do not change.
 */
final class IntervalBlock {
  private static final int TIME_BYTES = 8;

  // Interval i starts at the key (heads[i], tails[i]). tails is null if every tail is empty.
  final long[] heads;
  private final byte @Nullable [] @Nullable [] tails;
  final long[] times;
  final long minTime;
  final long maxTime;

  /** Whether no time lies between {@link #minTime} and {@link #maxTime}. */
  final boolean isBinary;

  /** An estimate of the size in the encoding of {@link SealMapCodec}. */
  final long encodedBytes;

  IntervalBlock(long[] heads, byte @Nullable [] @Nullable [] tails, long[] times) {
    this.heads = heads;
    this.tails = tails;
    this.times = times;
    long min = SealMap.CLOSED;
    long max = SealMap.OPEN;
    long bytes = 0;
    for (int index = 0; index < times.length; index++) {
      min = Math.min(min, times[index]);
      max = Math.max(max, times[index]);
      bytes += estimateBytes(index);
    }
    minTime = min;
    maxTime = max;
    encodedBytes = bytes;
    int index = 0;
    while (index < times.length && (times[index] == min || times[index] == max)) {
      index++;
    }
    isBinary = index == times.length;
  }

  int size() {
    return times.length;
  }

  byte[] getTail(int index) {
    byte[] tail = tails == null ? null : tails[index];
    return tail == null ? SealKey.NO_TAIL : tail;
  }

  /** Compares the start of interval {@code index} with a key. */
  int compareStart(int index, long head, byte[] tail) {
    return heads[index] != head
        ? Long.compare(heads[index], head)
        : Arrays.compareUnsigned(getTail(index), tail);
  }

  /** Returns the last interval that starts at or before the key, which is not below the block. */
  int findInterval(long head, byte[] tail) {
    int low = 0;
    int high = times.length - 1;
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

  private int estimateBytes(int index) {
    long distance = index == 0 ? -1 : heads[index] - heads[index - 1];
    int tailLength = getTail(index).length;
    boolean repeatsTime = tailLength == 0 && index >= 2 && times[index] == times[index - 2];
    return 1
        + (Long.SIZE - Long.numberOfLeadingZeros(distance)) / Byte.SIZE
        + (repeatsTime ? 0 : TIME_BYTES + tailLength);
  }
}
