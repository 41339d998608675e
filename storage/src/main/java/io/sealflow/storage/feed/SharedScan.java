package io.sealflow.storage.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the next read for streams of one group that have a similar lag.
 *
 * <p>Each log is read at the lowest offset that one of these streams has in it, and only up to the
 * offset of the next stream, so streams merge. It is not read while an awaited stream at that
 * offset is blocked by its reader, so merged streams stay together. Sharing is decided for each
 * log, because rolls and failovers give streams different sets of logs.
 */
final class SharedScan {
  private static final long UNREADABLE = Long.MAX_VALUE;

  private final StreamGroup group;
  private final List<StreamCursor> readyCursors;

  /** By slot, the offset at which the log can be read now, or {@link #UNREADABLE}. */
  private final long[] startOffsets;

  /** The range that the most lagging reader with ranges needs next. */
  private long @Nullable [] rangeEnd;

  /**
   * Creates a scan.
   *
   * @param readyCursors the group's ready streams; any of them gets a read that starts at its
   *     offset
   * @param servedCursors the ready streams for which the scan reads, by ascending lag
   * @param awaitedCursors the streams that it does not pass while they are blocked
   */
  SharedScan(
      StreamGroup group,
      List<StreamCursor> readyCursors,
      List<StreamCursor> servedCursors,
      List<StreamCursor> awaitedCursors) {
    this.group = group;
    this.readyCursors = readyCursors;
    startOffsets = new long[group.getLogCount()];
    Arrays.fill(startOffsets, UNREADABLE);
    for (StreamCursor cursor : servedCursors.reversed()) {
      addStartOffsets(cursor);
      rangeEnd = rangeEnd == null ? cursor.findRangeEnd() : rangeEnd;
    }
    awaitedCursors.forEach(this::excludeBlockedLogs);
  }

  /** Returns null if every log waits for a reader. */
  @Nullable SharedRead planRead() {
    SharedRead read = rangeEnd == null ? null : planReadBelow(rangeEnd.clone());
    if (read != null) {
      return read;
    }
    long[] unlimited = new long[startOffsets.length];
    Arrays.fill(unlimited, Long.MAX_VALUE);
    return planReadBelow(unlimited);
  }

  private void addStartOffsets(StreamCursor cursor) {
    for (int slot = 0; slot < startOffsets.length; slot++) {
      if (cursor.getOffset(slot) < cursor.getLimit(slot)) {
        startOffsets[slot] = Math.min(startOffsets[slot], cursor.getOffset(slot));
      }
    }
  }

  private void excludeBlockedLogs(StreamCursor cursor) {
    boolean isReady = cursor.isReady();
    for (int slot = 0; slot < startOffsets.length; slot++) {
      if (cursor.hasBacklog(slot)
          && cursor.getOffset(slot) <= startOffsets[slot]
          && !(isReady && cursor.getOffset(slot) < cursor.getLimit(slot))) {
        startOffsets[slot] = UNREADABLE;
      }
    }
  }

  /**
   * Reads the log with the most entries below {@code limits}, so that logs advance evenly, and each
   * other log that exactly the same streams can take. Lowers {@code limits} to the end of the read.
   */
  private @Nullable SharedRead planReadBelow(long[] limits) {
    int primarySlot = 0;
    long maxEntryCount = 0;
    for (int slot = 0; slot < limits.length; slot++) {
      long entryCount = Math.min(limits[slot], group.getEndOffset(slot)) - startOffsets[slot];
      if (entryCount > maxEntryCount) {
        primarySlot = slot;
        maxEntryCount = entryCount;
      }
    }
    if (maxEntryCount == 0) {
      return null;
    }
    List<StreamCursor> members = new ArrayList<>();
    for (StreamCursor cursor : readyCursors) {
      boolean isMember = canTake(cursor, primarySlot);
      if (isMember) {
        members.add(cursor);
      }
      lowerLimits(limits, cursor, isMember);
    }
    int[] slots =
        IntStream.range(0, limits.length)
            .filter(slot -> startOffsets[slot] < limits[slot])
            .toArray();
    return new SharedRead(
        group,
        members,
        group.createPositions(slots, startOffsets),
        Arrays.stream(slots).mapToLong(slot -> limits[slot]).toArray());
  }

  private void lowerLimits(long[] limits, StreamCursor cursor, boolean isMember) {
    for (int slot = 0; slot < limits.length; slot++) {
      if (isMember != canTake(cursor, slot)) {
        limits[slot] = 0;
      } else if (isMember) {
        limits[slot] = Math.min(limits[slot], cursor.getLimit(slot));
      } else if (cursor.getOffset(slot) > startOffsets[slot]) {
        limits[slot] = Math.min(limits[slot], cursor.getOffset(slot));
      }
    }
  }

  private boolean canTake(StreamCursor cursor, int slot) {
    return cursor.getOffset(slot) == startOffsets[slot]
        && startOffsets[slot] < cursor.getLimit(slot);
  }
}
