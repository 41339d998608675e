package io.sealflow.protocol.seal;

import org.jspecify.annotations.Nullable;

/**
 * The seal keys from {@code first} to {@code last}, both inclusive. A bound may have only the
 * leading values of the source's key, and then includes every key that starts with them.
 */
public record KeyRange(SealKey first, SealKey last) {
  /** With this {@code keyFieldCount}, every bound may lack trailing values. */
  static final int UNKNOWN_FIELD_COUNT = Integer.MAX_VALUE;

  public KeyRange {
    if (first.compareTo(last) > 0 && !isBelow(first, last.getPrefixSuccessor())) {
      throw new IllegalArgumentException("first key " + first + " is above last key " + last);
    }
  }

  /** Returns the inclusive range of a source with one int64 key field. */
  public static KeyRange of(long first, long last) {
    return new KeyRange(SealKey.of(first), SealKey.of(last));
  }

  /** Returns the range that holds only {@code key}. */
  public static KeyRange of(SealKey key) {
    return new KeyRange(key, key);
  }

  /**
   * Returns the exclusive end of the range, or null if it includes the greatest key. Both
   * successors of a complete key delimit the same keys, but stored seal maps use the nearer one.
   */
  @Nullable SealKey getEnd(int keyFieldCount) {
    return last.types().size() < keyFieldCount ? last.getPrefixSuccessor() : last.getSuccessor();
  }

  /** Returns whether {@code key} precedes {@code end}, a result of {@link #getEnd}. */
  static boolean isBelow(SealKey key, @Nullable SealKey end) {
    return end == null || key.compareTo(end) < 0;
  }
}
