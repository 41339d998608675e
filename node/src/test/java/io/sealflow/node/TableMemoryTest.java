package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkTable;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.lookup.LookupMessages.LookupReply;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.topology.Bundle;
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

class TableMemoryTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int KEY_COUNT = 4000;
  private static final String PIPELINE =
      """
      pipeline: labels
      sources:
        events: {fields: {key: int64, label: string}, producers: 1}
      components:
        labels: {type: filter, input: events, where: key >= 0}
      sinks: [{stream: labels, key: [key]}]
      """;

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(
          simulation,
          ClusterLayout.DEFAULT.createNodes(),
          new WorkerSettings(32 << 20, Duration.ofHours(1), 1 << 20, 1 << 15, 0),
          JournalSettings.SMALL);
  private final SealflowClient client = cluster.connect(simulation.addClient());

  @Test
  void tablesFreeTheirBuffersAndCachesWhenThePoolShrinks() {
    Producer producer = deployPipeline(4);
    BatchBuilder rows = new BatchBuilder(producer.getSchema());
    List<Long> keys = LongStream.range(0, KEY_COUNT).boxed().toList();
    keys.forEach(key -> rows.addRow(List.of(key, "%050d".formatted(key))));
    await(producer.sendBatch(rows.build()));
    await(client.getAdminClient().waitUntilDrained(TIMEOUT));
    SinkTable table = await(client.openTable("labels"));
    assertThat(await(table.lookUpKeys(keys))).allMatch(answer -> answer.isPresent());
    simulation.runFor(Duration.ofSeconds(1));

    List<MemoryPool> pools = cluster.getStatePools();
    pools.forEach(pool -> pool.setCapacityBytes(pool.getCapacityBytes() / 32));
    assertThat(pools).anyMatch(pool -> pool.getOwnFreeBytes() < 0);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(pools).allMatch(pool -> pool.getReservedBytes() <= pool.getCapacityBytes() / 4);
    assertThat(await(table.lookUpKeys(keys))).allMatch(answer -> answer.isPresent());
  }

  @Test
  void replyEndsWithTheFirstLargeRecordBeyondItsLimit() {
    Producer producer = deployPipeline(1);
    List<Long> keys = LongStream.range(0, 20).boxed().toList();
    List<String> labels =
        keys.stream().map(key -> key + "x".repeat(key < 3 ? 1 : 600_000)).toList();
    keys.forEach(key -> await(producer.send(List.of(key, labels.get(key.intValue())))));
    await(client.getAdminClient().waitUntilDrained(TIMEOUT));
    List<Integer> replySizes = new ArrayList<>();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof LookupReply reply)
                    || replySizes.add(
                        reply.records().stream().mapToInt(record -> record.length).sum()));

    assertThat(await(await(client.openTable("labels")).lookUpKeys(keys)))
        .map(answer -> answer.getRecord().get("label"))
        .isEqualTo(labels);
    assertThat(replySizes).isNotEmpty().allMatch(byteCount -> byteCount < 2 << 20);
  }

  private Producer deployPipeline(int shardCount) {
    Bundle bundle = Bundles.create(PIPELINE, Map.of("shards", String.valueOf(shardCount)));
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    return await(client.openProducer(ProducerOptions.of("events", "0")));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
