package io.sealflow.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.control.StallRequests;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ingest nodes have the ids 3 to 5, and workers those from 6. */
class NodeRoleChangeTest {
  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  @ParameterizedTest
  @CsvSource({"3, ingest", "6, worker"})
  void aNodeCannotDropARoleThatHoldsReplicas(int nodeId, String role) {
    cluster.deploy(1, Source.NO_TIMEOUT);
    cluster.openProducer("0");

    assertThatThrownBy(() -> restartAsSequencer(nodeId))
        .hasStackTraceContaining("holds replicas for the role '" + role + "'");
    assertThat(cluster.getMetadata().getNode(nodeId).spec()).isEqualTo(cluster.specs.get(nodeId));
  }

  @Test
  void aDrainedNodeCanDropItsRole() {
    cluster.deploy(1, Source.NO_TIMEOUT);
    cluster.addWorker();
    cluster.waitFor(cluster.admin.setDraining(cluster.specs.get(6).name(), true));
    cluster.waitUntil(() -> !cluster.getMetadata().getShardNodes(0, 0).contains(6));

    restartAsSequencer(6);

    assertThat(cluster.getMetadata().getNode(6).spec().roles()).containsExactly(NodeRole.SEQUENCER);
  }

  @Test
  void shardsThatCannotBePlacedAreReportedAsAStall() {
    cluster.waitFor(cluster.admin.setDraining(cluster.specs.get(6).name(), true));
    cluster.waitFor(
        cluster.admin.deploy(
            SimulatedControlPlane.BUNDLE,
            SimulatedControlPlane.createTopology(
                SimulatedControlPlane.TIMED_SEAL, 1, Source.NO_TIMEOUT, 1, Sink.UNTIL_CONSUMED)));
    cluster.runForSeconds(15);

    assertThat(cluster.call(Principal.Role.ADMIN, new StallRequests.GetStalls()).stalls())
        .anyMatch(stall -> stall.remedy().contains("--cancel"));
    cluster.addWorker();
    cluster.waitUntil(() -> cluster.getMetadata().getShardNodes(0, 0).contains(9));
  }

  private void restartAsSequencer(int nodeId) {
    cluster.changedSpecs.put(nodeId, Simulation.createNodeSpec(nodeId, NodeRole.SEQUENCER));
    cluster.simulation.getNode(nodeId).restart();
    cluster.runForSeconds(2);
  }
}
