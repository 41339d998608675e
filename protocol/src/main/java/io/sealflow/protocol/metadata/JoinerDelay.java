package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.SinceRevision;

/**
 * Keeps a source of a restored cluster from closing anything. The restore point lacks the producers
 * that joined later, so only time can let them open before the others' seals take effect. The
 * leader deletes the record after a timeout.
 *
 * @param producer the name whose opening has begun the delay, or empty if the restore has
 */
@SinceRevision(5)
public record JoinerDelay(int source, String producer) implements MetadataRecord {
  public static boolean isDelayed(ClusterMetadata metadata, int source) {
    return !metadata.getRecords(RecordKey.Kind.JOINER_DELAY, source, JoinerDelay.class).isEmpty();
  }

  @Override
  public RecordKey getKey() {
    return new RecordKey(RecordKey.Kind.JOINER_DELAY, source, 0, producer);
  }
}
