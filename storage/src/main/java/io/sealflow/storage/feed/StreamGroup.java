package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogGroup;
import io.sealflow.protocol.log.LogId;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The streams that read the same logs with the same type of view, and can therefore share reads.
 *
 * <p>Cohorts advance from the rear, and each stops at the offsets of the next, so one read of a
 * backlog merges all cohorts in it. The leading cohort waits only for those that are near it.
 */
final class StreamGroup {
  /** A cohort is near the leading one if its lag is at most twice the leading lag plus this. */
  private static final int NEAR_LAG = 32;

  /** Equal for the streams of one group. */
  record Key(Class<?> viewType, LogGroup group, IntBuffer logIndexes) {
    static Key of(ServedStream stream) {
      Positions positions = stream.getPositions();
      return new Key(
          stream.getView().getClass(), positions.group(), IntBuffer.wrap(positions.logIndexes()));
    }
  }

  private final CommittedLogs logs;
  private final List<ServedStream> streams;
  private final List<LogId> logIds;

  /** In ascending order of lag. */
  private final List<Cohort> cohorts = new ArrayList<>();

  StreamGroup(CommittedLogs logs, List<ServedStream> streams) {
    this.logs = logs;
    this.streams = streams;
    Positions positions = streams.getFirst().getPositions();
    logIds = Arrays.stream(positions.logIndexes()).mapToObj(positions.group()::getLog).toList();
  }

  void beginPass() {
    streams.forEach(stream -> stream.setDrained(false));
    updateCohorts();
  }

  /** Groups the streams that have credit by their present offsets. */
  void updateCohorts() {
    long[] committedOffsets = new long[logIds.size()];
    Arrays.setAll(committedOffsets, slot -> logs.getCommittedOffset(logIds.get(slot)));
    Map<LongBuffer, Cohort> cohortsByOffsets = new HashMap<>();
    cohorts.clear();
    Cohort cohort = null;
    for (ServedStream stream : streams) {
      if (!stream.hasCredit()) {
        continue;
      }
      Positions start = stream.getPositions();
      if (cohort == null || !Arrays.equals(cohort.getStart().offsets(), start.offsets())) {
        cohort =
            cohortsByOffsets.computeIfAbsent(
                LongBuffer.wrap(start.offsets()),
                _ -> {
                  cohorts.add(new Cohort(this, start, committedOffsets));
                  return cohorts.getLast();
                });
      }
      cohort.addStream(stream);
    }
    cohorts.sort(Comparator.comparingDouble(Cohort::getLag));
    for (int index = 1; index < cohorts.size(); index++) {
      cohorts.get(index).setNext(cohorts.get(index - 1));
    }
  }

  List<Cohort> getCohorts() {
    return cohorts;
  }

  /** Returns the last cohort near the leading one, or else the last; null if all are drained. */
  @Nullable Cohort selectCohort() {
    Cohort last = null;
    for (Cohort cohort : cohorts.reversed()) {
      if (!cohort.isDrained()) {
        if (cohort.getLag() <= 2 * cohorts.getFirst().getLag() + NEAR_LAG) {
          return cohort;
        }
        last = last == null ? cohort : last;
      }
    }
    return last;
  }
}
