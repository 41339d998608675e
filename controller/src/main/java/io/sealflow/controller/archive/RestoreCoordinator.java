package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.RestoreChunks;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveOwner;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.UploadId;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.PendingDownloads;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives controllers without data the metadata of the latest restore point, before the leader serves
 * any call. A later leader repeats an unfinished restore, and a lasting failure stops the node.
 */
public final class RestoreCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreCoordinator.class);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final int MAX_ATTEMPT_COUNT = 20;

  /** A running cluster may delete a restore point while it is being checked. */
  private static final int MAX_DAMAGE_COUNT = 2;

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final Archive archive;
  private final List<NodeSpec> declaredNodes;
  private final Runnable onRestored;
  private int attemptCount;
  private int damageCount;

  public RestoreCoordinator(
      LeaderContext context,
      ArchiveConfiguration configuration,
      List<NodeSpec> declaredNodes,
      Runnable onRestored) {
    this.context = context;
    this.declaredNodes = declaredNodes;
    this.onRestored = onRestored;
    metadata = context.getMetadata();
    archive = configuration.openArchive(context.getLoop(), metadata);
    attemptRestore();
  }

  /** Returns whether a leader with {@code metadata} must restore before it does anything else. */
  public static boolean isRestoreDue(ClusterMetadata metadata, ArchiveConfiguration configuration) {
    return metadata.getVersion() == 0
        ? configuration.restores()
        : PendingDownloads.UNSELECTED.equals(PendingDownloads.find(metadata));
  }

  /** The first selection keeps a restore that cannot succeed from fencing a running cluster. */
  private void attemptRestore() {
    Futures.consumeOutcome(
        PointSelector.selectPoint(archive)
            .thenAccept(selection -> createSnapshot(selection, 0))
            .thenCompose(_ -> beginRestore())
            .thenCompose(_ -> fenceArchive())
            .thenCompose(
                generation ->
                    PointSelector.selectPoint(archive)
                        .thenCompose(selection -> installMetadata(selection, generation))),
        context.getLoop(),
        _ -> onRestored.run(),
        this::handleFailure);
  }

  private void handleFailure(RuntimeException failure) {
    String message =
        "cannot restore from the archive %s: %s"
            .formatted(archive.getStore().getUrl(), failure.getMessage());
    damageCount += Futures.isDamage(failure) || failure instanceof WireFormatException ? 1 : 0;
    if (++attemptCount == MAX_ATTEMPT_COUNT || damageCount == MAX_DAMAGE_COUNT) {
      throw new ArchiveException(message);
    }
    LOGGER.warn("Retrying: {}", message);
    context.getLoop().schedule(RETRY_DELAY, this::attemptRestore);
  }

  /**
   * The id precedes the fence, so that a deposed leader cannot fence its successor. The feature
   * level stays as low as possible until the restore point supplies it.
   */
  private CompletableFuture<Void> beginRestore() {
    return metadata.getClusterId() != 0
        ? CompletableFuture.completedFuture(null)
        : commitRecords(
            new ClusterIdentity(
                context.getLoop().getRandom().nextLong() | 1, ArchiveRestore.MIN_FEATURE_LEVEL),
            PendingDownloads.UNSELECTED);
  }

  /** Returns the generation that this cluster owns. */
  private CompletableFuture<Integer> fenceArchive() {
    ArchiveOwner self = new ArchiveOwner(metadata.getClusterId());
    return ArchiveOwner.findLastGeneration(archive)
        .thenCompose(
            last ->
                last < 0
                    ? findGenerationAfterPoints()
                    : self.claimGeneration(archive, last)
                        .thenApply(isOwn -> isOwn ? last : last + 1))
        .thenCompose(
            generation ->
                self.claimGeneration(archive, generation)
                    .thenApply(
                        isOwn -> {
                          if (!isOwn) {
                            throw new ArchiveException("another restore has begun");
                          }
                          return generation;
                        }));
  }

  private CompletableFuture<Integer> findGenerationAfterPoints() {
    return archive
        .listRestorePoints()
        .thenApply(
            keys ->
                keys.stream()
                    .mapToInt(key -> requireNonNull(UploadId.parseKey(key)).generation() + 1)
                    .max()
                    .orElse(1));
  }

  private MetadataSnapshot createSnapshot(PointSelector.Selection selection, int generation) {
    return new RestoredMetadata(
            selection.point(), selection.metadata(), declaredNodes, context.getLoop())
        .createSnapshot(metadata.getClusterId(), generation, selection.warnings());
  }

  private CompletableFuture<Void> installMetadata(
      PointSelector.Selection selection, int generation) {
    selection.warnings().forEach(LOGGER::warn);
    LOGGER.info("Restoring from {}", archive.getUrl(selection.point().getKey()));
    byte[] bytes = Archive.encodeSnapshot(createSnapshot(selection, generation));
    return Futures.runForEach(
        RestoreChunks.splitSnapshot(bytes).iterator(), 1, this::commitRecords);
  }

  private CompletableFuture<Void> commitRecords(MetadataRecord... records) {
    Transaction transaction = context.getStore().beginTransaction();
    Arrays.stream(records).forEach(transaction::put);
    CompletableFuture<Boolean> outcome = new CompletableFuture<>();
    context.getStore().commit(transaction, outcome::complete);
    return outcome.thenAccept(
        isApplied -> {
          if (!isApplied) {
            throw new ArchiveException("the metadata has changed during the restore");
          }
        });
  }
}
