package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.arrival.ArrivalMessages;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One failed node delays output only briefly, in virtual time. */
class FailoverTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final WorkerCluster cluster = new WorkerCluster(2);
  private final Simulation simulation = cluster.simulation;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbySequencerContinuesFromATruncatedCutLog(boolean isPaused) {
    LogId cutLog = WorkerCluster.getCutLog(FakePipeline.ORDERED);
    cluster.runLoad(Duration.ofSeconds(2));
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(cluster.control.getMetadata().getTruncationOffset(cutLog))
        .isEqualTo(cluster.getEntries(cutLog).size() - 1);

    failNode(cluster.writtenLogs.getWriterNode(cutLog), isPaused);
    cluster.addEvents(0, 10);
    simulation.runFor(Duration.ofMillis(600));

    assertThat(cluster.getRows(FakePipeline.ORDERED)).hasSize(3 * cluster.getEvents().size());
    simulation.getNodes().forEach(SimulatedNode::resume);
    cluster.runLoad(SECOND);
    OutputChecker.drainAndCheck(cluster);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void standbyReplicaWritesExactlyWhatIsMissing(boolean isPaused) {
    LogId log = FakePipeline.getOutput(FakePipeline.RELAY).getLog(0);
    cluster.runLoad(SECOND);

    failNode(cluster.writtenLogs.getWriterNode(log), isPaused);
    cluster.addEvents(0, 10);
    cluster.sealTime(3);
    simulation.runFor(Duration.ofMillis(500));

    assertThat(cluster.getRows(FakePipeline.RELAY)).hasSameSizeAs(cluster.getEvents());
    assertThat(cluster.getRows(FakePipeline.SEALED)).hasSameSizeAs(cluster.getEvents());
    simulation.getNodes().forEach(SimulatedNode::resume);
    cluster.runLoad(SECOND);
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void writerChangesRepeatedlyWhileEntriesAreUncommitted() {
    LogId log = FakePipeline.getOutput(FakePipeline.RELAY).getLog(0);
    cluster.writtenLogs.setMaxDelayMillis(100);
    for (int round = 0; round < 8; round++) {
      cluster.runLoad(SECOND);
      int writerNode = cluster.writtenLogs.getWriterNode(log);
      simulation
          .getNetwork()
          .setFilter(
              (sender, receiver, message) ->
                  sender != writerNode || !(message instanceof ArrivalMessages.WriterHeartbeat));
    }

    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void standbyTakesOverFromAWriterThatIsAliveButGetsNoInput() {
    simulation.runFor(SECOND);
    int writerNode =
        cluster.writtenLogs.getWriterNode(FakePipeline.getOutput(FakePipeline.RELAY).getLog(0));
    WorkerCluster.INGEST_NODES.forEach(nodeId -> simulation.getNetwork().cut(nodeId, writerNode));
    cluster.runLoad(SECOND, false);
    simulation.runFor(SECOND);

    assertThat(cluster.getRows(FakePipeline.RELAY)).hasSameSizeAs(cluster.getEvents());
  }

  @Test
  void standbyTakesOverFromAWriterThatWithholdsOnlyStepMarkers() {
    LogId log = FakePipeline.getOutput(FakePipeline.RELAY).getLog(0);
    cluster.runLoad(SECOND);
    simulation.runFor(SECOND);
    int writerNode = cluster.writtenLogs.getWriterNode(log);
    WorkerCluster.INGEST_NODES.forEach(nodeId -> simulation.getNetwork().cut(nodeId, writerNode));
    long offset = cluster.writtenLogs.getCommittedOffset(log);
    cluster
        .writtenLogs
        .getEntries(FakePipeline.SOURCE.getLog(0))
        .add(new LogEntry.Mark(SealMap.EMPTY));
    cluster.sealTime(1);
    simulation.runFor(Duration.ofMillis(1500));

    assertThat(cluster.writtenLogs.getWriterNode(log)).isNotEqualTo(writerNode);
    assertThat(cluster.writtenLogs.getCommittedOffset(log)).isEqualTo(offset + 1);
  }

  @Test
  void reconnectedStandbyDoesNotFenceTheWriter() {
    LogId cutLog = WorkerCluster.getCutLog(FakePipeline.ORDERED);
    simulation.runFor(SECOND);
    int writerNode = cluster.writtenLogs.getWriterNode(cutLog);
    cluster.writtenLogs.setCanOpen(false);
    simulation.getNetwork().isolate(writerNode);
    cluster.runLoad(Duration.ofSeconds(3));
    simulation.getNetwork().heal();
    cluster.runLoad(SECOND);
    cluster.writtenLogs.setCanOpen(true);

    OutputChecker.drainAndCheck(cluster);
    assertThat(cluster.writtenLogs.getWriterNode(cutLog)).isEqualTo(writerNode);
  }

  @Test
  void pausesThatAllWorkersHaveCauseNoFurtherTakeover() {
    simulation.runFor(SECOND);
    pauseWorkersInTurn();
    double takeoverCount = getTakeoverCount();

    IntStream.range(0, 3).forEach(_ -> pauseWorkersInTurn());

    assertThat(getTakeoverCount()).isEqualTo(takeoverCount);
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void sequencersThatCannotHearEachOtherStillMakeProgress() {
    for (int sender : WorkerCluster.SEQUENCER_NODES) {
      WorkerCluster.SEQUENCER_NODES.forEach(node -> simulation.getNetwork().cut(sender, node));
    }
    cluster.runLoad(Duration.ofSeconds(10));

    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void replicasThatRunOutOfCreditOnDisjointRowsFollowTheWriter() {
    simulation.runFor(SECOND);
    int writerNode =
        cluster.writtenLogs.getWriterNode(FakePipeline.getOutput(FakePipeline.RELAY).getLog(0));
    // The standbys get one producer's rows first, and the writer gets another's.
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                !(message instanceof FeedMessages.Data) || receiver != writerNode);
    cluster.addEvents(3, 500);
    simulation.runFor(Duration.ofMillis(60));
    IntStream.range(0, 80).forEach(_ -> cluster.addEvents(0, 500));
    simulation.getNetwork().setFilter((sender, receiver, message) -> true);

    OutputChecker.drainAndCheck(cluster);
  }

  private void pauseWorkersInTurn() {
    for (int nodeId : WorkerCluster.WORKER_NODES) {
      simulation.getNode(nodeId).pause();
      cluster.runLoad(Duration.ofMillis(500));
      simulation.getNode(nodeId).resume();
      cluster.runLoad(SECOND);
    }
  }

  private double getTakeoverCount() {
    return simulation.getNodes().stream()
        .mapToDouble(node -> node.getMetric("sealflow_worker_writer_takeovers_total"))
        .sum();
  }

  private void failNode(int nodeId, boolean isPaused) {
    if (isPaused) {
      simulation.getNode(nodeId).pause();
    } else {
      simulation.getNode(nodeId).crash();
    }
  }
}
