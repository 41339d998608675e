package io.sealflow.worker.sequencer;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.worker.sequencer.SequencerMessages.CycleCreditRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Limits the chunks that enter a cycle ahead of its shards. A shard must apply every cut in order
 * to drain the cycle, so only the sequencer can keep further records out while the journals are
 * full.
 */
final class CycleWindow {
  /** A chunk has about 1 MiB at most, so these fit the reserve of a journal. */
  private static final int MAX_CHUNK_COUNT = 32;

  /** The chunks after which the replicas are asked for credit, so that the window rarely fills. */
  private static final int CHUNKS_PER_REQUEST = MAX_CHUNK_COUNT / 2;

  private record Replica(int shard, int nodeId) {}

  private final ClusterMetadata metadata;
  private final int stage;
  private final Supplier<IdRange> shards;

  /** For each outstanding chunk, the offset of its cut. */
  private final Queue<Long> cutOffsets = new ArrayDeque<>();

  private final Map<Replica, Long> creditOffsets = new HashMap<>();
  private final Set<Replica> responsiveReplicas = new HashSet<>();
  private int unrequestedChunkCount;

  /** Whether the replicas have been told since the last tick that the window is full. */
  private boolean hasReportedFullWindow;

  CycleWindow(ClusterMetadata metadata, int stage, Supplier<IdRange> shards) {
    this.shards = shards;
    this.metadata = metadata;
    this.stage = stage;
  }

  boolean isFull() {
    return cutOffsets.size() >= MAX_CHUNK_COUNT;
  }

  void addChunk(long cutOffset) {
    cutOffsets.add(cutOffset);
    unrequestedChunkCount++;
  }

  /** Asks the replicas for credit if the window is full, or if enough chunks have entered it. */
  void requestCredit(Network network) {
    boolean isDue =
        !hasReportedFullWindow && (isFull() || unrequestedChunkCount >= CHUNKS_PER_REQUEST);
    if (!isDue || network.getFeatureLevel() < CycleCreditRequest.FEATURE_LEVEL) {
      return;
    }
    unrequestedChunkCount = 0;
    hasReportedFullWindow = isFull();
    CycleCreditRequest request = new CycleCreditRequest(stage, isFull());
    shards.get().stream()
        .boxed()
        .flatMap(shard -> metadata.getShardNodes(stage, shard).stream())
        .distinct()
        .forEach(nodeId -> network.getPeer(nodeId).send(request));
  }

  /** Repeats the request of a full window, which may have been lost, and expires at a replica. */
  void onTick(Network network) {
    hasReportedFullWindow = false;
    requestCredit(network);
  }

  void addCredit(int nodeId, SequencerMessages.CycleCredit credit) {
    Replica replica = new Replica(credit.shard().shard(), nodeId);
    responsiveReplicas.add(replica);
    creditOffsets.merge(replica, credit.cutOffset(), Math::max);
    while (!cutOffsets.isEmpty() && isApplied(cutOffsets.element())) {
      cutOffsets.remove();
    }
  }

  /**
   * Returns whether the window is full and, since the previous call, fewer than a quorum of some
   * shard's replicas have sent a credit, although more of them are live.
   */
  boolean pollUnreachableShard() {
    boolean isBlocked = isFull() && shards.get().stream().anyMatch(this::isUnreachable);
    responsiveReplicas.clear();
    return isBlocked;
  }

  private boolean isUnreachable(int shard) {
    List<Integer> nodeIds = metadata.getShardNodes(stage, shard);
    long responsiveCount =
        nodeIds.stream().filter(id -> responsiveReplicas.contains(new Replica(shard, id))).count();
    return responsiveCount < Math.min(QUORUM, nodeIds.stream().filter(metadata::isLive).count());
  }

  private boolean isApplied(long cutOffset) {
    return shards.get().stream()
        .allMatch(
            shard ->
                metadata.getShardNodes(stage, shard).stream()
                        .filter(
                            id ->
                                creditOffsets.getOrDefault(new Replica(shard, id), 0L) > cutOffset)
                        .count()
                    >= QUORUM);
  }
}
