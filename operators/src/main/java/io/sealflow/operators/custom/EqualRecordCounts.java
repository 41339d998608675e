package io.sealflow.operators.custom;

/** How many equal unordered writes have been skipped, and how many have got a callback. */
public record EqualRecordCounts(int skipCount, long callbackCount) {
  static final EqualRecordCounts ZERO = new EqualRecordCounts(0, 0);

  EqualRecordCounts addRecord(boolean isSkipped) {
    return isSkipped
        ? new EqualRecordCounts(skipCount + 1, callbackCount)
        : new EqualRecordCounts(skipCount, callbackCount + 1);
  }
}
