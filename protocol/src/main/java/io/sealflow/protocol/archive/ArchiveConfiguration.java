package io.sealflow.protocol.archive;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * How a node uses the archive.
 *
 * @param period between the starts of two restore points
 * @param transferCount the objects of logs that the node may hold in the heap at once, and as many
 *     of checkpoints
 * @param restores whether controllers without data start from the latest restore point
 */
public record ArchiveConfiguration(
    ObjectStore store, Duration period, int transferCount, boolean restores) {
  /** The latest restore point is at most this old, plus the time that it takes to write one. */
  public static final Duration DEFAULT_PERIOD = Duration.ofSeconds(4);

  /** Returns an archive whose futures complete on {@code loop}. */
  public Archive openArchive(Executor loop, ClusterMetadata metadata) {
    return createArchive(store.completeOn(loop), metadata);
  }

  /** Returns the store for the requests that truncation waits for. */
  public HedgedObjectStore createHedgedStore(EventLoop loop) {
    return new HedgedObjectStore(store, loop, (long) transferCount * Blob.PART_BYTES);
  }

  /** Returns an archive on {@code view} that writes at the feature level of {@code metadata}. */
  public static Archive createArchive(ObjectStore view, ClusterMetadata metadata) {
    return new Archive(view, () -> ClusterIdentity.getFeatureLevel(metadata));
  }
}
