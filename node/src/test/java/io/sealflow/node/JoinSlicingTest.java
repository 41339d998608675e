package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A join gets a chunk with much output in slices, and must finish it whatever arrives behind it.
 */
class JoinSlicingTest {
  private static final String PIPELINE =
      """
      pipeline: slices
      sources:
        payments: {fields: {key: int64}}
        rules: {fields: {key: int64}}
      components:
        pairs: {type: join, inputs: {left: payments, right: rules}, on: [key]}
      sinks: [pairs]
      """;
  private static final int BUSY_KEY = 0;
  private static final int QUIET_KEY = 1;
  private static final int PRODUCER_COUNT = 8;

  private final Simulation simulation = new Simulation(1);
  private final SealflowClient client =
      new AssembledCluster(
              simulation,
              ClusterLayout.DEFAULT.createNodes(),
              new WorkerSettings(64 << 20, Duration.ofSeconds(2), 1 << 20, 1 << 12, 0),
              JournalSettings.SMALL.withBudgetBytes(1L << 30))
          .connect(simulation.addClient());

  @Test
  void smallChunkWithManyMatchesSurvivesALargeChunkBehindIt() throws InterruptedException {
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("pairs")));
    Producer rules = await(client.openProducer(ProducerOptions.of("rules", "0")));
    await(rules.sendBatch(createBatch(BUSY_KEY, 100)));
    await(rules.sendBatch(createBatch(QUIET_KEY, 1)));
    List<Producer> payments =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(
                index -> await(client.openProducer(ProducerOptions.of("payments", "p" + index))))
            .toList();
    simulation.runFor(Duration.ofSeconds(1));

    List<SimulatedNode> workers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
            .toList();
    workers.forEach(SimulatedNode::pause);
    for (Producer producer : payments) {
      var _ = producer.sendBatch(createBatch(BUSY_KEY, 1000));
      simulation.runFor(Duration.ofMillis(30));
      var _ = producer.sendBatch(createBatch(QUIET_KEY, 20_000));
      simulation.runFor(Duration.ofMillis(30));
    }
    workers.forEach(SimulatedNode::resume);

    long pairCount = 0;
    for (int round = 0; round < 100; round++) {
      simulation.runFor(Duration.ofMillis(200));
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        pairCount += batch.getRowCount();
      }
    }
    assertThat(pairCount).isEqualTo(PRODUCER_COUNT * (100_000 + 20_000));
  }

  private static Batch createBatch(long key, int rowCount) {
    return Batch.of(
        rowCount,
        Column.of(FieldType.INT64, LongStream.range(0, rowCount).map(_ -> key).toArray()));
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, Duration.ofMinutes(1));
  }
}
