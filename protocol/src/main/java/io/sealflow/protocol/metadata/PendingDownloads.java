package io.sealflow.protocol.metadata;

import io.sealflow.protocol.env.NodeRole;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that have yet to download their data of the latest {@link ArchiveRestore}. The record
 * exists until none is left, and the archive keeps that restore point.
 *
 * @param pointKey empty while the controllers select the restore point
 * @param ingestNodes those that lack their written logs
 * @param workerNodes those that lack their checkpoints and computed logs
 */
public record PendingDownloads(
    String pointKey, List<Integer> ingestNodes, List<Integer> workerNodes)
    implements MetadataRecord {
  public static final RecordKey KEY = RecordKey.of(RecordKey.Kind.PENDING_DOWNLOADS, 0, 0);

  /** Marks a restore that has begun, so that each later leader continues it. */
  public static final PendingDownloads UNSELECTED = new PendingDownloads("", List.of(), List.of());

  public static @Nullable PendingDownloads find(ClusterMetadata metadata) {
    return metadata.getRecord(KEY, PendingDownloads.class);
  }

  /** Returns whether {@code role}, INGEST or WORKER, must stay passive on the node. */
  public static boolean isPending(ClusterMetadata metadata, int nodeId, NodeRole role) {
    PendingDownloads pending = find(metadata);
    return pending != null
        && (role == NodeRole.INGEST ? pending.ingestNodes : pending.workerNodes).contains(nodeId);
  }

  public List<Integer> getNodeIds() {
    return Stream.concat(ingestNodes.stream(), workerNodes.stream()).distinct().sorted().toList();
  }

  public PendingDownloads withoutNode(int nodeId, NodeRole role) {
    return new PendingDownloads(
        pointKey,
        ingestNodes.stream().filter(id -> id != nodeId || role != NodeRole.INGEST).toList(),
        workerNodes.stream().filter(id -> id != nodeId || role != NodeRole.WORKER).toList());
  }

  @Override
  public RecordKey getKey() {
    return KEY;
  }
}
