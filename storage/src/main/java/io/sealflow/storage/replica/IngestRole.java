package io.sealflow.storage.replica;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.archive.ArchiveMessages.ReplicaEnd;
import io.sealflow.protocol.control.NodeLoad;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogMap;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.LogUpdate;
import io.sealflow.protocol.log.LogMessages.SegmentId;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.storage.journal.Journal;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of written logs on one node. It stays passive until the metadata lists this
 * incarnation, because only that metadata is sure to be as new as the contents of the journal.
 * After a restore it also awaits its download.
 */
public final class IngestRole implements CommittedLogs, ProducerProgress.Provider {
  private static final Duration REPAIR_PERIOD = Duration.ofMillis(100);
  private static final Duration TRANSFER_CHECK_PERIOD = Duration.ofMillis(300);
  private static final Duration SILENCE_REPORT_PERIOD = Duration.ofMillis(500);

  private static final Duration GAP_REPORT_PERIOD = Duration.ofSeconds(2);

  private final NodeContext context;
  private final ClusterMetadata metadata;
  private final ControllerClient controller;
  private final Journal journal;
  private final AppendHandler appendHandler;
  private final GapFiller gapFiller;
  private final CommitListeners listeners = new CommitListeners();
  private final EntryComparator comparator;
  private final VoteMemory votes;
  private final LogMap<LogReplica> replicas = new LogMap<>();
  private final List<LogReplica> sortedReplicas = new ArrayList<>();

  /** By log, the controller that awaits the tail of a fenced replica. */
  private final Map<LogId, Peer> recoveringControllers = new HashMap<>();

  private Set<LogMessages.Gap> previousGaps = Set.of();
  private boolean registered;

  public IngestRole(
      NodeContext context, ClusterMetadata metadata, ControllerClient controller, Journal journal) {
    this.context = context;
    this.metadata = metadata;
    this.controller = controller;
    this.journal = journal;
    SyncScheduler syncs = new SyncScheduler(context.loop(), journal);
    votes = new VoteMemory(context.disk().openMachineMemory(), context.incarnation());
    comparator =
        new EntryComparator(context, journal, syncs, replicas, votes, this::handleFilledGap);
    appendHandler = new AppendHandler(context, metadata, journal, syncs, comparator, votes);
    gapFiller =
        new GapFiller(context, metadata, journal, replicas, comparator, this::handleFilledGap);
    new FetchServer(context, journal, replicas);
    new WindowProbeResponder(context, journal, syncs);
    Network network = context.network();
    network.setHandler(LogUpdate.class, this::handleLogUpdate);
    network.setHandler(LogMessages.CheckSegments.class, this::handleCheckSegments);
    network.setHandler(LogMessages.QueryPosition.class, this::reportPosition);
    journal.addCorruptionListener(this::handleCorruption);
    journal.setLeadOffsets(this::getLeadOffset, this::getStepOffset);
    metadata.addListener(this::handleMetadataChange);
    context.loop().scheduleRepeating(REPAIR_PERIOD, this::repairReplicas);
    context.loop().scheduleRepeating(TRANSFER_CHECK_PERIOD, appendHandler::checkTransfers);
    context.loop().scheduleRepeating(TRANSFER_CHECK_PERIOD, appendHandler::checkSyncs);
    context.loop().scheduleRepeating(SILENCE_REPORT_PERIOD, this::reportSilentWriters);
    context.loop().scheduleRepeating(GAP_REPORT_PERIOD, this::reportLastingGaps);
    context.metrics().addCollector(this::collectMetrics);
    handleMetadataChange(new MetadataChange(List.of(), List.of(), false, null));
  }

  @Override
  public @Nullable LogEntry readCommitted(LogId log, long offset) {
    LogReplica replica = replicas.get(log);
    return replica == null ? null : replica.readCommitted(offset);
  }

  @Override
  public boolean containsCommitted(LogId log, long offset) {
    LogReplica replica = replicas.get(log);
    return replica != null && replica.containsCommitted(offset);
  }

  @Override
  public long getCommittedOffset(LogId log) {
    LogReplica replica = replicas.get(log);
    return replica == null ? 0 : replica.getCommittedOffset();
  }

  @Override
  public long getStoredOffset(LogId log) {
    LogReplica replica = replicas.get(log);
    SegmentTail tail = replica == null ? null : replica.getTail();
    return Math.max(getCommittedOffset(log), tail == null ? 0 : tail.getOffset());
  }

  @Override
  public long getEpoch(LogId log) {
    LogReplica replica = replicas.get(log);
    return replica == null ? 0 : replica.getRecord().epoch();
  }

  @Override
  public boolean isRecovering(LogId log) {
    return !registered || (replicas.get(log) != null && appendHandler.isCommitUnknown(log));
  }

  @Override
  public boolean isUpToDate(LogId log) {
    return registered && appendHandler.hasReachedWriter(log);
  }

  @Override
  public void addCommitListener(Consumer<LogId> listener) {
    listeners.addCommitListener(listener);
  }

  @Override
  public void addMarkListener(Runnable listener) {
    listeners.addMarkListener(listener);
  }

  @Override
  public List<ProducerProgress> getProducerProgress() {
    List<ProducerProgress> progress = new ArrayList<>();
    for (LogReplica replica : sortedReplicas) {
      WrittenLog record = replica.getRecord();
      if (replica.log.group().kind() != LogGroup.Kind.SOURCE
          || record.segments().isEmpty()
          || record.segments().getLast().indexOfNode(context.node().id()) < 0) {
        continue;
      }
      SegmentTail tail = replica.getTail();
      progress.add(
          new ProducerProgress(
              replica.log,
              (tail == null ? record.baseState() : tail.getCommittedStateWithoutDigests()).marks(),
              tail == null ? record.baseOffset() : tail.getMarksOffset(),
              tail == null ? new ArrayDeque<>(0) : tail.getRecentMarks(),
              replica.getCommittedOffset(),
              tail == null ? record.baseOffset() : tail.getOffset(),
              record.segments().getLast().epoch(),
              appendHandler.getLastContactNanos(replica.log),
              (tail == null ? record.baseState() : tail.getStateWithoutDigests()).eventTimes(),
              tail != null && replica.hasIntactTail(context.incarnation())
                  ? tail.segmentNumber
                  : ProducerProgress.NO_SEGMENT,
              (tail == null ? record.baseState() : tail.getStateWithoutDigests()).lastSequence()));
    }
    return progress;
  }

  /**
   * Returns the number of logs of which this node may lack entries. It is at least 1 until the node
   * is registered, because only then does it know its logs.
   */
  public long getRepairingLogCount() {
    return registered
        ? sortedReplicas.stream()
            .filter(replica -> !replica.isRepaired(context.incarnation()))
            .count()
        : Math.max(1, journal.getLogs().size());
  }

  /** Returns whether this node may lack entries that have fewer than three other copies. */
  public boolean lacksRequiredCopy() {
    return !registered
        || sortedReplicas.stream()
            .filter(replica -> !replica.isRepaired(context.incarnation()))
            .anyMatch(
                replica ->
                    replica.getRecord().segments().stream()
                        .anyMatch(segment -> lacksRequiredCopy(replica, segment)));
  }

  private boolean lacksRequiredCopy(LogReplica replica, WrittenLog.Segment segment) {
    int nodeId = context.node().id();
    if (segment.indexOfNode(nodeId) < 0
        || segment.getNodeIds().stream().filter(id -> id != nodeId && metadata.isLive(id)).count()
            >= Replication.REPLICA_COUNT) {
      return false;
    }
    if (segment.hasEnd()) {
      return !replica.hasCompleteSegment(segment.number());
    }
    LogMessages.FetchEntries gap = replica.findGap();
    return !replica.hasIntactTail(context.incarnation())
        || (gap != null && gap.fromOffset() >= segment.startOffset());
  }

  /** Returns null unless this node is a replica of the open segment of {@code log}. */
  public @Nullable ReplicaEnd findEnd(LogId log) {
    LogReplica replica = replicas.get(log);
    SegmentTail tail = replica == null ? null : replica.getTail();
    return replica == null || tail == null
        ? null
        : new ReplicaEnd(
            log,
            tail.segmentNumber,
            replica.hasIntactTail(context.incarnation()),
            tail.getOffset(),
            tail.getCheckpointOffset());
  }

  /** Returns the latest committed state in that segment, or null. */
  public LogMessages.@Nullable Checkpoint findCommittedState(LogId log) {
    LogReplica replica = replicas.get(log);
    SegmentTail tail = replica == null ? null : replica.getTail();
    return tail == null ? null : tail.getCheckpoint();
  }

  /** Returns the appends since the previous call. */
  public NodeLoad.Ingest pollLoad() {
    return appendHandler.pollLoad();
  }

  /** Returns the recent events per second of the logs that have any. */
  public Map<LogId, Double> getEventRates() {
    return appendHandler.getEventRates();
  }

  private void handleMetadataChange(MetadataChange change) {
    if (!registered) {
      NodeRecord node = metadata.getNode(context.node().id());
      registered =
          node != null
              && node.incarnation() == context.incarnation()
              && !PendingDownloads.isPending(metadata, context.node().id(), NodeRole.INGEST);
      if (registered) {
        Set<LogId> storedLogs = new HashSet<>(journal.getLogs());
        metadata.getWrittenLogs().forEach(log -> applyRecord(log, storedLogs.contains(log.id())));
        votes.inheritVotes(Objects.requireNonNull(node).previousIncarnation(), replicas);
        appendHandler.retryDeferredAppends();
      }
      return;
    }
    for (MetadataRecord record : change.updated()) {
      if (record instanceof WrittenLogRecord(WrittenLog log)) {
        applyRecord(log, false);
      }
    }
    if (change.affects(RecordKey.Kind.TRUNCATION)) {
      sortedReplicas.forEach(this::truncateReplica);
    }
    appendHandler.retryDeferredAppends();
  }

  /** Returns the replica, or null if this node has no part in the log or lacks its producer. */
  private @Nullable LogReplica applyRecord(WrittenLog record, boolean isStored) {
    LogId log = record.id();
    int nodeId = context.node().id();
    LogReplica replica = replicas.get(log);
    if (replica == null) {
      boolean isProducerLog = log.group().kind() == LogGroup.Kind.SOURCE;
      if ((isProducerLog && metadata.getProducer(log) == null)
          || (!isStored && record.segments().stream().allMatch(s -> s.indexOfNode(nodeId) < 0))) {
        return null;
      }
      replica = new LogReplica(log, nodeId, journal, metadata, listeners);
      replica.applyRecord(metadata.getWrittenLog(log));
      replicas.set(log, replica);
      int index =
          Collections.binarySearch(
              sortedReplicas, replica, Comparator.comparing(other -> other.log));
      sortedReplicas.add(-index - 1, replica);
      appendHandler.addReplica(replica);
    }
    replica.applyRecord(record);
    truncateReplica(replica);
    return replica;
  }

  private void truncateReplica(LogReplica replica) {
    // The offset counts as committed, which is meaningful only with a record that is as new.
    replica.applyRecord(metadata.getWrittenLog(replica.log));
    replica.truncate(metadata.getTruncationOffset(replica.log));
  }

  private void handleLogUpdate(Peer peer, LogUpdate update) {
    if (metadata.getLastStep() < update.closedStep()
        || metadata.getVersion() < update.archiveVersion()) {
      return;
    }
    LogReplica replica = registered ? applyRecord(update.log(), false) : null;
    appendHandler.retryDeferredAppends();
    SegmentTail tail = replica == null ? null : replica.getTail();
    if (replica == null || tail == null || replica.getRecord().epoch() != update.log().epoch()) {
      return;
    }
    if (update.rollAdvised()) {
      appendHandler.adviseRoll(replica.log, update.log().segments().getLast().number());
    }
    if (replica.getRecord().status() == WrittenLog.Status.RECOVERING) {
      recoveringControllers.put(replica.log, peer);
      replica.setRecoveryTarget(
          Math.max(update.recoveryTarget(), votes.getRequiredOffset(replica.log, tail)));
      reportTail(replica, tail, peer);
      gapFiller.checkReplica(replica);
    }
  }

  private void reportTail(LogReplica replica, SegmentTail tail, Peer peer) {
    LogMessages.TailReport report =
        new LogMessages.TailReport(
            replica.log,
            replica.getRecord().epoch(),
            votes.getIntactIncarnation(replica, tail),
            replica.hasShortenedTail(),
            tail.getOffset(),
            Math.min(replica.getComparedOffset(tail.epoch), tail.getOffset()),
            replica.getCommittedOffset(),
            tail.getState(),
            comparator.findFirstUncompared(replica, tail));
    replica.saveComparedOffsets();
    journal.sync(() -> peer.send(report));
  }

  private void reportPosition(Peer peer, LogMessages.QueryPosition query) {
    LogReplica replica = replicas.get(query.log());
    SegmentTail tail = replica == null ? null : replica.getTail();
    if (replica != null && tail != null) {
      ProducerState state = tail.getCommittedStateWithoutDigests();
      peer.send(
          new LogMessages.ReplicaPosition(
              query.queryId(),
              tail.segmentNumber,
              replica.hasIntactTail(context.incarnation()),
              tail.getOffset(),
              tail.getCheckpointOffset(),
              state.lastSequence(),
              state.marks().union(metadata.getClosure(query.log()).region()).getMinTime()));
    }
  }

  private void handleFilledGap(LogReplica replica) {
    SegmentTail tail = replica.getTail();
    Peer recoveringController = recoveringControllers.get(replica.log);
    if (replica.getRecord().status() == WrittenLog.Status.OPEN) {
      appendHandler.acknowledgeTail(replica.log);
    } else if (tail != null && recoveringController != null) {
      reportTail(replica, tail, recoveringController);
    }
  }

  private void handleCheckSegments(Peer peer, LogMessages.CheckSegments request) {
    List<SegmentId> complete = new ArrayList<>();
    for (SegmentId segment : request.segments()) {
      LogReplica replica = replicas.get(segment.log());
      if (replica != null && replica.hasCompleteSegment(segment.number())) {
        complete.add(segment);
      }
    }
    journal.sync(
        () -> peer.send(new LogMessages.CompleteSegments(context.incarnation(), complete)));
  }

  private void handleCorruption(LogPosition position) {
    LogReplica replica = replicas.get(position.log());
    if (replica != null) {
      // The loss is found during a read, which may be part of a change of the tail.
      context.loop().execute(() -> replica.handleLostEntry(position.offset()));
    }
  }

  private void repairReplicas() {
    appendHandler.retryDeferredAppends();
    gapFiller.beginPeriod();
    sortedReplicas.forEach(gapFiller::checkReplica);
    sortedReplicas.forEach(comparator::checkReplica);
  }

  private void reportSilentWriters() {
    List<SegmentId> segments = appendHandler.findSilentSegments();
    if (!segments.isEmpty()) {
      controller.call(
          new LogMessages.ReportSilentWriters(context.node().id(), segments),
          SILENCE_REPORT_PERIOD,
          _ -> {},
          _ -> {});
    }
  }

  private void reportLastingGaps() {
    List<LogMessages.Gap> gaps =
        sortedReplicas.stream().map(LogReplica::findClosedGap).filter(Objects::nonNull).toList();
    List<LogMessages.Gap> lasting = gaps.stream().filter(previousGaps::contains).toList();
    previousGaps = Set.copyOf(gaps);
    if (!lasting.isEmpty()) {
      controller.call(
          new LogMessages.ReportGaps(context.node().id(), context.incarnation(), lasting),
          GAP_REPORT_PERIOD,
          _ -> {},
          _ -> {});
    }
  }

  private void collectMetrics(Metrics.Samples samples) {
    samples.add("sealflow_ingest_logs", Map.of(), sortedReplicas.size());
    appendHandler.collectMetrics(samples);
    samples.add("sealflow_ingest_repairing_logs", Map.of(), (double) getRepairingLogCount());
    samples.add(
        "sealflow_ingest_repaired_entries_total",
        Map.of(),
        (double) gapFiller.getFetchedEntryCount());
  }

  @Override
  public boolean isJournalFull() {
    return !journal.hasCredit() || journal.isLeadLimited();
  }

  @Override
  public boolean hasSpaceForLaggingLogs() {
    return !journal.blocksSeal();
  }

  @Override
  public boolean leadsWithinSource(LogId log) {
    LogReplica replica = findSourceReplica(log);
    return replica != null && ProducerLead.leadsWithinSource(replica, metadata);
  }

  private long getLeadOffset(LogId log) {
    LogReplica replica = findSourceReplica(log);
    return replica == null
        ? Long.MAX_VALUE
        : ProducerLead.getLeadOffset(
            replica, metadata, context.disk().getClaims().getTotalClaim().waits());
  }

  private long getStepOffset(LogId log) {
    return findSourceReplica(log) == null
        ? 0
        : metadata.getClosure(log.group().index()).getOffset(log.index());
  }

  private @Nullable LogReplica findSourceReplica(LogId log) {
    return log.group().kind() == LogGroup.Kind.SOURCE ? replicas.get(log) : null;
  }
}
