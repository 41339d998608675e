package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages.Data;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNetwork;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import io.sealflow.worker.arrival.ArrivalMessages.OrderReply;
import io.sealflow.worker.arrival.ArrivalMessages.OutputDigests;
import io.sealflow.worker.checkpoint.CheckpointMessages.ManifestRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restarted standby finds both sides of a burst. For one order of sending, it produces the pairs
 * in the transposed order of the log.
 */
class OppositeJoinOrderTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int ROW_COUNT = 400;
  private static final int PAIR_COUNT = ROW_COUNT * ROW_COUNT;
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration ORDER_TIMEOUT = Duration.ofMillis(520);
  private static final List<String> SOURCES = List.of("payments", "rules");
  private static final String PIPELINE =
      """
      pipeline: pairs
      sources:
        payments: {fields: {key: int64, id: int64}}
        rules: {fields: {key: int64, id: int64}}
      components:
        pairs: {type: join, inputs: {left: payments, right: rules}, on: [key]}
      sinks: [pairs]
      """;

  private final Set<List<?>> pairs = new HashSet<>();
  private Simulation simulation;
  private SealflowClient client;
  private SinkConsumer consumer;
  private List<Producer> producers;
  private List<SimulatedNode> workers;
  private Consumer<List<SimulatedNode>> beforeBurst = _ -> {};

  @Test
  void standbyCopiesACheckpointInsteadOfHoldingTheBurst() {
    assertThat(List.of(runBurst(SOURCES, List.of()), runBurst(SOURCES.reversed(), List.of())))
        .containsExactlyInAnyOrder(0.0, 1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void standbyContinuesIfAPeerFails(int peerIndex) {
    runBurst(SOURCES, List.of(peerIndex));
    runBurst(SOURCES.reversed(), List.of(peerIndex));
  }

  @Test
  void standbyCopiesTheWritersCheckpointIfTheThirdReplicaWasDownBeforeTheBurst() {
    beforeBurst = workers -> workers.get(1).crash();

    standbyCopiesACheckpointInsteadOfHoldingTheBurst();
  }

  @Test
  void standbyCopiesTheWritersCheckpointIfTheThirdReplicaFailsDuringTheBurst() {
    List<Integer> failingPeers = List.of(1);

    assertThat(List.of(runBurst(SOURCES, failingPeers), runBurst(SOURCES.reversed(), failingPeers)))
        .containsExactlyInAnyOrder(0.0, 1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void restartedWriterKeepsTheUnmatchedRowsOfTheLogOnDisk(int restartCount) {
    for (List<String> sources : List.of(SOURCES, SOURCES.reversed())) {
      Set<SimulatedNode> spillingWorkers = new HashSet<>();
      startCluster(sources);
      // The first input causes a checkpoint, which must not contain one side of the burst.
      sendRowOfAnotherKey(producers.getFirst());
      simulation.runFor(Duration.ofMillis(200));
      producers.forEach(this::sendRows);
      simulation.runUntil(() -> hasReceivedPairs(PAIR_COUNT * 3 / 4), TIMEOUT);
      workers.forEach(SimulatedNode::crash);
      withholdSource(sources.getFirst());
      workers.subList(0, restartCount).forEach(SimulatedNode::restart);

      for (int round = 0; round < 2500; round++) {
        if (round == 200) {
          setFilterWithoutOrder((_, _, _) -> true);
        }
        simulation.runFor(Duration.ofMillis(10));
        hasReceivedPairs(PAIR_COUNT);
        workers.stream()
            .filter(worker -> hasFile(worker, "scratch-unmatched-.*"))
            .forEach(spillingWorkers::add);
      }

      assertThat(pairs.size()).isEqualTo(PAIR_COUNT);
      assertThat(workers).noneMatch(worker -> hasFile(worker, "scratch-unmatched-.*"));
      assertThat(await(client.getAdminClient().getStatus()).alarms()).isEmpty();
      assertThat(spillingWorkers).hasSize(restartCount);
    }
  }

  @Test
  void standbyAtTheLimitContinuesWithoutAPeersCheckpoint() {
    for (List<String> sources : List.of(SOURCES, SOURCES.reversed())) {
      startCluster(sources);
      setFilterWithoutOrder((_, _, message) -> !(message instanceof ManifestRequest));
      sendRows(producers.getFirst());
      simulation.runFor(Duration.ofMillis(200));
      workers.getLast().crash();
      sendRows(producers.getLast());
      workers.getLast().restart();
      simulation.runUntil(() -> hasReceivedPairs(PAIR_COUNT), TIMEOUT);
      workers.get(1).crash();

      sendRowsOfAnotherKey();

      simulation.runUntil(() -> hasReceivedPairs(PAIR_COUNT + 1), STALL_TIMEOUT);
    }
  }

  @Test
  void bothStandbysRepeatTheWritersOrderWithoutAPeersCheckpoint() {
    for (List<String> sources : List.of(SOURCES, SOURCES.reversed())) {
      startCluster(sources);
      simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof ManifestRequest));
      workers.subList(1, 3).forEach(SimulatedNode::crash);
      producers.forEach(this::sendRows);
      workers.subList(1, 3).forEach(SimulatedNode::restart);
      for (int round = 0; round < 100; round++) {
        simulation.runFor(STALL_TIMEOUT.dividedBy(100));
        hasReceivedPairs(PAIR_COUNT);
      }
      assertThat(hasReceivedPairs(PAIR_COUNT)).isTrue();
    }
  }

  /** The standbys compare their checkpoints with each other, so the writer lacks their input. */
  @Test
  void writerTakesACheckpointWithTheFurtherInputOfStandbysAtTheLimit() {
    for (List<String> sources : List.of(SOURCES, SOURCES.reversed())) {
      startCluster(sources);
      List<SimulatedNode> standbys = workers.subList(1, 3);
      int writerId = workers.getFirst().getSpec().id();
      standbys.forEach(SimulatedNode::crash);
      producers.forEach(this::sendRows);
      standbys.forEach(SimulatedNode::restart);
      setFilterWithoutOrder(
          (senderId, _, message) ->
              !(message instanceof ManifestRequest
                  || (message instanceof OutputDigests digests
                      && digests.isRequest()
                      && senderId != writerId)));
      simulation.runFor(Duration.ofSeconds(10));
      standbys.forEach(SimulatedNode::crash);
      sendRowsOfAnotherKey();
      standbys.forEach(SimulatedNode::restart);
      setFilterWithoutOrder(
          (_, receiverId, message) ->
              !(message instanceof ManifestRequest
                  || (message instanceof OutputDigests && receiverId == writerId)));
      simulation.runFor(Duration.ofSeconds(8));

      setFilterWithoutOrder((_, _, _) -> true);

      simulation.runUntil(() -> hasReceivedPairs(PAIR_COUNT + 1), STALL_TIMEOUT);
    }
  }

  /** Asserts that all pairs are delivered, and returns the standby's number of downloads. */
  private double runBurst(List<String> sources, List<Integer> failingPeers) {
    startCluster(sources);
    beforeBurst.accept(workers);
    workers.getLast().crash();
    producers.forEach(this::sendRows);
    workers.getLast().restart();
    simulation.runFor(ORDER_TIMEOUT.plusMillis(100));
    failingPeers.forEach(index -> workers.get(index).crash());

    long pairCount = 0;
    for (int round = 0; round < 200; round++) {
      simulation.runFor(Duration.ofMillis(200));
      for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
        pairCount += batch.getRowCount();
      }
    }
    assertThat(pairCount).isEqualTo(ROW_COUNT * ROW_COUNT);
    assertThat(await(client.getAdminClient().getStatus()).alarms()).isEmpty();
    return workers.getLast().getMetric("sealflow_shard_checkpoint_downloads_total");
  }

  private void startCluster(List<String> sources) {
    pairs.clear();
    simulation = new Simulation(1);
    client =
        new AssembledCluster(
                simulation,
                ClusterLayout.DEFAULT.createNodes(),
                new WorkerSettings(1 << 20, Duration.ofSeconds(2), 1 << 20, 1 << 12, 0),
                JournalSettings.SMALL.withBudgetBytes(1L << 30))
            .connect(simulation.addClient());
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    consumer = await(client.openConsumer(ConsumerOptions.of("pairs")));
    producers =
        sources.stream()
            .map(name -> await(client.openProducer(ProducerOptions.of(name, "0"))))
            .toList();
    simulation.runFor(Duration.ofSeconds(3));
    workers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
            .toList();
    setFilterWithoutOrder((_, _, _) -> true);
  }

  /** Loses the writer's order, as if a standby's checkpoint already had the other side. */
  private void setFilterWithoutOrder(SimulatedNetwork.Filter filter) {
    simulation
        .getNetwork()
        .setFilter(
            (senderId, receiverId, message) ->
                !(message instanceof OrderReply) && filter.accepts(senderId, receiverId, message));
  }

  /** Lets restarted workers read only the other source. */
  private void withholdSource(String source) {
    LogGroup group = new LogGroup(LogGroup.Kind.SOURCE, SOURCES.indexOf(source));
    Set<String> withheldStreams = new HashSet<>();
    setFilterWithoutOrder(
        (senderId, receiverId, message) -> {
          if (message instanceof Poll poll) {
            poll.opens().stream()
                .filter(open -> open.start().group().equals(group))
                .forEach(open -> withheldStreams.add(senderId + "/" + open.streamId()));
          }
          return !(message instanceof Data data
              && withheldStreams.contains(receiverId + "/" + data.streamId()));
        });
  }

  private boolean hasReceivedPairs(int pairCount) {
    for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        assertThat(pairs.add(batch.getRows().getRow(row))).isTrue();
      }
    }
    return pairs.size() >= pairCount;
  }

  private static boolean hasFile(SimulatedNode worker, String namePattern) {
    return worker.getDisk().getFileSizes().keySet().stream()
        .anyMatch(path -> path.matches(".*/" + namePattern));
  }

  private void sendRowsOfAnotherKey() {
    producers.forEach(this::sendRowOfAnotherKey);
  }

  private void sendRowOfAnotherKey(Producer producer) {
    BatchBuilder rows = new BatchBuilder(producer.getSchema());
    rows.addRow(List.of(1L, 0L));
    await(producer.sendBatch(rows.build()));
  }

  private void sendRows(Producer producer) {
    BatchBuilder rows = new BatchBuilder(producer.getSchema());
    for (long id = 0; id < ROW_COUNT; id++) {
      rows.addRow(List.of(0L, id));
    }
    await(producer.sendBatch(rows.build()));
    simulation.runFor(Duration.ofMillis(30));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
