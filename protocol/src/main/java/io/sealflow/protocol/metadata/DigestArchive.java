package io.sealflow.protocol.metadata;

import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.RequestDigests;
import java.util.List;

/**
 * The {@link RequestDigests} of a producer name that precede those of its stored state. Only a new
 * session needs them, so the controllers do not publish this record.
 */
public record DigestArchive(int source, String producer, List<RequestDigests.Page> pages)
    implements MetadataRecord {
  /** Returns the archive of {@code producer}, which is empty if {@code metadata} has none. */
  public static DigestArchive getRecord(ClusterMetadata metadata, int source, String producer) {
    DigestArchive empty = new DigestArchive(source, producer, List.of());
    DigestArchive stored = metadata.getRecord(empty.getKey(), DigestArchive.class);
    return stored == null ? empty : stored;
  }

  /** Returns {@code state}, a state of this name, with the archived pages. */
  public ProducerState addPagesTo(ProducerState state) {
    return state.withRequestDigests(state.recentDigests().requests().prependPages(pages));
  }

  public long getByteCount() {
    return RequestDigests.countBytes(pages);
  }

  @Override
  public RecordKey getKey() {
    return new RecordKey(RecordKey.Kind.DIGEST_ARCHIVE, source, 0, producer);
  }
}
