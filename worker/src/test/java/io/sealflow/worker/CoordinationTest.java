package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each mode waits for its own coordination and for nothing else. */
class CoordinationTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final WorkerCluster cluster = new WorkerCluster(1);
  private final Simulation simulation = cluster.simulation;

  @Test
  void arrivalAndOrderedOutputsFlowWithoutSteps() {
    cluster.runLoad(SECOND, false);
    simulation.runFor(SECOND);

    assertThat(cluster.getRows(FakePipeline.RELAY)).hasSameSizeAs(cluster.getEvents());
    assertThat(cluster.getRows(FakePipeline.INHERITED)).hasSize(3 * cluster.getEvents().size());
    assertThat(cluster.getRows(FakePipeline.SEALED)).isEmpty();
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void arrivalAndSealedOutputsFlowWithoutSequencers() {
    WorkerCluster.SEQUENCER_NODES.forEach(nodeId -> simulation.getNode(nodeId).pause());
    cluster.runLoad(Duration.ofSeconds(5));
    cluster.sealTime(3);
    simulation.runFor(SECOND);

    assertThat(cluster.getRows(FakePipeline.RELAY)).hasSameSizeAs(cluster.getEvents());
    assertThat(cluster.getRows(FakePipeline.SEALED)).hasSameSizeAs(cluster.getEvents());
    assertThat(cluster.getRows(FakePipeline.ORDERED)).isEmpty();
    WorkerCluster.SEQUENCER_NODES.forEach(nodeId -> simulation.getNode(nodeId).resume());
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void writersAreOpenedBeforeTheFirstRowSoThatOutputNeedsNoController() {
    simulation.runFor(SECOND);
    cluster.writtenLogs.setCanOpen(false);
    cluster.runLoad(SECOND, false);
    simulation.runFor(SECOND);

    assertThat(cluster.getRows(FakePipeline.RELAY)).hasSameSizeAs(cluster.getEvents());
    assertThat(cluster.getRows(FakePipeline.ORDERED)).hasSize(3 * cluster.getEvents().size());
  }

  @Test
  void stepWaitsForAnEntryThatTheWorkersHaveNotRead() {
    cluster.addEvents(1, 50);
    List<LogPosition> positions =
        List.of(
            new LogPosition(FakePipeline.SOURCE.getLog(0), 1),
            new LogPosition(FakePipeline.SOURCE.getLog(1), 1));
    cluster.control.addStep(new SealStep.SourceAdvance(0, SealMap.ofAllKeys(3), 1, positions));
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(cluster.getStatuses())
        .filteredOn(status -> status.stage() < FakePipeline.ARRIVAL_CYCLE)
        .allMatch(status -> status.appliedStep() == 0);
    assertThat(cluster.getRows(FakePipeline.RELAY)).hasSize(50);
    cluster.addEvents(0, 50);
    OutputChecker.drainAndCheck(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void sealedReplicaDoesNotReadAheadOfAStepThatWaitsForASlowServer(int slowLogIndex) {
    int slowNode = WorkerCluster.INGEST_NODES.getLast();
    cluster.placeLog(FakePipeline.SOURCE.getLog(slowLogIndex), List.of(slowNode));
    simulation.getNode(slowNode).pause();
    simulation.runFor(Duration.ofSeconds(3));
    for (int step = 0; step < 20; step++) {
      IntStream.range(0, WorkerCluster.PRODUCER_COUNT).forEach(log -> cluster.addEvents(log, 5));
      cluster.sealTime(1);
      simulation.runFor(Duration.ofMillis(200));
    }

    int fastLogIndex = 1;
    assertThat(cluster.getStatuses())
        .filteredOn(status -> status.stage() == FakePipeline.SEALED)
        .hasSize(6)
        .allMatch(status -> status.inputs().getFirst().getOffset(fastLogIndex) <= 2);
    assertThat(cluster.getRows(FakePipeline.RELAY)).hasSize(20 * 3 * 5);
    simulation.getNode(slowNode).resume();
    OutputChecker.drainAndCheck(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {FakePipeline.SEALED, FakePipeline.RELAY, FakePipeline.ORDERED})
  void singleReplicaCommitsNoRow(int stage) {
    List<Integer> pausedNodes = cluster.getShardNodes(stage).subList(1, 3);
    pausedNodes.forEach(nodeId -> simulation.getNode(nodeId).pause());
    cluster.runLoad(Duration.ofSeconds(3));

    assertThat(cluster.getRows(FakePipeline.getOutput(stage).getLog(0))).isEmpty();
    pausedNodes.forEach(nodeId -> simulation.getNode(nodeId).resume());
    OutputChecker.drainAndCheck(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void entryIsCommittedOnlyOnceItIsDurableOnTwoReplicas(int slowReplica) {
    List<Integer> nodes = cluster.getShardNodes(FakePipeline.SEALED);
    simulation.runFor(SECOND);
    simulation.getNode(nodes.get(2)).crash();
    Duration latency = Duration.ofSeconds(3);
    simulation.getNode(nodes.get(slowReplica)).getDisk().setSyncLatency(latency, latency);
    cluster.runLoad(Duration.ofSeconds(2));

    LogId log = FakePipeline.getOutput(FakePipeline.SEALED).getLog(0);
    assertThat(cluster.getEntries(log)).isEmpty();
    cluster.waitUntil(() -> !cluster.getRows(log).isEmpty());
  }

  @Test
  void idlePipelineAppendsNothingAndWritesNoCheckpoint() {
    cluster.runLoad(SECOND);
    OutputChecker.drainAndCheck(cluster);
    simulation.runFor(Duration.ofSeconds(3));
    List<LogEntry> cuts = cluster.getEntries(WorkerCluster.getCutLog(FakePipeline.ORDERED_CYCLE));
    int cutCount = cuts.size();
    SimulatedDisk disk = simulation.getNode(WorkerCluster.WORKER_NODES.getFirst()).getDisk();
    Set<String> fileNames = disk.getFileSizes().keySet();

    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cuts).hasSize(cutCount);
    assertThat(disk.getFileSizes().keySet()).isEqualTo(fileNames);
  }

  @Test
  void orderedReplicaReplaysLogsOfVeryDifferentRatesThroughASmallBuffer() {
    cluster.setTruncating(false);
    SimulatedNode node = simulation.getNode(cluster.getShardNodes(FakePipeline.ORDERED).getFirst());
    node.crash();
    for (int round = 0; round < 300; round++) {
      IntStream.range(0, 40).forEach(_ -> cluster.addEvents(3, 1));
      cluster.addEvents(0, 40);
      simulation.runFor(Duration.ofMillis(40));
    }
    node.restart();

    OutputChecker.drainAndCheck(cluster);
  }
}
