package io.sealflow.client;

import io.sealflow.api.FieldType;
import io.sealflow.logclient.writer.QuorumWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds the column of the field that a source declares {@code assigned: ingest} to new events. */
final class TimeAssigner {
  /** How far the local clock may be from the cluster's. A seal by a wrong clock is irreversible. */
  private static final long MAX_SKEW_MILLIS = 1000;

  private static final Duration CLOCK_REFRESH_PERIOD = Duration.ofSeconds(10);

  /**
   * Each event takes one unit of time, so that the times keep the order of sending. A burst gains
   * at most this much on the clock, and its further events share a time.
   */
  private static final long MAX_LEAD_MILLIS = 100;

  private final LongSupplier clock;
  private final int field;
  private final FieldType type;
  private final @Nullable SealSpec seal;

  /** The time of the last event, in the unit of {@link #type}, unless its key was sealed ahead. */
  private long lastTime = Long.MIN_VALUE;

  /**
   * For keys that are sealed beyond {@link #lastTime}: by sealed time, the last time of any key
   * with that seal or an earlier one. Such a key must not delay the others.
   */
  private final TreeMap<Long, Long> lastTimesBySeal = new TreeMap<>();

  /** The units of time that further events may take. The clock replenishes them. */
  private long credit;

  private long creditMillis;

  /**
   * Creates the assigner of a session.
   *
   * @param clock returns epoch milliseconds
   * @param maxSavedMillis the bound of the log's event times, as in {@code EventTimeBound}
   * @param marks what the log has sealed
   */
  TimeAssigner(Source source, LongSupplier clock, long maxSavedMillis, SealMap marks) {
    this.clock = clock;
    field = source.getAssignedIndex();
    type = source.schema().getField(field).type();
    seal = source.isSelfSealing() ? source.seal() : null;
    credit = convertMillis(MAX_LEAD_MILLIS);
    creditMillis = clock.getAsLong();
    if (seal != null && maxSavedMillis != Long.MIN_VALUE) {
      // Continues after a predecessor whose clock or seal was ahead. The bound is rounded up.
      long savedMillis = maxSavedMillis - (seal.granularityMillis() - 1);
      long minMillis = getMinMillis(creditMillis, marks);
      lastTime = findEarlierTime(savedMillis, minMillis);
      long keyMillis = marks.getMaxFiniteTime();
      if (keyMillis > minMillis && savedMillis >= keyMillis) {
        lastTimesBySeal.put(convertMillis(keyMillis), findEarlierTime(savedMillis, keyMillis));
      }
    }
  }

  /**
   * Returns the end of {@code savedMillis}, unless that is implausibly far after {@code minMillis}.
   */
  private long findEarlierTime(long savedMillis, long minMillis) {
    long millis =
        savedMillis - 3 * MAX_SKEW_MILLIS > minMillis
            ? minMillis + 3 * MAX_SKEW_MILLIS
            : savedMillis;
    return convertMillis(millis + 1) - 1;
  }

  /** Returns the wall clock of {@code loop}, limited to the vicinity of the cluster's. */
  static LongSupplier createClock(EventLoop loop, QuorumWriter writer) {
    return new LongSupplier() {
      private long nextRefreshNanos = loop.getMonotonicNanos();

      @Override
      public long getAsLong() {
        long localMillis = loop.getWallClockMillis();
        long clusterMillis = writer.getClusterTimeMillis();
        long millis =
            Math.max(
                clusterMillis - MAX_SKEW_MILLIS,
                Math.min(localMillis, clusterMillis + MAX_SKEW_MILLIS));
        if (millis != localMillis && loop.getMonotonicNanos() - nextRefreshNanos >= 0) {
          // The estimate of the cluster's clock may be the wrong one, as after a suspension.
          nextRefreshNanos = loop.getMonotonicNanos() + CLOCK_REFRESH_PERIOD.toNanos();
          writer.fetchSource(CLOCK_REFRESH_PERIOD, source -> {}, () -> {});
        }
        return millis;
      }
    };
  }

  /** Returns the time up to which a self-sealing source is sealed now. */
  long getSealTime() {
    return clock.getAsLong();
  }

  /** Returns {@code sent} with times that are outside {@code marks}, except for closed keys. */
  Batch addTimes(Batch sent, SealMap marks) {
    long nowMillis = clock.getAsLong();
    long elapsedMillis = Math.min(Math.max(0, nowMillis - creditMillis), MAX_LEAD_MILLIS);
    credit = Math.min(credit + convertMillis(elapsedMillis), convertMillis(MAX_LEAD_MILLIS));
    creditMillis = nowMillis;
    long minTime = convertMillis(getMinMillis(nowMillis, marks));
    long[] times = new long[sent.rowCount()];
    List<Column> columns = new ArrayList<>(sent.columns());
    columns.add(field, Column.of(type, times));
    List<Column> keyColumns =
        seal == null || marks.isUniform()
            ? List.of()
            : seal.keyFields().stream().map(columns::get).toList();
    for (int row = 0; row < times.length; row++) {
      long sealedMillis = keyColumns.isEmpty() ? SealMap.CLOSED : marks.getTime(keyColumns, row);
      times[row] =
          assignTime(
              minTime, sealedMillis == SealMap.CLOSED ? minTime : convertMillis(sealedMillis));
    }
    return new Batch(sent.rowCount(), columns);
  }

  private long getMinMillis(long nowMillis, SealMap marks) {
    return seal == null || marks.getMinTime() == SealMap.CLOSED
        ? nowMillis
        : Math.max(nowMillis, marks.getMinTime());
  }

  private long assignTime(long minTime, long sealedTime) {
    long step = Math.min(credit, 1);
    credit -= step;
    long time = findNextTime(lastTime, step, minTime);
    while (!lastTimesBySeal.isEmpty() && lastTimesBySeal.firstKey() <= time) {
      lastTime = Math.max(lastTime, lastTimesBySeal.pollFirstEntry().getValue());
      time = findNextTime(lastTime, step, minTime);
    }
    if (sealedTime <= time) {
      lastTime = time;
      return time;
    }
    Map.Entry<Long, Long> previous = lastTimesBySeal.floorEntry(sealedTime);
    long keyTime =
        previous == null ? sealedTime : findNextTime(previous.getValue(), step, sealedTime);
    lastTimesBySeal
        .subMap(sealedTime, false, keyTime, true)
        .replaceAll((laterSeal, last) -> Math.max(last, keyTime));
    lastTimesBySeal.put(sealedTime, keyTime);
    return keyTime;
  }

  private static long findNextTime(long previousTime, long step, long minTime) {
    return Math.max(minTime, Math.min(previousTime, Long.MAX_VALUE - step) + step);
  }

  private long convertMillis(long millis) {
    return Timestamps.fromMillisSaturated(type, millis);
  }
}
