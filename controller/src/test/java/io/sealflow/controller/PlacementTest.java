package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.TIMED_SEAL;
import static io.sealflow.controller.SimulatedControlPlane.createStatus;
import static io.sealflow.controller.SimulatedControlPlane.createTopology;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers have the ids from 6, and a node's zone is its id modulo 3. */
class PlacementTest {
  private SimulatedControlPlane cluster;

  @Test
  void shardsSpanThreeZonesAndLoadIsEven() {
    start(9, 12);
    assertThreeZones();
    assertThat(IntStream.range(6, 15).mapToLong(this::getShardCount)).containsOnly(4L);
  }

  @Test
  void aDeadWorkerIsReplacedInItsZoneAndGetsItsShareBack() {
    start(6, 4);
    cluster.simulation.getNode(6).crash();
    assertThat(cluster.waitUntil(() -> getShardCount(6) == 0))
        .isBetween(Duration.ofSeconds(6), Duration.ofSeconds(10));
    assertThreeZones();

    cluster.simulation.getNode(6).restart();
    cluster.waitUntil(() -> getShardCount(6) == 2);
    assertThreeZones();
  }

  @Test
  void aShortOutageMovesNothing() {
    start(6, 4);
    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();
    cluster.simulation.getNode(6).crash();
    cluster.runForSeconds(5);
    cluster.simulation.getNode(6).restart();
    cluster.runForSeconds(60);
    assertThat(cluster.getMetadata().getShardPlacements()).isEqualTo(placements);
  }

  @Test
  void aLostZoneIsReplacedLateAndRestoredWhenItReturns() {
    start(6, 4);
    List.of(6, 9).forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    cluster.runForSeconds(295);
    assertThat(getShardCount(6) + getShardCount(9)).isEqualTo(4);
    cluster.waitUntil(() -> getShardCount(6) + getShardCount(9) == 0);
    cluster.runForSeconds(45);
    List.of(6, 9).forEach(nodeId -> cluster.simulation.getNode(nodeId).restart());
    cluster.runForSeconds(60);
    assertThreeZones();
  }

  @Test
  void aLostZoneIsReplacedEarlierForTheShardsThatLoseASecondReplica() {
    start(9, 6);
    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();
    List.of(6, 9, 12).forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    cluster.runForSeconds(100);
    cluster.simulation.getNode(7).crash();
    cluster.runForSeconds(80);

    for (ShardPlacement before : placements) {
      List<Integer> nodes = cluster.getMetadata().getShardNodes(0, before.shard());
      if (before.nodes().contains(7)) {
        assertThat(nodes).filteredOn(cluster.getMetadata()::isLive).hasSizeGreaterThanOrEqualTo(2);
      } else {
        assertThat(nodes).isEqualTo(before.nodes());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSecondReplicaMovesOnlyOnceTheFirstHasACheckpoint(boolean isDraining) {
    start(3, 4);
    Set<Integer> nodesWithCheckpoints = new HashSet<>(Set.of(6, 7, 8));
    ShardStatus.Checkpoint checkpoint = new ShardStatus.Checkpoint(List.of(), 0);
    cluster.shardScript =
        (nodeId, placement) ->
            createStatus(placement, nodesWithCheckpoints.contains(nodeId) ? checkpoint : null, 0);
    IntStream.range(0, 3).forEach(_ -> cluster.addWorker());
    for (int nodeId = 6; nodeId <= 8; nodeId++) {
      cluster.waitFor(cluster.admin.setDraining(cluster.specs.get(nodeId).name(), isDraining));
    }
    cluster.runForSeconds(200);
    assertThat(cluster.getMetadata().getShardPlacements())
        .allMatch(
            placement -> placement.nodes().stream().filter(nodeId -> nodeId > 8).count() == 1);

    nodesWithCheckpoints.addAll(List.of(9, 10, 11));
    cluster.waitUntil(
        () ->
            IntStream.range(9, 12)
                .allMatch(nodeId -> getShardCount(nodeId) == (isDraining ? 4 : 2)));
  }

  @Test
  void aSlowWorkerHandsOverReplicasUntilItKeepsUpAndDoesNotGetThemBack() {
    start(9, 12);
    // Each worker has four replicas, which take 48% of its time, and 96% of that of node 6.
    cluster.replicaBusyShare = nodeId -> nodeId == 6 ? 0.24 : 0.12;
    cluster.runForSeconds(180);
    assertThat(getShardCount(6)).isEqualTo(3);
    assertThreeZones();

    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();
    for (int round = 0; round < 60; round++) {
      cluster.runForSeconds(10);
      assertThat(cluster.getMetadata().getShardPlacements()).isEqualTo(placements);
    }

    cluster.replicaBusyShare = _ -> 0.12;
    cluster.waitUntil(() -> getShardCount(6) == 4);
  }

  @Test
  void replicasStayIfManyWorkersDelayTheOutput() {
    start(60, 20);
    cluster.replicaBusyShare = _ -> 0.2;
    cluster.runForSeconds(100);
    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();

    // The workers report it one after another.
    for (int second = 1; second <= 30; second++) {
      int endNodeId = 6 + second;
      cluster.isDelayingOutput = nodeId -> nodeId < endNodeId && nodeId % 3 != 0;
      cluster.runForSeconds(1);
    }
    cluster.runForSeconds(100);

    List<ShardPlacement> moved = new ArrayList<>(cluster.getMetadata().getShardPlacements());
    moved.removeAll(placements);
    assertThat(moved).hasSizeBetween(1, 3);
  }

  @Test
  void countsAreNotEvenedOutWhileAMovedSlowReplicaCatchesUp() {
    start(9, 3);
    cluster.replicaBusyShare = _ -> 0.2;
    cluster.runForSeconds(100);
    cluster.isDelayingOutput = nodeId -> nodeId == 6;
    cluster.waitUntil(() -> getShardCount(6) == 0);
    List<ShardPlacement> placements =
        cluster.getMetadata().getShardPlacements().stream()
            .map(ShardPlacement::withoutPreviousNodes)
            .toList();

    cluster.isDelayingOutput = _ -> false;
    cluster.runForSeconds(80);
    assertThat(cluster.getMetadata().getShardPlacements()).isEqualTo(placements);
    cluster.waitUntil(() -> getShardCount(6) == 1);
  }

  @Test
  void aRestartedWorkerKeepsItsReplicasWhileItCatchesUp() {
    start(9, 12);
    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();
    cluster.runForSeconds(100);
    cluster.simulation.getNode(6).restart();
    cluster.replicaBusyShare = nodeId -> nodeId == 6 ? 0.25 : 0.1;
    cluster.runForSeconds(60);
    cluster.replicaBusyShare = _ -> 0.1;
    cluster.runForSeconds(120);
    assertThat(cluster.getMetadata().getShardPlacements()).isEqualTo(placements);
  }

  @Test
  void aShardWhosePeersLagDoesNotMove() {
    start(9, 12);
    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();
    // The scripted replicas never apply this step.
    cluster.waitFor(cluster.openProducer("0").seal(1));
    cluster.replicaBusyShare = nodeId -> nodeId == 6 ? 0.24 : 0.12;
    cluster.runForSeconds(300);
    assertThat(cluster.getMetadata().getShardPlacements()).isEqualTo(placements);
  }

  @Test
  void neitherABurstNorAnEvenOverloadMovesAReplica() {
    start(9, 12);
    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();
    cluster.replicaBusyShare = _ -> 0.1;
    cluster.runForSeconds(100);
    cluster.replicaBusyShare = nodeId -> nodeId == 6 ? 0.25 : 0.1;
    cluster.runForSeconds(10);
    cluster.replicaBusyShare = _ -> 0.1;
    cluster.runForSeconds(40);
    cluster.replicaBusyShare = _ -> 0.23;
    cluster.runForSeconds(120);
    assertThat(cluster.getMetadata().getShardPlacements()).isEqualTo(placements);
  }

  @Test
  void aZoneWhoseWorkersReturnOneByOneKeepsItsReplicas() {
    start(12, 12);
    List<ShardPlacement> placements = cluster.getMetadata().getShardPlacements();
    List<Integer> zoneWorkers = List.of(6, 9, 12, 15);
    zoneWorkers.forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    cluster.runForSeconds(20);
    for (int nodeId : zoneWorkers) {
      cluster.simulation.getNode(nodeId).restart();
      cluster.runForSeconds(3);
      assertThat(cluster.getMetadata().getShardPlacements()).isEqualTo(placements);
    }
  }

  @Test
  void aFlappingNodeDoesNotBlockTheMovesOfItsZone() {
    start(6, 4);
    cluster.simulation.getNode(6).crash();

    for (int round = 0; round < 6; round++) {
      cluster.simulation.getNode(3).crash();
      cluster.runForSeconds(4);
      cluster.simulation.getNode(3).restart();
      cluster.runForSeconds(3);
    }

    assertThat(getShardCount(6)).isZero();
  }

  @Test
  void aDrainedNodeHandsItsShardsToAnAddedOne() {
    start(3, 4);
    cluster.waitFor(cluster.admin.setDraining(cluster.specs.get(6).name(), true));
    cluster.runForSeconds(20);
    assertThat(getShardCount(6)).isEqualTo(4);
    cluster.addWorker();
    cluster.waitUntil(() -> getShardCount(9) == 4);
    assertThat(getShardCount(6)).isZero();
  }

  @Test
  void theHoldersOfTheOnlyUsableCheckpointsAreNeverReplaced() {
    start(9, 1);
    List<Integer> nodes = cluster.getMetadata().getShardNodes(0, 0);
    ShardStatus.Checkpoint checkpoint =
        new ShardStatus.Checkpoint(
            List.of(new ShardStatus.GroupOffsets(SOURCE_GROUP, new long[] {5})), 0);
    cluster.shardScript =
        (nodeId, placement) ->
            createStatus(placement, nodeId == nodes.get(2) ? null : checkpoint, 0);
    cluster.waitUntil(() -> cluster.getMetadata().getTruncationOffset(SOURCE_GROUP.getLog(0)) == 5);

    nodes.subList(0, 2).forEach(nodeId -> cluster.simulation.getNode(nodeId).crash());
    cluster.runForSeconds(200);
    assertThat(cluster.getMetadata().getShardNodes(0, 0)).isEqualTo(nodes);
  }

  private void start(int workerCount, int shardCount) {
    cluster = new SimulatedControlPlane(1, 3, workerCount);
    cluster.deploy(
        createTopology(TIMED_SEAL, 1, Source.NO_TIMEOUT, shardCount, Sink.UNTIL_CONSUMED));
    cluster.runForSeconds(2);
  }

  private long getShardCount(int nodeId) {
    return cluster.getMetadata().getShardPlacements().stream()
        .filter(placement -> placement.nodes().contains(nodeId))
        .count();
  }

  private void assertThreeZones() {
    assertThat(cluster.getMetadata().getShardPlacements())
        .allMatch(
            placement ->
                placement.nodes().stream().map(nodeId -> nodeId % 3).distinct().count() == 3);
  }
}
