package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In one zone, ingest nodes have the ids 3 to 6, and workers 7 to 10. */
class MergedProcessTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(
          simulation, IntStream.range(0, 11).mapToObj(id -> createSpec(id, id)).toList());
  private final AdminClient admin = cluster.connect(simulation.addClient()).getAdminClient();

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 7, 8, 9})
  void replicasLeaveMergedNodes(int firstNodeId) {
    HourlyTotalsJob job = cluster.deployJob();
    job.produceHour();

    mergeNodes(firstNodeId, firstNodeId + 1);
    job.produceHour();
    simulation.runFor(TIMEOUT);

    assertDistinctProcesses();
    simulation.getNode(firstNodeId).crash();
    simulation.getNode(firstNodeId + 1).crash();
    job.produceHour();
    job.verifySinks();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 7})
  void replicasThatCannotMoveAreAProblem(int firstNodeId) {
    cluster.deployJob().produceHour();

    mergeNodes(firstNodeId, firstNodeId + 1);
    mergeNodes(firstNodeId + 2, firstNodeId + 3);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getProblemKinds()).contains(Problem.Kind.SHARED_PROCESS);
  }

  @Test
  void cancelledDrainKeepsTheReplicaOfAnAbsentProcess() {
    mergeNodes(3, 4);
    cluster.deployJob().produceHour();
    simulation.getNode(6).crash();
    simulation.runFor(Duration.ofSeconds(20));
    for (String name : List.of("node-3", "node-4")) {
      for (boolean isDraining : List.of(true, false)) {
        waitFor(admin.setDraining(name, isDraining));
        simulation.runFor(Duration.ofSeconds(10));
      }
    }

    simulation.getNode(6).restart();
    simulation.runFor(Duration.ofSeconds(30));

    assertDistinctProcesses();
  }

  private void mergeNodes(int firstNodeId, int secondNodeId) {
    cluster.changeSpec(createSpec(secondNodeId, firstNodeId));
    simulation.getNodes().forEach(SimulatedNode::restart);
    waitFor(admin.waitUntilReady(TIMEOUT));
  }

  private void assertDistinctProcesses() {
    ClusterMetadata metadata = cluster.getMetadata();
    assertThat(
            Stream.concat(
                metadata.getShardPlacements().stream().map(ShardPlacement::nodes),
                metadata.getWrittenLogs().stream()
                    .flatMap(log -> log.segments().stream())
                    .map(Segment::getNodeIds)))
        .isNotEmpty()
        .allMatch(
            nodeIds ->
                nodeIds.size() == 3
                    && NodeRecord.countProcesses(nodeIds.stream().map(metadata::getNode).toList())
                        == 3);
    assertThat(getProblemKinds()).doesNotContain(Problem.Kind.SHARED_PROCESS);
  }

  private List<Problem.Kind> getProblemKinds() {
    return waitFor(admin.getProblems(TIMEOUT)).stream().map(Problem::kind).toList();
  }

  private static NodeSpec createSpec(int id, int processId) {
    NodeSpec spec =
        id < 3
            ? Simulation.createNodeSpec(id, NodeRole.CONTROLLER, NodeRole.SEQUENCER)
            : Simulation.createNodeSpec(id, id < 7 ? NodeRole.INGEST : NodeRole.WORKER);
    return new NodeSpec(
        id,
        "node-" + id,
        "zone",
        spec.host(),
        spec.port(),
        spec.httpPort(),
        spec.roles(),
        "process-" + processId);
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
