package io.sealflow.cli.run;

import io.sealflow.client.OutlierFilter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.metadata.ProducerInputs.Attempt;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The event time of an input's lines so far, by the rule of each of its attempts. Times after the
 * input's start never count. Thread-safe.
 */
final class InputEventTime {
  /**
   * @param maxTime the highest time, behind which earlier releases sealed
   * @param confirmedTimes the highest time apart from outliers, for each lateness
   */
  record Snapshot(long maxTime, Map<Long, Long> confirmedTimes) {
    static final Snapshot EMPTY = new Snapshot(SealMap.OPEN, Map.of());

    /** Returns the time that {@code attempt} had sealed, or {@link SealMap#OPEN}. */
    long getSealTime(Attempt attempt) {
      Long latenessMillis = attempt.maxLatenessMillis();
      if (latenessMillis == null) {
        return SealMap.OPEN;
      }
      return attempt.ignoresOutliers()
          ? getSealTime(latenessMillis)
          : SealMap.subtractLateness(maxTime, latenessMillis);
    }

    long getSealTime(long latenessMillis) {
      return SealMap.subtractLateness(
          confirmedTimes.getOrDefault(latenessMillis, SealMap.OPEN), latenessMillis);
    }

    Snapshot merge(Snapshot other) {
      Map<Long, Long> merged = new HashMap<>(confirmedTimes);
      other.confirmedTimes.forEach((lateness, time) -> merged.merge(lateness, time, Math::max));
      return new Snapshot(Math.max(maxTime, other.maxTime), merged);
    }
  }

  private final long startMillis;
  private final long[] latenessMillis;
  private final OutlierFilter[] filters;
  private long maxTime = SealMap.OPEN;
  private long minIgnoredTime = Long.MAX_VALUE;

  InputEventTime(Input input, @Nullable Long presentLatenessMillis) {
    startMillis = input.startMillis();
    latenessMillis =
        Stream.concat(
                input.attempts().stream().map(Attempt::maxLatenessMillis),
                Stream.ofNullable(presentLatenessMillis))
            .filter(Objects::nonNull)
            .mapToLong(Long::longValue)
            .distinct()
            .toArray();
    filters = new OutlierFilter[latenessMillis.length];
    for (int index = 0; index < filters.length; index++) {
      filters[index] = new OutlierFilter(latenessMillis[index]);
    }
  }

  /** Adds the rows of {@code batch} for which {@code isSaved} holds. */
  synchronized void addTimes(SealSpec seal, Batch batch, IntPredicate isSaved) {
    if (filters.length == 0) {
      return;
    }
    Column times = batch.getColumn(seal.timeField());
    for (int row = 0; row < batch.rowCount(); row++) {
      long time = times.getMillis(row);
      if (time > startMillis && !times.isNull(row)) {
        minIgnoredTime = Math.min(minIgnoredTime, time);
      }
      if (time <= startMillis && !times.isNull(row) && isAffectedBy(time) && isSaved.test(row)) {
        maxTime = Math.max(maxTime, time);
        for (OutlierFilter filter : filters) {
          filter.addTime(time, 0);
        }
      }
    }
  }

  /** Returns the lowest time that has not counted because it follows the input's start. */
  synchronized long getMinIgnoredTime() {
    return minIgnoredTime;
  }

  private boolean isAffectedBy(long time) {
    for (OutlierFilter filter : filters) {
      if (filter.isAffectedBy(time)) {
        return true;
      }
    }
    return false;
  }

  /** Counts a jump in the last lines, which no line contradicts. */
  synchronized void endInput() {
    for (OutlierFilter filter : filters) {
      filter.endAllVotes();
    }
  }

  synchronized Snapshot takeSnapshot() {
    Map<Long, Long> confirmedTimes = new HashMap<>();
    for (int index = 0; index < filters.length; index++) {
      confirmedTimes.put(latenessMillis[index], filters[index].getConfirmedTime());
    }
    return new Snapshot(maxTime, confirmedTimes);
  }
}
