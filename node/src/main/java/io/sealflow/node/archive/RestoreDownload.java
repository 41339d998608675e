package io.sealflow.node.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchivedCheckpoint;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.control.ArchiveRequests.ReportDownload;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.storage.journal.Journal;
import io.sealflow.worker.shard.ShardId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads what one role of this node holds of a restore point. The role stays passive until the
 * metadata records the download, so an interrupted one simply runs again.
 */
final class RestoreDownload {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreDownload.class);

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private final StorageRoles roles;
  private final NodeRole role;
  private final Archive archive;
  private final int transferCount;

  /** The objects and checkpoints that a retry skips. */
  private final Set<String> finishedNames = new HashSet<>();

  private boolean isStarted;

  RestoreDownload(
      NodeContext context,
      ClusterMetadata metadata,
      ControllerClient controllers,
      StorageRoles roles,
      NodeRole role,
      ArchiveConfiguration configuration) {
    this.context = context;
    this.metadata = metadata;
    this.controllers = controllers;
    this.roles = roles;
    this.role = role;
    archive = configuration.openArchive(context.loop(), metadata);
    transferCount = configuration.transferCount();
    metadata.addListener(_ -> startIfPending());
  }

  /** Older metadata may list a download after which an earlier start has already run the role. */
  private void startIfPending() {
    if (!isStarted && PendingDownloads.isPending(metadata, context.node().id(), role)) {
      NodeRecord node = metadata.getNode(context.node().id());
      isStarted = node != null && node.incarnation() == context.incarnation();
      if (isStarted) {
        downloadData(requireNonNull(PendingDownloads.find(metadata)).pointKey());
      }
    }
  }

  private void downloadData(String pointKey) {
    Futures.consumeOutcome(
        archive
            .readRecord(pointKey, RestorePoint.class)
            .thenCompose(point -> downloadEntries(point).thenApply(_ -> point))
            .thenCompose(this::downloadCheckpoints),
        context.loop(),
        _ -> {
          LOGGER.info("The role {} has its data of {}", role, archive.getUrl(pointKey));
          sendReport(new ReportDownload(context.node().id(), role, null, false));
        },
        failure -> {
          LOGGER.warn("Cannot restore the role {}: {}", role, failure.getMessage());
          sendReport(
              new ReportDownload(
                  context.node().id(), role, failure.getMessage(), Futures.isDamage(failure)));
          context.loop().schedule(ReportDownload.RETRY_DELAY, () -> downloadData(pointKey));
        });
  }

  private void sendReport(ReportDownload report) {
    Duration timeout =
        report.failure() == null ? ControllerClient.NO_TIMEOUT : ReportDownload.RETRY_DELAY;
    controllers.call(report, timeout, _ -> {}, _ -> {});
  }

  private CompletableFuture<Void> downloadEntries(RestorePoint point) {
    Iterator<EntryObject> objects =
        point.entries().stream()
            .filter(object -> !finishedNames.contains(object.key()))
            .filter(object -> object.hasEntriesFrom(this::getFirstNeededOffset))
            .toList()
            .iterator();
    return Futures.runForEach(
        objects,
        transferCount,
        object ->
            archive
                .readEntries(object)
                .thenAccept(entries -> entries.forEach(this::storeEntry))
                .thenCompose(_ -> Futures.awaitCallback(roles.journal()::sync))
                .thenRun(() -> finishedNames.add(object.key())));
  }

  private long getFirstNeededOffset(LogId log) {
    return isStoredHere(log) ? metadata.getTruncationOffset(log) : Long.MAX_VALUE;
  }

  private boolean isStoredHere(LogId log) {
    Topology topology = metadata.getVersions().topology();
    int nodeId = context.node().id();
    if (topology.hasComputedLogs(log.group())) {
      int stage = topology.outputs().get(log.group().index()).stage();
      return role == NodeRole.WORKER && metadata.getShardNodes(stage, log.index()).contains(nodeId);
    }
    return role == NodeRole.INGEST
        && metadata.getWrittenLog(log).segments().stream()
            .anyMatch(segment -> segment.indexOfNode(nodeId) >= 0);
  }

  private void storeEntry(EntryObject.Entry entry) {
    LogId log = entry.log();
    long startOffset = getFirstNeededOffset(log);
    if (entry.offset() < startOffset) {
      return;
    }
    Journal journal = roles.journal();
    if (journal.getStartOffset(log) < startOffset) {
      journal.dropPrefix(log, startOffset);
    }
    long tag =
        role == NodeRole.WORKER
            ? entry.tag()
            : requireNonNull(metadata.getWrittenLog(log).findSegment(entry.offset())).epoch();
    journal.append(log, entry.offset(), tag, entry.entry());
  }

  private CompletableFuture<Void> downloadCheckpoints(RestorePoint point) {
    Iterator<ArchivedCheckpoint> checkpoints =
        point.checkpoints().stream()
            .filter(checkpoint -> role == NodeRole.WORKER)
            .filter(checkpoint -> !finishedNames.contains(getName(checkpoint)))
            .filter(
                checkpoint ->
                    metadata
                        .getShardNodes(checkpoint.stage(), checkpoint.shard())
                        .contains(context.node().id()))
            .toList()
            .iterator();
    return Futures.runForEach(
        checkpoints,
        1,
        checkpoint ->
            requireNonNull(roles.worker())
                .downloadCheckpoint(archive, checkpoint, transferCount)
                .thenRun(() -> finishedNames.add(getName(checkpoint))));
  }

  private static String getName(ArchivedCheckpoint checkpoint) {
    return new ShardId(checkpoint.stage(), checkpoint.shard()).getDirectoryName();
  }
}
