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
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Adds the column of the field that a source declares {@code assigned: ingest} to new events. */
final class TimeAssigner {
  /** How far the local clock may be from the cluster's. A seal by a wrong clock is irreversible. */
  private static final long MAX_SKEW_MILLIS = 1000;

  private static final Duration CLOCK_REFRESH_PERIOD = Duration.ofSeconds(10);

  /**
   * Each event takes a microsecond, so that the times keep the order of sending. A burst gets at
   * most this far ahead of the clock, and its further events share a time.
   */
  private static final long MAX_LEAD_MILLIS = 100;

  private final LongSupplier clock;
  private final int field;
  private final FieldType type;
  private final @Nullable SealSpec seal;

  /** The time of the last event, in the unit of {@link #type}, before any seal of its key. */
  private long lastTime;

  /**
   * Creates the assigner of a session.
   *
   * @param clock returns epoch milliseconds
   * @param maxSavedMillis the bound of the log's event times, as in {@code EventTimeBound}
   */
  TimeAssigner(Source source, LongSupplier clock, long maxSavedMillis) {
    this.clock = clock;
    field = source.getAssignedIndex();
    type = source.schema().getField(field).type();
    seal = source.isSelfSealing() ? source.seal() : null;
    lastTime = Long.MIN_VALUE;
    if (seal != null && maxSavedMillis != Long.MIN_VALUE) {
      // Continues after a predecessor whose clock was ahead. The bound is rounded up.
      long savedMillis = maxSavedMillis - (seal.granularityMillis() - 1);
      long startMillis = Math.min(savedMillis, clock.getAsLong() + 3 * MAX_SKEW_MILLIS) + 1;
      lastTime = Timestamps.fromMillisSaturated(type, startMillis) - 1;
    }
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
    long[] times = new long[sent.rowCount()];
    long nowMillis = clock.getAsLong();
    long minTime = Timestamps.fromMillisSaturated(type, nowMillis);
    if (seal != null && marks.getMinTime() != SealMap.CLOSED) {
      minTime = Math.max(minTime, Timestamps.fromMillisSaturated(type, marks.getMinTime()));
    }
    if (type == FieldType.TIMESTAMP_MICROS) {
      long maxTime = Timestamps.fromMillisSaturated(type, nowMillis + MAX_LEAD_MILLIS);
      for (int row = 0; row < times.length; row++) {
        lastTime = Math.max(minTime, lastTime < maxTime ? lastTime + 1 : lastTime);
        times[row] = lastTime;
      }
    } else {
      lastTime = Math.max(minTime, lastTime);
      Arrays.fill(times, lastTime);
    }
    List<Column> columns = new ArrayList<>(sent.columns());
    columns.add(field, Column.of(type, times));
    if (seal != null && !marks.isUniform()) {
      List<Column> keyColumns = seal.keyFields().stream().map(columns::get).toList();
      for (int row = 0; row < times.length; row++) {
        long sealedMillis = marks.getTime(keyColumns, row);
        if (sealedMillis != SealMap.CLOSED) {
          times[row] = Math.max(times[row], Timestamps.fromMillisSaturated(type, sealedMillis));
        }
      }
    }
    return new Batch(sent.rowCount(), columns);
  }
}
