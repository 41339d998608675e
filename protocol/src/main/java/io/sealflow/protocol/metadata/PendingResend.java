package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.topology.Source;
import org.jspecify.annotations.Nullable;

/**
 * A member of a restored cluster that has yet to resend what the restore has lost. If it holds
 * windows, it neither expires nor seals automatically.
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

  /** Returns false if the source has no seal, or gives the resent events new times. */
  public static boolean holdsWindows(ClusterMetadata metadata, int source) {
    Source declared = metadata.getVersions().topology().sources().get(source);
    return declared.seal() != null && !declared.isSelfSealing();
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, producer);
  }
}
