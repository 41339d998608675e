package io.sealflow.protocol.metadata;

/**
 * How far a sink with a retention was committed at one time.
 *
 * @param number rises with each sample of the sink
 * @param clockMillis a time of the {@link RetentionClock}
 * @param offsets one for each log of the sink; the entries below it are older than {@code
 *     clockMillis}
 */
public record RetentionSample(int sink, int number, long clockMillis, long[] offsets)
    implements MetadataRecord {
  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.RETENTION_SAMPLE, sink, number);
  }
}
