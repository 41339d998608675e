package io.sealflow.controller.shard;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The least offset of each log, and the least step, that one of its readers still needs. */
final class TruncationLimits {
  private static final long UNREAD = Long.MIN_VALUE;
  private static final long[] NO_OFFSETS = {};

  /** By group and log index. */
  private final Map<LogGroup, long[]> offsetsByGroup = new HashMap<>();

  private long step;

  TruncationLimits(long lastStep) {
    step = lastStep;
  }

  /** Adds a reader that needs the logs from {@code firstIndex} on at {@code offsets}. */
  void lowerOffsets(LogGroup group, int firstIndex, long... offsets) {
    long[] limits = offsetsByGroup.getOrDefault(group, NO_OFFSETS);
    int length = limits.length;
    if (length < firstIndex + offsets.length) {
      limits = Arrays.copyOf(limits, firstIndex + offsets.length);
      Arrays.fill(limits, length, limits.length, UNREAD);
      offsetsByGroup.put(group, limits);
    }
    for (int index = 0; index < offsets.length; index++) {
      long limit = limits[firstIndex + index];
      limits[firstIndex + index] =
          limit == UNREAD ? offsets[index] : Math.min(limit, offsets[index]);
    }
  }

  void lowerStep(long neededStep) {
    step = Math.min(step, neededStep);
  }

  /** Returns the limit of {@code log}, or {@code defaultOffset} if it has no reader. */
  long getOffset(LogId log, long defaultOffset) {
    long[] limits = offsetsByGroup.getOrDefault(log.group(), NO_OFFSETS);
    return log.index() < limits.length && limits[log.index()] != UNREAD
        ? limits[log.index()]
        : defaultOffset;
  }

  long getStep() {
    return step;
  }
}
