package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.id.LogId;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.computed.ComputedLogMessages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nondeterministic or failing code stops a replica or a shard, and never reaches the output. */
class MismatchTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final WorkerCluster cluster = new WorkerCluster(3);
  private final Simulation simulation = cluster.simulation;

  static Stream<Arguments> getReplicas() {
    return Stream.of(FakePipeline.RESEALED, FakePipeline.ARRIVAL_CYCLE, FakePipeline.ORDERED_CYCLE)
        .flatMap(stage -> Stream.of(0, 1, 2).map(replica -> Arguments.of(stage, replica)));
  }

  @ParameterizedTest
  @MethodSource("getReplicas")
  void minorityReplicaStopsWithAnAlarmThatNamesItsComponents(int stage, int replica) {
    cluster.runLoad(SECOND);
    int nodeId = cluster.getShardNodes(stage).get(replica);
    corruptOutput(nodeId, stage, 1);
    cluster.runLoad(Duration.ofSeconds(3));

    OutputChecker.drainAndCheck(cluster, 1);
    assertThat(cluster.getStatuses(nodeId))
        .filteredOn(status -> status.stage() == stage)
        .singleElement()
        .satisfies(
            status ->
                assertThat(status.alarm()).contains("component_" + stage, "not deterministic"));
    assertThat(simulation.getNode(nodeId).getMetric("sealflow_worker_mismatches_total"))
        .isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {FakePipeline.RESEALED, FakePipeline.ARRIVAL_CYCLE})
  void shardStopsIfNoTwoReplicasAgree(int stage) {
    cluster.getShardNodes(stage).forEach(nodeId -> corruptOutput(nodeId, stage, nodeId));
    cluster.runLoad(Duration.ofSeconds(5));

    assertThat(cluster.getAlarms()).hasSize(3).allMatch(text -> text.contains("stage_" + stage));
    assertThat(cluster.getRows(stage)).isEmpty();
    assertThat(simulation.getNodes()).allMatch(SimulatedNode::isRunning);
  }

  @Test
  void standbyTakesOverFromAWriterThatOmitsRows() {
    simulation.runFor(SECOND);
    LogId log = FakePipeline.getOutput(FakePipeline.ARRIVAL_CYCLE).getLog(0);
    cluster.setOutputFilter(
        cluster.writtenLogs.getWriterNode(log),
        (stage, row) ->
            stage == FakePipeline.ARRIVAL_CYCLE && row.id() == 7 ? List.of() : List.of(row));
    cluster.runLoad(SECOND);

    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void writerAppendsOnlyAsManyEqualRowsAsAPeerHasProduced() {
    int stage = FakePipeline.ARRIVAL_CYCLE;
    simulation.runFor(SECOND);
    cluster.setOutputFilter(
        cluster.writtenLogs.getWriterNode(FakePipeline.getOutput(stage).getLog(0)),
        (rowStage, row) -> Collections.nCopies(rowStage == stage && row.id() == 7 ? 5 : 1, row));
    cluster.runLoad(Duration.ofSeconds(3));

    OutputChecker.drainAndCheck(cluster, 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void copiedCheckpointDoesNotConfirmTheRowsOfItsSource(int replica) {
    int stage = FakePipeline.ARRIVAL_CYCLE;
    cluster.runLoad(Duration.ofSeconds(3));
    simulation.runFor(Duration.ofSeconds(5));
    List<Integer> peers = new ArrayList<>(cluster.getShardNodes(stage));
    corruptOutput(peers.remove(replica), stage, 1);
    peers.forEach(nodeId -> simulation.getNode(nodeId).crash());
    cluster.addEvents(0, 10);
    simulation.runFor(Duration.ofSeconds(10));

    simulation.getNode(peers.getFirst()).getDisk().wipe();
    simulation.getNode(peers.getFirst()).restart();
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(cluster.getRows(stage)).isNotEmpty().allMatch(row -> row.id() >= 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void unconfirmedRowsStayOutOfCheckpointsWhileAStoppedPeerIsLive(int replica) {
    int stage = FakePipeline.ARRIVAL_CYCLE;
    cluster.runLoad(Duration.ofSeconds(3));
    simulation.runFor(Duration.ofSeconds(5));
    List<Integer> peers = new ArrayList<>(cluster.getShardNodes(stage));
    corruptOutput(peers.remove(replica), stage, 1);
    for (int nodeId : peers) {
      cluster.setOutputFilter(
          nodeId,
          (rowStage, row) -> {
            if (rowStage == stage) {
              throw new IllegalStateException("planted failure");
            }
            return List.of(row);
          });
    }
    cluster.addEvents(0, 10);
    simulation.runFor(Duration.ofSeconds(60));
    cluster.setOutputFilter(peers.getFirst(), FakePipeline.OutputFilter.IDENTITY);
    SimulatedNode rebuilt = simulation.getNode(peers.getFirst());
    rebuilt.crash();
    rebuilt.getDisk().wipe();
    rebuilt.restart();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(cluster.getRows(stage)).isNotEmpty().allMatch(row -> row.id() >= 0);
  }

  @Test
  void restartedReplicaNeverJoinsAMinorityAgainstItsEarlierVote() {
    int stage = FakePipeline.RESEALED;
    List<Integer> nodes = cluster.getShardNodes(stage);
    cluster.setTruncating(false);
    simulation.getNode(nodes.get(2)).crash();
    cluster.addEvents(0, 10);
    cluster.sealTime(3);
    simulation.runUntil(() -> !cluster.getRows(stage).isEmpty(), Duration.ofSeconds(5));
    simulation.getNode(nodes.get(0)).crash();
    simulation.getNode(nodes.get(1)).crash();
    // Without its checkpoint, the replica computes every entry again.
    SimulatedDisk disk = simulation.getNode(nodes.get(1)).getDisk();
    disk.getFileSizes().keySet().stream()
        .filter(path -> path.contains("stage-" + stage) && path.endsWith("manifest"))
        .forEach(path -> disk.corrupt(path, 0));

    for (int nodeId : nodes.subList(1, 3)) {
      corruptOutput(nodeId, stage, 1);
      simulation.getNode(nodeId).restart();
    }
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getAlarms()).singleElement().asString().contains("before the restart");
    assertThat(cluster.getRows(stage)).allMatch(row -> row.id() >= 0);
  }

  @Test
  void uncommittedOutputIsNeverServedAfterARestore() {
    int nodeId = cluster.getShardNodes(FakePipeline.SEALED).getFirst();
    SimulatedNode node = simulation.getNode(nodeId);
    cluster.runLoad(SECOND);
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) ->
                receiver != nodeId || !(message instanceof ComputedLogMessages.Votes));
    corruptOutput(nodeId, FakePipeline.SEALED, 1);
    cluster.setTruncating(false);
    cluster.runLoad(Duration.ofSeconds(2));
    node.crash();
    cluster.setTruncating(true);
    cluster.runLoad(Duration.ofSeconds(3));

    simulation.getNetwork().setFilter((sender, receiver, message) -> true);
    cluster.setOutputFilter(nodeId, FakePipeline.OutputFilter.IDENTITY);
    node.restart();

    OutputChecker.drainAndCheck(cluster);
  }

  @Test
  void exceptionStopsOnlyItsShardAndARestartRetries() {
    int nodeId = cluster.getShardNodes(FakePipeline.RESEALED).getFirst();
    cluster.setOutputFilter(
        nodeId,
        (stage, row) -> {
          if (stage == FakePipeline.RESEALED) {
            throw new IllegalStateException("planted failure");
          }
          return List.of(row);
        });
    cluster.runLoad(Duration.ofSeconds(2));
    OutputChecker.drainAndCheck(cluster, 1);
    assertThat(cluster.getAlarms().getFirst()).contains("component_4", "planted failure");

    cluster.setOutputFilter(nodeId, FakePipeline.OutputFilter.IDENTITY);
    simulation.getNode(nodeId).restart();

    OutputChecker.drainAndCheck(cluster);
  }

  private void corruptOutput(int nodeId, int corruptStage, long variant) {
    cluster.setOutputFilter(
        nodeId,
        (stage, row) ->
            List.of(
                stage == corruptStage
                    ? new FakeRow(row.key(), -variant, row.time(), row.value())
                    : row));
  }
}
