package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.control.UpgradeRequests.AnnounceStop;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader's part of a rolling restart. Each zone has two workers. */
class PlannedRestartTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 6);
  private NodeRecord worker;

  @BeforeEach
  void deployPipeline() {
    cluster.deploy(1, 0);
    cluster.runForSeconds(5);
    worker = cluster.getMetadata().getNode(getReplicaIds().getFirst());
  }

  @Test
  void aStoppingNodeIsDownAtOnceAndUntilItsNextStart() {
    announceStop(worker.incarnation());
    assertThat(cluster.waitUntil(() -> !isLive())).isLessThan(Duration.ofMillis(200));
    cluster.runForSeconds(3);
    assertThat(isLive()).as("while its heartbeats continue").isFalse();

    cluster.simulation.getNode(worker.spec().id()).restart();
    cluster.waitUntil(this::isLive);
    announceStop(worker.incarnation());
    cluster.runForSeconds(3);
    assertThat(isLive()).as("after a delayed call of the earlier start").isTrue();
  }

  @Test
  void aStoppedWorkerKeepsItsReplicaForAMinute() {
    announceStop(worker.incarnation());
    cluster.runForSeconds(55);
    assertThat(getReplicaIds()).contains(worker.spec().id());

    cluster.runForSeconds(10);
    assertThat(getReplicaIds()).doesNotContain(worker.spec().id());
  }

  @Test
  void aMovedReplicaCatchesUpOnAWorkerThatWasCurrent() {
    List<Integer> formerIds = getReplicaIds();
    cluster.shardScript =
        (nodeId, placement) ->
            formerIds.contains(nodeId)
                ? SimulatedControlPlane.createStatus(placement, null, 0)
                : null;
    announceStop(worker.incarnation());
    cluster.waitUntil(() -> !getReplicaIds().equals(formerIds));
    cluster.runForSeconds(1);

    int spareId = getReplicaIds().getFirst();
    assertThat(cluster.simulation.getNode(spareId).getMetric("sealflow_node_catching_up")).isOne();
  }

  @Test
  void theFeatureLevelNeitherFallsNorExceedsThatOfANode() {
    int level = SoftwareRelease.CURRENT.maxLevel();
    cluster.waitFor(cluster.admin.raiseFeatureLevel(level - 1));
    assertThatThrownBy(() -> cluster.waitFor(cluster.admin.raiseFeatureLevel(level + 1)))
        .hasMessageContaining("%s runs %s", worker.spec().name(), SoftwareRelease.CURRENT);

    assertThat(
            cluster
                .getMetadata()
                .getRecord(ClusterIdentity.KEY, ClusterIdentity.class)
                .featureLevel())
        .isEqualTo(level);
  }

  private void announceStop(long incarnation) {
    cluster
        .agents
        .get(worker.spec().id())
        .getControllerClient()
        .call(
            new AnnounceStop(worker.spec().id(), incarnation),
            SimulatedControlPlane.TIMEOUT,
            _ -> {},
            failure -> {
              throw failure;
            });
  }

  private boolean isLive() {
    return cluster.getMetadata().isLive(worker.spec().id());
  }

  private List<Integer> getReplicaIds() {
    return cluster.getMetadata().getShardPlacements().getFirst().nodes();
  }
}
