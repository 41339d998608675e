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
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One call of an engine in a step or a cut emits more than the journal may queue in the heap. */
class ComputedFanOutTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int LEFT_COUNT = 100;
  private static final int RIGHT_COUNT = 100;
  private static final int NOTE_LENGTH = 20_000;
  private static final String PIPELINE =
      """
      pipeline: pairs
      sources:
        disputes: {fields: {time: timestamp, key: int64, id: int64, note: string}, seal: [time]}
        payments: {fields: {time: timestamp, key: int64, id: int64, note: string}, seal: [time]}
      components:
        pairs: {type: join, kind: left, inputs: {left: disputes, right: payments}, %s}
      sinks: [pairs]
      """;

  private final Simulation simulation = new Simulation(1);
  private SealflowClient client;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          on: [key, time]                                     | 1024 | 1
          on: [key, time], force_order: true                  | 1024 | 3
          on: [key], interval: {time: time, from: 0s, to: 1s} | 16   | 0
          on: [key, time]                                     | 16   | 3
          """)
  void outputSpillsAndIsDeliveredOnce(String options, long journalMebibytes, int restartCount) {
    startCluster(options, journalMebibytes << 20);
    SinkConsumer consumer =
        await(client.openConsumer(ConsumerOptions.of("pairs").withSubscription("reader")));
    sendRows("payments", RIGHT_COUNT, NOTE_LENGTH);
    simulation.runFor(Duration.ofSeconds(2));
    sendRows("disputes", LEFT_COUNT, 0);
    List<SimulatedNode> workers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
            .toList();

    simulation.runUntil(() -> hasSpilledEntries(workers.getFirst()), Duration.ofSeconds(10));
    workers.subList(0, restartCount).forEach(SimulatedNode::restart);

    assertAllPairs(consumer);
    await(client.getAdminClient().waitUntilReplicated(TIMEOUT));
    assertThat(workers).noneMatch(ComputedFanOutTest::hasSpilledEntries);
    assertThat(await(client.getAdminClient().getStatus()).alarms()).isEmpty();
  }

  private void assertAllPairs(SinkConsumer consumer) {
    BitSet pairs = new BitSet();
    int rowCount = 0;
    for (int round = 0; round < 600 && rowCount < LEFT_COUNT * RIGHT_COUNT; round++) {
      simulation.runFor(Duration.ofMillis(200));
      for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          pairs.set(
              (int)
                  (batch.getColumn("id").values()[row] * RIGHT_COUNT
                      + batch.getColumn("right_id").values()[row]));
        }
        rowCount += batch.getRowCount();
      }
      await(consumer.commit(consumer.getCursor()));
    }
    assertThat(rowCount).isEqualTo(LEFT_COUNT * RIGHT_COUNT).isEqualTo(pairs.cardinality());
  }

  private static boolean hasSpilledEntries(SimulatedNode worker) {
    return worker.getDisk().getFileSizes().keySet().stream()
        .anyMatch(path -> path.contains("/scratch-entries-"));
  }

  private void startCluster(String options, long journalBytes) {
    client =
        new AssembledCluster(
                simulation,
                ClusterLayout.DEFAULT.createNodes(),
                new WorkerSettings(64 << 20, Duration.ofSeconds(2), 1 << 20, 1 << 12, 0),
                new JournalSettings(4 << 20, 1 << 20, 16 << 20, 16 << 20, Duration.ofMillis(2))
                    .withBudgetBytes(journalBytes))
            .connect(simulation.addClient());
    Bundle bundle = Bundles.create(PIPELINE.formatted(options), Map.of());
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  private void sendRows(String source, int rowCount, int noteLength) {
    Producer producer = await(client.openProducer(ProducerOptions.of(source, "0")));
    BatchBuilder rows = new BatchBuilder(producer.getSchema());
    for (long id = 0; id < rowCount; id++) {
      rows.addRow(List.of(0L, 0L, id, id + "x".repeat(noteLength)));
    }
    var _ = producer.sendBatch(rows.build());
    var _ = producer.sealAll();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
