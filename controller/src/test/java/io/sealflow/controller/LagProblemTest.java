package io.sealflow.controller;

import static io.sealflow.controller.SimulatedControlPlane.OUTPUT_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.SCHEMA;
import static io.sealflow.controller.SimulatedControlPlane.SINK;
import static io.sealflow.controller.SimulatedControlPlane.SOURCE;
import static io.sealflow.controller.SimulatedControlPlane.SOURCE_GROUP;
import static io.sealflow.controller.SimulatedControlPlane.TIMED_SEAL;
import static io.sealflow.controller.SimulatedControlPlane.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.control.ActivityRequests.ActivitySample;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.RecordEnd;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lag that is no stall: everything advances, but too slowly. Nodes 6 to 8 are the workers. */
class LagProblemTest {
  private static final String OTHER_SOURCE = "blocklist";

  private final SimulatedControlPlane cluster = new SimulatedControlPlane(1, 3, 3);

  /** By node id, the share of all steps and entries that its replica has processed. */
  private IntToDoubleFunction progressShare = _ -> 1;

  private Producer producer;
  private long second;

  @BeforeEach
  void scriptWorkers() {
    cluster.shardScript = (nodeId, _) -> createStatus(progressShare.applyAsDouble(nodeId));
  }

  @ParameterizedTest
  @CsvSource({"true, 0.9, components (scorer) take", "false, 0.1, busiest ingest nodes are node-"})
  void growingLagIsAProblemUntilAQuorumHasCaughtUp(boolean hasSteps, double busy, String cause) {
    deploy(hasSteps ? List.of(0) : List.of());
    cluster.replicaBusyShare = _ -> busy;
    progressShare = nodeId -> nodeId == 6 ? 1 : 0.5;
    sendForSeconds(10);
    assertThat(getProblems()).isEmpty();

    sendForSeconds(30);
    assertThat(getProblems()).contains("Shard 0 of stage 'stage' is", cause);
    List<ActivitySample> samples =
        cluster.waitFor(cluster.admin.getActivityHistory(TIMEOUT)).samples();
    assertThat(samples.getLast().delayMillis()).isBetween(12_000L, 22_000L);

    progressShare = nodeId -> nodeId == 7 ? 0.5 : 1;
    sendForSeconds(8);
    assertThat(getProblems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 0.96, 120", "false, 0.96, 150", "true, 0.994, 1000"})
  void slowlyGrowingLagIsAProblemBeforeItIsLong(boolean hasSteps, double share, int secondCount) {
    deploy(hasSteps ? List.of(0) : List.of());
    progressShare = _ -> share;

    sendForSeconds(secondCount);
    assertThat(getProblems()).containsPattern("Shard 0 of stage 'stage' is [1-9] s behind");

    progressShare = _ -> 1;
    sendForSeconds(12);
    assertThat(getProblems()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, true", "false, true", "true, false", "false, false"})
  void shortLagThatIsConstantOrPeriodicIsNoProblem(boolean hasSteps, boolean isConstant) {
    deploy(hasSteps ? List.of(0) : List.of());
    sendForSeconds(10);
    progressShare = _ -> 1 - (isConstant ? 4.0 : Math.max(0, second % 17 - 10)) / second;

    for (int index = 0; index < 300; index++) {
      sendForSeconds(1);
      assertThat(getProblems()).isEmpty();
    }
  }

  @Test
  void slowWorkersAreNamedIfAPeerKeepsUpEasily() {
    deploy(List.of(0));
    cluster.replicaBusyShare = nodeId -> nodeId == 6 ? 0.2 : 0.9;
    progressShare = nodeId -> nodeId == 6 ? 1 : 0.5;
    sendForSeconds(40);

    assertThat(getProblems())
        .contains("node-7 (90%)", "node-8 (90%)", "slower than node-6 (20%)")
        .doesNotContain("more shards");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestartedWorkerCatchesUpUntilItsReplicaIsCurrent(boolean hasSteps) {
    deploy(hasSteps ? List.of(0) : List.of());
    sendForSeconds(20);
    progressShare = nodeId -> nodeId == 6 ? 0.5 : 1;
    cluster.simulation.getNode(6).restart();
    for (int index = 0; index < 5; index++) {
      sendForSeconds(1);
      assertThat(cluster.simulation.getNode(6).getMetric("sealflow_node_catching_up")).isOne();
    }
    assertThat(cluster.simulation.getNode(7).getMetric("sealflow_node_catching_up")).isZero();

    progressShare = _ -> 1;
    sendForSeconds(1);
    assertThat(cluster.simulation.getNode(6).getMetric("sealflow_node_catching_up")).isZero();
  }

  @Test
  void anIdleSourceThatAnotherWaitsForIsNamedButALaterOneIsNot() {
    deploy(List.of(0, 1));
    Producer other =
        cluster.waitFor(
            cluster
                .connect(cluster.simulation.addClient())
                .openProducer(ProducerOptions.of(OTHER_SOURCE, "0")));
    second = 600;
    for (int index = 0; index < 60; index++) {
      other.seal(1000 * (second - 300));
      sendForSeconds(1);
    }
    assertThat(getProblems()).isEmpty();

    sendForSeconds(40);
    assertThat(getProblems()).contains("the seals of 'blocklist' stand still");
    other.seal(1000 * (second - 300));
    sendForSeconds(2);
    assertThat(getProblems()).isEmpty();
  }

  @Test
  void aSubscriptionLagsByTheAgeOfItsOldestUnreadRecord() {
    deploy(List.of(0));
    commitSubscription(0);
    sendForSeconds(30);
    assertThat(getSubscriptionLag()).isBetween(20.0, 30.0);

    commitSubscription(second);
    assertThat(getSubscriptionLag()).isZero();
  }

  private void deploy(List<Integer> stepSources) {
    Stage.Mode mode = stepSources.isEmpty() ? Stage.Mode.ARRIVAL : Stage.Mode.SEAL;
    cluster.deploy(
        new Topology(
            "test",
            Stream.of(SOURCE, OTHER_SOURCE)
                .map(
                    name ->
                        new Source(
                            name, SCHEMA, TIMED_SEAL, List.of("0"), Source.NO_TIMEOUT, Map.of(), 0))
                .toList(),
            List.of(
                new Stage(
                    "stage", mode, 1, List.of("scorer"), List.of(0), List.of(0), stepSources)),
            List.of(new Feed(SOURCE_GROUP, 0, true)),
            List.of(new Output("output", 0, SCHEMA, true)),
            List.of(new Sink(SINK, SCHEMA, List.of(0), Sink.UNTIL_CONSUMED))));
    producer = cluster.openProducer("0");
  }

  private void sendForSeconds(int secondCount) {
    for (int index = 0; index < secondCount; index++) {
      producer.send(List.of(1L, 1000 * ++second));
      producer.seal(1000 * second);
      cluster.runForSeconds(1);
    }
  }

  private ShardStatus createStatus(double share) {
    long entryCount = cluster.getMetadata().getClosure(0).getOffset(0);
    long[] offsets = {share == 1 ? Integer.MAX_VALUE : (long) (share * entryCount)};
    return new ShardStatus(
        0,
        0,
        List.of(new ShardStatus.GroupOffsets(new LogGroup(LogGroup.Kind.SOURCE, 0), offsets)),
        (long) (share * cluster.getMetadata().getLastStep()),
        List.of(new LogPosition(OUTPUT_GROUP.getLog(0), second)),
        null,
        false,
        null,
        0,
        0,
        null,
        null,
        null,
        List.of(RecordEnd.ofUnknownPrefix(second)),
        false,
        0,
        false,
        0,
        false);
  }

  private void commitSubscription(long offset) {
    List<LogPosition> positions = List.of(new LogPosition(OUTPUT_GROUP.getLog(0), offset));
    var store = cluster.leader.getStore();
    store.commit(
        store
            .beginTransaction()
            .put(new SinkSubscription(0, "reader", offset, positions, new byte[0], 1)),
        _ -> {});
    cluster.runForSeconds(1);
  }

  private double getSubscriptionLag() {
    return cluster
        .simulation
        .getNode(cluster.consensus.getLeaderId())
        .getMetric("sealflow_subscription_lag_seconds");
  }

  private String getProblems() {
    return cluster.waitFor(cluster.admin.getProblems(TIMEOUT)).stream()
        .map(Problem::message)
        .collect(Collectors.joining("\n"));
  }
}
