package io.sealflow.protocol.metadata;

import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;

/**
 * How far a sink with a retention was committed at one time.
 *
 * @param number rises with each sample of the sink
 * @param clockMillis a time of the {@link RetentionClock}
 * @param offsets one for each log of the sink; the entries below it are older than {@code
 *     clockMillis}
 * @param recordEnds where the records below each of {@code offsets} end; may be empty
 */
public record RetentionSample(
    int sink,
    int number,
    long clockMillis,
    long[] offsets,
    @SinceRevision(3) List<RecordEnd> recordEnds)
    implements MetadataRecord {
  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.RETENTION_SAMPLE, sink, number);
  }
}
