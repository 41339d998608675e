package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sequencers lose their links to ingest nodes, and keep those to each other. */
class PartitionedSequencerTest {
  private static final LogId CUT_LOG = WorkerCluster.getCutLog(FakePipeline.ORDERED);

  private final WorkerCluster cluster = new WorkerCluster(2);
  private final Simulation simulation = cluster.simulation;
  private int activeNode;

  @BeforeEach
  void runUntilIdle() {
    cluster.runLoad(Duration.ofSeconds(1));
    simulation.runFor(Duration.ofSeconds(3));
    activeNode = cluster.writtenLogs.getWriterNode(CUT_LOG);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void standbyThatReachesTheInputTakesOver(int standbyIndex) {
    int connectedNode =
        WorkerCluster.SEQUENCER_NODES.stream()
            .filter(id -> id != activeNode)
            .toList()
            .get(standbyIndex);
    WorkerCluster.SEQUENCER_NODES.stream()
        .filter(id -> id != connectedNode)
        .forEach(id -> cutLinks(id, WorkerCluster.INGEST_NODES));
    cluster.addEvents(0, 10);
    simulation.runFor(Duration.ofSeconds(25));

    assertThat(cluster.writtenLogs.getWriterNode(CUT_LOG)).isEqualTo(connectedNode);
    assertThat(cluster.getRows(FakePipeline.ORDERED)).hasSize(3 * cluster.getEvents().size());
    simulation.getNetwork().heal();
    cluster.runLoad(Duration.ofSeconds(1));
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void sequencerThatReachesAQuorumStaysActive() {
    cutLinks(activeNode, WorkerCluster.INGEST_NODES.subList(0, 1));
    cluster.addEvents(0, 10);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.writtenLogs.getWriterNode(CUT_LOG)).isEqualTo(activeNode);
    assertThat(cluster.getRows(FakePipeline.ORDERED)).hasSize(3 * cluster.getEvents().size());
  }

  @Test
  void standbyReplacesASequencerThatIsRecordedAsDown() {
    recordAsDown(activeNode);
    simulation.runFor(Duration.ofSeconds(3));
    int successorNode = cluster.writtenLogs.getWriterNode(CUT_LOG);
    assertThat(successorNode).isNotEqualTo(activeNode);

    cluster.runLoad(Duration.ofSeconds(1));
    OutputChecker.drainAndCheck(cluster);
    assertThat(cluster.writtenLogs.getWriterNode(CUT_LOG)).isEqualTo(successorNode);
  }

  private void recordAsDown(int nodeId) {
    cluster.control.putRecord(
        new NodeRecord(Simulation.createNodeSpec(nodeId, NodeRole.SEQUENCER), 1, false, false, 0));
  }

  private void cutLinks(int nodeId, List<Integer> peerIds) {
    for (int peerId : peerIds) {
      simulation.getNetwork().cut(nodeId, peerId);
      simulation.getNetwork().cut(peerId, nodeId);
    }
  }
}
