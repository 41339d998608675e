package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The streams that read one group of logs with one type of view.
 *
 * <p>Sharing is decided for each log, because rolls and failovers give the streams different sets
 * of logs. A read of a log goes to every stream at its offset and stops at the offset of the next
 * stream, so streams that are served from the rear merge with those that they reach.
 */
final class StreamGroup {
  /** A chunk has a fixed cost at both ends, and each span yields one for every stream. */
  private static final int MAX_CHUNKS_PER_SECOND = 1_500;

  /** About the time in which a mark becomes a step, so the rows of a step do not delay it. */
  private static final long MAX_INTERVAL_MILLIS = 80;

  private final LogGroup logGroup;
  private final int[] logIndexes;
  private final List<LogId> logIds;
  private final List<StreamCursor> cursors;
  private long nextGoalMillis;

  StreamGroup(LogGroup logGroup, List<ServedStream> streams) {
    this.logGroup = logGroup;
    logIndexes =
        streams.stream()
            .flatMapToInt(stream -> Arrays.stream(stream.getPositions().logIndexes()))
            .distinct()
            .sorted()
            .toArray();
    logIds = Arrays.stream(logIndexes).mapToObj(logGroup::getLog).toList();
    cursors = streams.stream().map(stream -> new StreamCursor(stream, logIndexes)).toList();
  }

  List<StreamCursor> getCursors() {
    return cursors;
  }

  /**
   * Makes the present committed offsets the goal of every stream. A group with many streams keeps
   * its previous goal for several passes, so that it gets fewer and larger chunks.
   */
  void beginPass(CommittedLogs logs, long nowMillis) {
    if (nowMillis < nextGoalMillis) {
      return;
    }
    long[] committedOffsets = new long[logIndexes.length];
    Arrays.setAll(committedOffsets, slot -> logs.getCommittedOffset(logIds.get(slot)));
    cursors.forEach(cursor -> cursor.beginPass(committedOffsets));
    if (cursors.stream().anyMatch(StreamCursor::isReady)) {
      nextGoalMillis =
          nowMillis
              + Math.min(MAX_INTERVAL_MILLIS, 1_000L * cursors.size() / MAX_CHUNKS_PER_SECOND);
    }
  }

  /**
   * Returns the cohort for the log in which {@code target} is furthest behind, so that its logs
   * advance evenly. It includes each other log in which exactly the same streams are with it.
   */
  Cohort createCohort(StreamCursor target) {
    int primarySlot = 0;
    for (int slot = 1; slot < logIndexes.length; slot++) {
      primarySlot = target.getBacklog(slot) > target.getBacklog(primarySlot) ? slot : primarySlot;
    }
    List<StreamCursor> members = new ArrayList<>();
    boolean[] isExcluded = new boolean[logIndexes.length];
    long[] limits = new long[logIndexes.length];
    Arrays.setAll(limits, target::getEndOffset);
    for (StreamCursor cursor : cursors) {
      if (!cursor.getStream().hasCredit()) {
        continue;
      }
      boolean isMember = cursor.getOffset(primarySlot) == target.getOffset(primarySlot);
      if (isMember) {
        members.add(cursor);
      }
      for (int slot = 0; slot < limits.length; slot++) {
        long offset = cursor.getOffset(slot);
        isExcluded[slot] |= isMember != (offset == target.getOffset(slot));
        if (offset > target.getOffset(slot)) {
          limits[slot] = Math.min(limits[slot], offset);
        }
      }
    }
    int[] includedLogs = new int[limits.length];
    long[] offsets = new long[limits.length];
    int count = 0;
    for (int slot = 0; slot < limits.length; slot++) {
      if (!isExcluded[slot] && target.getBacklog(slot) > 0) {
        includedLogs[count] = logIndexes[slot];
        offsets[count] = target.getOffset(slot);
        limits[count++] = limits[slot];
      }
    }
    Positions start =
        new Positions(logGroup, Arrays.copyOf(includedLogs, count), Arrays.copyOf(offsets, count));
    return new Cohort(this, members, start, Arrays.copyOf(limits, count));
  }

  /** Moves the cursors of {@code cohort} to the end of {@code span}. */
  void advance(Cohort cohort, EntrySpan span) {
    Positions end = span.getEnd();
    int slot = 0;
    for (int index = 0; index < end.offsets().length; index++) {
      while (logIndexes[slot] != end.logIndexes()[index]) {
        slot++;
      }
      long offset = end.offsets()[index];
      boolean isBlocked = !span.isFull() && offset < cohort.limits()[index];
      for (StreamCursor cursor : cohort.cursors()) {
        cursor.advance(slot, offset, isBlocked);
      }
    }
  }
}
