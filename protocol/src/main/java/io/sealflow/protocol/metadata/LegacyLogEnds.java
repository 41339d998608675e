package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogPosition;
import java.util.List;

/**
 * The ends of the output logs that earlier releases left on a node, recorded at its first
 * registration with this one. Only the controllers store it.
 */
public record LegacyLogEnds(int nodeId, List<LogPosition> ends) implements MetadataRecord {
  public static RecordKey getKey(int nodeId) {
    return RecordKey.of(RecordKey.Kind.RELEASED_LOG_ENDS, 0, nodeId);
  }

  @Override
  public RecordKey getKey() {
    return getKey(nodeId);
  }
}
