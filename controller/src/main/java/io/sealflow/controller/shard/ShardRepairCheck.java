package io.sealflow.controller.shard;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersion;
import java.util.List;

/** Tells from a worker's own statuses whether its replicas could stand in for a lost peer. */
public final class ShardRepairCheck {
  private ShardRepairCheck() {}

  /**
   * Returns whether every replica that is placed on {@code nodeId} could resume without a peer. A
   * replica reports a checkpoint only while it also holds the retained output before it.
   */
  public static boolean isRepaired(
      ClusterMetadata metadata, int nodeId, List<ShardStatus> statuses) {
    return metadata.getShardPlacements().stream()
        .filter(placement -> placement.nodes().contains(nodeId))
        .allMatch(
            placement ->
                statuses.stream()
                    .anyMatch(
                        status ->
                            status.stage() == placement.stage()
                                && status.shard() == placement.shard()
                                && canResume(metadata, status)));
  }

  /** Returns whether all input after the checkpoint of {@code status} is retained. */
  static boolean canResume(ClusterMetadata metadata, ShardStatus status) {
    PipelineVersion version = metadata.getVersions().getVersionOfStage(status.stage());
    if (metadata.getShardState(status.stage(), status.shard()) != PipelineVersion.State.ACTIVE) {
      // The replica only stores its output logs. Reports to the leader omit hasPendingWork.
      return !status.hasPendingWork() && status.rebuildProgress() == 0;
    }
    boolean isChild =
        !metadata.getVersions().getShards(status.stage()).getParents(status.shard()).isEmpty();
    if (status.checkpoint() == null && (version.number() > 1 || isChild)) {
      return false;
    }
    ShardInputs inputs =
        new ShardInputs(
            requireNonNull(metadata.getTopology()),
            metadata.createLogLocator(null),
            status.stage(),
            status.shard());
    return ShardInputs.isUsable(
        inputs.getCheckpointVector(status.checkpoint()), inputs.getTruncationVector(metadata));
  }
}
