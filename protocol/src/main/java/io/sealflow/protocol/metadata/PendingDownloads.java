package io.sealflow.protocol.metadata;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that have yet to download their logs and checkpoints of the latest {@link
 * ArchiveRestore}. The record exists until none is left, and the archive keeps that restore point.
 *
 * @param warnings why later restore points were not used
 */
public record PendingDownloads(String pointKey, List<Integer> nodeIds, List<String> warnings)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.PENDING_DOWNLOADS, 0, 0);

  public static @Nullable PendingDownloads find(ClusterMetadata metadata) {
    return metadata.getRecord(KEY, PendingDownloads.class);
  }

  public static boolean containsNode(ClusterMetadata metadata, int nodeId) {
    PendingDownloads pending = find(metadata);
    return pending != null && pending.nodeIds.contains(nodeId);
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
