package io.sealflow.protocol.metadata;

/**
 * The time by which the records of sinks age. Each leader continues it with its monotonic clock, so
 * it never advances faster than real time, whatever the wall clocks show.
 */
public record RetentionClock(long elapsedMillis) implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.RETENTION_CLOCK, 0, 0);

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
