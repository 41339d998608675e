package io.sealflow.protocol.log;

import java.util.Arrays;

/**
 * The latest runs of a set of sequence numbers.
 *
 * @param bounds ascending inclusive (first, last) pairs
 * @param lastForgottenSequence members up to this number may be missing from {@code bounds}
 */
public record SequenceRanges(long[] bounds, long lastForgottenSequence) {
  public static final SequenceRanges EMPTY =
      new SequenceRanges(new long[0], ProducerState.NO_SEQUENCE);

  /** Returns whether {@code sequence} is among the remembered members. */
  public boolean contains(long sequence) {
    int index = Arrays.binarySearch(bounds, sequence);
    return index >= 0 || (-index - 1) % 2 == 1;
  }

  /** Returns whether {@code sequence} may be a member although it is not remembered. */
  public boolean isForgotten(long sequence) {
    return sequence <= lastForgottenSequence;
  }

  /** Returns whether a number from {@code first} to {@code last} is or may be a member. */
  public boolean mayOverlap(long first, long last) {
    return isForgotten(first)
        || contains(first)
        || Arrays.binarySearch(bounds, first) != Arrays.binarySearch(bounds, last);
  }

  /**
   * Adds ranges above all members, and forgets all but the last {@code maxRangeCount} and those
   * that end at or after {@code minRetainedSequence}.
   *
   * @param values the ascending ranges; each is {@code stride} values from its first to its last
   */
  SequenceRanges addRanges(long[] values, int stride, int maxRangeCount, long minRetainedSequence) {
    if (values.length == 0) {
      return this;
    }
    int length = bounds.length;
    long[] merged = Arrays.copyOf(bounds, length + 2 * values.length / stride);
    for (int index = 0; index < values.length; index += stride) {
      if (length == 0 || merged[length - 1] != values[index] - 1) {
        merged[length] = values[index];
        length += 2;
      }
      merged[length - 1] = values[index + stride - 1];
    }
    int start = 0;
    while (start < length - 2 * maxRangeCount && merged[start + 1] < minRetainedSequence) {
      start += 2;
    }
    return new SequenceRanges(
        Arrays.copyOfRange(merged, start, length),
        start == 0 ? lastForgottenSequence : merged[start - 1]);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SequenceRanges ranges
        && Arrays.equals(bounds, ranges.bounds)
        && lastForgottenSequence == ranges.lastForgottenSequence;
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds) * 31 + Long.hashCode(lastForgottenSequence);
  }
}
