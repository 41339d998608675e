package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;
import org.jspecify.annotations.Nullable;

/**
 * A member of a restored cluster that has yet to resend what the restore has lost. It neither
 * expires nor seals automatically.
 *
 * @param restoreMillis the wall clock time of the restore
 */
public record PendingResend(int source, String producer, long restoreMillis)
    implements MetadataRecord {

  public static RecordKey getKey(int source, String producer) {
    return new RecordKey(RecordKey.Kind.PENDING_RESEND, source, 0, producer);
  }

  public static @Nullable PendingResend find(ClusterMetadata metadata, ProducerRecord member) {
    return metadata.getRecord(getKey(member.source(), member.name()), PendingResend.class);
  }

  public static @Nullable PendingResend find(ClusterMetadata metadata, LogId log) {
    ProducerRecord member = metadata.getProducer(log);
    return member == null ? null : find(metadata, member);
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, producer);
  }
}
