package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.computed.ComputedLogMessages;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica with an old, empty or corrupt disk returns to full strength without an operator. */
class RecoveryTest {
  private static final Duration LOAD_DURATION = Duration.ofSeconds(3);
  private static final String DOWNLOADS = "sealflow_shard_checkpoint_downloads_total";

  private final WorkerCluster cluster = new WorkerCluster(4);
  private final Simulation simulation = cluster.simulation;
  private final int nodeId = cluster.getShardNodes(FakePipeline.SEALED).getFirst();
  private final SimulatedNode node = simulation.getNode(nodeId);
  private final LogId sinkLog = FakePipeline.getOutput(FakePipeline.SEALED).getLog(0);

  @BeforeEach
  void runUntilInputIsTruncated() {
    cluster.runLoad(LOAD_DURATION);
    assertThat(cluster.control.getMetadata().getTruncationOffset(FakePipeline.SOURCE.getLog(0)))
        .isPositive();
  }

  @Test
  void pausedReplicaCommitsTheEntriesThatItsPeersHavePassed() {
    cluster.setTruncating(false);
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != nodeId || !(message instanceof ComputedLogMessages.Votes));
    cluster.runLoad(LOAD_DURATION);
    simulation.getNetwork().setFilter((_, receiver, _) -> receiver != nodeId);
    cluster.runLoad(LOAD_DURATION);
    WorkerRole worker = cluster.getWorker(nodeId);
    assertThat(worker.getCommittedOffset(sinkLog)).isLessThan(worker.getStoredOffset(sinkLog));

    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver != nodeId || message instanceof ComputedLogMessages.Votes);
    simulation.runFor(LOAD_DURATION);

    assertThat(worker.getCommittedOffset(sinkLog)).isEqualTo(worker.getStoredOffset(sinkLog));
  }

  @Test
  void powerLossOfAllNodesNeedsNoOperator() {
    simulation.getNodes().forEach(SimulatedNode::loseUnsyncedData);
    simulation.getNodes().forEach(SimulatedNode::restart);
    cluster.runLoad(LOAD_DURATION);

    assertRecovered();
  }

  @Test
  void replicaThatWasStoppedBeyondRetentionRestoresFromAPeer() {
    node.crash();
    cluster.runLoad(LOAD_DURATION);
    node.restart();
    cluster.runLoad(LOAD_DURATION);

    assertRecovered();
    assertThat(node.getMetric(DOWNLOADS)).isPositive();
  }

  @Test
  void checkpointThatCompletesDuringARestoreIsIgnored() {
    node.getDisk().setSyncLatency(Duration.ofMillis(100), Duration.ofMillis(900));
    for (int round = 0; round < 3; round++) {
      simulation.getNetwork().isolate(nodeId);
      cluster.runLoad(LOAD_DURATION);
      simulation.getNetwork().heal();
      cluster.runLoad(LOAD_DURATION);
    }

    assertRecovered();
    assertThat(node.getMetric(DOWNLOADS)).isPositive();
  }

  @Test
  void wipedReplicaIsRebuiltWithoutTraffic() {
    cluster.runLoad(LOAD_DURATION, false);
    simulation.runFor(LOAD_DURATION);
    node.getDisk().wipe();
    node.restart();
    simulation.runFor(LOAD_DURATION);

    assertThat(cluster.isFullyReplicated()).isTrue();
    assertThat(getPaths("spill-")).isNotEmpty();
    assertRecovered();
  }

  @Test
  void copiedCheckpointCountsOnlyOnceTheRetainedOutputIsCopiedToo() {
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> !(message instanceof ComputedLogMessages.RepairReply));
    node.getDisk().wipe();
    node.restart();
    cluster.runLoad(LOAD_DURATION);

    assertThat(cluster.getStatuses(nodeId))
        .filteredOn(status -> status.stage() == FakePipeline.SEALED && status.shard() == 0)
        .singleElement()
        .matches(status -> status.appliedStep() > 0 && status.checkpoint() == null);
    simulation.getNetwork().setFilter((sender, receiver, message) -> true);
    assertRecovered();
  }

  @Test
  void rebuildReportsProgressOnlyWhileItAdvances() {
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> !(message instanceof ComputedLogMessages.RepairReply));
    node.getDisk().wipe();
    node.restart();
    cluster.runLoad(LOAD_DURATION);
    long stalledProgress = getRebuildProgress();
    cluster.runLoad(LOAD_DURATION);
    assertThat(getRebuildProgress()).isPositive().isEqualTo(stalledProgress);

    simulation.getNetwork().setFilter((sender, receiver, message) -> true);
    simulation.runUntil(() -> getRebuildProgress() > stalledProgress, LOAD_DURATION);
    assertRecovered();
    assertThat(cluster.getStatuses(nodeId)).allMatch(status -> status.rebuildProgress() == 0);
  }

  @Test
  void replicaThatReadsACorruptSpillFileRestoresFromAPeer() {
    cluster.setOutputFilter(
        nodeId,
        (stage, row) -> {
          if (stage == FakePipeline.SEALED) {
            cluster.setOutputFilter(nodeId, FakePipeline.OutputFilter.IDENTITY);
            throw new CorruptFileException("spill-0", 0);
          }
          return List.of(row);
        });
    cluster.setTruncating(false);
    cluster.runLoad(LOAD_DURATION);

    assertRecovered();
    assertThat(node.getMetric(DOWNLOADS)).isPositive();
  }

  @Test
  void votesFromBeforeARestartDoNotEndTheRecovery() {
    simulation.runFor(LOAD_DURATION);
    cluster.setTruncating(false);
    SimulatedDisk.Snapshot snapshot = node.getDisk().takeSnapshot();
    WorkerCluster.WORKER_NODES.stream()
        .filter(peer -> peer != nodeId)
        .forEach(peer -> simulation.getNetwork().setDelay(peer, nodeId, Duration.ofSeconds(2)));
    simulation.runFor(LOAD_DURATION);
    cluster.runLoad(Duration.ofSeconds(1));
    node.getDisk().restore(snapshot);
    // The replica must not be able to compute the newest entries before it is examined.
    WorkerCluster.INGEST_NODES.forEach(ingest -> simulation.getNetwork().cut(ingest, nodeId));
    node.restart();
    simulation.runFor(LOAD_DURATION);

    assertThat(cluster.getWorker(nodeId).isRecovering(sinkLog)).isTrue();
    simulation.getNetwork().heal();
    assertRecovered();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "state-", "spill-", "journal/"})
  void corruptFilesAreReplacedFromPeers(String pathPart) {
    cluster.runLoad(LOAD_DURATION, false);
    simulation.runFor(LOAD_DURATION);
    node.crash();
    assertThat(getPaths(pathPart)).isNotEmpty();
    Map<String, Long> sizes = node.getDisk().getFileSizes();
    getPaths(pathPart).forEach(path -> node.getDisk().corrupt(path, sizes.get(path) / 8));
    node.restart();

    assertRecovered();
  }

  @Test
  void replicaThatFindsACorruptEntryReportsARepairUntilItHasFetchedIt() {
    cluster.runLoad(LOAD_DURATION);
    simulation.runFor(LOAD_DURATION);
    simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof ComputedLogMessages.RepairReply));
    Map<String, Long> sizes = node.getDisk().getFileSizes();
    for (String path : getPaths("journal/")) {
      for (long position = 0; position < sizes.get(path); position += 32) {
        node.getDisk().corrupt(path, position);
      }
    }

    assertThat(cluster.getWorker(nodeId).readCommitted(sinkLog, 0)).isNull();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getRebuildProgress()).isPositive();

    simulation.getNetwork().setFilter((_, _, _) -> true);
    cluster.waitUntil(() -> getRebuildProgress() == 0);
    assertThat(cluster.getWorker(nodeId).readCommitted(sinkLog, 0)).isNotNull();
  }

  @Test
  void stateFileThatIsDamagedAfterItsDownloadIsDownloadedAgain() {
    cluster.runLoad(LOAD_DURATION, false);
    simulation.runFor(LOAD_DURATION);
    node.getDisk().wipe();
    node.restart();
    simulation.runUntil(() -> !getPaths("/state-").isEmpty(), Duration.ofSeconds(10));
    getPaths("/state-").forEach(path -> node.getDisk().corrupt(path, 0));

    assertRecovered();
  }

  @Test
  void checkpointOfAnotherPipelineIsRefusedAndKept() {
    simulation.runFor(LOAD_DURATION);
    node.crash();
    List<String> paths = getPaths("shards/");
    cluster.control.putRecord(new Deployment(FakePipeline.TOPOLOGY, "other", 0));
    node.restart();
    simulation.runFor(LOAD_DURATION);

    assertThat(cluster.getStatuses(nodeId))
        .isNotEmpty()
        .allSatisfy(status -> assertThat(status.alarm()).contains("pipeline other is deployed"));
    assertThat(getPaths("shards/")).isEqualTo(paths);
  }

  @Test
  void checkpointOfAnUnknownVersionIsRefusedAndKept() {
    node.crash();
    node.restart();
    ByteBuffer bytes = ByteBuffer.allocate(8).putInt(4, 99);
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.array(), 4, 4);
    Disk directory =
        node.getContext().disk().openDirectory("shards").openDirectory("stage-0-shard-0");
    try (DiskFile file = directory.openFile("manifest")) {
      file.truncate(0);
      file.write(0, bytes.putInt(0, (int) checksum.getValue()));
    }
    List<String> paths = getPaths("stage-0-shard-0");
    simulation.runFor(LOAD_DURATION);

    assertThat(cluster.getAlarms()).singleElement().asString().contains("format version 99");
    assertThat(getPaths("stage-0-shard-0")).isEqualTo(paths);
  }

  @Test
  void movedShardLeavesNoFilesBehind() {
    List<Integer> nodes = new ArrayList<>(WorkerCluster.WORKER_NODES);
    nodes.remove(Integer.valueOf(nodeId));
    cluster.control.putRecord(new ShardPlacement(FakePipeline.SEALED, 0, nodes));
    cluster.runLoad(Duration.ofSeconds(12));

    OutputChecker.drainAndCheck(cluster);
    assertThat(getPaths("stage-0-shard-0")).isEmpty();
    nodes.forEach(this::assertHoldsSink);
  }

  private long getRebuildProgress() {
    return cluster.getStatuses(nodeId).stream()
        .filter(status -> status.stage() == FakePipeline.SEALED && status.shard() == 0)
        .findFirst()
        .orElseThrow()
        .rebuildProgress();
  }

  private void assertRecovered() {
    OutputChecker.drainAndCheck(cluster);
    cluster.waitUntil(cluster::isFullyReplicated);
    simulation.runFor(LOAD_DURATION);
    assertHoldsSink(nodeId);
    assertThat(cluster.getWorker(nodeId).isRecovering(sinkLog)).isFalse();
    assertThat(getPaths("spill-")).isEmpty();
    assertThat(getPaths("state-")).hasSameSizeAs(cluster.getStatuses(nodeId));
  }

  private void assertHoldsSink(int holderId) {
    assertThat(LongStream.range(0, cluster.getEntries(sinkLog).size()))
        .isNotEmpty()
        .allMatch(offset -> cluster.getWorker(holderId).readCommitted(sinkLog, offset) != null);
  }

  private List<String> getPaths(String pathPart) {
    return node.getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.contains(pathPart))
        .toList();
  }
}
