package io.sealflow.client;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/**
 * Derives a seal from event times, such that one outlier makes none of its successors late. A time
 * that exceeds all earlier ones by more than the lateness is a jump. It counts only if the next
 * saved event is at most the lateness behind it. Future times count as for {@link
 * ProducerOptions.AutoSeal#EVENT_TIME}. Not thread-safe.
 */
public final class ConfirmedEventTime {
  private static final Schema TIME_SCHEMA = Schema.of(Field.of("time", FieldType.TIMESTAMP));

  private final EventTimeTracker tracker = new EventTimeTracker();
  private final long latenessMillis;
  private long confirmedTime = SealMap.OPEN;

  /** The time of the last event if that was a jump, and otherwise {@link SealMap#OPEN}. */
  private long jumpTime = SealMap.OPEN;

  /** Whether the last event was at most the lateness behind the clock. */
  private boolean isFeedCurrent;

  public ConfirmedEventTime(Duration lateness) {
    latenessMillis = lateness.toMillis();
  }

  /** Adds the first {@code rowCount} of {@code times}, apart from those that were refused. */
  public void addSavedTimes(Column times, int rowCount, SendResult result, long nowMillis) {
    if (confirmedTime > nowMillis) {
      // The clock has been set back.
      confirmedTime = SealMap.OPEN;
    }
    BitSet refusedRows = new BitSet();
    result.refusals().forEach(refusal -> refusedRows.set(refusal.row()));
    BatchBuilder countedTimes = new BatchBuilder(TIME_SCHEMA);
    for (int row = 0; row < rowCount; row++) {
      if (!refusedRows.get(row) && !times.isNull(row)) {
        long time = times.getMillis(row);
        addTime(countedTimes, time > nowMillis ? time : updateConfirmedTime(time, nowMillis));
      }
    }
    trackTimes(countedTimes, nowMillis);
  }

  /** Returns the time of the last event if that was a jump, and otherwise {@link SealMap#OPEN}. */
  public long getJumpTime() {
    return jumpTime;
  }

  /** Continues after an event for which {@link #getJumpTime} has returned {@code time}. */
  public void restoreJumpTime(long time) {
    jumpTime = time;
  }

  public boolean hasUnconfirmedJump() {
    return jumpTime != SealMap.OPEN;
  }

  /** Counts the time of the last event although it has no successor. */
  public void confirmJump(long nowMillis) {
    confirmedTime = Math.max(confirmedTime, jumpTime);
    jumpTime = SealMap.OPEN;
    BatchBuilder countedTimes = new BatchBuilder(TIME_SCHEMA);
    addTime(countedTimes, confirmedTime);
    trackTimes(countedTimes, nowMillis);
  }

  /** Returns the highest time that counts minus the lateness, or {@link SealMap#OPEN}. */
  public long getSealTime(long nowMillis) {
    return subtractLateness(tracker.getSealTime(nowMillis));
  }

  private long updateConfirmedTime(long time, long nowMillis) {
    if (time >= subtractLateness(jumpTime)) {
      confirmedTime = Math.max(confirmedTime, jumpTime);
    }
    // Between two events that were both current on arrival, the clock explains the difference.
    boolean isCurrent = time >= subtractLateness(nowMillis);
    boolean isJump = subtractLateness(time) > confirmedTime && !(isCurrent && isFeedCurrent);
    isFeedCurrent = isCurrent;
    jumpTime = isJump ? time : SealMap.OPEN;
    confirmedTime = isJump ? confirmedTime : Math.max(confirmedTime, time);
    return confirmedTime;
  }

  private long subtractLateness(long time) {
    return SealMap.subtractLateness(time, latenessMillis);
  }

  private static void addTime(BatchBuilder times, long time) {
    times.getColumn(0).addLong(time);
    times.endRow();
  }

  private void trackTimes(BatchBuilder times, long nowMillis) {
    int rowCount = times.getRowCount();
    tracker.addSavedTimes(times.build().getColumn(0), rowCount, List.of(), nowMillis);
  }
}
