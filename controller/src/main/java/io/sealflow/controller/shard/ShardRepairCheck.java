package io.sealflow.controller.shard;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
  public static boolean canResume(ClusterMetadata metadata, ShardStatus status) {

    if (metadata.getShardState(status.stage(), status.shard()) != PipelineVersion.State.ACTIVE) {
      // The replica only stores its output logs. Reports to the leader omit hasPendingWork.
      return !status.hasPendingWork() && status.rebuildProgress() == 0;
    }
    return canResume(metadata, status.stage(), status.shard(), status.checkpoint());
  }

  /** Returns whether an active shard can start from {@code checkpoint}, or without one. */
  public static boolean canResume(
      ClusterMetadata metadata, int stage, int shard, ShardStatus.@Nullable Checkpoint checkpoint) {
    PipelineVersion version = metadata.getVersions().getVersionOfStage(stage);
    boolean isChild = !metadata.getVersions().getShards(stage).getParents(shard).isEmpty();
    if (checkpoint == null && (version.number() > 1 || isChild)) {
      return false;
    }
    ShardInputs inputs =
        new ShardInputs(
            requireNonNull(metadata.getTopology()), metadata.createLogLocator(null), stage, shard);
    return ShardInputs.isUsable(
        inputs.getCheckpointVector(checkpoint), inputs.getTruncationVector(metadata));
  }
}
