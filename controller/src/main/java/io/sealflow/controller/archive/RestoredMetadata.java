package io.sealflow.controller.archive;

import io.sealflow.protocol.archive.ArchiveConflictException;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.SessionToken;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.JoinerDelay;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.PendingResend;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.ProducerInputs;
import io.sealflow.protocol.metadata.ProducerOpening;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.topology.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Derives the metadata of a restored cluster from a restore point. It is that of a cluster whose
 * nodes have all lost power, with each log ended where the point ends it, and with every replica on
 * a node of the new cluster file.
 */
final class RestoredMetadata {
  /**
   * Exceeds the changes of a log in the lost history, whose sessions must find themselves fenced.
   */
  private static final long LOG_VERSION_STEP = 1L << 32;

  /** Stands for the starts of the lost nodes. */
  private static final long LOST_INCARNATION = 1;

  private final RestorePoint point;
  private final ClusterMetadata archived;
  private final List<NodeSpec> declaredNodes;
  private final EventLoop loop;
  private final Map<LogId, Long> logEnds = new HashMap<>();
  private final Map<Long, Long> restoredWriterIds = new HashMap<>();
  private final Map<RecordKey, List<Integer>> shardNodes = new HashMap<>();
  private final Map<RecordKey, MetadataSnapshot.Entry> entries = new TreeMap<>();

  /** For each role, the number of replicas on each node that has any. */
  private final Map<NodeRole, Map<Integer, Integer>> replicaCounts = new EnumMap<>(NodeRole.class);

  RestoredMetadata(
      RestorePoint point, ClusterMetadata archived, List<NodeSpec> declaredNodes, EventLoop loop) {
    this.point = point;
    this.archived = archived;
    this.declaredNodes = declaredNodes;
    this.loop = loop;
    point.logEnds().forEach(end -> logEnds.put(end.log(), end.offset()));
  }

  /** The cluster gets {@code clusterId}, so that it refuses the disks of the lost one. */
  MetadataSnapshot createSnapshot(long clusterId, int generation, List<String> warnings) {
    MetadataSnapshot snapshot = archived.createSnapshot(MetadataScope.NODE);
    for (MetadataSnapshot.Entry entry : snapshot.entries()) {
      MetadataRecord record = restoreRecord(entry.record(), clusterId);
      if (record != null) {
        entries.put(record.getKey(), new MetadataSnapshot.Entry(entry.version(), record));
      }
    }
    for (NodeSpec node : declaredNodes) {
      addRecord(new NodeRecord(node, LOST_INCARNATION, false, isDraining(node), 0));
    }
    addPendingResends();
    addRecord(
        new ArchiveRestore(
            generation,
            point.getKey(),
            point.timeMillis(),
            point.position().timeline().number(),
            archived.getVersions().getActive().number(),
            getOutputEnds(),
            warnings,
            loop.getWallClockMillis(),
            point.unboundedLogs()));
    var downloads =
        new PendingDownloads(
            point.getKey(),
            List.copyOf(getReplicaCounts(NodeRole.INGEST).keySet()),
            List.copyOf(getReplicaCounts(NodeRole.WORKER).keySet()));
    if (!downloads.getNodeIds().isEmpty()) {
      addRecord(downloads);
    }
    return snapshot.withEntries(List.copyOf(entries.values()));
  }

  private List<LogPosition> getOutputEnds() {
    Map<LogId, Long> ends = new TreeMap<>(logEnds);
    ends.putAll(point.deliveredEnds());
    return ends.entrySet().stream()
        .filter(end -> end.getKey().group().kind() == LogGroup.Kind.OUTPUT)
        .map(end -> new LogPosition(end.getKey(), end.getValue()))
        .toList();
  }

  private void addRecord(MetadataRecord record) {
    entries.put(record.getKey(), new MetadataSnapshot.Entry(archived.getVersion(), record));
  }

  /** Returns null for a dropped record. */
  private @Nullable MetadataRecord restoreRecord(MetadataRecord record, long clusterId) {
    return switch (RestoreOutcome.findOutcome(record.getKey().kind())) {
      case KEPT -> record;
      case TRANSLATED -> translateRecord(record, clusterId);
      case DROPPED -> null;
    };
  }

  private MetadataRecord translateRecord(MetadataRecord record, long clusterId) {
    return switch (record) {
      case ClusterIdentity identity ->
          new ClusterIdentity(
              clusterId, Math.max(identity.featureLevel(), ArchiveRestore.MIN_FEATURE_LEVEL));
      case WrittenLogRecord(WrittenLog log) -> new WrittenLogRecord(restoreLog(log));
      // The recovery of the log then records where the session of a running input has ended.
      case ProducerInputs inputs -> inputs.withWriterId(restoreWriterId(inputs.writerId()));
      case ShardPlacement placement ->
          new ShardPlacement(placement.stage(), placement.shard(), selectShardNodes(placement));
      case PoisonDecisions decisions -> restoreDecisions(decisions);
      case Resharding resharding ->
          resharding.phase().isFinished()
              ? resharding
              : resharding.endAttempt(Resharding.Phase.CANCELLED, "the cluster was restored");
      // A request that continued an opening would skip the events that the restore has lost.
      case ProducerOpening(int source, String name, SessionToken token) ->
          new ProducerOpening(
              source,
              name,
              new SessionToken(token.epoch(), loop.getRandom().nextLong(), token.sourceVersion()));
      default -> throw new IllegalStateException("no translation of " + record.getKey());
    };
  }

  /** Selects once for each shard. */
  private List<Integer> selectShardNodes(ShardPlacement placement) {
    return shardNodes.computeIfAbsent(
        placement.getKey(),
        _ ->
            selectNodes(
                placement.nodes(), NodeRole.WORKER, node -> matchesStage(node, placement.stage())));
  }

  /**
   * The point's output and checkpoints agree with its decisions, so no restored replica has
   * processed one of their records. Otherwise each would wait for the checkpoint of a peer.
   */
  private PoisonDecisions restoreDecisions(PoisonDecisions decisions) {
    ShardPlacement placement =
        archived.getRecord(
            ShardPlacement.getKey(decisions.stage(), decisions.shard()), ShardPlacement.class);
    return placement == null ? decisions : decisions.withStoppedNodes(selectShardNodes(placement));
  }

  /** A recovery ends a producer's open log, because its replicas must derive the final state. */
  private WrittenLog restoreLog(WrittenLog log) {
    long endOffset = logEnds.getOrDefault(log.id(), 0L);
    boolean isOpen =
        log.id().group().kind() == LogGroup.Kind.SOURCE && log.getOpenSegment() != null;
    LogMessages.Checkpoint state = point.producerStates().get(log.id());
    long baseOffset = !isOpen ? endOffset : state == null ? log.baseOffset() : state.offset();
    List<Segment> retained =
        log.segments().stream()
            .filter(each -> each.startOffset() < Math.min(each.endOffset(), baseOffset))
            .toList();
    List<Replica> replicas =
        retained.isEmpty() && !isOpen
            ? List.of()
            : selectNodes(log.segments().getLast().getNodeIds(), NodeRole.INGEST, _ -> true)
                .stream()
                .map(nodeId -> new Replica(nodeId, LOST_INCARNATION))
                .toList();
    List<Segment> segments = new ArrayList<>();
    for (Segment each : retained) {
      long segmentEnd = Math.min(each.endOffset(), baseOffset);
      segments.add(
          new Segment(each.number(), each.epoch(), each.startOffset(), segmentEnd, replicas));
    }
    long version = log.version() + LOG_VERSION_STEP;
    if (isOpen) {
      long epoch = log.segments().getLast().epoch();
      segments.add(new Segment(version, epoch, baseOffset, Segment.NO_END, replicas));
    }
    return new WrittenLog(
        log.id(),
        version,
        isOpen ? log.epoch() + 1 : log.epoch(),
        isOpen ? WrittenLog.Status.RECOVERING : WrittenLog.Status.CLOSED,
        restoreWriterId(log.writerId()),
        segments,
        baseOffset,
        isOpen && state != null ? state.state() : log.baseState());
  }

  /** Returns an id that no lost session has. Equal ids stay equal, and 0 stands for no writer. */
  private long restoreWriterId(long writerId) {
    return writerId == 0
        ? 0
        : restoredWriterIds.computeIfAbsent(writerId, _ -> loop.getRandom().nextLong() | 1);
  }

  private void addPendingResends() {
    PipelineVersions versions = archived.getVersions();
    for (int index : versions.getActive().sources()) {
      if (PendingResend.holdsWindows(archived, index)) {
        addRecord(new JoinerDelay(index, ""));
      }
      for (ProducerRecord producer : archived.getProducers(index)) {
        if (producer.isMember()) {
          addRecord(new PendingResend(index, producer.name(), loop.getWallClockMillis()));
        }
      }
    }
  }

  /** Keeps those of {@code previousIds} that still qualify, and adds nodes of other zones. */
  private List<Integer> selectNodes(
      List<Integer> previousIds, NodeRole role, Predicate<NodeSpec> isSuitable) {
    Map<Integer, Integer> counts = getReplicaCounts(role);
    List<NodeSpec> selected = new ArrayList<>();
    while (selected.size() < Replication.REPLICA_COUNT) {
      NodeSpec next =
          declaredNodes.stream()
              .filter(node -> node.roles().contains(role))
              .filter(node -> selected.stream().noneMatch(node::sharesProcess))
              .min(
                  Comparator.comparing(this::isDraining)
                      .thenComparing(
                          node -> selected.stream().anyMatch(it -> it.zone().equals(node.zone())))
                      .thenComparing(isSuitable.negate()::test)
                      .thenComparing(node -> !previousIds.contains(node.id()))
                      .thenComparing(node -> counts.getOrDefault(node.id(), 0)))
              .orElseThrow(
                  () ->
                      new ArchiveConflictException(
                          "the cluster file has fewer than three processes with the role "
                              + role.name().toLowerCase(Locale.ROOT)));
      selected.add(next);
      counts.merge(next.id(), 1, Integer::sum);
    }
    return selected.stream().map(NodeSpec::id).toList();
  }

  private boolean matchesStage(NodeSpec node, int stage) {
    Stage.Mode mode = archived.getVersions().topology().stages().get(stage).mode();
    return node.roles().contains(NodeRole.LOOKUP) == (mode == Stage.Mode.TABLE);
  }

  private Map<Integer, Integer> getReplicaCounts(NodeRole role) {
    return replicaCounts.computeIfAbsent(role, _ -> new TreeMap<>());
  }

  private boolean isDraining(NodeSpec node) {
    NodeRecord record = archived.getNode(node.id());
    return record != null && record.draining() && record.spec().name().equals(node.name());
  }
}
