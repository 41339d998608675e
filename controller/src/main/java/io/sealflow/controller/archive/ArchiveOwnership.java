package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConflictException;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveOwner;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.archive.UploadId;
import io.sealflow.protocol.metadata.ArchiveClaim;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that this cluster may write the archive, and finds the restore point that it continues.
 */
final class ArchiveOwnership {
  private final Archive archive;
  private final ClusterMetadata metadata;
  private final MetadataStore store;
  private final ArchiveClaim claim;
  private boolean isClaimed;

  ArchiveOwnership(LeaderContext context, Archive archive) {
    this.archive = archive;
    store = context.getStore();
    metadata = context.getMetadata();
    claim = new ArchiveClaim(archive.getStore().getUrl());
  }

  /** Fails with a conflict if another cluster owns the archive; claims a new one. */
  CompletableFuture<Void> requireOwnership() {
    int generation = ArchiveRestore.getGeneration(metadata);
    return ArchiveOwner.findLastGeneration(archive)
        .thenCompose(
            last -> {
              ArchiveOwner self = new ArchiveOwner(metadata.getClusterId());
              if (last < 0) {
                return requireMounted().thenCompose(_ -> self.claimGeneration(archive, generation));
              }
              return last == generation
                  ? ArchiveOwner.readOwner(archive, last).thenApply(self::equals)
                  : CompletableFuture.completedFuture(false);
            })
        .thenAccept(
            isOwner -> {
              if (!isOwner) {
                throw new ArchiveConflictException(
                    "it belongs to another cluster, such as one that was restored from it. Stop"
                        + " this cluster or give it another 'archive'. To continue from the"
                        + " archive instead, run 'sealflow cluster start --restore' on empty data"
                        + " directories");
              }
              storeClaim();
            });
  }

  /** A capture commits after this, so the record precedes the next restore point. */
  private void storeClaim() {
    isClaimed = true;
    if (!isClaimStored()
        && ClusterIdentity.getFeatureLevel(metadata) >= ArchiveClaim.FEATURE_LEVEL) {
      store.commit(store.beginTransaction().put(claim), _ -> {});
    }
  }

  private boolean isClaimStored() {
    return claim.equals(metadata.getRecord(ArchiveClaim.KEY, ArchiveClaim.class));
  }

  /**
   * An unmounted share leaves an empty directory, which must not pass for a new archive. At most
   * one manifest can have been written there before this check.
   */
  private CompletableFuture<Void> requireMounted() {
    if (!(isClaimed || isClaimStored()) || !archive.getStore().canBeUnmounted()) {
      return CompletableFuture.completedFuture(null);
    }
    return archive
        .listRestorePoints()
        .thenAccept(
            keys -> {
              if (keys.size() <= 1) {
                throw new ArchiveException(
                    "the leader sees none of its earlier objects. Mount it again, or give the cluster another 'archive' if it is lost");
              }
            });
  }

  /**
   * Reads the restore points to retain, oldest first. Those of earlier generations count only if
   * the cluster was restored from them.
   */
  CompletableFuture<List<RestorePoint>> readRecentPoints(int maxCount) {
    ArchiveRestore restore = ArchiveRestore.findLatest(metadata);
    int generation = ArchiveRestore.getGeneration(metadata);
    List<RestorePoint> points = new ArrayList<>();
    return archive
        .listRestorePoints()
        .thenCompose(
            allKeys -> {
              List<String> keys =
                  allKeys.stream()
                      .filter(
                          key ->
                              requireNonNull(UploadId.parseKey(key)).generation() == generation
                                  || (restore != null && restore.pointKey().equals(key)))
                      .toList();
              Iterator<String> remaining = keys.iterator();
              return Futures.repeatWhile(
                      () -> remaining.hasNext() && points.size() < maxCount,
                      () -> readPoint(remaining.next(), points))
                  .thenApply(_ -> checkPoints(keys, points));
            });
  }

  private CompletableFuture<Void> readPoint(String key, List<RestorePoint> points) {
    return archive
        .readRecord(key, RestorePoint.class)
        .thenAccept(points::addFirst)
        .exceptionallyCompose(
            failure ->
                Futures.isDamage(Futures.requireArchiveFailure(failure))
                    ? CompletableFuture.completedFuture(null)
                    : CompletableFuture.failedFuture(failure));
  }

  private List<RestorePoint> checkPoints(List<String> keys, List<RestorePoint> points) {
    if (points.isEmpty() && !keys.isEmpty()) {
      throw new ArchiveConflictException(
          "every restore point is corrupt, such as %s. Delete them to start again without the archived events"
              .formatted(archive.getUrl(keys.getFirst())));
    }
    if (!points.isEmpty() && !points.getLast().position().isContainedIn(metadata)) {
      throw new ArchiveConflictException(
          "it has a history that this cluster lacks, as after a restore of older disks. Give the"
              + " cluster another 'archive'");
    }
    return points;
  }
}
