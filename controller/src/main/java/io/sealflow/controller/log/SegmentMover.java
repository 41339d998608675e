package io.sealflow.controller.log;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;
import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeOutages;
import io.sealflow.controller.log.OpenSegmentMonitor.Move;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.LogMessages.SegmentId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Moves closed segments off dead and draining nodes, out of a shared process, back to zones that
 * have returned, and to the nodes that take over a backlog. It lists a further replica, which
 * copies the entries by itself, and removes the old one only when three others hold all of them.
 */
final class SegmentMover {
  /** Longer than a restart, after which the node repairs its own copy. */
  private static final Duration MIN_DOWNTIME = Duration.ofSeconds(10);

  /** Longer than a live writer takes to follow the advice to roll. */
  private static final Duration ROLL_TIMEOUT = Duration.ofSeconds(10);

  private record BacklogMove(Move move, long deadlineNanos) {}

  private final LeaderContext context;
  private final ReplicaSelector selector;

  private final Set<Integer> leavingNodes = new HashSet<>();
  private final Map<Integer, List<SegmentId>> queries = new TreeMap<>();

  /** The replicas that have reported a complete copy since the previous round. */
  private final Map<SegmentId, Set<Replica>> completeCopies = new HashMap<>();

  private final Map<LogId, List<BacklogMove>> backlogMoves = new HashMap<>();

  SegmentMover(LeaderContext context, ReplicaSelector selector) {
    this.context = context;
    this.selector = selector;
    context.getNetwork().setHandler(LogMessages.CompleteSegments.class, this::handleReply);
  }

  /** Makes the closed segments of {@code log} follow {@code move} once the log has rolled. */
  void planBacklogMove(LogId log, Move move) {
    long deadlineNanos = context.getLoop().getMonotonicNanos() + ROLL_TIMEOUT.toNanos();
    backlogMoves
        .computeIfAbsent(log, _ -> new ArrayList<>())
        .add(new BacklogMove(move, deadlineNanos));
  }

  /** Returns the changed records of those of {@code logs} that can make a step. */
  List<WrittenLog> runRound(List<WrittenLog> logs) {
    findLeavingNodes();
    long nowNanos = context.getLoop().getMonotonicNanos();
    backlogMoves.values().forEach(moves -> moves.removeIf(each -> nowNanos >= each.deadlineNanos));
    backlogMoves.values().removeIf(List::isEmpty);
    List<WrittenLog> changed = new ArrayList<>();
    for (WrittenLog log : logs) {
      if (isSettled(log)) {
        continue;
      }
      List<Segment> segments =
          log.segments().stream().map(segment -> moveSegment(log, segment)).toList();
      if (!segments.equals(log.segments())) {
        changed.add(LogTransitions.replaceSegments(log, segments));
      }
    }
    completeCopies.clear();
    queries.forEach(
        (nodeId, segments) ->
            context.getNetwork().getPeer(nodeId).send(new LogMessages.CheckSegments(segments)));
    queries.clear();
    return changed;
  }

  /** Returns true only if no segment moves. It runs for every log, so it avoids streams. */
  private boolean isSettled(WrittenLog log) {
    for (Segment segment : log.segments()) {
      for (Replica replica : segment.replicas()) {
        if (leavingNodes.contains(replica.nodeId())) {
          return false;
        }
      }
      if (segment.replicas().size() != REPLICA_COUNT || !selector.hasDistinctZones(segment)) {
        return false;
      }
    }
    return !backlogMoves.containsKey(log.id());
  }

  private void findLeavingNodes() {
    leavingNodes.clear();
    NodeOutages outages = context.getOutages();
    for (NodeRecord node : context.getMetadata().getNodes()) {
      if (node.draining()
          || !node.hasRole(NodeRole.INGEST)
          || (outages.isDownFor(node.spec().id(), MIN_DOWNTIME)
              && !outages.isZoneReturning(node))) {
        leavingNodes.add(node.spec().id());
      }
    }
  }

  /** Adds the targets of the log's backlog moves in front, so that readers prefer them. */
  private List<Replica> addBacklogTargets(WrittenLog log, Segment segment) {
    List<Replica> replicas = new ArrayList<>(segment.replicas());
    Segment last = log.segments().getLast();
    for (BacklogMove planned : backlogMoves.getOrDefault(log.id(), List.of())) {
      int sourceId = planned.move.fromNodeId();
      int targetId = planned.move.toNodeId();
      List<Integer> peers =
          replicas.stream().map(Replica::nodeId).filter(id -> id != sourceId).toList();
      NodeRecord target = requireNonNull(context.getMetadata().getNode(targetId));
      // The writer may have left a target that was slow to connect, and the backlog still moves.
      if (last.indexOfNode(sourceId) < 0
          && segment.indexOfNode(sourceId) >= 0
          && target.isEligibleFor(NodeRole.INGEST)
          && selector.canJoin(peers, target)) {
        replicas.addFirst(new Replica(targetId, target.incarnation()));
      }
    }
    return replicas;
  }

  private Segment moveSegment(WrittenLog log, Segment segment) {
    if (!segment.hasEnd()) {
      return segment;
    }
    List<Replica> extended = addBacklogTargets(log, segment);
    if (extended.size() > segment.replicas().size()) {
      return setReplicas(segment, extended);
    }
    List<Integer> stayingNodes =
        segment.getNodeIds().stream().filter(nodeId -> !leavingNodes.contains(nodeId)).toList();
    int zoneCount = Math.min(REPLICA_COUNT, selector.countZones(stayingNodes));
    boolean lacksCopy = selector.countProcesses(stayingNodes) < REPLICA_COUNT;
    Replica added =
        zoneCount < REPLICA_COUNT
            ? selector.selectAdditionalReplica(stayingNodes, log.segments().getLast().getNodeIds())
            : null;
    if (added != null
        && (lacksCopy
            || selector.countZones(
                    Stream.concat(stayingNodes.stream(), Stream.of(added.nodeId())).toList())
                > zoneCount)) {
      return setReplicas(
          segment, Stream.concat(segment.replicas().stream(), Stream.of(added)).toList());
    }
    if (lacksCopy || segment.replicas().size() == REPLICA_COUNT) {
      return segment;
    }
    SegmentId id = new SegmentId(log.id(), segment.number());
    List<Replica> complete =
        stayingNodes.stream()
            .map(nodeId -> requireNonNull(context.getMetadata().getNode(nodeId)))
            .map(node -> new Replica(node.spec().id(), node.incarnation()))
            .filter(completeCopies.getOrDefault(id, Set.of())::contains)
            .toList();
    List<Replica> kept = selector.selectAcrossZones(complete);
    boolean isBacklogCopied =
        stayingNodes.stream()
            .filter(segment::isTakingOver)
            .allMatch(nodeId -> complete.stream().anyMatch(replica -> replica.nodeId() == nodeId));
    if (kept.size() == REPLICA_COUNT
        && isBacklogCopied
        && selector.countZones(kept.stream().map(Replica::nodeId).toList()) == zoneCount) {
      return setReplicas(segment, kept);
    }
    stayingNodes.forEach(nodeId -> queries.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(id));
    return segment;
  }

  private void handleReply(Peer peer, LogMessages.CompleteSegments reply) {
    Replica replica = new Replica(peer.getNodeId(), reply.incarnation());
    for (SegmentId segment : reply.segments()) {
      completeCopies.computeIfAbsent(segment, _ -> new HashSet<>()).add(replica);
    }
  }

  private static Segment setReplicas(Segment segment, List<Replica> replicas) {
    return new Segment(
        segment.number(), segment.epoch(), segment.startOffset(), segment.endOffset(), replicas);
  }
}
