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
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backlog that the feed of a SEAL stage shares with a feed that has no rows. */
class SharedBacklogTest {
  private static final int PRODUCER_COUNT = 4;
  private static final int EVENTS_PER_PRODUCER_SECOND = 2000;
  private static final int KEY_COUNT = 8;
  private static final int BACKLOG_SECONDS = 60;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String PIPELINE =
      """
      pipeline: backlog
      sources:
        events:
          fields: {time: timestamp, key: int64}
          derived: {second: "window(time, '1s')"}
          seal: [key, second]
          producers: 4
      components:
        totals: {type: aggregate, input: events, by: [key, second], compute: {count: count(*)}}
        negatives: {type: filter, input: events, where: key < 0}
      sinks: [totals, negatives]
      """;

  private final Simulation simulation = new Simulation(1);
  private long deliveredCount;

  @Test
  void evaluatesEachRowOnceWhileTheFeedWithoutRowsReadsAhead() {
    SealflowClient client = deployPipeline();
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("totals")));
    List<Producer> producers =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(index -> await(client.openProducer(ProducerOptions.of("events", "" + index))))
            .toList();
    getNodes(NodeRole.WORKER).forEach(SimulatedNode::crash);
    sendBacklog(producers);

    getNodes(NodeRole.WORKER).forEach(SimulatedNode::restart);
    long eventCount = (long) BACKLOG_SECONDS * PRODUCER_COUNT * EVENTS_PER_PRODUCER_SECOND;
    simulation.runUntil(() -> countDeliveredEvents(consumer) == eventCount, TIMEOUT);

    assertThat(getNodes(NodeRole.INGEST))
        .extracting(node -> node.getMetric("sealflow_feed_evaluated_rows_total"))
        .allMatch(rowCount -> rowCount < 1.05 * (double) eventCount);
  }

  /** The workers are slow, so the SEAL stage takes the backlog long after the other one. */
  private SealflowClient deployPipeline() {
    CompiledPipeline.Compiler compiler = new PipelineCompiler();
    SealflowClient client =
        new AssembledCluster(
                simulation,
                ClusterLayout.DEFAULT.createNodes(),
                WorkerSettings.DEFAULT,
                new JournalSettings(1 << 20, 1 << 20, 1L << 30, 0, Duration.ofMillis(2)),
                node ->
                    bundle ->
                        new CostlyPipeline(
                            compiler.compile(bundle),
                            nanos -> simulation.getNode(node.id()).consumeCpu(nanos),
                            100,
                            50_000,
                            0))
            .connect(simulation.addClient());
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    await(client.getAdminClient().deploy(bundle, compiler.compile(bundle).getTopology()));
    return client;
  }

  /** The producers' batches differ in size, so equal numbers of entries cover different steps. */
  private void sendBacklog(List<Producer> producers) {
    for (long millis = 0; millis < BACKLOG_SECONDS * 1000; millis += 50) {
      for (int index = 0; index < PRODUCER_COUNT; index++) {
        int periodMillis = index % 2 == 0 ? 50 : 1000;
        if (millis % periodMillis == 0) {
          int rowCount = EVENTS_PER_PRODUCER_SECOND * periodMillis / 1000;
          long[] times = new long[rowCount];
          Arrays.fill(times, millis);
          long[] keys = simulation.getRandom().longs(rowCount, 0, KEY_COUNT).toArray();
          var _ =
              producers
                  .get(index)
                  .sendBatch(
                      Batch.of(
                          rowCount,
                          Column.of(FieldType.TIMESTAMP, times),
                          Column.of(FieldType.INT64, keys)));
        }
        if ((millis + 50) % 1000 == 0) {
          var _ = producers.get(index).seal(millis + 50);
        }
      }
      simulation.runFor(Duration.ofMillis(50));
    }
  }

  private long countDeliveredEvents(SinkConsumer consumer) {
    try {
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        deliveredCount +=
            Arrays.stream(batch.getColumn("count").values(), 0, batch.getRowCount()).sum();
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
    return deliveredCount;
  }

  private List<SimulatedNode> getNodes(NodeRole role) {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(role))
        .toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
