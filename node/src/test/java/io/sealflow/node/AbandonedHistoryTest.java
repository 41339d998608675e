package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore, a node whose data is from after the backup stops. */
class AbandonedHistoryTest {
  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(simulation, new ClusterLayout(3, 3, 3).createNodes());
  private final HourlyTotalsJob job = cluster.deployJob();

  @ParameterizedTest
  @CsvSource({"INGEST, false", "INGEST, true", "WORKER, false", "WORKER, true"})
  void aDiskFromAfterTheBackupIsRefusedAndAnEmptyOneIsAccepted(
      NodeRole role, boolean hasNewTimeline) {
    SimulatedNode node = findNode(role);
    Runnable restore = takeBackupAndContinue(hasNewTimeline);
    node.loseUnsyncedData();
    SimulatedDisk.Snapshot abandonedDisk = node.getDisk().takeSnapshot();
    Map<String, Long> fileSizes = node.getDisk().getFileSizes();
    restore.run();
    node.getDisk().restore(abandonedDisk);

    for (int attempt = 0; attempt < 2; attempt++) {
      node.restart();
      assertRefused(node);
    }
    assertThat(node.getDisk().getFileSizes()).containsAllEntriesOf(fileSizes);

    node.getDisk().wipe();
    node.restart();
    simulation.runUntil(
        () -> node.getMetric("sealflow_node_repairing") == 0, Duration.ofSeconds(60));
  }

  @ParameterizedTest
  @CsvSource({"INGEST, false", "INGEST, true", "WORKER, false", "WORKER, true"})
  void aDiskWithADamagedPositionIsRefusedOnlyIfItIsFromAfterTheBackup(
      NodeRole role, boolean isAbandoned) {
    SimulatedNode node = findNode(role);
    Runnable restore = takeBackupAndContinue(true);
    node.loseUnsyncedData();
    SimulatedDisk.Snapshot laterDisk = node.getDisk().takeSnapshot();
    if (isAbandoned) {
      restore.run();
    }
    node.getDisk().restore(laterDisk);
    node.getDisk().corrupt("history-position", 0);

    node.restart();

    if (isAbandoned) {
      assertRefused(node);
    } else {
      simulation.runFor(Duration.ofSeconds(10));
      assertThat(node.getMetric("sealflow_leader_reachable")).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"INGEST", "WORKER"})
  void aDiskThatHasLostBothCopiesOfItsPositionIsRefusedAtEachStart(NodeRole role) {
    SimulatedNode node = findNode(role);
    Runnable restore = takeBackupAndContinue(true);
    node.loseUnsyncedData();
    SimulatedDisk.Snapshot abandonedDisk = node.getDisk().takeSnapshot();
    restore.run();
    node.crash();
    node.getDisk().restore(abandonedDisk);
    node.getDisk().corrupt("history-position", 0);
    node.getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.startsWith("timeline-"))
        .forEach(node.getDisk()::deleteFile);

    for (int attempt = 0; attempt < 3; attempt++) {
      node.restart();
      assertRefused(node);
    }
  }

  /** A disk gets its cluster id only after its position, or the next start would refuse it. */
  @Test
  void aNewDiskIsAcceptedAfterAPowerLossAtAnyTimeOfItsFirstRegistration() {
    SimulatedNode node = findNode(NodeRole.WORKER);
    node.getDisk().setSyncLatency(Duration.ofMillis(20), Duration.ofMillis(40));
    for (int delayMillis = 0; delayMillis < 200; delayMillis += 5) {
      node.crash();
      node.getDisk().wipe();
      node.restart();
      simulation.runFor(Duration.ofMillis(delayMillis));
      node.losePower();
      node.restart();
      simulation.runFor(Duration.ofSeconds(1));

      assertThat(node.getMetric("sealflow_leader_reachable")).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatKeepsRunningDuringARestoreStops(boolean hasNewTimeline) {
    SimulatedNode node = findNode(NodeRole.WORKER);
    cluster.excludeFromBackups(node);
    Runnable restore = takeBackupAndContinue(hasNewTimeline);

    restore.run();

    assertRefused(node);
  }

  private Runnable takeBackupAndContinue(boolean hasNewTimeline) {
    job.produceHour();
    simulation.runFor(Duration.ofSeconds(10));
    Runnable restore = cluster.takeBackup();
    if (hasNewTimeline) {
      simulation.getNodes().forEach(SimulatedNode::restart);
    }
    job.produceHour();
    simulation.runFor(Duration.ofSeconds(10));
    // Clients must be restarted after a restore.
    simulation.getNetwork().setFilter((senderAddress, _, _) -> senderAddress >= 0);
    return restore;
  }

  private void assertRefused(SimulatedNode node) {
    assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(10)))
        .hasStackTraceContaining("the data directory of node " + node.getSpec().name())
        .hasStackTraceContaining("a history that the controllers lack");
  }

  private SimulatedNode findNode(NodeRole role) {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(role))
        .findFirst()
        .orElseThrow();
  }
}
