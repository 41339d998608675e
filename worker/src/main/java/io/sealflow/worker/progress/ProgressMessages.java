package io.sealflow.worker.progress;

import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.worker.shard.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages by which the replicas of a shard compare their progress. They are only hints. */
public final class ProgressMessages implements MessageCatalog {
  /** A committed checkpoint that a peer can copy. */
  public record CheckpointOffer(InputPosition position, long sizeBytes) {}

  /**
   * The progress of a replica that runs and can vote.
   *
   * @param isCurrent whether it is within seconds of the end of its input
   * @param requestDelayNanos the time until it takes a checkpoint for a peer that awaits one
   * @param awaitedNode the peer whose next checkpoint it wants to copy, or null
   */
  public record ReplicaProgress(
      ShardId shard,
      InputPosition position,
      @Nullable CheckpointOffer checkpoint,
      boolean isCurrent,
      long requestDelayNanos,
      @Nullable Integer awaitedNode,
      boolean isDownloading) {}

  /** The sender's replicas of the shards that the receiver also runs. */
  @MessageType(id = 440)
  public record ProgressReport(List<ReplicaProgress> replicas) implements Message {}
}
