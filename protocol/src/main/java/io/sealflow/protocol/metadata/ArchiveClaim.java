package io.sealflow.protocol.metadata;

import io.sealflow.protocol.wire.SinceRevision;

/** The archive that the cluster has written last. If it appears empty, it is not a new one. */
@SinceRevision(ArchiveClaim.FEATURE_LEVEL)
public record ArchiveClaim(String url) implements MetadataRecord {
  public static final int FEATURE_LEVEL = 5;
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.ARCHIVE_CLAIM, 0, 0);

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
