package io.sealflow.controller.log;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;
import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.NodeLoads;
import io.sealflow.controller.leader.NodeOutages;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Replica;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the ingest nodes of a segment: available, in different zones, and evenly loaded. */
final class ReplicaSelector {

  /** The interval over which the load of an ingest node is measured. */
  static final Duration LOAD_WINDOW = Duration.ofSeconds(10);

  /** For this long after it has lost logs for its load, a node still counts as overloaded. */
  private static final Duration RELIEF_PERIOD = Duration.ofMinutes(2);

  private final EventLoop loop;
  private final ClusterMetadata metadata;
  private final NodeOutages outages;
  private final NodeLoads loads;

  /** By log, the nodes of its open segment, including one that is being committed. */
  private final Map<LogId, List<Integer>> assignments = new LinkedHashMap<>();

  private final Map<Integer, Long> reliefEndNanos = new HashMap<>();
  private final NodeRanking ranking = new NodeRanking();
  private List<NodeRecord> ingestNodes = List.of();
  private int processCount;
  private int liveCount;
  private long version;
  private long nodeChangeVersion;

  ReplicaSelector(LeaderContext context) {
    loop = context.getLoop();
    metadata = context.getMetadata();
    outages = context.getOutages();
    loads = context.getLoads();
    refreshNodes();
  }

  /** Reads the nodes' states and loads again. */
  void refreshNodes() {
    version++;
    List<NodeRecord> previousNodes = ingestNodes;
    ingestNodes = metadata.getNodes().stream().filter(n -> n.hasRole(NodeRole.INGEST)).toList();
    processCount = NodeRecord.countProcesses(ingestNodes);
    liveCount = NodeRecord.countProcesses(ingestNodes.stream().filter(NodeRecord::live).toList());
    nodeChangeVersion = ingestNodes.equals(previousNodes) ? nodeChangeVersion : version;
    ranking.setNodes(ingestNodes, findOverloadedNodes());
  }

  /**
   * Returns the nodes that get no new log. In a zone that is busy as a whole, as with cold code,
   * the few nodes below the limit would otherwise get all logs until their next loads are known.
   */
  private Set<Integer> findOverloadedNodes() {
    Map<String, Map<Integer, Double>> loadsByZone = new HashMap<>();
    for (NodeRecord node : ingestNodes) {
      if (node.isEligibleFor(NodeRole.INGEST)) {
        loadsByZone
            .computeIfAbsent(node.spec().zone(), _ -> new HashMap<>())
            .put(node.spec().id(), loads.getIngestLoad(node.spec().id(), LOAD_WINDOW));
      }
    }
    reliefEndNanos.values().removeIf(endNanos -> endNanos <= loop.getMonotonicNanos());
    Set<Integer> nodeIds = new HashSet<>(reliefEndNanos.keySet());
    for (Map<Integer, Double> zoneLoads : loadsByZone.values()) {
      double medianLoad =
          zoneLoads.values().stream().sorted().toList().get((zoneLoads.size() - 1) / 2);
      double maxLoad = Math.max(NodeLoads.HIGH_LOAD, medianLoad + NodeLoads.MIN_LOAD_DIFFERENCE);
      zoneLoads.values().removeIf(load -> load <= maxLoad);
      nodeIds.addAll(zoneLoads.keySet());
    }
    return nodeIds;
  }

  /** Records that a node loses logs for its load. It then has the fewest, and is still slow. */
  void recordRelief(int nodeId) {
    reliefEndNanos.put(nodeId, loop.getMonotonicNanos() + RELIEF_PERIOD.toNanos());
  }

  /** Returns a number that changes with {@link #refreshNodes}. */
  long getVersion() {
    return version;
  }

  /** Returns the version at which the record of an ingest node last changed. */
  long getNodeChangeVersion() {
    return nodeChangeVersion;
  }

  /** Counts the open segment of {@code log} toward the load of its nodes. */
  void recordAssignment(WrittenLog log) {
    Segment open = log.getOpenSegment();
    List<Integer> nodeIds = open == null ? List.of() : open.getNodeIds();
    List<Integer> previous = assignments.put(log.id(), nodeIds);
    if (nodeIds.equals(previous)) {
      return;
    }
    if (previous != null) {
      previous.forEach(nodeId -> ranking.addOpenSegments(nodeId, -1));
    }
    nodeIds.forEach(nodeId -> ranking.addOpenSegments(nodeId, 1));
  }

  /** Returns whether enough nodes are registered, and a quorum of them is live. */
  boolean canOpenSegment() {
    return processCount >= REPLICA_COUNT && liveCount >= REPLICA_COUNT - 1;
  }

  /**
   * Returns the best three replicas. One may be a dead node, as a non-voter: if no other exists, or
   * if its zone is awaited.
   *
   * @param presentNodes kept unless another node is better for a reason other than load
   * @param avoidedNodes replaced if that costs no zone diversity
   */
  List<Replica> selectReplicas(Collection<Integer> presentNodes, Collection<Integer> avoidedNodes) {
    List<Integer> selected = new ArrayList<>();
    while (selected.size() < Math.min(REPLICA_COUNT, processCount)) {
      boolean canWait = selected.stream().allMatch(metadata::isLive);
      selected.add(
          requireNonNull(selectNode(selected, presentNodes, avoidedNodes, canWait)).spec().id());
    }
    return selected.stream().sorted().map(this::getReplica).toList();
  }

  /** Returns the replicas of the segment that would follow {@code segment}. */
  List<Replica> selectNextReplicas(Segment segment, Collection<Integer> suspectedNodes) {
    // A writer also suspects a non-voter, and a node that has restarted or is just starting. They
    // are no worse than others, and a move would split a backlog between two servers.
    List<Integer> avoidedNodes =
        segment.replicas().stream()
            .filter(replica -> suspectedNodes.contains(replica.nodeId()) && isCurrent(replica))
            .map(Replica::nodeId)
            .filter(nodeId -> !outages.mayBeRestarting(nodeId))
            .toList();
    return !canOpenSegment() || (avoidedNodes.isEmpty() && isIdeal(segment))
        ? segment.replicas()
        : selectReplicas(segment.getNodeIds(), avoidedNodes);
  }

  /**
   * Returns an available node to add to {@code keptNodes}, or null if there is none.
   *
   * @param preferredNodes those of the log's last segment. Closed segments do not count toward a
   *     node's load, so all would otherwise go to the same node
   */
  @Nullable Replica selectAdditionalReplica(
      Collection<Integer> keptNodes, Collection<Integer> preferredNodes) {
    // A segment that has lost two replicas waits for no zone.
    boolean canWait = keptNodes.size() >= REPLICA_COUNT - 1;
    NodeRecord node = selectNode(keptNodes, preferredNodes, List.of(), canWait);
    return node != null && node.isEligibleFor(NodeRole.INGEST)
        ? getReplica(node.spec().id())
        : null;
  }

  /** Returns whether {@code target} may take the replica of {@code log} from {@code source}. */
  boolean canMove(LogId log, NodeRecord source, NodeRecord target) {
    return canJoin(
        getAssignedNodes(log).stream().filter(nodeId -> nodeId != source.spec().id()).toList(),
        target);
  }

  /** Returns the nodes of the log's open segment, including one that is being committed. */
  List<Integer> getAssignedNodes(LogId log) {
    return assignments.getOrDefault(log, List.of());
  }

  boolean canJoin(Collection<Integer> peers, NodeRecord node) {
    return peers.stream().noneMatch(peer -> getNode(peer).spec().sharesProcess(node.spec()));
  }

  int countZones(Collection<Integer> nodeIds) {
    return Set.copyOf(getZones(nodeIds)).size();
  }

  int countProcesses(Collection<Integer> nodeIds) {
    return NodeRecord.countProcesses(nodeIds.stream().map(this::getNode).toList());
  }

  /**
   * Returns up to three of {@code replicas}, in distinct processes and as many zones as possible.
   */
  List<Replica> selectAcrossZones(List<Replica> replicas) {
    Map<String, Replica> firstByZone = new LinkedHashMap<>();
    replicas.forEach(
        replica -> firstByZone.putIfAbsent(getNode(replica.nodeId()).spec().zone(), replica));
    Map<String, Replica> firstByProcess = new LinkedHashMap<>();
    Stream.concat(firstByZone.values().stream(), replicas.stream())
        .forEach(
            replica ->
                firstByProcess.putIfAbsent(getNode(replica.nodeId()).spec().process(), replica));
    return firstByProcess.values().stream().limit(REPLICA_COUNT).toList();
  }

  List<NodeRecord> getAvailableNodes() {
    return ingestNodes.stream()
        .filter(node -> node.isEligibleFor(NodeRole.INGEST) && !isSilent(node))
        .toList();
  }

  /** Writers leave a failed node before it counts as down, so it has the fewest open segments. */
  private boolean isSilent(NodeRecord node) {
    return node.live() && outages.isSilent(node.spec().id());
  }

  int getOpenSegmentCount(NodeRecord node) {
    return ranking.getOpenSegmentCount(node);
  }

  /** Returns whether all replicas are present starts of available nodes. */
  boolean isAvailable(Segment segment) {
    return segment.replicas().stream()
        .allMatch(
            replica ->
                isCurrent(replica) && getNode(replica.nodeId()).isEligibleFor(NodeRole.INGEST));
  }

  private boolean isCurrent(Replica replica) {
    return replica.isVoter() && replica.equals(getReplica(replica.nodeId()));
  }

  /** Returns whether no replica is better until the record of a node changes. */
  boolean isIdeal(Segment segment) {
    return isAvailable(segment) && hasDistinctZones(segment);
  }

  /** Returns whether the replicas are in exactly three zones, and so in three processes. */
  boolean hasDistinctZones(Segment segment) {
    Set<String> zones = new HashSet<>();
    for (Replica replica : segment.replicas()) {
      zones.add(getNode(replica.nodeId()).spec().zone());
    }
    return zones.size() == REPLICA_COUNT;
  }

  private List<String> getZones(Collection<Integer> nodeIds) {
    return nodeIds.stream().map(nodeId -> getNode(nodeId).spec().zone()).toList();
  }

  /** With {@code canWait}, an awaited node is better than a live one in a zone that is in use. */
  private @Nullable NodeRecord selectNode(
      Collection<Integer> selectedNodes,
      Collection<Integer> presentNodes,
      Collection<Integer> avoidedNodes,
      boolean canWait) {
    List<String> usedZones = getZones(selectedNodes);
    List<NodeRecord> candidates =
        ranking.findCandidates(
            node ->
                canJoin(selectedNodes, node)
                    && !avoidedNodes.contains(node.spec().id())
                    && !isSilent(node));
    presentNodes.stream()
        .map(this::getNode)
        .filter(node -> node.hasRole(NodeRole.INGEST))
        .forEach(candidates::add);
    return candidates.stream()
        .filter(node -> canJoin(selectedNodes, node))
        .min(
            Comparator.comparing(
                    (NodeRecord node) -> !node.live() && !(canWait && outages.isAwaited(node)))
                .thenComparing(NodeRecord::draining)
                .thenComparingInt(node -> Collections.frequency(usedZones, node.spec().zone()))
                .thenComparing(node -> !node.live() && !outages.isZoneReturning(node))
                .thenComparing(
                    node ->
                        avoidedNodes.contains(node.spec().id())
                            || (isSilent(node) && !presentNodes.contains(node.spec().id())))
                .thenComparing(node -> !presentNodes.contains(node.spec().id()))
                .thenComparing(ranking.getLoadOrder()))
        .orElse(null);
  }

  private NodeRecord getNode(int nodeId) {
    return requireNonNull(metadata.getNode(nodeId));
  }

  private Replica getReplica(int nodeId) {
    NodeRecord node = getNode(nodeId);
    return node.live() ? new Replica(nodeId, node.incarnation()) : Replica.createNonVoter(nodeId);
  }
}
