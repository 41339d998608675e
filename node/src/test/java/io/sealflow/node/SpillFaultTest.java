package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.WorkerSettings;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkReply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The real engine's spill files on corrupt and full disks. */
class SpillFaultTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final long RESERVE_BYTES = 288 << 10;
  private static final WorkerSettings SETTINGS =
      new WorkerSettings(64 << 10, Duration.ofSeconds(1), 1 << 20, 1 << 10, RESERVE_BYTES);

  private final Simulation simulation = new Simulation(1);
  private final List<NodeSpec> nodes = ClusterLayout.DEFAULT.createNodes();
  private final SealflowClient client =
      new AssembledCluster(simulation, nodes, SETTINGS).connect(simulation.addClient());
  private final HourlyTotalsJob job =
      new HourlyTotalsJob(client, condition -> simulation.runUntil(condition, TIMEOUT));
  private final List<SimulatedNode> workers =
      nodes.stream()
          .filter(node -> node.roles().contains(NodeRole.WORKER))
          .map(node -> simulation.getNode(node.id()))
          .toList();

  @BeforeEach
  void deployPipeline() {
    job.deployPipeline();
    job.produceHour();
    job.verifySinks();
  }

  @Test
  void replicaWithACorruptSpillFileRestoresFromAPeer() {
    sendHours(20);
    SimulatedNode worker = workers.getFirst();
    assertThat(getSpillPaths(worker)).isNotEmpty();
    getSpillPaths(worker).forEach(path -> worker.getDisk().corrupt(path, 20));
    job.sealSentHours();
    job.verifySinks();
    assertThat(worker.getMetric("sealflow_shard_checkpoint_downloads_total")).isPositive();

    // The restored replica now forms the only majority.
    workers.getLast().crash();
    job.produceHour();
    job.verifySinks();
    assertThat(getAlarms()).isEmpty();
  }

  @Test
  void stepReleasesSpillFilesOfAFullDisk() {
    sendHours(20);
    workers.forEach(worker -> assertThat(getSpillPaths(worker)).isNotEmpty());
    setFreeBytes(RESERVE_BYTES);
    sendHours(1);
    job.sealSentHours();
    job.verifySinks();

    simulation.runFor(Duration.ofSeconds(10));
    workers.forEach(worker -> assertThat(getSpillPaths(worker)).isEmpty());
  }

  @Test
  void rowsThatExceedTheDiskRaiseAnAlarmUntilSpaceIsFreed() {
    setFreeBytes(2 * RESERVE_BYTES);
    sendHours(400);
    assertThat(getAlarms()).isEmpty();
    job.sealSentHours();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("waits for disk space"));

    workers.getFirst().restart();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(workers).allMatch(SimulatedNode::isRunning);
    assertThat(getAlarms()).hasSize(3);

    setFreeBytes(1 << 30);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(getAlarms()).isEmpty();
    job.verifySinks();
  }

  @Test
  void suspendedReplicaClearsItsDiskAlarmWhenSpaceIsFreed() {
    SimulatedNode worker = workers.getFirst();
    SimulatedDisk disk = worker.getDisk();
    disk.setCapacityBytes(disk.getUsedBytes() + RESERVE_BYTES);
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof ChunkReply));
    sendHours(100);
    job.sealSentHours();
    for (int hourCount = 0; hourCount < 200; hourCount++) {
      job.sendHour();
      job.sealSentHours();
      simulation.runFor(Duration.ofMillis(60));
    }
    assertThat(getAlarms()).singleElement().asString().contains("waits for disk space");

    disk.setCapacityBytes(1 << 30);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(worker.getMetric("sealflow_shard_suspended")).isPositive();
    assertThat(getAlarms()).isEmpty();
  }

  private void sendHours(int hourCount) {
    for (int count = 0; count < hourCount; count++) {
      job.sendHour();
      simulation.runFor(Duration.ofMillis(40));
    }
    simulation.runFor(Duration.ofSeconds(5));
  }

  private void setFreeBytes(long freeBytes) {
    for (SimulatedNode worker : workers) {
      SimulatedDisk disk = worker.getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    }
  }

  private List<String> getAlarms() {
    return simulation.runUntilDone(client.getAdminClient().getStatus(), TIMEOUT).alarms().stream()
        .map(ClusterStatus.Alarm::message)
        .toList();
  }

  private static List<String> getSpillPaths(SimulatedNode worker) {
    return worker.getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.contains("/run-"))
        .toList();
  }
}
