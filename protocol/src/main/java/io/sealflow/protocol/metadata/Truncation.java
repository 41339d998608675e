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
 * @param emittedBeforeMillis for an output, a wall-clock time before which all deleted records were
 *     emitted; 0 if it is unknown
 */
public record Truncation(
    LogGroup group,
    long[] offsets,
    @SinceRevision(3) long appliedOffset,
    @SinceRevision(3) List<RecordEnd> recordEnds,
    @SinceRevision(4) long emittedBeforeMillis)
    implements MetadataRecord {
  public Truncation(LogGroup group, long[] offsets) {
    this(group, offsets, 0, List.of(), 0);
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
