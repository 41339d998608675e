package io.sealflow.protocol.engine;

/**
 * How many callbacks with one identity a replica has skipped, and how many it has run. The counts
 * begin when a {@link CallbackFilter} first lists the record, and snapshots keep them.
 */
public record EqualRecordCounts(int skipCount, long callbackCount) {
  public static final EqualRecordCounts ZERO = new EqualRecordCounts(0, 0);

  /** Returns the index of the next record among the equal ones. */
  public long getNextIndex() {
    return skipCount + callbackCount;
  }

  public EqualRecordCounts addRecord(boolean isSkipped) {
    return isSkipped
        ? new EqualRecordCounts(skipCount + 1, callbackCount)
        : new EqualRecordCounts(skipCount, callbackCount + 1);
  }
}
