package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.wire.SinceRevision;

/**
 * The offsets below which the entries of a log group may be deleted. They never decrease.
 *
 * @param offsets by log index; 0 for logs beyond its length
 * @param appliedOffset for a cut log, the end of the cuts from which truncated outputs may derive
 */
public record Truncation(LogGroup group, long[] offsets, @SinceRevision(3) long appliedOffset)
    implements MetadataRecord {
  public Truncation(LogGroup group, long[] offsets) {
    this(group, offsets, 0);
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.ofTruncation(group);
  }

  public long getOffset(int logIndex) {
    return logIndex < offsets.length ? offsets[logIndex] : 0;
  }
}
