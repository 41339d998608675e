package io.sealflow.worker.shard;

import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.wire.SinceRevision;
import org.jspecify.annotations.Nullable;

/**
 * A position in an output log.
 *
 * @param hash for a computed log, the running hash of the entries below {@code offset}; otherwise 0
 * @param recordEnd that of the entries below {@code offset}, or null if it is unknown
 */
public record OutputPosition(
    long offset, long hash, @SinceRevision(3) @Nullable RecordEnd recordEnd) {
  public static final OutputPosition START = new OutputPosition(0, 0);

  public OutputPosition(long offset, long hash) {
    this(offset, hash, null);
  }

  public RecordEnd getRecordEndOrDefault() {
    return recordEnd == null ? RecordEnd.ofUnknownPrefix(offset) : recordEnd;
  }
}
