package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.FieldType;
import io.sealflow.api.Input;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Work that exceeds the memory limits or the journals must still end, with its whole output. */
class WorkerBackpressureTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);
  private static final int MEMORY_BYTES = 1 << 20;
  private static final int JOURNAL_BYTES = 256 << 10;
  private static final int MAX_PENDING_ROWS = 1 << 12;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final String PIPELINE =
      """
      pipeline: backpressure
      sources:
        events:
          fields: {key: int64, time: timestamp, value: int64}
          derived: {second: "window(time, '1s')"}
          seal: [second]
          session_timeout: never
        queries: {fields: {key: int64, second: timestamp, value: int64}}
      components:
      %s
      sinks: [results]
      """;

  /** Answers a query with the number of events of its key and second. */
  public static final class EventCounts implements Component {
    private Input events;
    private LongSlot count;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      events = configuration.getInput("events");
      count = configuration.declareLong();
      output = configuration.getOutput("answers");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (row.getInput().equals(events)) {
        state.setLong(count, state.getLong(count) + 1);
      } else {
        output.setLong(output.getField("total"), state.getLong(count)).emit();
      }
    }
  }

  private final Simulation simulation = new Simulation(1);
  private SealflowClient client;
  private SinkConsumer consumer;
  private Producer events;
  private Producer queries;
  private boolean isCombining;
  private int memoryBytes = MEMORY_BYTES;

  /** The sum of the first column of the sink. */
  private long deliveredSum;

  @Test
  void closedWindowsDoNotStopTheirUnsealedReader() {
    startCluster(
        1L << 30,
        """
        counts:
          type: custom
          class: %s
          inputs: {events: events, queries: queries}
          outputs: {answers: {total: int64}}
          paths:
            - {from: events, to: answers, label: OW, gate: [key, second], commutative: true, emits: false}
            - {from: queries, to: answers, label: OR, gate: [key, second]}
        results: {type: map, input: counts.answers, select: {total: total}}
        """
            .formatted(EventCounts.class.getName()));
    sendRows(events, 100_000, row -> row, _ -> 0);
    await(events.seal(1000));
    simulation.runFor(Duration.ofSeconds(5));
    sendRows(queries, 10, row -> row, _ -> 0);
    assertDeliveredSum(10);
    assertThat(getWorkerMetrics("sealflow_shard_state_memory_full")).containsOnly(0.0);
  }

  @Test
  void windowWhoseInputExceedsTheJournalCloses() {
    startCounts();
    sendRows(events, 300_000, row -> row % 38_000, _ -> 0);
    await(events.seal(1000));
    assertDeliveredSum(300_000);
  }

  @Test
  void smallWindowClosesAtAFullJournalUnderAnyMemoryBudget() {
    memoryBytes = 1 << 10;
    startCounts();
    sendRows(events, 300_000, row -> row % 10_000, _ -> 0);
    await(events.seal(1000));
    assertDeliveredSum(300_000);
  }

  @Test
  void windowsThatExceedBothHeapAndJournalSpillAndSurviveARestart() {
    startAlerts(JOURNAL_BYTES);
    sendRows(events, 200_000, row -> row, row -> row / 2);
    assertThat(getWorkers())
        .allMatch(
            node ->
                node.getDisk().getFileSizes().keySet().stream()
                    .anyMatch(path -> path.contains("/sorted-")));
    getWorkers().forEach(SimulatedNode::restart);
    await(events.seal(200_000));
    assertDeliveredSum(200_000);
  }

  @Test
  void partialResultsOfEvictedWindowsCountOnce() {
    isCombining = true;
    startCluster(
        1L << 30,
        """
        counts: {type: aggregate, input: events, by: [key, second], compute: {total: count(*), largest: max(value)}}
        results: {type: map, input: counts, select: {total: total, largest: largest}}
        """);
    sendRows(events, 1_000_000, row -> row / 1000, row -> row / 10 % 100 * 1000);
    await(events.seal(100_000));
    assertDeliveredSum(1_000_000);
  }

  @Test
  void backfillWhoseBatchesSpanAllWindowsSpills() {
    startCluster(
        1L << 30,
        """
        counts: {type: threshold, input: events, by: [key, second], when: count(*) >= 2}
        results: {type: map, input: counts, select: {total: 2, key: key}}
        """);
    // Windows must spill within the first 100,000 partitions.
    sendRows(events, 200_000, row -> row / 200, row -> row / 2 % 100 * 1000);
    simulation.runUntil(
        () ->
            getWorkers().getFirst().getDisk().getFileSizes().keySet().stream()
                .anyMatch(path -> path.contains("/sorted-")),
        TIMEOUT);

    sendRows(events, 200_000, row -> 1000 + row / 200, row -> row / 2 % 100 * 1000);
    await(events.seal(100_000));
    assertDeliveredSum(400_000);
  }

  @Test
  void oneWindowThatExceedsBothHeapAndJournalCloses() {
    startCounts();
    sendRows(events, 200_000, row -> row, _ -> 0);
    await(events.seal(1000));
    assertDeliveredSum(200_000);
    assertThat(await(client.getAdminClient().getStatus()).alarms()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{type: aggregate, input: events, by: [key, second], compute: {total: count(*)}}",
        "{type: aggregate, input: alerts, by: [key, second], compute: {total: count(*)}}",
        "{type: threshold, input: events, by: [key, second], when: count(*) >= 1}"
      })
  void pipelineDrainsWhileAnOpenWindowExceedsTheMemory(String component) {
    startCluster(
        1L << 30,
        """
        alerts: {type: distinct, input: events, by: [key, second]}
        counts: %s
        results: {type: map, input: counts, select: {one: 1, key: key}}
        """
            .formatted(component));
    sendRows(events, 1000, row -> row, _ -> 0);
    await(events.seal(1000));
    sendRows(events, 200_000, row -> row, _ -> 1000);

    var ends = await(client.getAdminClient().waitUntilDrained(Duration.ofSeconds(60)));

    consumeUntil(() -> consumer.hasReached(ends));
    assertThat(deliveredSum).isEqualTo(component.contains("threshold") ? 201_000 : 1000);
    await(events.seal(2000));
    var finalEnds = await(client.getAdminClient().waitUntilDrained(TIMEOUT));
    consumeUntil(() -> consumer.hasReached(finalEnds));
    assertThat(deliveredSum).isEqualTo(201_000);
  }

  @Test
  void unsealedOutputContinuesBehindAStalledProducer() {
    startAlerts(1L << 30);
    openProducer("events", "stalled");

    sendSealedSeconds(1);

    assertDeliveredSum(100_000);
  }

  @Test
  void lateSealDoesNotTakeWhatWasReadAhead() {
    isCombining = true;
    startCluster(
        1L << 30,
        """
        counts: {type: aggregate, input: events, by: [key, second], compute: {total: count(*)}}
        results: {type: map, input: counts, select: {total: total}}
        """);
    Producer stalled = openProducer("events", "stalled");
    sendSealedSeconds(10);
    double previousCount = getWorkers().getFirst().getMetric("sealflow_shard_partitions");
    assertThat(previousCount).isBetween(10_000.0, 60_000.0);

    await(stalled.seal(1000));
    IntStream.range(0, 25).forEach(_ -> consumeResults());

    assertThat(getWorkers().getFirst().getMetric("sealflow_shard_partitions"))
        .isLessThan(previousCount + 19_000);
    await(stalled.seal(100_000));
    assertDeliveredSum(1_000_000);
  }

  /** Sends and seals 100 seconds with 1,000 keys each. */
  private void sendSealedSeconds(int rowsPerKey) {
    for (int second = 0; second < 100; second++) {
      long time = 1000L * second;
      sendRows(events, 1000 * rowsPerKey, row -> time + row / rowsPerKey, _ -> time);
      await(events.seal(time + 1000));
      consumeResults();
    }
  }

  @Test
  void cycleDrainsABurstThatExceedsTheJournal() {
    startCluster(
        8 * JOURNAL_BYTES,
        """
        entering: {type: map, input: queries, select: {depth: 0, key: key, value: value, half: value / 2, third: value / 3, fifth: value / 5}}
        merged: {type: union, inputs: [entering, returning]}
        passed: {type: map, input: merged, select: {depth: depth + 1, key: key, value: value, half: half, third: third, fifth: fifth}}
        returning: {type: filter, input: passed, where: depth < 4}
        results: {type: filter, input: passed, where: depth = 4 AND key % 100 = 0}
        """);
    getWorkers().forEach(SimulatedNode::crash);
    queueRows(queries, 250_000);
    simulation.runFor(Duration.ofSeconds(5));
    getWorkers().forEach(SimulatedNode::restart);
    assertDeliveredSum(4 * 2500);
  }

  @Test
  void orderedCycleDrainsABurstThatExceedsTheJournal() {
    startCluster(
        // As in production, the reserve exceeds the chunks that a sequencer lets enter at once.
        new JournalSettings(32 << 10, 4 << 10, 8 << 20, 8 << 20, Duration.ofMillis(2)),
        """
        entering: {type: map, input: queries, select: {depth: 0, key: key, value: value, half: value / 2, third: value / 3, fifth: value / 5}}
        merged: {type: union, inputs: [entering, returning]}
        numbered: {type: sequence, input: merged}
        passed: {type: map, input: numbered, select: {depth: depth + 1, key: key, value: value / 2 + sequence_number, half: half, third: third, fifth: fifth}}
        returning: {type: filter, input: passed, where: depth < 4}
        results: {type: filter, input: passed, where: depth = 4 AND key % 100 = 0}
        """);
    getWorkers().forEach(SimulatedNode::crash);
    sendRows(queries, 500_000, row -> row, _ -> 0);
    getWorkers().forEach(SimulatedNode::restart);
    sendRows(queries, 300_000, row -> row, _ -> 0);
    assertDeliveredSum(4 * 8000);
  }

  @Test
  void orderedCycleMultipliesItsRecordsBeyondTheBudget() {
    startCluster(
        JournalSettings.SMALL.withBudgetBytes(128 << 10),
        """
        entering: {type: map, input: queries, select: {depth: 0, key: key, value: value}}
        merged: {type: union, inputs: [entering, first, second]}
        numbered: {type: sequence, input: merged}
        passed: {type: map, input: numbered, select: {depth: depth + 1, key: key, value: value / 2 + sequence_number}}
        first: {type: filter, input: passed, where: depth < 9}
        second: {type: filter, input: passed, where: depth < 9}
        results: {type: filter, input: passed, where: depth = 9 AND key % 100 = 0}
        """);
    sendRows(queries, 1000, row -> row, row -> row);
    assertDeliveredSum(9 * 10 * 256);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepWhoseOutputExceedsTheJournalEnds(boolean restartsWorkers) {
    long expectedSum = startLargeStep(150_000);
    if (restartsWorkers) {
      consumeUntil(() -> deliveredSum > expectedSum / 4);
      getWorkers().forEach(SimulatedNode::losePower);
      getWorkers().forEach(SimulatedNode::restart);
    }
    assertDeliveredSum(expectedSum);
  }

  @Test
  void checkpointUnderBackpressureHoldsAllSpilledOutput() {
    long expectedSum = startLargeStep(147_500);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getWorkers())
        .allMatch(
            node ->
                node.getDisk().getFileSizes().keySet().stream()
                    .anyMatch(path -> path.contains("/output-")));
    getWorkers().forEach(SimulatedNode::losePower);
    getWorkers().forEach(SimulatedNode::restart);
    assertDeliveredSum(expectedSum);
  }

  @Test
  void joinGetsABurstOfOneKeyInSlices() {
    startCluster(
        1L << 30,
        """
        pairs: {type: join, inputs: {left: events, right: events}, on: [key]}
        results: {type: map, input: pairs, select: {one: 1, value: value, other: right_value}}
        """);
    var _ = events.sendBatch(createBatch(0, 600, _ -> 0, _ -> 0));
    SimulatedNode worker = getWorkers().getFirst();
    simulation.runUntil(() -> worker.getMetric("sealflow_shard_output_rows_total") > 0, TIMEOUT);
    assertThat(worker.getMetric("sealflow_shard_output_rows_total")).isLessThan(100_000);
    assertDeliveredSum(600 * 600);
  }

  /** Seals a left join of {@code rowCount} unmatched rows, and returns the sum of their keys. */
  private long startLargeStep(int rowCount) {
    startCluster(
        JOURNAL_BYTES,
        """
        joined: {type: join, kind: left, inputs: {left: queries, right: events}, on: [key, second]}
        results: {type: map, input: joined, select: {key: key, value: value}}
        """);
    sendRows(queries, rowCount, row -> row, _ -> 0);
    await(events.seal(1000));
    return LongStream.range(0, rowCount).sum();
  }

  private void startAlerts(long journalBytes) {
    startCluster(
        journalBytes,
        """
        alerts: {type: threshold, input: events, by: [key, second], when: count(*) >= 1}
        results: {type: map, input: alerts, select: {one: 1, key: key}}
        """);
  }

  private void startCounts() {
    startCluster(
        JOURNAL_BYTES,
        """
        counts: {type: aggregate, input: events, by: [key, second], compute: {total: count(*) FILTER (WHERE value <> key)}}
        results: {type: map, input: counts, select: {total: total}}
        """);
  }

  private void startCluster(long journalBytes, String components) {
    startCluster(JournalSettings.SMALL.withBudgetBytes(journalBytes), components);
  }

  private void startCluster(JournalSettings journalSettings, String components) {
    CompiledPipeline.Compiler compiler = new PipelineCompiler();
    client =
        new AssembledCluster(
                simulation,
                ClusterLayout.DEFAULT.createNodes(),
                new WorkerSettings(
                    memoryBytes, Duration.ofSeconds(2), 1 << 20, MAX_PENDING_ROWS, 0),
                journalSettings)
            .connect(simulation.addClient());
    Bundle bundle =
        Bundles.create(
            PIPELINE.formatted(components.indent(2)),
            Map.of(PlannerOptions.COMBINE, String.valueOf(isCombining)));
    await(client.getAdminClient().deploy(bundle, compiler.compile(bundle).getTopology()));
    consumer = await(client.openConsumer(ConsumerOptions.of("results").withSubscription("reader")));
    events = openProducer("events", "0");
    queries = openProducer("queries", "0");
  }

  private Producer openProducer(String source, String name) {
    return await(client.openProducer(ProducerOptions.of(source, name).withTimeout(TIMEOUT)));
  }

  private void sendRows(
      Producer producer, int rowCount, LongUnaryOperator keys, LongUnaryOperator times) {
    for (int from = 0; from < rowCount; from += BATCH_ROW_COUNT) {
      var result =
          producer.sendBatch(
              createBatch(from, Math.min(rowCount, from + BATCH_ROW_COUNT), keys, times));
      simulation.runFor(Duration.ofMillis(20));
      consumeUntil(result::isDone);
      await(result);
    }
  }

  /** Sends rows with distinct keys, without waiting for acknowledgements. */
  private void queueRows(Producer producer, int rowCount) {
    for (int from = 0; from < rowCount; from += BATCH_ROW_COUNT) {
      var _ = producer.sendBatch(createBatch(from, from + BATCH_ROW_COUNT, row -> row, _ -> 0));
    }
  }

  private Batch createBatch(int from, int to, LongUnaryOperator keys, LongUnaryOperator times) {
    return Batch.of(
        to - from,
        Column.of(FieldType.INT64, LongStream.range(from, to).map(keys).toArray()),
        Column.of(FieldType.TIMESTAMP, LongStream.range(from, to).map(times).toArray()),
        Column.of(FieldType.INT64, simulation.getRandom().longs(to - from).toArray()));
  }

  private void assertDeliveredSum(long expectedSum) {
    consumeUntil(() -> deliveredSum >= expectedSum);
    IntStream.range(0, 25).forEach(_ -> consumeResults());
    assertThat(deliveredSum).isEqualTo(expectedSum);
    assertThat(await(client.getAdminClient().getStatus()).alarms()).isEmpty();
  }

  private void consumeUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getElapsedNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getElapsedNanos())
          .as(
              () ->
                  "sum " + deliveredSum + ", stalls " + await(client.getAdminClient().getStalls()))
          .isLessThan(deadlineNanos);
      consumeResults();
    }
  }

  private void consumeResults() {
    simulation.runFor(Duration.ofMillis(200));
    try {
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        deliveredSum +=
            Arrays.stream(batch.getRows().getColumn(0).values(), 0, batch.getRowCount()).sum();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
    await(consumer.commit(consumer.getCursor()));
  }

  private List<SimulatedNode> getWorkers() {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
        .toList();
  }

  private List<Double> getWorkerMetrics(String name) {
    return getWorkers().stream().map(node -> node.getMetric(name)).toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
