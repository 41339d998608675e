package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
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
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedDisk;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A replacement rewrites state that exceeds both the memory and the free disk space. */
class RestoreOnFullDiskTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int KEY_COUNT = 16_000;
  private static final int BATCH_ROW_COUNT = 200;
  private static final String PIPELINE =
      """
      pipeline: profiles
      sources:
        events: {fields: {key: int64, note: string}, producers: 1}
      components:
        profiles:
          type: aggregate
          input: events
          by: [key]
          emit: running
          compute: {total: count(*), size: length(max(note))%s}
          having: total > 1
      sinks: [profiles]
      """;

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(
          simulation,
          ClusterLayout.DEFAULT.createNodes(),
          new WorkerSettings(1 << 20, Duration.ofSeconds(1), 1 << 20, 1 << 10, 288 << 10),
          JournalSettings.SMALL);
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();
  private final List<SimulatedDisk> workerDisks =
      simulation.getNodes().stream()
          .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
          .map(SimulatedNode::getDisk)
          .toList();

  @Test
  void restoreWaitsWithAnAlarmUntilTheDiskHasSpace() throws InterruptedException {
    Bundle bundle = createBundle(", least: min(key)");
    await(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = await(client.openProducer(ProducerOptions.of("events", "0")));
    for (int from = 0; from < KEY_COUNT; from += BATCH_ROW_COUNT) {
      BatchBuilder rows = new BatchBuilder(producer.getSchema());
      LongStream.range(from, from + BATCH_ROW_COUNT)
          .forEach(key -> rows.addRow(List.of(key, "%01000d".formatted(key))));
      await(producer.sendBatch(rows.build()));
    }
    await(admin.waitUntilDrained(TIMEOUT));
    simulation.runFor(Duration.ofSeconds(10));
    workerDisks.forEach(disk -> disk.setCapacityBytes(disk.getUsedBytes() + (8 << 20)));

    ReplacementClient replacements = new ReplacementClient(client);
    CheckedChange checked =
        CheckedChange.check(
            await(replacements.getStatus()),
            bundle,
            createBundle(""),
            CheckedChange.Overrides.NONE);
    var unused = replacements.replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(cluster.getStatePools())
        .allMatch(pool -> pool.getReservedBytes() < 2 * pool.getCapacityBytes());
    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("waits for disk space"));

    workerDisks.forEach(disk -> disk.setCapacityBytes(1 << 30));
    await(producer.send(List.of(7L, "")));
    simulation.runFor(Duration.ofSeconds(10));
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("profiles")));
    simulation.runFor(Duration.ofSeconds(5));

    assertThat(getAlarms()).isEmpty();
    SinkBatch batch = consumer.poll(Duration.ZERO);
    assertThat(batch.getColumn("size").values()[0]).isEqualTo(1000);
  }

  private static Bundle createBundle(String furtherAggregates) {
    return Bundles.create(PIPELINE.formatted(furtherAggregates), Map.of("shards", "1"));
  }

  private List<String> getAlarms() {
    return await(admin.getStatus()).alarms().stream().map(ClusterStatus.Alarm::message).toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
