package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.TIMED_SEAL;
import static io.sealflow.controller.SimulatedControlPlane.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Counts the control plane's messages in a large cluster whose producers each commit a mark every
 * 100 ms. The system property {@code sealflow.nodeCount} sets the size.
 */
class RelayTreeTest {
  private static final int CLUSTER_SIZE = Integer.getInteger("sealflow.nodeCount", 200);
  private static final int INGEST_COUNT = CLUSTER_SIZE / 30 * 9;
  private static final int WORKER_COUNT = CLUSTER_SIZE - 3 - INGEST_COUNT;
  private static final int PRODUCER_COUNT = CLUSTER_SIZE * 6 / 5;
  private static final long MARK_PERIOD_MILLIS = 100;
  private static final int MAX_MESSAGES_PER_SECOND = 2000;

  private SimulatedControlPlane cluster;
  private long[] messageCounts = new long[CLUSTER_SIZE];

  @BeforeEach
  void startCluster() {
    cluster =
        new SimulatedControlPlane(
            Long.getLong("sealflow.seed", 1), INGEST_COUNT, WORKER_COUNT, this::getProgress);
    cluster.deploy(
        createTopology(TIMED_SEAL, PRODUCER_COUNT, 10_000, WORKER_COUNT / 3, Sink.UNTIL_CONSUMED));
    cluster.shardScript = this::getShardStatus;
    cluster.simulation.getNetwork().setFilter(this::countMessage);
    cluster.runForSeconds(4);
  }

  @Test
  void theLossOfAZoneDelaysNoStepInTheOthers() {
    String lostZone = cluster.specs.get((cluster.consensus.getLeaderId() + 1) % 3).zone();
    cluster.specs.stream()
        .filter(node -> node.zone().equals(lostZone))
        .forEach(node -> cluster.simulation.getNode(node.id()).crash());
    assertThat(runPhase("whole zone lost at once", 4)).isLessThan(600);
  }

  @Test
  void noNodeCarriesManyMessagesWhileRelaysAndLeadersFail() {
    assertThat(runPhase("steady", 3)).isLessThan(600);

    // The lowest ids are the top of the tree.
    IntStream.range(0, 10).forEach(index -> cluster.simulation.getNode(3 + 3 * index).crash());
    assertThat(runPhase("ten relays of one zone lost", 8)).isLessThan(3000);

    cluster.simulation.getNode(cluster.consensus.getLeaderId()).crash();
    assertThat(runPhase("leader lost", 6)).isLessThan(2000);

    cluster.specs.stream()
        .filter(node -> node.id() > 2 && node.id() % 3 == 0)
        .forEach(node -> cluster.simulation.getNode(node.id()).crash());
    runPhase("whole zone lost", 8);
    assertThat(runPhase("steady without the zone", 3)).isLessThan(600);

    assertThat(cluster.getMetadata().getLastStep() - cluster.getMetadata().getTrimmedStep())
        .isLessThan(100);
    for (SimulatedNode node : cluster.simulation.getNodes()) {
      long recordVersion =
          cluster.getMetadata().getRecordVersion(RecordKey.ofNode(node.getSpec().id()));
      assertThat(cluster.getMetadata().isLive(node.getSpec().id())).isEqualTo(node.isRunning());
      if (node.isRunning()) {
        assertThat(recordVersion)
            .as("%s was never declared dead", node)
            .isLessThan(cluster.getMetadata().getRecordVersion(Deployment.KEY));
      }
    }
    assertThat(cluster.getMetadata().getProducers(0)).allMatch(ProducerRecord::isMember);
  }

  /** Returns the longest time in milliseconds from a mark to its step on any running data node. */
  private long runPhase(String name, int seconds) {
    long maxLagMillis = 0;
    long maxControllerCount = 0;
    long maxRelayCount = 0;
    for (int second = 0; second < seconds; second++) {
      messageCounts = new long[CLUSTER_SIZE];
      for (int sample = 0; sample < 20; sample++) {
        cluster.simulation.runFor(Duration.ofMillis(50));
        maxLagMillis = Math.max(maxLagMillis, getLagMillis());
      }
      maxControllerCount =
          Math.max(maxControllerCount, Arrays.stream(messageCounts, 0, 3).max().orElseThrow());
      maxRelayCount =
          Math.max(
              maxRelayCount, Arrays.stream(messageCounts, 3, CLUSTER_SIZE).max().orElseThrow());
    }
    System.out.printf(
        "%d nodes, %s: busiest controller %d messages/s, busiest other node %d, seal lag %d ms%n",
        CLUSTER_SIZE, name, maxControllerCount, maxRelayCount, maxLagMillis);
    assertThat(Math.max(maxControllerCount, maxRelayCount))
        .as(name)
        .isLessThan(MAX_MESSAGES_PER_SECOND);
    return maxLagMillis;
  }

  private long getLagMillis() {
    long closedMillis =
        cluster.simulation.getNodes().stream()
            .filter(
                node -> node.isRunning() && !node.getSpec().roles().contains(NodeRole.CONTROLLER))
            .mapToLong(
                node ->
                    cluster
                        .agents
                        .get(node.getSpec().id())
                        .getMetadata()
                        .getClosure(0)
                        .region()
                        .getMinTime())
            .min()
            .orElseThrow();
    return getNowMillis() - Math.max(0, closedMillis) - MARK_PERIOD_MILLIS;
  }

  private long getNowMillis() {
    return cluster.simulation.getElapsedNanos() / 1_000_000;
  }

  private boolean countMessage(int senderAddress, int receiverAddress, Message message) {
    for (int address : new int[] {senderAddress, receiverAddress}) {
      if (address >= 0) {
        messageCounts[address]++;
      }
    }
    return true;
  }

  /** Each replica takes a checkpoint at every report, which is once a second. */
  private ShardStatus getShardStatus(int nodeId, ShardPlacement placement) {
    SourceClosure closure = cluster.agents.get(nodeId).getMetadata().getClosure(0);
    ShardStatus.GroupOffsets offsets =
        new ShardStatus.GroupOffsets(SOURCE_GROUP, closure.offsets());
    return SimulatedControlPlane.createStatus(
        placement, new ShardStatus.Checkpoint(List.of(offsets), closure.lastStep()), 0);
  }

  /** Three consecutive ingest nodes, one in each zone, hold the same logs. */
  private List<ProducerProgress> getProgress(int nodeId) {
    List<ProducerProgress> logs = new ArrayList<>();
    for (int index = nodeId / 3 - 1;
        cluster != null && index < PRODUCER_COUNT;
        index += INGEST_COUNT / 3) {
      long phaseMillis = index * 37L % MARK_PERIOD_MILLIS;
      long markCount = (getNowMillis() - phaseMillis) / MARK_PERIOD_MILLIS;
      SealMap marks = SealMap.ofAllKeys(markCount * MARK_PERIOD_MILLIS + phaseMillis);
      long nowNanos = cluster.simulation.getNode(nodeId).getLoop().getMonotonicNanos();
      logs.add(
          new ProducerProgress(
              SOURCE_GROUP.getLog(index),
              marks,
              markCount,
              new ArrayDeque<>(),
              markCount,
              markCount,
              1,
              nowNanos,
              EventTimeBound.EMPTY,
              ProducerProgress.NO_SEGMENT,
              -1));
    }
    return logs;
  }
}
