package io.sealflow.storage.feed;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.CommittedLogs;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cohort that gets the next chunk (journal/feeds.md).
 *
 * <p>The stream with the smallest lag has priority, so readers that catch up use only the time that
 * current readers leave. It waits for the streams of its group with up to twice its lag, which are
 * served from the rear and merge with it. The lags that are evaluated separately thus form a
 * geometric series, whose sum is at most twice the largest.
 */
final class CohortScheduler {
  /** The entries of each log for which even a stream without lag waits. */
  private static final int MERGE_LAG = 32;

  /** One of this many turns goes to the stream that has waited longest, so that none starves. */
  private static final int FAIRNESS_PERIOD = 8;

  private record GroupKey(Class<?> viewType, LogGroup logGroup) {}

  /** A group with a ready stream, and the candidates among its streams. */
  private record ReadyGroup(
      StreamGroup group, double minLag, StreamCursor mostLagging, StreamCursor oldest) {
    long getOldestTurn() {
      return oldest.getStream().getLastTurn();
    }
  }

  private final CommittedLogs logs;
  private final List<ReadyGroup> readyGroups = new ArrayList<>();
  private List<StreamGroup> groups = List.of();
  private long turn;

  CohortScheduler(CommittedLogs logs) {
    this.logs = logs;
  }

  /** Replaces the streams; {@link #beginPass} must follow. */
  void setStreams(List<ServedStream> streams) {
    Map<GroupKey, List<ServedStream>> streamsByKey = new LinkedHashMap<>();
    for (ServedStream stream : streams) {
      GroupKey key = new GroupKey(stream.getView().getClass(), stream.getPositions().group());
      streamsByKey.computeIfAbsent(key, _ -> new ArrayList<>()).add(stream);
    }
    groups =
        streamsByKey.entrySet().stream()
            .map(entry -> new StreamGroup(entry.getKey().logGroup(), entry.getValue()))
            .toList();
  }

  /** Starts a pass, which lasts until no stream is ready. */
  void beginPass(long nowMillis) {
    readyGroups.clear();
    for (StreamGroup group : groups) {
      group.beginPass(logs, nowMillis);
      addIfReady(group);
    }
  }

  /** Returns null at the end of the pass. {@link #completeTurn} must follow otherwise. */
  @Nullable Cohort selectCohort() {
    boolean isFairTurn = turn % FAIRNESS_PERIOD == FAIRNESS_PERIOD - 1;
    while (!readyGroups.isEmpty()) {
      int bestIndex = 0;
      for (int index = 1; index < readyGroups.size(); index++) {
        ReadyGroup best = readyGroups.get(bestIndex);
        ReadyGroup other = readyGroups.get(index);
        if (isFairTurn
            ? other.getOldestTurn() < best.getOldestTurn()
            : other.minLag < best.minLag) {
          bestIndex = index;
        }
      }
      ReadyGroup selected = readyGroups.remove(bestIndex);
      StreamCursor target = isFairTurn ? selected.oldest : selected.mostLagging;
      if (target.isReady()) {
        return selected.group.createCohort(target);
      }
      // Other chunks have filled the reader's connection meanwhile.
      addIfReady(selected.group);
    }
    return null;
  }

  /** Records that {@code cohort} has been sent {@code span}. */
  void completeTurn(Cohort cohort, EntrySpan span) {
    turn++;
    cohort.cursors().forEach(cursor -> cursor.getStream().setLastTurn(turn));
    cohort.group().advance(cohort, span);
    addIfReady(cohort.group());
  }

  private void addIfReady(StreamGroup group) {
    List<StreamCursor> readyCursors = new ArrayList<>();
    double minLag = Double.MAX_VALUE;
    for (StreamCursor cursor : group.getCursors()) {
      if (cursor.isReady()) {
        readyCursors.add(cursor);
        minLag = Math.min(minLag, cursor.getLag());
      }
    }
    StreamCursor mostLagging = null;
    StreamCursor oldest = null;
    for (StreamCursor cursor : readyCursors) {
      if (cursor.getLag() <= 2 * minLag + MERGE_LAG
          && (mostLagging == null || cursor.getLag() > mostLagging.getLag())) {
        mostLagging = cursor;
      }
      if (oldest == null || cursor.getStream().getLastTurn() < oldest.getStream().getLastTurn()) {
        oldest = cursor;
      }
    }
    if (mostLagging != null && oldest != null) {
      readyGroups.add(new ReadyGroup(group, minLag, mostLagging, oldest));
    }
  }
}
