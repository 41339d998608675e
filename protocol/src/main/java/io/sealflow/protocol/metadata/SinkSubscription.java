package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogPosition;
import java.util.List;

/**
 * A named consumer's committed cursor.
 *
 * @param revision rises with each commit; a commit that does not raise it has no effect
 * @param positions one for each log of the sink; the logs are retained from there
 * @param consumerState opaque to the controllers
 */
public record SinkSubscription(
    int sink, String name, long revision, List<LogPosition> positions, byte[] consumerState)
    implements MetadataRecord {
  @Override
  public RecordKey getKey() {
    return RecordKey.ofSubscription(sink, name);
  }
}
