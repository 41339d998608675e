package io.sealflow.node;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import org.jspecify.annotations.Nullable;

/** The written logs of a node's ingest role and the computed logs of its worker role. */
record StoredLogs(@Nullable CommittedLogs writtenLogs, @Nullable CommittedLogs computedLogs)
    implements CommittedLogs {
  @Override
  public @Nullable LogEntry readCommitted(LogId log, long offset) {
    LogEntry entry = computedLogs == null ? null : computedLogs.readCommitted(log, offset);
    return entry != null || writtenLogs == null ? entry : writtenLogs.readCommitted(log, offset);
  }

  @Override
  public boolean isRecovering(LogId log) {
    return (writtenLogs != null && writtenLogs.isRecovering(log))
        || (computedLogs != null && computedLogs.isRecovering(log));
  }

  @Override
  public long getCommittedOffset(LogId log) {
    return Math.max(
        writtenLogs == null ? 0 : writtenLogs.getCommittedOffset(log),
        computedLogs == null ? 0 : computedLogs.getCommittedOffset(log));
  }
}
