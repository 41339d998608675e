package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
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
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A resharding finds corrupt runs of its parents, each of which has two intact replicas. */
class CorruptInheritedRunTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PARENT_COUNT = 3;
  private static final int KEY_COUNT = 30_000;
  private static final int BATCH_ROW_COUNT = 1000;
  private static final String PIPELINE =
      """
      pipeline: inherited
      sources:
        events:
          fields: {id: int64, time: timestamp}
          seal: [time]
          session_timeout: never
      components:
        results: %s
      sinks: [results]
      """;

  /** Its restore scans all runs. Each id has one session. */
  private static final String SESSIONS =
      "{type: aggregate, input: events, by: [id], session: {time: time, gap: 1h},"
          + " compute: {total: count(*)}}";

  /** Its restore reads no run. Each id has one first record. */
  private static final String DEDUPLICATION =
      "{type: deduplicate, input: events, by: [id], order_by: [time], release: prefix}";

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(
          simulation,
          ClusterLayout.DEFAULT.createNodes(),
          new WorkerSettings(128 << 10, Duration.ofSeconds(1), 1 << 20, 1 << 10, 256 << 20),
          JournalSettings.SMALL,
          _ -> new PipelineCompiler());
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private long resultCount;

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 6", "false, 1", "false, 2"})
  void reshardingKeepsAllState(boolean hasSessions, int shardCount) {
    String pipeline = PIPELINE.formatted(hasSessions ? SESSIONS : DEDUPLICATION);
    Bundle bundle = createBundle(pipeline, PARENT_COUNT);
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer =
        await(client.openProducer(ProducerOptions.of("events", "0").withTimeout(TIMEOUT)));
    sendAllIds(producer, 0);
    simulation.runFor(Duration.ofSeconds(30));
    List<SimulatedNode> workers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
            .toList();
    for (int index = 0; index < PARENT_COUNT; index++) {
      corruptLargestRun(workers.get(index), index);
    }

    ReplacementClient replacements = new ReplacementClient(client);
    CheckedChange checked =
        CheckedChange.check(
            await(replacements.getStatus()),
            bundle,
            createBundle(pipeline, shardCount),
            CheckedChange.Overrides.NONE);
    await(replacements.replace(checked.change(), TIMEOUT));
    simulation.runFor(Duration.ofSeconds(10));
    sendAllIds(producer, KEY_COUNT);
    await(producer.seal(Duration.ofDays(1).toMillis()));

    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("results")));
    simulation.runUntil(() -> pollResultCount(consumer) >= KEY_COUNT, TIMEOUT);
    await(client.getAdminClient().waitUntilReplicated(TIMEOUT));
    assertThat(pollResultCount(consumer)).isEqualTo(KEY_COUNT);
  }

  private void sendAllIds(Producer producer, long startMillis) {
    for (int firstId = 0; firstId < KEY_COUNT; firstId += BATCH_ROW_COUNT) {
      long[] ids = LongStream.range(firstId, firstId + BATCH_ROW_COUNT).toArray();
      long[] times = LongStream.of(ids).map(id -> startMillis + id).toArray();
      await(
          producer.sendBatch(
              Batch.of(
                  ids.length,
                  Column.of(FieldType.INT64, ids),
                  Column.of(FieldType.TIMESTAMP, times))));
      await(producer.seal(startMillis + firstId + BATCH_ROW_COUNT));
      simulation.runFor(Duration.ofMillis(200));
    }
  }

  private static Bundle createBundle(String pipeline, int shardCount) {
    return Bundles.create(
        pipeline, Map.of("shards", String.valueOf(shardCount), "estimate_rates", "false"));
  }

  private static void corruptLargestRun(SimulatedNode worker, int shard) {
    Map.Entry<String, Long> run =
        worker.getDisk().getFileSizes().entrySet().stream()
            .filter(file -> file.getKey().contains("stage-0-shard-" + shard + "/sorted-"))
            .max(Map.Entry.comparingByValue())
            .orElseThrow();
    worker.getDisk().corrupt(run.getKey(), run.getValue() / 3);
  }

  private long pollResultCount(SinkConsumer consumer) {
    try {
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        resultCount += batch.getRowCount();
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    return resultCount;
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
