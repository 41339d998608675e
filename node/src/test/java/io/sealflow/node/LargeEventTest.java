package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Few rows with many bytes pass every mode, and stay within the limits on bytes. */
class LargeEventTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String PIPELINE =
      """
      pipeline: large
      sources:
        events:
          fields: {time: timestamp, id: int64, text: string}
          derived: {hour: "window(time, '1h')"}
          seal: [hour]
          producers: 1
          session_timeout: never
      components:
        wide: {type: map, input: events, select: {hour: hour, id: id, text: "text || '%s'"}}
        %s
      sinks: [result]
      """;

  private final Simulation simulation = new Simulation(1);
  private final List<NodeSpec> nodes = ClusterLayout.DEFAULT.createNodes();

  /** One entry of 60 short events becomes a feed chunk of 6 MB, above the window. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "result: {type: filter, input: wide, where: id >= 0}",
        "result: {type: sequence, input: wide, by: [hour], order_by: [id]}",
        "result: {type: sequence, input: wide, by: [id]}"
      })
  void entriesOfEveryModeAreBoundedInBytes(String component) {
    int suffixLength = 100_000;
    SealflowClient client = new AssembledCluster(simulation, nodes).connect(simulation.addClient());
    Producer producer = deployPipeline(client, suffixLength, component);
    sendEvents(producer, 0, 60);
    await(producer.seal(3_600_000));

    assertThat(readIds(client, 60, suffixLength))
        .isEqualTo(LongStream.range(0, 60).boxed().toList());
  }

  /** An ingest node evaluates an entry as a whole, and 1,000 of these rows become 100 MB. */
  @Test
  void producerLimitsItsEntriesByTheComputedStrings() {
    int suffixLength = 100_000;
    SealflowClient client = new AssembledCluster(simulation, nodes).connect(simulation.addClient());
    Producer producer =
        deployPipeline(client, suffixLength, "result: {type: filter, input: wide, where: id < 60}");
    List<Integer> rowCounts = recordEntryRowCounts();

    sendEvents(producer, 0, 1000);

    assertThat(rowCounts).isNotEmpty().allMatch(count -> count * suffixLength <= 8 << 20);
    assertThat(readIds(client, 60, suffixLength)).hasSize(60);
  }

  /** An expected failure; see journal/bug-computed-strings-end-ingest-nodes.md. */
  @Test
  void knownBugOpenProducerMissesTheLimitOfAReplacement() {
    String component = "result: {type: filter, input: wide, where: id < 0}";
    SealflowClient client = new AssembledCluster(simulation, nodes).connect(simulation.addClient());
    Producer producer = deployPipeline(client, 1, component);
    ReplacementClient replacements = new ReplacementClient(client);
    CheckedChange checked =
        CheckedChange.check(
            await(replacements.getStatus()),
            createBundle(1, component),
            createBundle(100_000, component),
            CheckedChange.Overrides.NONE);
    await(replacements.replace(checked.change(), TIMEOUT));
    List<Integer> rowCounts = recordEntryRowCounts();

    sendEvents(producer, 0, 1000);

    assertThat(rowCounts).contains(1000);
  }

  /** With the larger {@code configuredRows}, the output's share of the budget is the limit. */
  @ParameterizedTest
  @ValueSource(ints = {4096, 1 << 18})
  void pendingOutputOfAnUnreadSinkIsBoundedInBytesAndSurvivesRestarts(int configuredRows) {
    int suffixLength = 20_000;
    int eventCount = 400;
    int maxPendingRows = 4096;
    WorkerSettings settings =
        new WorkerSettings(1 << 20, Duration.ofSeconds(1), 1 << 20, configuredRows, 0);
    SealflowClient client =
        new AssembledCluster(
                simulation, nodes, settings, JournalSettings.SMALL.withBudgetBytes(1 << 20))
            .connect(simulation.addClient());
    Producer producer =
        deployPipeline(client, suffixLength, "result: {type: filter, input: wide, where: id >= 0}");
    for (int firstId = 0; firstId < eventCount; firstId += 4) {
      sendEvents(producer, firstId, 4);
      simulation.runFor(Duration.ofMillis(100));
    }
    simulation.runFor(Duration.ofSeconds(10));

    for (NodeSpec node : nodes) {
      if (node.roles().contains(NodeRole.WORKER)) {
        SimulatedNode worker = simulation.getNode(node.id());
        assertThat(worker.getMetric("sealflow_shard_checkpoint_state_bytes"))
            .isBetween(64.0 * maxPendingRows / 2, 64.0 * maxPendingRows * 2);
        worker.restart();
      }
    }
    assertThat(readIds(client, eventCount, suffixLength))
        .isEqualTo(LongStream.range(0, eventCount).boxed().toList());
  }

  private List<Integer> recordEntryRowCounts() {
    List<Integer> rowCounts = new ArrayList<>();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> {
              if (message instanceof LogMessages.Appends(List<LogMessages.Append> appends)) {
                appends.stream()
                    .flatMap(append -> append.entries().stream())
                    .filter(LogEntry.Events.class::isInstance)
                    .map(entry -> EncodedBatch.readRowCount(((LogEntry.Events) entry).batch()))
                    .forEach(rowCounts::add);
              }
              return true;
            });

    return rowCounts;
  }

  private static Bundle createBundle(int suffixLength, String component) {
    return Bundles.create(PIPELINE.formatted("x".repeat(suffixLength), component), Map.of());
  }

  private Producer deployPipeline(SealflowClient client, int suffixLength, String component) {
    Bundle bundle = createBundle(suffixLength, component);
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    return await(client.openProducer(ProducerOptions.of("events", "0")));
  }

  private void sendEvents(Producer producer, long firstId, int count) {
    BatchBuilder events = new BatchBuilder(producer.getSchema());
    LongStream.range(firstId, firstId + count)
        .forEach(id -> events.addRow(List.of(0L, id, "" + id)));
    await(producer.sendBatch(events.build()));
  }

  /**
   * Returns the sorted ids of at least {@code count} records, and checks the size of each batch.
   */
  private List<Long> readIds(SealflowClient client, int count, int suffixLength) {
    SinkConsumer consumer =
        await(client.openConsumer(ConsumerOptions.of("result").withSubscription("reader")));
    List<Long> ids = new ArrayList<>();
    for (int round = 0; round < 300 && ids.size() < count; round++) {
      simulation.runFor(Duration.ofMillis(500));
      for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
        assertThat((batch.getRowCount() - 1L) * suffixLength).isLessThan(BatchSizes.MAX_BYTES);
        for (int row = 0; row < batch.getRowCount(); row++) {
          ids.add(batch.getColumn("id").values()[row]);
          String expected = ids.getLast() + "x".repeat(suffixLength);
          assertThat(batch.getColumn("text").getString(row).equals(expected)).isTrue();
        }
      }
      await(consumer.commit(consumer.getCursor()));
    }
    return ids.stream().sorted().toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
