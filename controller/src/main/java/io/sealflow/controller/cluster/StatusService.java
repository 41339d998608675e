package io.sealflow.controller.cluster;

import static io.sealflow.protocol.id.Replication.QUORUM;
import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.controller.agent.StatusRedaction;
import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.ProblemRegistry;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.control.AdminRequests.GetClusterStatus;
import io.sealflow.protocol.control.AdminRequests.GetConfirmedStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.ReplacementMessages.ReplacementStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers {@link GetClusterStatus}. */
public final class StatusService {
  private final ClusterMetadata metadata;
  private final int leaderId;
  private final Supplier<List<NodeSpec>> declaredNodes;
  private final SealProgress progress;
  private final ShardReports shardReports;

  public StatusService(
      LeaderContext context,
      int leaderId,
      Supplier<List<NodeSpec>> declaredNodes,
      SealProgress progress,
      ShardReports shardReports) {
    this.leaderId = leaderId;
    this.declaredNodes = declaredNodes;
    this.progress = progress;
    this.shardReports = shardReports;
    metadata = context.getMetadata();
    context.setCallHandler(
        GetClusterStatus.class,
        (_, call) -> call.reply(StatusRedaction.redactFor(call.getPrincipal(), createStatus())));
    context.setCallHandler(
        GetConfirmedStatus.class,
        (_, call) ->
            CallTransactions.commitAndReply(
                context.getStore(),
                call,
                _ -> StatusRedaction.redactFor(call.getPrincipal(), createStatus())));
    ProblemRegistry problems = context.getProblems();
    problems.addFinder(Problem.Kind.NODE_DOWN, this::describeAbsentNodes);
    problems.addFinder(
        Problem.Kind.NODE_DOWN, new IncompleteNodes(context, shardReports)::describeProblems);
    problems.addFinder(
        Problem.Kind.SHARD_STOPPED,
        () -> shardReports.getAlarms().stream().map(StatusService::describeAlarm));
    problems.addFinder(Problem.Kind.STALL, this::describeMissingQuorum);
    problems.addFinder(Problem.Kind.SHARED_PROCESS, this::describeSharedProcesses);
    problems.startServing(context);
  }

  private Stream<String> describeAbsentNodes() {
    return Stream.concat(
        metadata.getNodes().stream()
            .filter(node -> !node.live() && (!node.draining() || isController(node)))
            .map(node -> node.spec().name())
            .map(
                name ->
                    "Node %s is down. Reconnect it, or run 'sealflow cluster start --node %1$s' on its host."
                        .formatted(name)),
        declaredNodes.get().stream()
            .filter(node -> metadata.getNode(node.id()) == null)
            .map(
                node ->
                    node.name()
                        + " has never joined. Start it, or remove it from the cluster file."));
  }

  /** A fourth replica, which a move has added, may share a process. */
  private Stream<String> describeSharedProcesses() {
    if (ClusterIdentity.getFeatureLevel(metadata) < Problem.SHARED_PROCESS_LEVEL) {
      return Stream.empty();
    }
    return Stream.concat(
            metadata.getShardPlacements().stream().map(ShardPlacement::nodes), streamSegmentNodes())
        .distinct()
        .map(nodeIds -> nodeIds.stream().map(metadata::getNode).filter(Objects::nonNull).toList())
        .filter(nodes -> NodeRecord.countProcesses(nodes) < REPLICA_COUNT)
        .flatMap(
            nodes -> {
              List<String> processes = nodes.stream().map(node -> node.spec().process()).toList();
              return processes.stream().filter(name -> Collections.frequency(processes, name) > 1);
            })
        .distinct()
        .sorted()
        .map(
            "The process %s holds several replicas of the same data. They move by themselves if three processes of their role are live; otherwise start or add one."
                ::formatted);
  }

  private Stream<List<Integer>> streamSegmentNodes() {
    return metadata.getWrittenLogs().stream()
        .flatMap(log -> log.segments().stream())
        .map(WrittenLog.Segment::getNodeIds);
  }

  private boolean isController(NodeRecord node) {
    return ControllerSet.of(metadata).contains(node.spec().id());
  }

  private Stream<String> describeMissingQuorum() {
    long liveCount =
        metadata.getNodes().stream()
            .filter(node -> node.live() && node.hasRole(NodeRole.INGEST))
            .count();
    return liveCount >= QUORUM
        ? Stream.empty()
        : Stream.of(
            "No event can be saved, because that takes two ingest nodes. Start those that are down.");
  }

  private static String describeAlarm(ClusterStatus.Alarm alarm) {
    return "Alarm on node %d, stage %d, shard %d: %s"
        .formatted(alarm.nodeId(), alarm.stage(), alarm.shard(), alarm.message());
  }

  private ClusterStatus createStatus() {
    List<ShardPlacement> placements = metadata.getShardPlacements();
    Map<Integer, Integer> shardCounts =
        countByNode(placements.stream().map(ShardPlacement::getStoringNodes));
    Map<Integer, Integer> segmentCounts = countByNode(streamSegmentNodes());
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    for (NodeRecord node : metadata.getNodes()) {
      int nodeId = node.spec().id();
      nodes.add(
          new ClusterStatus.Node(
              node,
              shardCounts.getOrDefault(nodeId, 0),
              segmentCounts.getOrDefault(nodeId, 0),
              isController(node)));
    }
    return new ClusterStatus(
        leaderId,
        nodes,
        declaredNodes.get().stream()
            .filter(node -> metadata.getNode(node.id()) == null)
            .map(NodeSpec::name)
            .toList(),
        metadata.getDeployment(),
        metadata.getDeployment() == null ? 0 : metadata.getVersions().getActive().number(),
        ReplacementStatus.of(metadata.getReplacement()),
        metadata.getActivePlacements(),
        metadata.getDeployment() == null
            ? List.of()
            : metadata.getVersions().getParentEnds(metadata.getVersions().getActive()),
        progress.getSourceStatuses(),
        metadata.getLastStep(),
        shardReports.getAlarms(),
        ClusterIdentity.getFeatureLevel(metadata));
  }

  private static Map<Integer, Integer> countByNode(Stream<List<Integer>> replicaSets) {
    return replicaSets
        .flatMap(List::stream)
        .collect(Collectors.toMap(Function.identity(), _ -> 1, Integer::sum));
  }
}
