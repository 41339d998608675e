package io.sealflow.protocol.metadata;

import java.util.Map;

/**
 * The planner options that set the shard counts of the active version since its last resharding.
 * They replace those of its bundle.
 */
public record ShardOptions(Map<String, String> options) implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.SHARD_OPTIONS, 0, 0);

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
