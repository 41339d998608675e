package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedProcess;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs producers and competing writers under seeded faults, then heals and checks that nothing
 * acknowledged or served is lost or changed, and that every entry has three copies again. {@code
 * -Dsealflow.seedCount=N} and {@code -Dsealflow.firstSeed=N} select the seeds.
 */
class RandomLogFaultTest {
  private static final int PRODUCER_COUNT = 2;

  private final List<ReplayingProducer> producers = new ArrayList<>();
  private final List<RecordingWriter> writers = new ArrayList<>();
  private LogCluster cluster;
  private Simulation simulation;
  private AdminClient admin;
  private RandomGenerator random;

  /** The only node that loses synced data; two such nodes can lose an acknowledged entry. */
  private SimulatedNode lossyNode;

  private SimulatedDisk.Snapshot snapshot;
  private boolean stopped;

  static LongStream getSeeds() {
    long firstSeed = Long.getLong("sealflow.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("sealflow.seedCount", 50));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void keepsEveryAcknowledgedEntryAndRestoresThreeCopies(long seed) {
    runFaults(seed, false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void keepsEveryAcknowledgedEntryOfRestrictedCredentials(long seed) {
    runFaults(seed, true);
  }

  private void runFaults(long seed, boolean isRestricted) {
    cluster = new LogCluster(seed, 3 + (int) (seed % 3));
    simulation = cluster.simulation;
    random = simulation.getRandom();
    admin = cluster.createAdmin();
    lossyNode = pickIngestNode();
    snapshot = lossyNode.getDisk().takeSnapshot();
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      producers.add(new ReplayingProducer(cluster, "producer-" + index, isRestricted));
    }
    startWriter();
    cluster.runUntil(() -> producers.stream().allMatch(producer -> producer.getOutcomeCount() > 0));
    int maxGapMillis = List.of(20, 150, 1200, 3000).get(random.nextInt(4));
    for (int step = 0; step < 40; step++) {
      injectFault();
      cluster.runFor(random.nextInt(maxGapMillis));
    }
    stopped = true;
    producers.forEach(ReplayingProducer::stopSending);
    simulation.getNetwork().setFaults(0, 0, 0);
    healAll();
    cluster.runFor(10_000);
    cluster.ingestNodes.forEach(
        node -> cluster.await(admin.setDraining(node.getSpec().name(), false)));
    producers.forEach(ReplayingProducer::verifyLog);
    verifyWriters();
  }

  private void verifyWriters() {
    RecordingWriter last = new RecordingWriter(cluster);
    cluster.runUntil(() -> last.opened);
    long endOffset = last.writer.getNextOffset();
    cluster.runUntil(() -> cluster.isFullyReplicated(LogCluster.CUT_LOG, endOffset));
    Map<Long, LogEntry> served = cluster.getServedEntries(LogCluster.CUT_LOG);
    assertThat(served).hasSize((int) endOffset);
    for (RecordingWriter writer : writers) {
      writer.committedEntries.forEach(
          (offset, entry) -> assertThat(served.get(offset)).isEqualTo(entry));
      assertThat(String.valueOf(writer.fencingReason)).doesNotContain("data loss", "rejected");
    }
  }

  private void startWriter() {
    RecordingWriter writer = new RecordingWriter(cluster);
    writers.add(writer);
    writer
        .process
        .getLoop()
        .scheduleRepeating(
            Duration.ofMillis(5 + random.nextInt(30)),
            () -> {
              if (!stopped) {
                writer.appendEntry();
              }
            });
  }

  private void injectFault() {
    switch (random.nextInt(10)) {
      case 0, 1 -> injectNodeFault();
      case 2 -> injectDiskFault();
      case 3, 4 -> injectNetworkFault();
      case 5, 6 -> injectWriterFault();
      case 7 -> {
        cluster.truncateLogs(LogCluster.FIRST_LOG.group(), PRODUCER_COUNT, random.nextInt(20));
        cluster.truncateLogs(LogCluster.CUT_LOG.group(), 1, random.nextInt(20));
      }
      default -> healAll();
    }
  }

  private void injectNodeFault() {
    SimulatedNode node = pickIngestNode();
    switch (random.nextInt(8)) {
      case 0 -> node.crash();
      case 1 -> node.restart();
      case 2 -> node.pause();
      case 3 -> {
        node.losePower();
        node.restart();
      }
      case 4 -> cluster.consensus.deposeLeader();
      case 5 -> simulation.getNode(LogCluster.CONTROLLER_IDS.get(random.nextInt(3))).pause();
      case 6 -> admin.setDraining(node.getSpec().name(), random.nextBoolean());
      default -> simulation.getNodes().forEach(SimulatedNode::losePower);
    }
  }

  private void injectDiskFault() {
    SimulatedDisk disk = lossyNode.getDisk();
    switch (random.nextInt(6)) {
      case 0 -> disk.wipe();
      case 1 -> disk.restore(snapshot);
      case 2 -> snapshot = disk.takeSnapshot();
      case 3 -> disk.corruptRandomByte();
      case 4 -> pickIngestNode().getDisk().failNextSync();
      default ->
          pickIngestNode()
              .getDisk()
              .setSyncLatency(Duration.ZERO, Duration.ofMillis(1 + random.nextInt(100)));
    }
    if (!lossyNode.isRunning() && random.nextBoolean()) {
      lossyNode.restart();
    }
  }

  private void injectNetworkFault() {
    SimulatedNetwork network = simulation.getNetwork();
    int nodeId = pickIngestNode().getAddress();
    int writerAddress = pickWriterProcess().getAddress();
    switch (random.nextInt(7)) {
      case 0 -> network.isolate(nodeId);
      case 1, 2 -> network.cut(writerAddress, nodeId);
      case 3 -> network.cut(nodeId, writerAddress);
      case 4 -> LogCluster.CONTROLLER_IDS.forEach(id -> network.cut(id, nodeId));
      case 5 -> network.setDelay(writerAddress, nodeId, Duration.ofMillis(random.nextInt(2000)));
      default -> network.setFaults(random.nextDouble(0.2), 0.05, random.nextDouble(0.2));
    }
  }

  private void injectWriterFault() {
    ReplayingProducer producer = producers.get(random.nextInt(PRODUCER_COUNT));
    switch (random.nextInt(5)) {
      case 0 -> {
        producer.process.crash();
        producer.startSuccessor();
      }
      case 1 -> producer.startSuccessor();
      case 2 -> {
        SimulatedProcess process = pickWriterProcess();
        process.pause();
        simulation.schedule(Duration.ofMillis(random.nextInt(6000)), process::resume);
      }
      case 3 -> {
        writers.getLast().process.crash();
        startWriter();
      }
      default -> startWriter();
    }
  }

  private void healAll() {
    simulation.getNetwork().heal();
    for (SimulatedNode node : simulation.getNodes()) {
      node.resume();
      if (!node.isRunning()) {
        node.restart();
      }
    }
    if (stopped) {
      // A node whose next sync is set to fail stops only when it next writes.
      simulation.schedule(Duration.ofSeconds(1), this::healAll);
    }
  }

  private SimulatedNode pickIngestNode() {
    return cluster.ingestNodes.get(random.nextInt(cluster.ingestNodes.size()));
  }

  private SimulatedProcess pickWriterProcess() {
    int index = random.nextInt(PRODUCER_COUNT + 1);
    return index == PRODUCER_COUNT ? writers.getLast().process : producers.get(index).process;
  }
}
