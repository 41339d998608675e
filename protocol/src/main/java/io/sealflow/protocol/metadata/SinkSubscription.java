package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;

/**
 * A named consumer's committed cursor.
 *
 * @param revision rises with each commit of one consumer; a commit that does not raise it has no
 *     effect
 * @param positions one for each log of the sink; the logs are retained from there
 * @param consumerState opaque to the controllers
 * @param committerId the random id of the consumer that committed last, or of the creation
 */
public record SinkSubscription(
    int sink,
    String name,
    long revision,
    List<LogPosition> positions,
    byte[] consumerState,
    @SinceRevision(3) long committerId)
    implements MetadataRecord {
  /** Identifies one state of a subscription, also across its deletion. */
  public record CommitId(long committerId, long revision) {}

  @Override
  public RecordKey getKey() {
    return RecordKey.ofSubscription(sink, name);
  }

  public CommitId getCommitId() {
    return new CommitId(committerId, revision);
  }
}
