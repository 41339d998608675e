package io.sealflow.protocol.control;

import io.sealflow.protocol.control.ReplacementMessages.ReplacementStatus;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the cluster.
 *
 * @param missingNodes the names of declared nodes that have never registered
 * @param pipelineVersion the number of the active version; 0 before deployment
 * @param replacement the latest one, finished or not
 * @param placements those of the shards that process input
 * @param parentEnds the ends of the logs of the active version that reshardings have ended
 * @param sources by source index; empty before deployment
 */
public record ClusterStatus(
    int leaderId,
    List<Node> nodes,
    List<String> missingNodes,
    @Nullable Deployment deployment,
    int pipelineVersion,
    @Nullable ReplacementStatus replacement,
    List<ShardPlacement> placements,
    List<LogEnd> parentEnds,
    List<SourceStatus> sources,
    long lastStep,
    List<Alarm> alarms,
    int featureLevel) {
  /** Returns the nodes that have not {@link NodeRecord#isDeparted departed}. */
  public List<NodeRecord> getPresentNodes() {
    return nodes.stream().map(Node::record).filter(node -> !node.isDeparted()).toList();
  }

  /** Returns the highest feature level of any node. It is above the cluster's during an upgrade. */
  public int getHighestLevel() {
    return getPresentNodes().stream()
        .map(NodeRecord::release)
        .filter(Objects::nonNull)
        .mapToInt(SoftwareRelease::maxLevel)
        .reduce(featureLevel, Math::max);
  }

  public boolean isSupportedByAllNodes(int level) {
    return getPresentNodes().stream().allMatch(node -> node.supports(level));
  }

  /** Returns the deployment, or throws {@link ControlException} if there is none. */
  public Deployment requireDeployment() {
    if (deployment == null) {
      throw new ControlException(ControlException.Code.NOT_DEPLOYED, "no pipeline is deployed");
    }
    return deployment;
  }

  /** Returns whether the pipeline has stages, and its shards are not placed yet. */
  public boolean isAwaitingPlacement() {
    return placements.isEmpty()
        && deployment != null
        && deployment.topology().sinks().stream().anyMatch(sink -> !sink.outputs().isEmpty());
  }

  /**
   * A node and what it holds. A draining node that holds nothing can be switched off.
   *
   * @param controller whether the node is a member of the set of controllers
   */
  public record Node(NodeRecord record, int shardCount, int segmentCount, boolean controller) {}

  /**
   * The progress of a source.
   *
   * @param lastStep the last step that advanced the source
   * @param pendingStep null unless the known marks close more than the committed steps
   * @param openSegments those of the logs that have a writer or are being recovered
   * @param logs by producer index
   * @param readLimits empty unless the source is held; see {@link HeldSources#getReadLimit}
   */
  public record SourceStatus(
      long lastStep,
      @Nullable PendingStep pendingStep,
      Map<LogId, WrittenLog.Segment> openSegments,
      List<AdminRequests.SourceLogStatus> logs,
      @SinceRevision(value = 5, isOptional = true) Map<LogId, Long> readLimits) {}

  /** What the known marks allow to close, and a part of what steps have closed. */
  public record PendingStep(SealMap closable, SealMap closed) {}

  /**
   * Why a shard replica has stopped.
   *
   * @param isDiverged see {@link ShardStatus#isDiverged}
   */
  public record Alarm(
      int stage,
      int shard,
      int nodeId,
      String message,
      @SinceRevision(value = 5, isOptional = true) boolean isDiverged) {}
}
