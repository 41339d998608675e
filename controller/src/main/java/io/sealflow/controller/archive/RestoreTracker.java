package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.MetadataStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ArchiveRequests.PointSummary;
import io.sealflow.protocol.control.ArchiveRequests.ReportDownload;
import io.sealflow.protocol.control.ArchiveRequests.RestoreStatus;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RestoredPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records the downloads and resends that follow a restore, and reports those that are missing. */
final class RestoreTracker {
  private static final int MAX_NAMED_PRODUCER_COUNT = 8;
  private static final Duration DRAIN_CHECK_PERIOD = Duration.ofSeconds(1);

  private record Download(int nodeId, NodeRole role) {}

  /** The report of one attempt, by the start {@code incarnation} of its node. */
  private record FailedAttempt(ReportDownload report, long incarnation, long reportNanos) {}

  private final ClusterMetadata metadata;
  private final EventLoop loop;
  private final Map<Download, FailedAttempt> failedAttempts = new LinkedHashMap<>();

  RestoreTracker(LeaderContext context) {
    metadata = context.getMetadata();
    loop = context.getLoop();
    MetadataStore store = context.getStore();
    context.setCallHandler(
        ReportDownload.class,
        (report, call) ->
            CallTransactions.commitAndReply(store, call, it -> recordDownload(report, it)));
    context.getProblems().addFinder(Problem.Kind.ARCHIVE, this::findProblems);
    loop.scheduleRepeating(DRAIN_CHECK_PERIOD, () -> omitDrainedNodes(store));
  }

  /** A node that never starts would keep the restore unfinished, and the archive uncleaned. */
  private void omitDrainedNodes(MetadataStore store) {
    PendingDownloads pending = PendingDownloads.find(metadata);
    List<Integer> nodeIds = pending == null ? List.of() : pending.getNodeIds();
    for (int nodeId : nodeIds) {
      if (requireNonNull(metadata.getNode(nodeId)).isDeparted()
          && !metadata.hasReplicasOn(nodeId)) {
        Transaction transaction = store.beginTransaction();
        storeDownloads(
            requireNonNull(pending)
                .withoutNode(nodeId, NodeRole.INGEST)
                .withoutNode(nodeId, NodeRole.WORKER),
            transaction);
        store.commit(transaction, _ -> {});
        return;
      }
    }
  }

  private static void storeDownloads(PendingDownloads remaining, Transaction transaction) {
    if (remaining.getNodeIds().isEmpty()) {
      transaction.delete(PendingDownloads.KEY);
    } else {
      transaction.put(remaining);
    }
  }

  @Nullable RestoreStatus findStatus(String archiveUrl) {
    ArchiveRestore restore = ArchiveRestore.findLatest(metadata);
    return restore == null
        ? null
        : new RestoreStatus(
            new PointSummary(archiveUrl + "/" + restore.pointKey(), restore.pointMillis()),
            restore.warnings(),
            getDownloadingNodes(),
            streamFailures().filter(this::isCurrentDamage).map(this::describe).toList(),
            getAwaitedProducers());
  }

  private Done recordDownload(ReportDownload report, Transaction transaction) {
    PendingDownloads pending = PendingDownloads.find(metadata);
    if (report.failure() != null) {
      failedAttempts.put(
          new Download(report.nodeId(), report.role()),
          new FailedAttempt(report, getIncarnation(report.nodeId()), loop.getMonotonicNanos()));
    } else if (pending != null) {
      storeDownloads(pending.withoutNode(report.nodeId(), report.role()), transaction);
    }
    return new Done();
  }

  private Stream<String> findProblems() {
    List<String> problems = new ArrayList<>(streamFailures().map(this::describe).toList());
    List<String> nodes = getDownloadingNodes();
    if (!nodes.isEmpty()) {
      problems.add(
          "The restore waits for these nodes to start and download their data: %s."
              .formatted(String.join(", ", nodes)));
    }
    List<String> producers = getAwaitedProducers();
    if (!producers.isEmpty()) {
      problems.add(
          ("Windows stay open until %d producers have resent what the restore has lost: %s. Start"
                  + " them, call flushAutoSeal() on one with nothing to resend, or give up their events with 'sealflow producers remove'.")
              .formatted(
                  producers.size(),
                  producers.stream()
                      .limit(MAX_NAMED_PRODUCER_COUNT)
                      .collect(Collectors.joining(", "))));
    }
    return problems.stream();
  }

  private Stream<FailedAttempt> streamFailures() {
    return failedAttempts.values().stream()
        .filter(it -> PendingDownloads.isPending(metadata, it.report.nodeId(), it.report.role()))
        .filter(it -> it.incarnation == getIncarnation(it.report.nodeId()));
  }

  /** The object may be intact again by the node's next attempt, which can take long. */
  private boolean isCurrentDamage(FailedAttempt attempt) {
    return attempt.report.isPermanent()
        && loop.getMonotonicNanos() - attempt.reportNanos < ReportDownload.RETRY_DELAY.toNanos();
  }

  private long getIncarnation(int nodeId) {
    return requireNonNull(metadata.getNode(nodeId)).incarnation();
  }

  private String describe(FailedAttempt attempt) {
    ReportDownload report = attempt.report;
    return "Node %s cannot download its data of the restore point: %s."
        .formatted(getNodeName(report.nodeId()), report.failure());
  }

  private List<String> getDownloadingNodes() {
    PendingDownloads pending = PendingDownloads.find(metadata);
    return pending == null
        ? List.of()
        : pending.getNodeIds().stream().map(this::getNodeName).toList();
  }

  private List<String> getAwaitedProducers() {
    if (ArchiveRestore.findLatest(metadata) == null || metadata.getDeployment() == null) {
      return List.of();
    }
    PipelineVersions versions = metadata.getVersions();
    return versions.getActive().sources().stream()
        .filter(source -> PendingResend.holdsWindows(metadata, source))
        .flatMap(source -> metadata.getProducers(source).stream())
        .filter(ProducerRecord::isMember)
        .filter(
            member ->
                PendingResend.find(metadata, member) != null
                    || RestoredPosition.mayResend(metadata, member))
        .map(
            member ->
                versions.topology().sources().get(member.source()).name() + "/" + member.name())
        .toList();
  }

  private String getNodeName(int nodeId) {
    return requireNonNull(metadata.getNode(nodeId)).spec().name();
  }
}
