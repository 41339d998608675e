package io.sealflow.testkit.history;

import io.sealflow.protocol.id.LogPosition;
import io.sealflow.testkit.workload.WorkloadSettings;

/**
 * What a client sent or received. Times are nanoseconds since the start of the load. The order of
 * the permitted types is part of the file format.
 */
public sealed interface HistoryRecord
    permits HistoryRecord.Start,
        HistoryRecord.Delivery,
        HistoryRecord.Session,
        HistoryRecord.Mark,
        HistoryRecord.Departure,
        HistoryRecord.Probe,
        HistoryRecord.Reread,
        HistoryRecord.Fault,
        HistoryRecord.End {

  /** The first record. The settings determine the contents of every event. */
  record Start(WorkloadSettings settings) implements HistoryRecord {}

  /** The encoded rows of one log entry, as a consumer received them. */
  record Delivery(String sink, LogPosition entry, long nanos, byte[] batch)
      implements HistoryRecord {}

  /**
   * A producer session that has ended. Each count is one more than a sequence number.
   *
   * @param number counts the producer's sessions from 0
   * @param resumedCount what the cluster reported as saved when the session opened
   * @param refusedCount the number of events that were refused, although none was late or invalid
   */
  record Session(
      String source,
      int producer,
      int number,
      long resumedCount,
      long acknowledgedCount,
      long sentCount,
      long refusedCount)
      implements HistoryRecord {}

  /** A producer began to seal all times before {@code sealedMillis}. */
  record Mark(String source, int producer, long nanos, long sealedMillis)
      implements HistoryRecord {}

  /** From {@code nanos} on, the cluster may remove the producer and close windows without it. */
  record Departure(String source, int producer, long nanos) implements HistoryRecord {}

  /** A send that must fail with the code {@code expectedOutcome}. */
  record Probe(String description, String expectedOutcome, String actualOutcome)
      implements HistoryRecord {}

  /** One log entry as a second consumer read it after the run. */
  record Reread(String sink, LogPosition entry, byte[] batch) implements HistoryRecord {}

  /** An injected fault. */
  record Fault(String kind, String target, long nanos) implements HistoryRecord {}

  /**
   * The last record: all sources were sealed and all output was read.
   *
   * @param hasReread whether every sink was read a second time
   */
  record End(boolean hasReread) implements HistoryRecord {}
}
