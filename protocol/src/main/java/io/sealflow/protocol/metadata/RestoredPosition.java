package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.SinceRevision;
import org.jspecify.annotations.Nullable;

/**
 * Where the latest restore has ended the events of a producer name. The name's first opening after
 * the restore stores it, because the restore point lacks the names that have joined later. It
 * outlasts the name's membership and its log.
 *
 * @param hasResent whether a session of the name has confirmed its resend, or the name has opened
 *     too late for one
 */
@SinceRevision(5)
public record RestoredPosition(int source, String producer, long lastSequence, boolean hasResent)
    implements MetadataRecord {

  public static RecordKey getKey(int source, String producer) {
    return new RecordKey(RecordKey.Kind.RESTORED_POSITION, source, 0, producer);
  }

  public static @Nullable RestoredPosition find(ClusterMetadata metadata, ProducerRecord producer) {
    return metadata.getRecord(getKey(producer.source(), producer.name()), RestoredPosition.class);
  }

  /**
   * Returns whether {@code producer} may have joined after the restore point, and may still resend.
   * No resend can succeed once the source is sealed up to the time of the restore.
   */
  public static boolean mayResend(ClusterMetadata metadata, ProducerRecord producer) {
    ArchiveRestore restore = ArchiveRestore.findLatest(metadata);
    RestoredPosition position = restore == null ? null : find(metadata, producer);
    return restore != null
        && position != null
        && !position.hasResent
        && metadata.getClosure(producer.source()).region().getMinTime() < restore.restoreMillis();
  }

  @Override
  public RecordKey getKey() {
    return getKey(source, producer);
  }
}
