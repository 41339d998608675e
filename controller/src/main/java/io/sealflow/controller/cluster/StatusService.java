package io.sealflow.controller.cluster;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.control.AdminRequests.GetClusterStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers {@link GetClusterStatus}. */
public final class StatusService {
  private final ClusterMetadata metadata;
  private final int leaderId;
  private final List<NodeSpec> declaredNodes;
  private final SealProgress progress;
  private final ShardReports shardReports;

  public StatusService(
      LeaderContext context,
      int leaderId,
      List<NodeSpec> declaredNodes,
      SealProgress progress,
      ShardReports shardReports) {
    this.leaderId = leaderId;
    this.declaredNodes = declaredNodes;
    this.progress = progress;
    this.shardReports = shardReports;
    metadata = context.getMetadata();
    context.setCallHandler(GetClusterStatus.class, (_, call) -> call.reply(createStatus()));
  }

  private ClusterStatus createStatus() {
    List<ShardPlacement> placements = metadata.getShardPlacements();
    Map<Integer, Integer> shardCounts = countByNode(placements.stream().map(ShardPlacement::nodes));
    Map<Integer, Integer> segmentCounts =
        countByNode(
            metadata.getWrittenLogs().stream()
                .flatMap(log -> log.segments().stream())
                .map(WrittenLog.Segment::getNodeIds));
    List<ClusterStatus.Node> nodes = new ArrayList<>();
    for (NodeRecord node : metadata.getNodes()) {
      int nodeId = node.spec().id();
      nodes.add(
          new ClusterStatus.Node(
              node, shardCounts.getOrDefault(nodeId, 0), segmentCounts.getOrDefault(nodeId, 0)));
    }
    return new ClusterStatus(
        leaderId,
        nodes,
        declaredNodes.stream()
            .filter(node -> metadata.getNode(node.id()) == null)
            .map(NodeSpec::name)
            .toList(),
        metadata.getDeployment(),
        metadata.getActivePlacements(),
        progress.getSourceStatuses(),
        metadata.getLastStep(),
        shardReports.getAlarms());
  }

  private static Map<Integer, Integer> countByNode(Stream<List<Integer>> replicaSets) {
    return replicaSets
        .flatMap(List::stream)
        .collect(Collectors.toMap(Function.identity(), _ -> 1, Integer::sum));
  }
}
