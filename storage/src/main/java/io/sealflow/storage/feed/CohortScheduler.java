package io.sealflow.storage.feed;

import io.sealflow.protocol.log.CommittedLogs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the cohort that gets the next chunk. The smallest lag has priority, so readers that catch
 * up use only the time that current readers leave (journal/feeds.md).
 */
final class CohortScheduler {
  /** One of this many turns goes to the cohort that has waited longest, so that none starves. */
  private static final int FAIRNESS_PERIOD = 8;

  private final CommittedLogs logs;
  private final List<StreamGroup> pendingGroups = new ArrayList<>();
  private List<StreamGroup> groups = List.of();
  private long turn;

  CohortScheduler(CommittedLogs logs) {
    this.logs = logs;
  }

  /** Replaces the streams, from the next pass on. */
  void setStreams(List<ServedStream> streams) {
    Map<StreamGroup.Key, List<ServedStream>> streamsByKey = new LinkedHashMap<>();
    for (ServedStream stream : streams) {
      streamsByKey.computeIfAbsent(StreamGroup.Key.of(stream), _ -> new ArrayList<>()).add(stream);
    }
    groups = streamsByKey.values().stream().map(group -> new StreamGroup(logs, group)).toList();
  }

  /** Starts a pass, which lasts until every stream is drained or out of credit. */
  void beginPass() {
    groups.forEach(StreamGroup::beginPass);
    pendingGroups.clear();
    pendingGroups.addAll(groups);
  }

  /** Returns null at the end of the pass. {@link #completeTurn} must follow otherwise. */
  @Nullable Cohort selectCohort() {
    pendingGroups.removeIf(group -> group.selectCohort() == null);
    if (turn % FAIRNESS_PERIOD == FAIRNESS_PERIOD - 1) {
      return pendingGroups.stream()
          .flatMap(group -> group.getCohorts().stream())
          .filter(cohort -> !cohort.isDrained())
          .min(Comparator.comparingLong(Cohort::getLastTurn))
          .orElse(null);
    }
    Cohort selected = null;
    for (StreamGroup group : pendingGroups) {
      Cohort cohort = group.selectCohort();
      if (cohort != null && (selected == null || cohort.getLag() < selected.getLag())) {
        selected = cohort;
      }
    }
    return selected;
  }

  /** Records that {@code cohort} has been served, up to the ends of its logs if drained. */
  void completeTurn(Cohort cohort, boolean isDrained) {
    turn++;
    for (ServedStream stream : cohort.getStreams()) {
      stream.setLastTurn(turn);
      stream.setDrained(isDrained);
    }
    cohort.getGroup().updateCohorts();
  }
}
