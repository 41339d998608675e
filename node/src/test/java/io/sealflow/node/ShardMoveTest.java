package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.checkpoint.CheckpointMessages;
import io.sealflow.worker.computed.ComputedLogMessages;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards keep their state and output when replicas move while only one of them is healthy. */
class ShardMoveTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(simulation, new ClusterLayout(3, 3, 6).createNodes());
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();
  private final HourlyTotalsJob job = cluster.deployJob();

  @BeforeEach
  void produceAndTruncateInput() {
    job.produceHour();
    job.sendHour();
    simulation.runFor(Duration.ofSeconds(15));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void formerWorkersResumeTheShardAfterTheLastPeerLosesItsDisk(boolean hasRetiredVersion) {
    if (hasRetiredVersion) {
      replacePipeline(HourlyTotalsJob.PIPELINE, 2);
      simulation.runFor(Duration.ofSeconds(15));
    }
    List<Integer> nodeIds = getFirstShardNodes();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof CheckpointMessages.ChunkReply
                    || message instanceof ComputedLogMessages.RepairReply));
    crashAndWaitForMoves(nodeIds.subList(0, 2));
    simulation.getNode(nodeIds.getLast()).getDisk().wipe();
    simulation.getNetwork().setFilter((_, _, _) -> true);

    nodeIds.forEach(nodeId -> simulation.getNode(nodeId).restart());
    simulation.runFor(Duration.ofSeconds(30));

    job.produceHour();
    job.verifySinks();
  }

  @Test
  void aReplacementWaitsUntilALiveReplicaIsRebuilt() {
    simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof CheckpointMessages.ChunkReply));
    int nodeId = getFirstShardNodes().getLast();
    simulation.getNode(nodeId).getDisk().wipe();
    simulation.getNode(nodeId).restart();
    simulation.runFor(Duration.ofSeconds(3));

    CompletableFuture<?> replacement = startReplacement(HourlyTotalsJob.PIPELINE, 2);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(replacement).isNotDone();
    simulation.getNetwork().setFilter((_, _, _) -> true);
    waitFor(replacement);
    job.produceHour();
    job.verifySinks();
  }

  @Test
  void theLastPeerRewritesItsCorruptCheckpoint() {
    List<Integer> nodeIds = getFirstShardNodes();
    SimulatedDisk disk = simulation.getNode(nodeIds.getLast()).getDisk();
    assertThat(listStateFiles(disk)).isNotEmpty();
    listStateFiles(disk).forEach(path -> disk.corrupt(path, 0));

    crashAndWaitForMoves(nodeIds.subList(0, 2));

    job.produceHour();
    job.verifySinks();
  }

  @Test
  void formerCopiesAreDeletedOnceTheShardHasRecovered() {
    List<Integer> formerIds = getFirstShardNodes().subList(0, 2);
    formerIds.forEach(nodeId -> simulation.getNode(nodeId).crash());
    simulation.runFor(Duration.ofSeconds(5));
    formerIds.forEach(this::drainNode);
    crashAndWaitForMoves(formerIds);

    formerIds.forEach(nodeId -> simulation.getNode(nodeId).restart());
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(formerIds)
        .allMatch(nodeId -> listStateFiles(simulation.getNode(nodeId).getDisk()).isEmpty());
  }

  @Test
  void aReplacementPlacesNoShardOnDrainedWorkers() {
    List<Integer> drainedIds = getFirstShardNodes();
    drainedIds.forEach(this::drainNode);
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(getFirstShardNodes()).doesNotContainAnyElementsOf(drainedIds);
    drainedIds.forEach(nodeId -> simulation.getNode(nodeId).crash());
    simulation.getNode(getFirstShardNodes().getLast()).crash();
    simulation.runFor(Duration.ofSeconds(10));

    replacePipeline(HourlyTotalsJob.PIPELINE, 4);

    assertThat(waitFor(admin.getStatus()).placements())
        .allMatch(placement -> Collections.disjoint(placement.nodes(), drainedIds));
    job.produceHour();
    job.verifySinks();
  }

  @Test
  void aReplacementThatNeedsASequencerIsRefusedAfterAllWereDrained() {
    simulation.getNodes().stream()
        .map(SimulatedNode::getSpec)
        .filter(node -> node.roles().contains(NodeRole.SEQUENCER))
        .forEach(node -> drainNode(node.id()));
    String ordered =
        HourlyTotalsJob.PIPELINE.replace(
            "sinks: [",
            "  numbered: {type: sequence, input: events, by: [merchant_id]}\nsinks: [numbered, ");

    assertThatThrownBy(() -> replacePipeline(ordered, 1))
        .hasMessageContaining("role sequencer, but the cluster has 0");
  }

  /** A peer whose inherited files are corrupt can start only from such a checkpoint. */
  @Test
  void aReplicaCheckpointsItsInheritedStateWithoutAVote() {
    replacePipeline(HourlyTotalsJob.PIPELINE, 2);
    simulation
        .getNetwork()
        .setFilter((_, _, message) -> !(message instanceof ComputedLogMessages.Votes));
    job.sealSentHours();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(simulation.getNode(getFirstShardNodes().getFirst()).getDisk().getFileSizes())
        .containsKey("shards/stage-1-shard-0/manifest");
  }

  private void crashAndWaitForMoves(List<Integer> nodeIds) {
    nodeIds.forEach(nodeId -> simulation.getNode(nodeId).crash());
    simulation.runFor(Duration.ofSeconds(80));
    assertThat(getFirstShardNodes()).doesNotContainAnyElementsOf(nodeIds);
  }

  private void drainNode(int nodeId) {
    waitFor(admin.setDraining(simulation.getNode(nodeId).getSpec().name(), true));
  }

  private void replacePipeline(String pipeline, int shardCount) {
    waitFor(startReplacement(pipeline, shardCount));
  }

  private CompletableFuture<?> startReplacement(String pipeline, int shardCount) {
    ReplacementClient replacements = new ReplacementClient(client);
    VersionStatus status = waitFor(replacements.getStatus());
    CheckedChange checked =
        CheckedChange.check(
            status,
            waitFor(admin.downloadBundle(status.deployment())),
            Bundles.create(pipeline, Map.of(PlannerOptions.SHARDS, String.valueOf(shardCount))),
            CheckedChange.Overrides.NONE);
    return replacements.replace(checked.change().withNewVersion(), TIMEOUT);
  }

  private List<Integer> getFirstShardNodes() {
    return waitFor(admin.getStatus()).placements().getFirst().nodes();
  }

  private static List<String> listStateFiles(SimulatedDisk disk) {
    return disk.getFileSizes().keySet().stream().filter(path -> path.contains("/state-")).toList();
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
