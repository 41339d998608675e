package io.sealflow.controller.seal;

import io.sealflow.protocol.log.MarkPosition;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The times that one producer has sealed for all keys and that are not closed yet, each with the
 * offset behind its mark. They let a backlog be closed in steps of the usual size.
 */
final class MarkHistory {
  /** One step closes the marks that were reported within this time, if commits are fast. */
  private static final long STEP_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * Beyond this count, about half of the marks are forgotten, so that the rest is evenly spaced.
   */
  private static final int MAX_MARK_COUNT = 1024;

  /** About the entries of a busy producer in one second. */
  private static final int ENTRIES_PER_ESTIMATED_MARK = 128;

  private record Mark(long offset, long rowCount, long reportNanos) {}

  private final NavigableMap<Long, Mark> marksByTime = new TreeMap<>();
  private boolean hasEstimatedMarks;

  void addMark(MarkPosition mark, long nowNanos) {
    if (marksByTime.size() >= MAX_MARK_COUNT) {
      thinMarks(nowNanos);
    }
    marksByTime.putIfAbsent(mark.time(), new Mark(mark.offset(), mark.rowCount(), nowNanos));
  }

  /** Returns the first known offset whose marks cover {@code time}, or {@code defaultOffset}. */
  long findCoveringOffset(long time, long defaultOffset) {
    Map.Entry<Long, Mark> covering = marksByTime.ceilingEntry(time);
    return covering == null ? defaultOffset : covering.getValue().offset;
  }

  /**
   * Returns the time up to which the step after {@code closedTime} may close, or {@link
   * SealMap#CLOSED} if the later marks fit into one step. A step spans at least twice {@code
   * commitNanos}, the duration of the last commit, or the steps of a slow network would never catch
   * up.
   */
  long findStepEnd(long closedTime, long commitNanos) {
    long endTime = closedTime;
    Mark first = null;
    for (Map.Entry<Long, Mark> next : marksByTime.tailMap(closedTime, false).entrySet()) {
      first = first == null ? next.getValue() : first;
      if (next.getValue().reportNanos - first.reportNanos
          >= Math.max(STEP_NANOS, 2 * commitNanos)) {
        return endTime;
      }
      endTime = next.getKey();
    }
    return SealMap.CLOSED;
  }

  /**
   * Adds the events before each mark after {@code closedTime}, up to {@code endTime}, by its time.
   */
  void addRowCounts(long closedTime, long endTime, Map<Long, Long> rowCountsByTime) {
    marksByTime
        .subMap(closedTime, false, endTime, true)
        .forEach((time, mark) -> rowCountsByTime.merge(time, mark.rowCount, Long::sum));
  }

  /**
   * Divides the time before the first known mark evenly, once. A new leader does not know the marks
   * there. Its first step then needs all their rows, but workers can keep those on disk, which they
   * cannot do with the state of all their windows.
   */
  void estimateEarlierMarks(long closedTime, long closedOffset, long granularityMillis) {
    Map.Entry<Long, Mark> first = hasEstimatedMarks ? null : marksByTime.firstEntry();
    if (first == null) {
      return;
    }
    hasEstimatedMarks = true;
    long gapMillis = first.getKey() - closedTime;
    if (closedTime == SealMap.OPEN
        || first.getKey() == SealMap.CLOSED
        || first.getKey() <= closedTime) {
      return;
    }
    Mark known = first.getValue();
    long count =
        Math.min((known.offset - closedOffset) / ENTRIES_PER_ESTIMATED_MARK, MAX_MARK_COUNT / 2);
    for (long index = 1; index < count && gapMillis > 0; index++) {
      long time = first.getKey() - gapMillis / count * index;
      marksByTime.putIfAbsent(
          time - Math.floorMod(time, granularityMillis),
          new Mark(known.offset, 0, known.reportNanos - index * STEP_NANOS));
    }
  }

  private void thinMarks(long nowNanos) {
    long firstNanos = marksByTime.firstEntry().getValue().reportNanos;
    long spacingNanos = 1 + (nowNanos - firstNanos) / (MAX_MARK_COUNT / 2);
    long keptNanos = firstNanos - spacingNanos;
    for (Iterator<Mark> marks = marksByTime.values().iterator(); marks.hasNext(); ) {
      long reportNanos = marks.next().reportNanos;
      if (reportNanos - keptNanos < spacingNanos) {
        marks.remove();
      } else {
        keptNanos = reportNanos;
      }
    }
  }

  /** Forgets the marks that no later step can name. */
  void dropMarks(long closedTime) {
    marksByTime.headMap(closedTime, true).clear();
  }
}
