package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore from copies of different times, no acknowledged event is skipped. */
class SkewedBackupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ConsumerOptions SUBSCRIPTION =
      ConsumerOptions.of("results").withSubscription("billing");
  private static final String REFUSAL = "some of which the ingest nodes lack";
  private static final String PIPELINE =
      """
      pipeline: skewed
      sources:
        events:
          fields: {event_time: timestamp, amount: int64}
          derived: {hour: "window(event_time, '1h')"}
          seal: [hour]
          producers: 1
          session_timeout: never
      components:
        results: {input: events, %s}
      sinks: [results]
      """;
  private static final NodeRole[][] ROLES = {
    {NodeRole.CONTROLLER, NodeRole.SEQUENCER}, {NodeRole.INGEST}, {NodeRole.WORKER}
  };

  /** Each emits one record for each amount. */
  enum Mode {
    SEAL("type: aggregate, by: [amount, hour], compute: {total: sum(amount)}"),
    ARRIVAL("type: distinct, by: [amount, hour]"),
    ORDER("type: sequence");

    final String component;

    Mode(String component) {
      this.component = component;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private Duration checkpointInterval = WorkerSettings.DEFAULT.checkpointInterval();
  private int workerCount = 3;
  private int spareIngestCount;
  private boolean losesPower;
  private AssembledCluster cluster;

  /** Without a delay, the workers have stored only output, and no checkpoint. */
  @ParameterizedTest
  @CsvSource({"SEAL, 5", "ARRIVAL, 5", "ORDER, 5", "ORDER, 0"})
  void laterWorkersBlockTheLogThatLacksTheirEntries(Mode mode, int delaySeconds) {
    restoreWithLaterWorkers(mode, 3, delaySeconds);

    var unused = connect().openProducer(ProducerOptions.of("events", "0"));

    assertThat(findBlockages())
        .isNotEmpty()
        .allSatisfy(reason -> assertThat(reason).contains("data loss", REFUSAL));
  }

  /** Only the output depends on the lost cuts. A snapshot of a volume is like a power loss. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterWorkersWithoutACheckpointBlockTheCutLog(boolean losesPower) {
    this.losesPower = losesPower;
    checkpointInterval = Duration.ofHours(1);
    restoreWithLaterWorkers(Mode.ORDER, 3, 0);

    assertThat(findBlockages()).singleElement().asString().contains("CUTS", "data loss", REFUSAL);
  }

  @ParameterizedTest
  @CsvSource({"SEAL, 5", "ARRIVAL, 5", "ORDER, 5", "ORDER, 0"})
  void aLaterWorkerThatStartsAfterTheRecoveryIsRefusedAndUnchanged(Mode mode, int delaySeconds) {
    restoreWithLaterWorkers(mode, 1, delaySeconds);
    SimulatedNode worker = getNodes(NodeRole.WORKER).getFirst();
    worker.crash();
    Map<String, Long> fileSizes = worker.getDisk().getFileSizes();
    Producer producer = openProducer(simulation.addClient());
    sendEvents(producer, 11, 12, 13, 14, 15, 16);

    worker.restart();

    assertRefused(worker);
    assertThat(worker.getDisk().getFileSizes()).containsAllEntriesOf(fileSizes);
    worker.getDisk().wipe();
    worker.restart();
    assertThat(sealAndRead(producer)).containsExactlyInAnyOrder(1L, 11L, 12L, 13L, 14L, 15L, 16L);
  }

  @ParameterizedTest
  @EnumSource
  void aLaterWorkerStopsIfAnotherLeaderRecoversTheLog(Mode mode) {
    blockLogsByOneWorker(mode);

    getNodes(NodeRole.CONTROLLER).forEach(SimulatedNode::restart);

    assertRefused(getNodes(NodeRole.WORKER).getFirst());
  }

  @ParameterizedTest
  @EnumSource
  void emptyingTheOnlyLaterWorkerUnblocksTheLogs(Mode mode) {
    blockLogsByOneWorker(mode);

    getNodes(NodeRole.WORKER).getFirst().getDisk().wipe();
    getNodes(NodeRole.WORKER).forEach(SimulatedNode::restart);

    Producer producer = openProducer(simulation.addClient());
    sendEvents(producer, 11, 12);
    assertThat(sealAndRead(producer)).containsExactlyInAnyOrder(1L, 11L, 12L);
  }

  @ParameterizedTest
  @EnumSource
  void aCheckpointOfAnEpochThatTheWorkersMetadataLacksIsAccepted(Mode mode) {
    deployPipeline(mode);
    sendEvents(openProducer(simulation.addClient()), 1);
    simulation.runFor(Duration.ofSeconds(10));
    dropMetadataOfWorkers();
    Producer successor = openProducer(simulation.addClient());
    sendEvents(successor, 2, 3);
    simulation.runFor(Duration.ofSeconds(5));

    getNodes(NodeRole.WORKER).forEach(SimulatedNode::restart);
    simulation.getNetwork().setFilter((_, _, _) -> true);

    assertThat(sealAndRead(successor)).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  /** The controllers have deleted the records, so new ones at their offsets would be skipped. */
  @Test
  void laterControllersBlockTheCutLogBehindATruncatedSink() {
    restoreWithLaterControllers(Mode.ORDER);

    assertThat(findBlockages()).singleElement().asString().contains("data loss");
  }

  @Test
  void aSubscriptionBeyondAWrittenOutputIsRefused() {
    restoreWithLaterControllers(Mode.ARRIVAL);
    sendEvents(openProducer(simulation.addClient()), LongStream.range(10, 100).toArray());

    assertThatThrownBy(() -> waitFor(connect().openConsumer(SUBSCRIPTION)))
        .hasMessageContainingAll("INVALID_CURSOR", "restore");
  }

  @Test
  void laterReadersOfAnOrderedOutputBlockItsCutLog() {
    workerCount = 6;
    deployPipeline(
        PIPELINE
            .formatted(
                "type: aggregate, by: [amount, hour], compute: {total: sum(sequence_number)}")
            .replace(
                "results: {input: events",
                "numbered: {type: sequence, input: events}\n  results: {input: numbered"));
    simulation.runFor(Duration.ofSeconds(10));
    List<Integer> orderedNodes =
        waitFor(connect().getAdminClient().getStatus()).placements().getFirst().nodes();

    restoreWithLaterWorkers(
        getNodes(NodeRole.WORKER).stream()
            .filter(node -> !orderedNodes.contains(node.getSpec().id()))
            .toList(),
        5);

    assertThat(findBlockages()).singleElement().asString().contains("log CUTS", REFUSAL);
  }

  /** With later controllers, the sink is truncated beyond the offsets of the next records. */
  @ParameterizedTest
  @CsvSource({"false, 0", "false, 20", "true, 20"})
  void laterCutsStopTheStageWhoseSourceLacksTheirEntries(
      boolean hasLaterControllers, int newEventCount) {
    restoreWithLaterCuts(hasLaterControllers);
    sendEvents(
        openProducer(simulation.addClient()), LongStream.range(10, 10 + newEventCount).toArray());

    assertStageStopped();
  }

  @Test
  void laterCutsAreNotAppliedToEntriesOfAnEpochThatTheWorkersMetadataLacks() {
    restoreWithLaterCuts(false);
    List<SimulatedNode> sourceNodes = getNodes(NodeRole.INGEST).subList(3, 6);
    sourceNodes.forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(10));
    SinkConsumer consumer = waitFor(connect().openConsumer(ConsumerOptions.of("results")));
    dropMetadataOfWorkers();
    sourceNodes.forEach(SimulatedNode::restart);
    sendEvents(openProducer(simulation.addClient()), LongStream.range(10, 30).toArray());
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(
            Stream.generate(() -> HourlyTotalsJob.pollBatch(consumer))
                .takeWhile(Objects::nonNull)
                .flatMapToLong(batch -> LongStream.of(batch.getColumn("amount").values())))
        .doesNotContain(10L);
    simulation.getNetwork().setFilter((_, _, _) -> true);
    assertStageStopped();
  }

  private void assertStageStopped() {
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(waitFor(connect().getAdminClient().getProblems(TIMEOUT)).toString())
        .contains("its order includes the entries of log SOURCE-0-0", REFUSAL);
  }

  /** The cut log is on the first three ingest nodes, and the producer's log on the others. */
  private void restoreWithLaterCuts(boolean hasLaterControllers) {
    spareIngestCount = 3;
    checkpointInterval = Duration.ofHours(1);
    deployPipeline(Mode.ORDER);
    simulation.runFor(Duration.ofSeconds(5));
    getNodes(NodeRole.INGEST).subList(3, 6).forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(5));
    SimulatedClient process = simulation.addClient();
    Producer producer = openProducer(process);
    sendEvents(producer, 1);
    simulation.runFor(Duration.ofSeconds(10));
    Runnable restoreEarlierNodes = copyDisks(simulation.getNodes().stream().skip(6).toList());
    sendEvents(producer, 2, 3, 4);
    if (hasLaterControllers) {
      commitSubscription();
    }
    simulation.runFor(Duration.ofSeconds(10));
    restoreNodes(process, cluster.takeBackup(), restoreEarlierNodes);
  }

  private List<String> findBlockages() {
    simulation.runFor(Duration.ofSeconds(15));
    return waitFor(connect().getAdminClient().getBlockedLogs()).logs().stream()
        .map(blocked -> blocked.reason())
        .toList();
  }

  private void blockLogsByOneWorker(Mode mode) {
    restoreWithLaterWorkers(mode, 1, 5);
    // Running peers could copy its checkpoint.
    getNodes(NodeRole.WORKER).subList(1, 3).forEach(SimulatedNode::crash);
    assertThat(findBlockages()).isNotEmpty();
  }

  private void restoreWithLaterWorkers(Mode mode, int laterCount, int delaySeconds) {
    deployPipeline(mode);
    restoreWithLaterWorkers(getNodes(NodeRole.WORKER).subList(0, laterCount), delaySeconds);
  }

  /** The later copies have the metadata version of the others, as if it had not changed. */
  private void restoreWithLaterWorkers(List<SimulatedNode> workers, int delaySeconds) {
    SimulatedClient process = simulation.addClient();
    Producer producer = openProducer(process);
    sendEvents(producer, 1);
    simulation.runFor(Duration.ofSeconds(10));
    Runnable restore = cluster.takeBackup();
    dropMetadataOfWorkers();
    sendEvents(producer, 2, 3, 4);
    simulation.runFor(Duration.ofSeconds(delaySeconds).plusMillis(300));
    if (losesPower) {
      workers.forEach(SimulatedNode::loseUnsyncedData);
    }
    restoreNodes(process, restore, copyDisks(workers));
  }

  /** Only the controllers' copy is from after a subscription has passed three more records. */
  private void restoreWithLaterControllers(Mode mode) {
    // Without a checkpoint, no input is truncated.
    checkpointInterval = Duration.ofHours(1);
    deployPipeline(mode);
    SimulatedClient process = simulation.addClient();
    Producer producer = openProducer(process);
    sendEvents(producer, 1);
    simulation.runFor(Duration.ofSeconds(10));
    Runnable restoreDataNodes = copyDisks(simulation.getNodes().stream().skip(3).toList());
    sendEvents(producer, 2, 3, 4);
    commitSubscription();
    simulation.runFor(Duration.ofSeconds(10));
    restoreNodes(process, cluster.takeBackup(), restoreDataNodes);
  }

  private void commitSubscription() {
    try (SinkConsumer consumer = waitFor(connect().openConsumer(SUBSCRIPTION))) {
      assertThat(readAmounts(consumer)).hasSize(4);
      waitFor(consumer.commit(consumer.getCursor()));
    }
  }

  private static Runnable copyDisks(List<SimulatedNode> nodes) {
    List<SimulatedDisk.Snapshot> disks =
        nodes.stream().map(node -> node.getDisk().takeSnapshot()).toList();
    return () -> {
      for (int index = 0; index < nodes.size(); index++) {
        nodes.get(index).getDisk().restore(disks.get(index));
        nodes.get(index).restart();
      }
    };
  }

  private void restoreNodes(SimulatedClient producerProcess, Runnable... restores) {
    producerProcess.crash();
    simulation.getNodes().forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(1));
    List.of(restores).forEach(Runnable::run);
    simulation.getNetwork().setFilter((_, _, _) -> true);
  }

  private void dropMetadataOfWorkers() {
    simulation
        .getNetwork()
        .setFilter(
            (_, receiver, message) ->
                receiver < 6
                    || receiver >= 6 + workerCount
                    || message.getClass().getEnclosingClass() != MetadataMessages.class);
  }

  private void deployPipeline(Mode mode) {
    assertThat(deployPipeline(PIPELINE.formatted(mode.component)).stages())
        .anyMatch(stage -> stage.mode().name().equals(mode.name()));
  }

  private Topology deployPipeline(String text) {
    cluster =
        new AssembledCluster(
            simulation,
            IntStream.range(0, 6 + workerCount + spareIngestCount)
                .mapToObj(
                    id ->
                        Simulation.createNodeSpec(
                            id, ROLES[id < 6 + workerCount ? Math.min(2, id / 3) : 1]))
                .toList(),
            new WorkerSettings(64 << 20, checkpointInterval, 1 << 20, 1024, 0));
    Bundle bundle = Bundles.create(text, Map.of("shards", "2"));
    Topology topology = new PipelineCompiler().compile(bundle).getTopology();
    waitFor(connect().getAdminClient().waitUntilReady(TIMEOUT));
    if (spareIngestCount > 0) {
      getNodes(NodeRole.INGEST).stream().skip(3).forEach(SimulatedNode::crash);
      simulation.runFor(Duration.ofSeconds(10));
    }
    waitFor(connect().getAdminClient().deploy(bundle, topology));
    return topology;
  }

  private Producer openProducer(SimulatedClient process) {
    return waitFor(cluster.connect(process).openProducer(ProducerOptions.of("events", "0")));
  }

  private void sendEvents(Producer producer, long... amounts) {
    for (long amount : amounts) {
      waitFor(
          producer.sendBatch(
              Batch.of(
                  1,
                  Column.of(FieldType.TIMESTAMP, new long[] {0}),
                  Column.of(FieldType.INT64, new long[] {amount}))));
    }
  }

  private List<Long> sealAndRead(Producer producer) {
    waitFor(producer.seal(Duration.ofHours(1).toMillis()));
    return readAmounts(waitFor(connect().openConsumer(ConsumerOptions.of("results"))));
  }

  private List<Long> readAmounts(SinkConsumer consumer) {
    List<LogPosition> ends = waitFor(connect().getAdminClient().waitUntilDrained(TIMEOUT));
    List<Long> amounts = new ArrayList<>();
    simulation.runUntil(
        () -> {
          SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
          for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
            amounts.add(batch.getColumn("amount").values()[row]);
          }
          return consumer.hasReached(ends);
        },
        TIMEOUT);
    return amounts;
  }

  private void assertRefused(SimulatedNode node) {
    assertThatThrownBy(() -> simulation.runFor(Duration.ofSeconds(20)))
        .hasStackTraceContaining("the data directory of node " + node.getSpec().name())
        .hasStackTraceContaining(REFUSAL);
  }

  private List<SimulatedNode> getNodes(NodeRole role) {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(role))
        .toList();
  }

  private SealflowClient connect() {
    return cluster.connect(simulation.addClient());
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
