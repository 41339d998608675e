package io.sealflow.protocol.control;

import io.sealflow.protocol.id.LogId;
import java.util.List;

/** The written logs whose recovery makes no progress. */
public record BlockedLogs(List<BlockedLog> logs) {
  /** A log, and a description of what its recovery lacks. */
  public record BlockedLog(LogId log, String reason) {}
}
