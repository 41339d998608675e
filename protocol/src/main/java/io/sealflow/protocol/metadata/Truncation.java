package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;

/**
 * The offsets below which the entries of a log group may be deleted. They never decrease.
 *
 * @param offsets by log index; 0 for logs beyond its length
 */
public record Truncation(LogGroup group, long[] offsets) implements MetadataRecord {
  @Override
  public RecordKey getKey() {
    return RecordKey.ofTruncation(group);
  }

  public long getOffset(int logIndex) {
    return logIndex < offsets.length ? offsets[logIndex] : 0;
  }
}
