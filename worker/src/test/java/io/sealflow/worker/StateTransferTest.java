package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.checkpoint.CheckpointMessages.ChunkReply;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import io.sealflow.worker.progress.ProgressMessages.ProgressReport;
import io.sealflow.worker.shard.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica that is far behind copies a checkpoint, although its input is still retained. */
class StateTransferTest {
  private static final String DOWNLOADS = "sealflow_shard_checkpoint_downloads_total";
  private static final String BACKGROUND = "sealflow_shard_background";
  private static final ShardId SHARD = new ShardId(FakePipeline.SEALED, 0);
  private static final String DIRECTORY = "shards/stage-0-shard-0/";

  private final WorkerCluster cluster = new WorkerCluster(7);
  private final Simulation simulation = cluster.simulation;
  private final int nodeId = cluster.getShardNodes(FakePipeline.SEALED).getFirst();
  private final SimulatedNode node = simulation.getNode(nodeId);

  @Test
  void currentReplicasCopyNothing() {
    cluster.setTruncating(false);
    cluster.runLoad(Duration.ofSeconds(5));
    simulation.runFor(Duration.ofSeconds(5));
    cluster.runLoad(Duration.ofSeconds(5));
    assertThat(WorkerCluster.WORKER_NODES)
        .allMatch(id -> simulation.getNode(id).getMetric(DOWNLOADS) == 0);
  }

  @Test
  void restartedReplicasCopyNothingWhileTheirServersStart() {
    cluster.setTruncating(false);
    cluster.runLoad(Duration.ofSeconds(3));
    List<SimulatedNode> workers =
        WorkerCluster.WORKER_NODES.stream().map(simulation::getNode).toList();
    for (SimulatedNode worker : workers) {
      worker.losePower();
      cluster.runLoad(Duration.ofSeconds(1));
    }
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof FeedMessages.Poll));

    workers.forEach(SimulatedNode::restart);
    cluster.runLoad(Duration.ofSeconds(8));

    assertThat(workers).allSatisfy(worker -> assertThat(worker.getMetric(DOWNLOADS)).isZero());
    simulation.getNetwork().setFilter((_, _, _) -> true);
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void replicaWhoseCopiesAreAbandonedBacksOff() {
    stallReplay();
    boolean[] dropsProgress = {false};
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof ManifestRequest
                    || (message instanceof ProgressReport && dropsProgress[0])));

    int roundCount = 10;
    for (int round = 0; round < roundCount; round++) {
      dropsProgress[0] = false;
      cluster.runLoad(Duration.ofMillis(4500));
      dropsProgress[0] = true;
      cluster.runLoad(Duration.ofMillis(1500));
    }

    int shardCount = cluster.getStatuses(nodeId).size();
    assertThat(node.getMetric(DOWNLOADS)).isPositive().isLessThan(roundCount * shardCount * 2 / 3);
    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.getNetwork().heal();
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void lagOfAReplicaThatCannotReplayStaysBounded() {
    stallReplay();
    for (int round = 0; round < 4; round++) {
      long step = cluster.control.getMetadata().getLastStep();
      cluster.runLoad(Duration.ofSeconds(5));
      assertThat(getStatus().appliedStep()).isGreaterThanOrEqualTo(step);
    }
    simulation.getNetwork().heal();
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void replicaWithoutSpaceForACopyAbandonsItAndKeepsReplaying() {
    cluster.setTruncating(false);
    cluster.runLoad(Duration.ofSeconds(2));
    SimulatedNode sibling = simulation.getNode(WorkerCluster.INGEST_NODES.getFirst());
    sibling.getDisk().shareFileSystem(node.getDisk());
    sibling.getDisk().getClaims().setOwnClaim(new DiskClaim(1, 1L << 40, 0, 0, 0, 0));
    stallReplay();

    cluster.runLoad(Duration.ofSeconds(15));

    assertThat(node.getMetric(DOWNLOADS)).isPositive();
    assertThat(node.getMetric("sealflow_shard_suspended")).isZero();
    assertThat(node.getDisk().getFileSizes().keySet()).noneMatch(path -> path.contains("staged-"));
    assertThat(getStatus().appliedStep())
        .isLessThan(cluster.control.getMetadata().getLastStep() / 2);
    simulation.getNetwork().heal();
    sibling.getDisk().getClaims().setOwnClaim(DiskClaim.NONE);
    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void laggingReplicaRunsInTheBackgroundOnlyWhileBothPeersRun() {
    dropChunks();
    stallReplay();
    cluster.runLoad(Duration.ofSeconds(3));
    assertThat(node.getMetric(BACKGROUND)).isPositive();
    WorkerCluster.WORKER_NODES.stream()
        .filter(id -> id != nodeId)
        .skip(1)
        .forEach(id -> simulation.getNode(id).crash());
    simulation.runFor(Duration.ofMillis(1300));
    assertThat(node.getMetric(BACKGROUND)).isZero();
  }

  @Test
  void ownCheckpointIsKeptAndReportedUntilTheCopyIsInstalled() {
    dropChunks();
    stallReplay();
    cluster.runLoad(Duration.ofSeconds(3));
    Set<String> ownFiles = getOwnFiles();
    cluster.runLoad(Duration.ofSeconds(5));
    assertThat(getStatus().rebuildProgress()).isPositive();
    assertThat(getStatus().checkpoint()).isNotNull();
    assertThat(getOwnFiles()).contains(DIRECTORY + "manifest").isEqualTo(ownFiles);
    simulation.getNetwork().heal();
    cluster.runLoad(Duration.ofSeconds(3));
    OutputChecker.drainAndCheck(cluster);
    cluster.waitUntil(() -> getStatus().rebuildProgress() == 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedDownloadReceivesNoFileTwice(boolean isRestarted) {
    cluster.runLoad(Duration.ofSeconds(3));
    cluster.runLoad(Duration.ofSeconds(8), false);
    simulation.runFor(Duration.ofSeconds(2));
    List<StoredFile> receivedFiles = new ArrayList<>();
    int[] maxFileCount = {4};
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof ChunkReply reply && reply.shard().equals(SHARD))
                    || (receivedFiles.size() < maxFileCount[0] && receivedFiles.add(reply.file())));
    node.getDisk().wipe();
    node.restart();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(getStatus().checkpoint()).isNull();
    if (isRestarted) {
      node.restart();
    }
    maxFileCount[0] = Integer.MAX_VALUE;
    simulation.runFor(Duration.ofSeconds(1));
    cluster.waitUntil(cluster::isFullyReplicated);
    assertThat(receivedFiles).hasSizeGreaterThan(4).doesNotHaveDuplicates();
    OutputChecker.drainAndCheck(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 15, 30, 45})
  void powerLossDuringAnInstallationLeavesAWholeCheckpoint(int delayMillis) {
    stallReplay();
    node.getDisk().setSyncLatency(Duration.ofMillis(15), Duration.ofMillis(20));
    cluster.runLoad(Duration.ofSeconds(1), false);
    simulation.runUntil(
        () -> getOwnFiles().contains(DIRECTORY + "manifest.staged"), Duration.ofSeconds(10));
    simulation.runFor(Duration.ofMillis(delayMillis));
    node.losePower();
    dropChunks();
    node.restart();
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(getStatus().checkpoint()).isNotNull();
    simulation.getNetwork().heal();
    OutputChecker.drainAndCheck(cluster);
  }

  private void stallReplay() {
    cluster.setTruncating(false);
    cluster.runLoad(Duration.ofSeconds(2));
    WorkerCluster.INGEST_NODES.forEach(ingest -> simulation.getNetwork().cut(ingest, nodeId));
  }

  private void dropChunks() {
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof ChunkReply));
  }

  private ShardStatus getStatus() {
    return cluster.getStatuses(nodeId).stream()
        .filter(status -> SHARD.equals(new ShardId(status.stage(), status.shard())))
        .findFirst()
        .orElseThrow();
  }

  private Set<String> getOwnFiles() {
    return node.getDisk().getFileSizes().keySet().stream()
        .filter(path -> path.startsWith(DIRECTORY) && !path.contains("staged-"))
        .collect(Collectors.toSet());
  }
}
