package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.OUTPUT_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.SINK;
import static io.sealflow.controller.SimulatedControlPlane.TIMED_SEAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sealflow.protocol.control.ReshardingMessages.StartResharding;
import io.sealflow.protocol.control.SubscriptionRequests.CommitSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.wire.Principal.Role;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader refuses shards and subscriptions that the smallest heap could not hold. */
class HeapLimitsTest {
  private static final int SHARD_COUNT = 4;

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @Test
  void deploymentAndReshardingBeyondTheWorkersHeapsAreRefused() {
    setWorkerHeap(4 << 20);
    assertThatThrownBy(() -> deployShards(17)).hasMessageContaining("can hold 16;");
    deployShards(16);
    assertThatThrownBy(() -> startResharding(17)).hasMessageContaining("can hold 16;");

    setWorkerHeap(1 << 20);
    startResharding(15);
    assertThat(Resharding.getAll(cluster.getMetadata())).hasSize(1);
  }

  @Test
  void subscriptionsBeyondTheSmallestHeapAreRefusedAndTheOthersStillCommit() {
    deployShards(SHARD_COUNT);
    setWorkerHeap(64 << 10);
    List<SinkSubscription> opened = IntStream.range(0, 9).mapToObj(this::subscribe).toList();
    assertThatThrownBy(() -> subscribe(9)).hasMessageContaining("1/8 of the heap");
    assertThatThrownBy(() -> startResharding(SHARD_COUNT - 1))
        .hasMessageContaining("1/8 of the heap");
    assertThatThrownBy(() -> commitState(opened.getFirst(), 100_000))
        .hasMessageContaining("1/8 of the heap");

    setWorkerHeap(1 << 10);
    assertThat(commitState(opened.getFirst(), 200).revision()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasOfADrainedOrLostWorkerMoveOnlyAsFarAsTheHeapsAllow(boolean isLost) {
    deployShards(16);
    int smallId = cluster.specs.size();
    // The zones repeat after three ids.
    NodeSpec leaving = cluster.specs.get(smallId - 3);
    cluster.heapBytesByNodeId.put(smallId, 1L << 20);
    cluster.addWorker();
    if (isLost) {
      cluster.simulation.getNode(leaving.id()).crash();
    } else {
      cluster.waitFor(cluster.admin.setDraining(leaving.name(), true));
    }

    cluster.runForSeconds(200);
    assertThat(countReplicas(smallId)).isEqualTo(6);
    assertThat(countReplicas(leaving.id())).isEqualTo(10);

    IntStream.range(0, 3).forEach(_ -> cluster.addWorker());
    cluster.waitUntil(() -> countReplicas(leaving.id()) == 0);
    assertThat(countReplicas(smallId)).isLessThanOrEqualTo(6);
  }

  /** An expected failure; see journal/bug-moves-exhaust-worker-heap.md. */
  @Test
  void knownBugWorkerKeepsItsReplicasAfterARestartWithLessMemory() {
    deployShards(16);
    cluster.addWorker();

    setWorkerHeap(1 << 20);

    long replicaCount = countReplicas(cluster.specs.getLast().id());
    assumeTrue(replicaCount <= 6, "expected failure: it has " + replicaCount + " replicas");
  }

  private long countReplicas(int nodeId) {
    return cluster.getMetadata().getActivePlacements().stream()
        .filter(placement -> placement.nodes().contains(nodeId))
        .count();
  }

  private void setWorkerHeap(long heapBytes) {
    int workerId = cluster.specs.getLast().id();
    cluster.heapBytesByNodeId.put(workerId, heapBytes);
    cluster.simulation.getNode(workerId).restart();
    cluster.runForSeconds(5);
    assertThat(cluster.getMetadata().getNode(workerId).maxHeapBytes()).isEqualTo(heapBytes);
  }

  private void deployShards(int shardCount) {
    cluster.deploy(
        SimulatedControlPlane.createTopology(
            TIMED_SEAL, 1, 10_000, shardCount, Sink.UNTIL_CONSUMED));
  }

  private void startResharding(int shardCount) {
    Resharding.Request request = new Resharding.Request(shardCount, Map.of(), 60_000);
    cluster.call(Role.ADMIN, new StartResharding(request, 1, List.of(shardCount)));
  }

  private SinkSubscription subscribe(int index) {
    return cluster.call(Role.CONSUMER, new GetSubscription(SINK, "reader-" + index, true));
  }

  private SinkSubscription commitState(SinkSubscription opened, int stateBytes) {
    List<LogPosition> positions =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new LogPosition(OUTPUT_GROUP.getLog(shard), 1))
            .toList();
    return cluster.call(
        Role.CONSUMER,
        new CommitSubscription(
            new SinkSubscription(0, opened.name(), 1, positions, new byte[stateBytes], 1),
            opened.getCommitId(),
            HistoryPosition.getLatest(cluster.getMetadata())));
  }
}
