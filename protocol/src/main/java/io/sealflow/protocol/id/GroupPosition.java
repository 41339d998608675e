package io.sealflow.protocol.id;

import java.util.Arrays;

/**
 * A position in every log of {@code group}. Both arrays are indexed by log, and stand for 0 beyond
 * their length.
 *
 * @param offsets the next offset to read
 * @param completedSteps the last step marker below that offset
 */
public record GroupPosition(LogGroup group, long[] offsets, long[] completedSteps) {
  public static GroupPosition atStart(LogGroup group) {
    return new GroupPosition(group, new long[0], new long[0]);
  }

  public long getOffset(int logIndex) {
    return logIndex < offsets.length ? offsets[logIndex] : 0;
  }

  /** Returns whether no log's offset is below its offset in {@code other}. */
  public boolean hasReached(GroupPosition other) {
    return hasReached(other.offsets);
  }

  /** Returns whether no log's offset is below its element of {@code endOffsets}. */
  public boolean hasReached(long[] endOffsets) {
    for (int logIndex = 0; logIndex < endOffsets.length; logIndex++) {
      if (getOffset(logIndex) < endOffsets[logIndex]) {
        return false;
      }
    }
    return true;
  }

  /** Returns the greater offset of each log. */
  public static long[] getMaxOffsets(long[] first, long[] second) {
    long[] maximum = Arrays.copyOf(first, Math.max(first.length, second.length));
    for (int logIndex = 0; logIndex < second.length; logIndex++) {
      maximum[logIndex] = Math.max(maximum[logIndex], second[logIndex]);
    }
    return maximum;
  }
}
