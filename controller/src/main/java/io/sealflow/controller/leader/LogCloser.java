package io.sealflow.controller.leader;

import io.sealflow.protocol.id.LogId;

/** What the producer sets need from the coordinator of written logs. */
public interface LogCloser {
  /** Starts the coordinator of written logs for one term of leadership. */
  interface Factory {
    LogCloser start(LeaderContext context, ProducerAdmission admission);
  }

  /** Fences and recovers the writer of {@code log}, if any, so that its record becomes CLOSED. */
  void closeLog(LogId log);

  /** Returns whether the writer of {@code log} waits for this leader, or has just been answered. */
  boolean isWriterWaiting(LogId log);
}
