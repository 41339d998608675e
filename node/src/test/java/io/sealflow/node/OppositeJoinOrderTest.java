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
import java.util.List;
import java.util.Map;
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

  private Simulation simulation;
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

  /** Asserts that all pairs are delivered, and returns the standby's number of downloads. */
  private double runBurst(List<String> sources, List<Integer> failingPeers) {
    simulation = new Simulation(1);
    SealflowClient client =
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
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("pairs")));
    List<Producer> producers =
        sources.stream()
            .map(name -> await(client.openProducer(ProducerOptions.of(name, "0"))))
            .toList();
    simulation.runFor(Duration.ofSeconds(3));
    List<SimulatedNode> workers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
            .toList();

    beforeBurst.accept(workers);
    workers.getLast().crash();
    producers.forEach(this::sendRows);
    workers.getLast().restart();
    simulation.runFor(Duration.ofMillis(100));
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
