package io.sealflow.client;

import static io.sealflow.protocol.id.Replication.REPLICA_COUNT;

import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides from rounds of status queries whether every shard has three replicas that hold a
 * checkpoint and have caught up with their peers.
 */
final class ReplicationCheck {
  private static final long TOLERATED_LAG_NANOS = Duration.ofMillis(500).toNanos();

  /** By shard, the sum of the input offsets of its most advanced replica. */
  private record Round(long nanos, long[] offsetSums) {}

  private final EventLoop loop;
  private final Deque<Round> rounds = new ArrayDeque<>();
  private @Nullable Round reference;

  ReplicationCheck(EventLoop loop) {
    this.loop = loop;
  }

  PollResult<ClusterStatus> examineRound(ClusterStatus cluster, Map<Integer, NodeStatus> nodes) {
    List<List<ShardStatus>> shards =
        cluster.placements().stream()
            .map(placement -> DrainCheck.getReplicas(placement, nodes))
            .toList();
    long nowNanos = loop.getMonotonicNanos();
    rounds.add(
        new Round(
            nowNanos,
            shards.stream()
                .mapToLong(
                    replicas ->
                        replicas.stream()
                            .mapToLong(ReplicationCheck::sumInputOffsets)
                            .max()
                            .orElse(0))
                .toArray()));
    while (nowNanos - rounds.getFirst().nanos() >= TOLERATED_LAG_NANOS) {
      reference = rounds.removeFirst();
    }
    if (reference == null || reference.offsetSums().length != shards.size()) {
      return PollResult.ofPending("the lag of the replicas is not known yet");
    }
    for (int index = 0; index < shards.size(); index++) {
      long minSum = reference.offsetSums()[index];
      long currentCount =
          shards.get(index).stream()
              .filter(
                  replica ->
                      replica.alarm() == null
                          && replica.checkpoint() != null
                          && sumInputOffsets(replica) >= minSum)
              .count();
      if (currentCount < REPLICA_COUNT) {
        ShardPlacement placement = cluster.placements().get(index);
        return PollResult.ofPending(
            "shard %d of stage %d has %d current replicas"
                .formatted(placement.shard(), placement.stage(), currentCount));
      }
    }
    return PollResult.ofValue(cluster);
  }

  private static long sumInputOffsets(ShardStatus replica) {
    return replica.inputs().stream().flatMapToLong(input -> Arrays.stream(input.offsets())).sum();
  }
}
