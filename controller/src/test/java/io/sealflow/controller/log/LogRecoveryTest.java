package io.sealflow.controller.log;

import static io.sealflow.controller.log.LogCluster.CUT_LOG;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.CallMessages;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directed scenarios for the safeguards of fencing, recovery and rolls. */
class LogRecoveryTest {
  private LogCluster cluster;
  private SimulatedNetwork network;
  private RecordingWriter writer;

  private void startCluster(int ingestCount) {
    cluster = new LogCluster(7, ingestCount);
    network = cluster.simulation.getNetwork();
    writer = openWriter();
  }

  @BeforeEach
  void startCluster() {
    startCluster(3);
  }

  @Test
  void recoversAnEntryWhoseCommitNoReplicaLearned() {
    commitEntries(1);
    writer.process.crash();
    cluster.runFor(1000);
    assertThat(cluster.getServedEntries(CUT_LOG)).isEmpty();
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 1));
    assertThat(cluster.getServedEntries(CUT_LOG)).isEqualTo(writer.committedEntries);
  }

  @Test
  void waitsForTheOnlyIntactCopyWhenTheOtherWasErased() {
    commitOnFirstTwoNodesAndCrash();
    getNode(1).getDisk().wipe();
    getNode(1).restart();
    network.isolate(0);
    RecordingWriter successor = new RecordingWriter(cluster);
    cluster.runFor(20_000);
    assertThat(successor.opened).isFalse();
    network.heal();
    cluster.runUntil(() -> successor.opened);
    assertThat(successor.writer.getNextOffset()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversWhenTheLongestTailHasACorruptEntry(boolean isAcknowledged) {
    network.cut(writer.process.getAddress(), 2);
    if (!isAcknowledged) {
      network.cut(writer.process.getAddress(), 1);
    }
    // The writer never tells a replica of a commit, and later entries evict the first from the
    // cache.
    network.setFilter(
        (_, _, message) ->
            !(message instanceof LogMessages.Appends appends)
                || appends.appends().getFirst().committedOffset() == 0);
    for (int index = 0; index < 300; index++) {
      writer.appendEntry();
    }
    cluster.runFor(50);
    writer.process.crash();
    assertThat(writer.committedEntries).hasSize(isAcknowledged ? 300 : 0);
    network.setFilter((_, _, _) -> true);
    getNode(0).getDisk().corrupt("journal/segment-0", 4124 + 55);
    network.isolate(1);
    RecordingWriter successor = new RecordingWriter(cluster);
    cluster.runFor(5000);
    assertThat(successor.opened).isFalse();
    network.heal();
    cluster.runUntil(() -> successor.opened);
    assertThat(successor.writer.getNextOffset()).isEqualTo(isAcknowledged ? 300 : 0);
  }

  @Test
  void copiesTheRecoveredTailToASecondReplicaBeforeRecordingIt() {
    network.cut(writer.process.getAddress(), 1);
    network.cut(writer.process.getAddress(), 2);
    writer.appendEntry();
    cluster.runFor(50);
    writer.process.crash();
    network.isolate(2);
    assertThat(openWriter().writer.getNextOffset()).isEqualTo(1);
    getNode(0).getDisk().wipe();
    getNode(0).restart();
    network.heal();
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 1));
  }

  @Test
  void acknowledgesNothingBeyondTheRecoveredEndWhenOneFenceIsLost() {
    commitEntries(3);
    isolateFromControllers(2);
    isolateFromControllers(writer.process.getAddress());
    assertThat(openWriter().writer.getNextOffset()).isEqualTo(3);
    writer.appendEntry();
    cluster.runFor(5000);
    assertThat(writer.committedEntries).hasSize(3);
    network.heal();
    cluster.runUntil(() -> writer.fencingReason != null);
  }

  @Test
  void restartedReplicaDoesNotAcknowledgeItsOldSegment() {
    commitEntries(1);
    isolateFromControllers(writer.process.getAddress());
    network.cut(writer.process.getAddress(), 2);
    getNode(1).restart();
    cluster.runFor(1000);
    writer.appendEntry();
    cluster.runFor(1500);
    assertThat(writer.committedEntries).hasSize(1);
    network.heal();
    cluster.runUntil(() -> writer.committedEntries.size() == 2);
  }

  @Test
  void servesNoEntryThatTheWriterHasNotCommitted() {
    cluster.ingestNodes.forEach(
        node -> network.cut(node.getAddress(), writer.process.getAddress()));
    isolateFromControllers(writer.process.getAddress());
    writer.appendEntry();
    cluster.runFor(2000);
    getNode(0).restart();
    cluster.runFor(2000);
    assertThat(cluster.getServedEntries(CUT_LOG)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsEveryEntryWhileItsRollIsUnanswered(int restartCount) {
    commitEntries(1);
    List<Integer> controllerIds = LogCluster.CONTROLLER_IDS;
    int address = writer.process.getAddress();
    controllerIds.forEach(id -> network.setDelay(address, id, Duration.ofMillis(500)));
    cluster.ingestNodes.reversed().subList(0, restartCount).forEach(SimulatedNode::restart);
    for (int step = 0; step < 500; step++) {
      writer.appendEntry();
      cluster.runFor(10);
    }
    assertThat(cluster.hasCurrentReplicas(CUT_LOG)).isTrue();
    cluster.runUntil(() -> writer.committedEntries.size() == 501);
    assertThat(writer.fencingReason).isNull();
    assertThat(cluster.getRecord(CUT_LOG).epoch()).isEqualTo(1);
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 501));
  }

  @Test
  void restartedReplicaCatchesUpAtALimitedRate() {
    int entryCount = 60;
    getNode(2).crash();
    for (int index = 0; index < entryCount; index++) {
      writer.appendEntry(new LogEntry.Rows(new byte[256 << 10]));
      cluster.runFor(20);
    }
    cluster.runUntil(() -> writer.committedEntries.size() == entryCount);
    List<Long> fetchNanos = new ArrayList<>();
    network.setFilter(
        (_, _, message) -> {
          if (message instanceof LogMessages.FetchEntries) {
            fetchNanos.add(cluster.simulation.getElapsedNanos());
          }
          return true;
        });
    getNode(2).restart();
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, entryCount));
    // 15 MiB take four periods of 100 ms, of which the first and the last may be partial.
    assertThat(Duration.ofNanos(fetchNanos.getLast() - fetchNanos.getFirst()))
        .isBetween(Duration.ofMillis(200), Duration.ofSeconds(1));
  }

  @Test
  void busyPeersServeARepairOnlyAtTheGuaranteedRate() {
    int entryCount = 60;
    for (int index = 0; index < entryCount; index++) {
      writer.appendEntry(new LogEntry.Rows(new byte[256 << 10]));
      cluster.runFor(20);
    }
    writer.process.crash();
    cluster.runUntil(() -> cluster.getRecord(CUT_LOG).status() == WrittenLog.Status.CLOSED);
    cluster.busyShare = _ -> 0.9;
    cluster.runFor(200);
    getNode(2).getDisk().wipe();
    getNode(2).restart();
    cluster.runFor(1200);
    assertThat(getNode(2).getMetric("sealflow_ingest_repaired_entries_total")).isBetween(5.0, 30.0);
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, entryCount));
  }

  @Test
  void reportsARepairUntilTheLastEntryIsCopied() {
    int entryCount = 60;
    for (int index = 0; index < entryCount; index++) {
      writer.appendEntry(new LogEntry.Rows(new byte[256 << 10]));
      cluster.runFor(20);
    }
    cluster.runUntil(() -> writer.committedEntries.size() == entryCount);
    getNode(2).getDisk().wipe();
    getNode(2).restart();
    cluster.runUntil(() -> cluster.getRole(2).readCommitted(CUT_LOG, 0) != null);

    cluster.runUntil(() -> getNode(2).getMetric("sealflow_ingest_repairing_logs") == 0);
    assertThat(cluster.isFullyReplicated(CUT_LOG, entryCount)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsARepairWhileTheEndOfItsOpenSegmentIsUnknown(boolean hasOldDisk) {
    commitEntries(3);
    SimulatedDisk.Snapshot oldDisk = getNode(1).getDisk().takeSnapshot();
    network.isolate(2);
    commitEntries(3);
    writer.process.crash();
    if (hasOldDisk) {
      getNode(1).getDisk().restore(oldDisk);
    } else {
      getNode(1).getDisk().wipe();
    }
    getNode(1).restart();
    for (int step = 0; step < 2000; step++) {
      cluster.runFor(10);
      assertThat(getNode(1).getMetric("sealflow_ingest_repairing_logs")).isPositive();
    }
    assertThat(cluster.await(cluster.createAdmin().getBlockedLogs()).logs().getFirst().reason())
        .contains("'sealflow cluster start --node node-2'");

    network.heal();
    cluster.simulation.runUntil(
        () -> getNode(1).getMetric("sealflow_ingest_repairing_logs") == 0, LogCluster.TIMEOUT);
    getNode(1).loseUnsyncedData();
    getNode(0).getDisk().wipe();
    getNode(0).restart();
    getNode(1).restart();
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 6));
  }

  @Test
  void countsNoAcknowledgementOfAnEarlierSegment() {
    int address = writer.process.getAddress();
    network.cut(address, 2);
    network.setDelay(1, address, Duration.ofSeconds(6));
    writer.appendEntry();
    cluster.runFor(50);
    network.cut(address, 1);
    getNode(1).getDisk().wipe();
    getNode(1).restart();
    network.setFilter((_, _, message) -> !(message instanceof LogMessages.FetchedEntries));
    cluster.runFor(10_000);
    assertThat(cluster.getRecord(CUT_LOG).version()).isGreaterThan(1);
    assertThat(writer.committedEntries).isEmpty();
  }

  @Test
  void keepsAcknowledgingOnTwoReplicasWithoutControllers() {
    LogCluster.CONTROLLER_IDS.forEach(id -> cluster.simulation.getNode(id).crash());
    getNode(0).crash();
    assertThat(measureLongestStallMillis(10_000)).isLessThan(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void acknowledgesAndFencesWhileOneReplicaIsPaused(int nodeId) {
    getNode(nodeId).pause();
    assertThat(measureLongestStallMillis(5000)).isLessThan(10);
    assertThat(openWriter().writer.getNextOffset()).isEqualTo(writer.committedEntries.size());
    cluster.runUntil(() -> writer.fencingReason != null);
  }

  @Test
  void movesAllSegmentsOffADeadNodeWithAShortStall() {
    startCluster(4);
    commitEntries(50);
    int deadNodeId = cluster.getRecord(CUT_LOG).getReplicaNodes(0).getFirst();
    getNode(deadNodeId).crash();
    assertThat(measureLongestStallMillis(8000)).isLessThan(50);
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, writer.committedEntries.size()));
    assertThat(cluster.getRecord(CUT_LOG).epoch()).isEqualTo(1);
  }

  @Test
  void movesAllSegmentsOffADrainingNode() {
    commitEntries(50);
    cluster.addIngestNode();
    cluster.await(cluster.createAdmin().setDraining(getNode(0).getSpec().name(), true));
    cluster.runUntil(
        () ->
            cluster.getRecord(CUT_LOG).segments().stream()
                .allMatch(segment -> segment.indexOfNode(0) < 0));
    getNode(0).crash();
    assertThat(cluster.isFullyReplicated(CUT_LOG, 50)).isTrue();
  }

  @Test
  void restoresAnErasedDiskWithoutTraffic() {
    commitEntries(100);
    writer.writer.close();
    cluster.runUntil(() -> cluster.getRecord(CUT_LOG).status() == WrittenLog.Status.CLOSED);
    getNode(1).getDisk().wipe();
    getNode(1).restart();
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 100));
  }

  @Test
  void repairsACorruptCommittedEntryFromAPeer() {
    commitEntries(300);
    getNode(1).getDisk().corrupt("journal/segment-0", 4124 + 55);
    assertThat(cluster.getRole(1).readCommitted(CUT_LOG, 0)).isNull();
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 300));
  }

  @Test
  void scrubbingRepairsUnreadEntries() {
    commitEntries(300);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.runFor(1000);
      getNode(nodeId).getDisk().corrupt("journal/segment-0", 4124 + 55);
      cluster.runFor(610_000);
    }
    assertThat(cluster.isFullyReplicated(CUT_LOG, 300)).isTrue();
  }

  @Test
  void replicaStopsAtAFailedSyncAndCatchesUpAfterItsRestart() {
    getNode(0).getDisk().failNextSync();
    commitEntries(20);
    assertThat(getNode(0).isRunning()).isFalse();
    getNode(0).restart();
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 20));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void servesEveryAcknowledgedEntryAfterAPowerLossOfAllNodes(boolean writerSurvives) {
    commitEntries(40);
    cluster.simulation.getNodes().forEach(SimulatedNode::loseUnsyncedData);
    if (!writerSurvives) {
      writer.process.crash();
    }
    cluster.simulation.getNodes().forEach(SimulatedNode::restart);
    cluster.simulation.runUntil(
        () -> !cluster.getRole(0).isRecovering(CUT_LOG), LogCluster.TIMEOUT);
    assertThat(cluster.getRole(0).getCommittedOffset(CUT_LOG)).isEqualTo(40);
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 40));
    assertThat(cluster.getServedEntries(CUT_LOG)).isEqualTo(writer.committedEntries);
    if (writerSurvives) {
      commitEntries(1);
    }
  }

  @Test
  void writerContinuesAfterItsLogWasRecoveredDuringAPause() {
    commitEntries(5);
    writer.appendEntry();
    writer.process.pause();
    cluster.runUntil(() -> cluster.getRecord(CUT_LOG).status() == WrittenLog.Status.CLOSED);
    writer.process.resume();
    cluster.runUntil(() -> writer.committedEntries.size() == 6);
    cluster.runUntil(() -> cluster.isFullyReplicated(CUT_LOG, 6));
    assertThat(cluster.getServedEntries(CUT_LOG)).isEqualTo(writer.committedEntries);
  }

  @Test
  void delayedOpenOfADeadProcessDoesNotFenceALaterWriter() {
    RecordingWriter delayed = new RecordingWriter(cluster);
    int address = delayed.process.getAddress();
    network.setFilter(
        (sender, receiver, message) -> {
          if (receiver == address && message instanceof CallMessages.CallReply) {
            network.setDelay(address, cluster.consensus.getLeaderId(), Duration.ofSeconds(3));
          }
          return true;
        });
    cluster.runFor(1000);
    delayed.process.crash();
    writer = openWriter();
    cluster.runFor(5000);
    commitEntries(1);
  }

  private void commitOnFirstTwoNodesAndCrash() {
    network.cut(writer.process.getAddress(), 2);
    commitEntries(1);
    writer.process.crash();
  }

  private void commitEntries(int count) {
    for (int index = 0; index < count; index++) {
      int expectedCount = writer.committedEntries.size() + 1;
      writer.appendEntry();
      cluster.simulation.runUntil(
          () -> writer.committedEntries.size() == expectedCount, LogCluster.TIMEOUT);
    }
  }

  private long measureLongestStallMillis(long durationMillis) {
    long endNanos = cluster.simulation.getElapsedNanos() + durationMillis * 1_000_000;
    long longestNanos = 0;
    while (cluster.simulation.getElapsedNanos() < endNanos) {
      long startNanos = cluster.simulation.getElapsedNanos();
      commitEntries(1);
      longestNanos = Math.max(longestNanos, cluster.simulation.getElapsedNanos() - startNanos);
    }
    return longestNanos / 1_000_000;
  }

  private RecordingWriter openWriter() {
    RecordingWriter opening = new RecordingWriter(cluster);
    cluster.simulation.runUntil(() -> opening.opened, LogCluster.TIMEOUT);
    return opening;
  }

  private void isolateFromControllers(int address) {
    for (int controllerId : LogCluster.CONTROLLER_IDS) {
      network.cut(controllerId, address);
      network.cut(address, controllerId);
    }
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.simulation.getNode(nodeId);
  }
}
