package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.control.ReshardingMessages.ParentStatus;
import io.sealflow.protocol.control.ReshardingMessages.ReshardingReport;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.wire.Message;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.checkpoint.CheckpointMessages;
import io.sealflow.worker.shard.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Directed cases of a resharding; {@code ReshardingSimulationTest} adds random faults. */
class ReshardingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(120);
  private static final int KEY_COUNT = 20;
  private static final String PIPELINE =
      """
      pipeline: resized
      sources:
        events:
          fields: {time: timestamp, key: int64}
          seal: [time]
          producers: 1
          session_timeout: never
      components:
        numbered: {type: sequence, input: events, by: [key], %s}
        count: {type: aggregate, input: events, by: [], emit: running, order_by: [time], release: prefix, compute: {total: count(*)}}
      sinks: [numbered, count]
      """;
  private static final String SEALED = PIPELINE.formatted("order_by: [time], release: prefix");
  private static final String ORDERED = PIPELINE.formatted("force_order: true");

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(simulation, new ClusterLayout(3, 3, 6).createNodes());
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();
  private final ReplacementClient replacements = new ReplacementClient(client);
  private String text = SEALED;
  private @Nullable Producer producer;
  private long roundCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keysKeepTheirStateAndOrderAcrossSplitsAndMerges(boolean isOrdered) {
    deployPipeline(isOrdered ? ORDERED : SEALED);
    for (int shardCount : new int[] {2, 6, 4, 1, 3}) {
      sendRound();
      assertThat(checkChange(shardCount).description()).contains("Only shard counts change");
      reshard(shardCount);
      assertThat(checkChange(shardCount).isIdentical()).isTrue();
      assertThat(getPlacements()).hasSize(shardCount);
    }
    sendRound();
    simulation.getNodes().forEach(SimulatedNode::losePower);
    simulation.getNodes().forEach(SimulatedNode::restart);
    sendRound();

    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(1);
    assertNumbers(readNumbers(ConsumerOptions.of("numbered")), 1);
  }

  @Test
  void replacementContinuesTheStateOfChildren() {
    deployPipeline(SEALED);
    sendRound();
    reshard(3);
    sendRound();
    waitFor(replacements.replace(checkChange(2).change().withNewVersion(), TIMEOUT));
    sendRound();
    reshard(4);
    sendRound();

    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(2);
    assertNumbers(readNumbers(ConsumerOptions.of("numbered")), 1);
  }

  @Test
  void cursorsAndSubscriptionsFinishTheParentsAndThenFreeThem() {
    deployPipeline(SEALED);
    ConsumerOptions subscribed = ConsumerOptions.of("numbered").withSubscription("reader");
    sendRound();
    SinkConsumer first = waitFor(client.openConsumer(subscribed));
    assertNumbers(readNumbers(first), 1);
    Cursor cursor = Cursor.parse(first.getCursor().toString());
    waitFor(first.commit(cursor));
    first.close();
    for (int shardCount : new int[] {3, 2}) {
      sendRound();
      reshard(shardCount);
    }
    sendRound();
    simulation.runFor(Duration.ofSeconds(20));

    assertNumbers(readNumbers(ConsumerOptions.of("numbered").withCursor(cursor)), 2);
    SinkConsumer second = waitFor(client.openConsumer(subscribed));
    assertNumbers(readNumbers(second), 2);
    waitFor(second.commit(second.getCursor()));
    assertThatThrownBy(() -> waitFor(second.commit(cursor))).hasMessageContaining("move back");
    ClusterMetadata metadata = client.getMetadata();
    simulation.runUntil(
        () -> metadata.getShardPlacements().equals(metadata.getActivePlacements()), TIMEOUT);
    sendRound();
    SinkConsumer third = waitFor(client.openConsumer(ConsumerOptions.of("numbered")));
    assertNumbers(readNumbers(third), roundCount);
    simulation.runUntil(
        () -> HourlyTotalsJob.pollBatch(third) == null && third.hasCaughtUp(), TIMEOUT);
    assertThatThrownBy(() -> readNumbers(ConsumerOptions.of("numbered").withCursor(cursor)))
        .hasMessageContaining("CURSOR_EXPIRED");
  }

  @Test
  void clientThatLacksTheReshardingWaitsForTheLogsOfItsCursor() {
    deployPipeline(SEALED);
    SimulatedClient process = simulation.addClient();
    SealflowClient laggingClient = cluster.connect(process);
    ConsumerOptions options = ConsumerOptions.of("numbered");
    waitFor(laggingClient.openConsumer(options)).close();
    simulation.getNetwork().setFilter((_, receiver, _) -> receiver != process.getAddress());
    reshard(3);
    sendRound();
    SinkConsumer first = waitFor(client.openConsumer(options));
    assertNumbers(readNumbers(first), 1);

    CompletableFuture<SinkConsumer> opening =
        laggingClient.openConsumer(options.withCursor(first.getCursor()));
    simulation.runFor(Duration.ofSeconds(1));
    simulation.getNetwork().setFilter((_, _, _) -> true);
    sendRound();

    assertNumbers(readNumbers(waitFor(opening)), 2);
  }

  @Test
  void otherStagesRunWhileOnePausesAndItResumesAtTheTimeout() {
    deployPipeline(SEALED);
    sendRound();
    SinkConsumer counts = waitFor(client.openConsumer(ConsumerOptions.of("count")));
    holdPause();
    CompletableFuture<PipelineVersion> attempt =
        replacements.replace(checkChange(2).change(), Duration.ofSeconds(10));
    waitForPhase(Resharding.Phase.PAUSING);
    sendRound();
    simulation.runFor(Duration.ofSeconds(1));

    int rowCount = 0;
    for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(counts)) != null; ) {
      rowCount += batch.getRowCount();
    }
    assertThat(rowCount).isEqualTo(2 * KEY_COUNT);
    assertThatThrownBy(
            () -> waitFor(replacements.replace(checkChange(3).change().withNewVersion(), TIMEOUT)))
        .hasMessageContaining("still running");
    assertThatThrownBy(() -> waitFor(attempt))
        .hasMessageContainingAll("stage 'numbered' was cancelled", "within 10000 ms");
    assertThat(checkChange(1).isIdentical()).isTrue();
    assertNumbers(readNumbers(ConsumerOptions.of("numbered")), 1);
  }

  /**
   * The third replica and an earlier start of the first have committed output beyond the second.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasThatLackDeliveredOutputChooseNoBarrierBeforeIt(boolean isOrdered) {
    deployPipeline(isOrdered ? ORDERED : SEALED);
    sendRound();
    simulation.runFor(Duration.ofSeconds(10));
    List<SimulatedNode> replicas =
        getPlacements().getFirst().nodes().stream().map(simulation::getNode).toList();
    SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of("numbered")));
    SimulatedDisk.Snapshot oldDisk = replicas.get(0).getDisk().takeSnapshot();
    Set<Integer> starvedNodes = new HashSet<>(Set.of(replicas.get(1).getSpec().id()));
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                !(message instanceof FeedMessages.Data && starvedNodes.contains(receiver)));
    sendRound();
    simulation.runFor(Duration.ofMillis(500));
    replicas.get(2).crash();
    starvedNodes.add(replicas.get(0).getSpec().id());
    replicas.get(0).getDisk().restore(oldDisk);
    replicas.get(0).restart();
    CompletableFuture<PipelineVersion> attempt =
        replacements.replace(checkChange(2).change(), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(20));
    starvedNodes.clear();
    waitFor(attempt);
    sendRound();

    assertNumbers(readNumbers(consumer), 1);
  }

  @Test
  void childrenOnOtherWorkersCopyTheParentBeforeThePause() {
    deployPipeline(SEALED);
    sendRound();
    Set<Integer> copyingNodes = new HashSet<>();
    simulation
        .getNetwork()
        .setFilter(
            (sender, _, message) -> {
              if (message instanceof CheckpointMessages.ChunkRequest) {
                copyingNodes.add(sender);
              }
              return !isPauseReport(message);
            });
    List<Integer> parentNodes = getPlacements().getFirst().nodes();
    CompletableFuture<PipelineVersion> attempt =
        replacements.replace(checkChange(2).change(), TIMEOUT);
    waitForPhase(Resharding.Phase.PAUSING);
    simulation.getNetwork().setFilter((_, _, _) -> true);
    waitFor(attempt);

    assertThat(getPlacements().getFirst().nodes()).isEqualTo(parentNodes);
    assertThat(getPlacements().getLast().nodes())
        .doesNotContainAnyElementsOf(parentNodes)
        .containsExactlyInAnyOrderElementsOf(copyingNodes);
  }

  /** The handover stays pending, because no leader runs while the children write checkpoints. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorsCopyAPeerIfNoPredecessorOffersItsCheckpoint(boolean isReplacement) {
    deployPipeline(SEALED);
    sendRound();
    ShardPlacement parent = getPlacements().getFirst();
    ShardId parentId = new ShardId(parent.stage(), parent.shard());
    var change = checkChange(2).change();
    waitFor(replacements.replace(isReplacement ? change.withNewVersion() : change, TIMEOUT));
    List<SimulatedNode> controllers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.CONTROLLER))
            .toList();
    List<Integer> replicas = getPlacements().getLast().nodes();
    controllers.forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(10));
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof CheckpointMessages.ManifestRequest request
                    && request.shard().equals(parentId)));
    for (int nodeId : replicas.subList(0, 2)) {
      simulation.getNode(nodeId).getDisk().wipe();
      simulation.getNode(nodeId).restart();
    }
    controllers.forEach(SimulatedNode::restart);
    sendRound();

    assertNumbers(readNumbers(ConsumerOptions.of("numbered")), 1);
  }

  private void holdPause() {
    simulation.getNetwork().setFilter((_, _, message) -> !isPauseReport(message));
  }

  private static boolean isPauseReport(Message message) {
    return message instanceof ReshardingReport report
        && report.parents().stream()
            .anyMatch(parent -> parent.state().compareTo(ParentStatus.State.PAUSED) >= 0);
  }

  private void waitForPhase(Resharding.Phase phase) {
    for (int count = 0;
        waitFor(replacements.getStatus()).layout().reshardings().stream()
            .noneMatch(each -> each.phase() == phase);
        count++) {
      assertThat(count).isLessThan(1000);
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  private void deployPipeline(String pipelineText) {
    text = pipelineText;
    Bundle bundle = createBundle(1);
    waitFor(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    waitFor(admin.waitUntilReady(TIMEOUT));
    producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
  }

  private Bundle createBundle(int shardCount) {
    return Bundles.create(text, Map.of(PlannerOptions.SHARDS, String.valueOf(shardCount)));
  }

  private CheckedChange checkChange(int shardCount) {
    VersionStatus status = waitFor(replacements.getStatus());
    return CheckedChange.check(
        status,
        waitFor(admin.downloadBundle(status.deployment())),
        createBundle(shardCount),
        CheckedChange.Overrides.NONE);
  }

  private void reshard(int shardCount) {
    waitFor(replacements.replace(checkChange(shardCount).change(), TIMEOUT));
  }

  /** Returns those of the stage {@code numbered}. */
  private List<ShardPlacement> getPlacements() {
    ClusterStatus status = waitFor(admin.getStatus());
    List<Stage> stages = status.requireDeployment().topology().stages();
    return status.placements().stream()
        .filter(each -> stages.get(each.stage()).components().contains("numbered"))
        .toList();
  }

  /** Sends and seals one event for each key. */
  private void sendRound() {
    Producer opened = Objects.requireNonNull(producer);
    long time = 1000 * roundCount++;
    for (long key = 0; key < KEY_COUNT; key++) {
      var _ = opened.send(List.of(time, key));
    }
    waitFor(opened.seal(time + 1000));
  }

  private void assertNumbers(Map<Object, List<Object>> numbers, long firstNumber) {
    List<Long> expected = LongStream.rangeClosed(firstNumber, roundCount).boxed().toList();
    assertThat(numbers.values())
        .hasSize(KEY_COUNT)
        .allSatisfy(each -> assertThat(each).isEqualTo(expected));
  }

  private Map<Object, List<Object>> readNumbers(ConsumerOptions options) {
    try (SinkConsumer consumer = waitFor(client.openConsumer(options))) {
      return readNumbers(consumer);
    }
  }

  /** Returns each key's sequence numbers in the order of their delivery. */
  private Map<Object, List<Object>> readNumbers(SinkConsumer consumer) {
    List<LogPosition> ends = waitFor(admin.waitUntilDrained(TIMEOUT));
    Map<Object, List<Object>> numbers = new HashMap<>();
    simulation.runUntil(
        () -> {
          SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
          for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
            numbers
                .computeIfAbsent(batch.getColumn("key").getObject(row), _ -> new ArrayList<>())
                .add(batch.getColumn("sequence_number").getObject(row));
          }
          return batch == null && consumer.hasReached(ends);
        },
        TIMEOUT);
    return numbers;
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
