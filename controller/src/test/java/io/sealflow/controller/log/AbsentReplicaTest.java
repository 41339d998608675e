package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.CUT_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 2 is gone for good, and there is no spare. */
class AbsentReplicaTest {
  private final LogCluster cluster = new LogCluster(7, 3);
  private final SimulatedNetwork network = cluster.simulation.getNetwork();
  private final RecordingWriter writer = new RecordingWriter(cluster);

  @BeforeEach
  void stopThirdNode() {
    cluster.runUntil(() -> writer.opened);
    commitEntries(3);
    getNode(2).crash();
    commitEntries(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"intact", "empty", "old"})
  void recoversADeadWritersLogAfterASecondNodeRestarts(String disk) {
    SimulatedDisk.Snapshot oldDisk = getNode(1).getDisk().takeSnapshot();
    waitUntilTwoVotersRemain();
    commitEntries(3);
    writer.process.crash();
    switch (disk) {
      case "empty" -> getNode(1).getDisk().wipe();
      case "old" -> getNode(1).getDisk().restore(oldDisk);
      default -> {}
    }
    getNode(1).restart();

    assertThat(openSuccessor().writer.getNextOffset()).isEqualTo(9);
    cluster.runUntil(() -> getNode(1).getMetric("sealflow_ingest_repairing_logs") == 0);
    assertThat(cluster.getServedEntries(CUT_LOG)).isEqualTo(writer.committedEntries);
  }

  @Test
  void recoversAfterBothVotersRestartAndOneHasLostItsDisk() {
    waitUntilTwoVotersRemain();
    commitEntries(3);
    writer.process.crash();
    getNode(0).getDisk().wipe();
    getNode(0).restart();
    getNode(1).restart();
    assertThat(openSuccessor().writer.getNextOffset()).isEqualTo(9);
  }

  @Test
  void trustsNeitherTheNonVoterNorARestartedVoter() {
    waitUntilTwoVotersRemain();
    commitEntries(3);
    writer.process.crash();
    network.isolate(0);
    getNode(1).getDisk().wipe();
    getNode(1).restart();
    getNode(2).restart();
    RecordingWriter successor = new RecordingWriter(cluster);
    cluster.runFor(20_000);
    assertThat(successor.opened).isFalse();
    network.heal();
    cluster.runUntil(() -> successor.opened);
    assertThat(successor.writer.getNextOffset()).isEqualTo(9);
  }

  /** The second node restarts before the controllers have recorded the death of the third. */
  @Test
  void aLiveWriterEndsTheSegmentWhoseRecoveryWouldNeedAllReplicas() {
    getNode(1).getDisk().wipe();
    getNode(1).restart();
    writer.appendEntry();

    assertThat(openSuccessor().writer.getNextOffset()).isEqualTo(6);
    cluster.runUntil(() -> cluster.getServedEntries(CUT_LOG).size() == 6);
    assertThat(cluster.getServedEntries(CUT_LOG)).isEqualTo(writer.committedEntries);
  }

  @Test
  void theThirdNodeVotesAgainAfterItsReturn() {
    waitUntilTwoVotersRemain();
    commitEntries(3);
    getNode(2).restart();
    cluster.runUntil(() -> cluster.hasCurrentReplicas(CUT_LOG));
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 9));
    getNode(0).crash();
    writer.appendEntry();
    cluster.runFor(20);
    assertThat(writer.committedEntries).hasSize(10);
  }

  private void waitUntilTwoVotersRemain() {
    cluster.runUntil(
        () -> !cluster.getRecord(CUT_LOG).getOpenSegment().replicas().get(2).isVoter());
  }

  private RecordingWriter openSuccessor() {
    RecordingWriter successor = new RecordingWriter(cluster);
    cluster.simulation.runUntil(() -> successor.opened, Duration.ofSeconds(5));
    return successor;
  }

  private void commitEntries(int count) {
    int expectedCount = writer.committedEntries.size() + count;
    IntStream.range(0, count).forEach(_ -> writer.appendEntry());
    cluster.runUntil(() -> writer.committedEntries.size() == expectedCount);
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.simulation.getNode(nodeId);
  }
}
