package io.sealflow.controller.replacement;

import io.sealflow.controller.leader.LogCloser;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Closes the written logs that end at the barrier of a replacement or resharding. */
final class BarrierLogs {
  private BarrierLogs() {}

  /**
   * Starts to close the open ones of {@code logs}. Describes the wait, or returns null if none is
   * open.
   */
  static @Nullable String closeLogs(
      Stream<LogId> logs, ClusterMetadata metadata, LogCloser closer) {
    List<LogId> openLogs =
        logs.filter(log -> metadata.getWrittenLog(log).status() != WrittenLog.Status.CLOSED)
            .toList();
    openLogs.forEach(closer::closeLog);
    return openLogs.isEmpty()
        ? null
        : "the ingest nodes did not close the log " + openLogs.getFirst();
  }
}
