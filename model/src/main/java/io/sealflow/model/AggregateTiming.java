package io.sealflow.model;

/**
 * The settings by which an aggregate follows event time. That time is the first key of its order. A
 * setting that is absent is 0.
 *
 * @param everyMillis only the last result of each group and period of this length is emitted
 * @param rollingMillis a result covers only the records that are less than this before its own
 * @param sessionGapMillis a group ends when it has had no record for this long
 */
public record AggregateTiming(long everyMillis, long rollingMillis, long sessionGapMillis) {
  public static final AggregateTiming NONE = new AggregateTiming(0, 0, 0);

  public boolean isPeriodic() {
    return everyMillis > 0;
  }

  public boolean isRolling() {
    return rollingMillis > 0;
  }

  public boolean hasSessions() {
    return sessionGapMillis > 0;
  }
}
