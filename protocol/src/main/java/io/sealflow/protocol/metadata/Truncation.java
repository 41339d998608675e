package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;

/**
 * The offsets below which the entries of a log group may be deleted. They never decrease.
 *
 * @param offsets by log index; 0 for logs beyond its length
 * @param appliedOffset for a cut log, the end of the cuts from which truncated outputs may derive
 * @param recordEnds for an output, by log index, where the deleted records end; may be empty
 */
public record Truncation(
    LogGroup group,
    long[] offsets,
    @SinceRevision(3) long appliedOffset,
    @SinceRevision(3) List<RecordEnd> recordEnds)
    implements MetadataRecord {
  public Truncation(LogGroup group, long[] offsets) {
    this(group, offsets, 0, List.of());
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.ofTruncation(group);
  }

  public RecordEnd getRecordEnd(int logIndex) {
    return logIndex < recordEnds.size()
        ? recordEnds.get(logIndex)
        : RecordEnd.ofUnknownPrefix(getOffset(logIndex));
  }

  public long getOffset(int logIndex) {
    return logIndex < offsets.length ? offsets[logIndex] : 0;
  }
}
