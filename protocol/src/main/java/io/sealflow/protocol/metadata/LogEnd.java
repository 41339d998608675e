package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.wire.SinceRevision;
import org.jspecify.annotations.Nullable;

/**
 * The end of an output log.
 *
 * @param hash for a computed log, the running hash of its entries; otherwise 0
 * @param recordEnd null if unknown. Replicas that agree on the log may know it with different
 *     precision
 */
public record LogEnd(
    LogId log, long offset, long hash, @SinceRevision(3) @Nullable RecordEnd recordEnd) {
  public LogEnd(LogId log, long offset, long hash) {
    this(log, offset, hash, null);
  }

  public RecordEnd getRecordEndOrDefault() {
    return recordEnd == null ? RecordEnd.ofUnknownPrefix(offset) : recordEnd;
  }
}
