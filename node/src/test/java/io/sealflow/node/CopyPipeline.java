package io.sealflow.node;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SendResult;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A cluster that copies numbered events to the sink {@code events}. The nodes 0 to 2 are only
 * controllers.
 */
final class CopyPipeline {
  static final Duration TIMEOUT = Duration.ofMinutes(5);
  static final ConsumerOptions CONSUMER = ConsumerOptions.of("events");
  static final ProducerOptions PRODUCER = ProducerOptions.of("events", "0");
  static final String TEXT =
      """
      pipeline: copies
      sources: {events: {fields: {id: int64, payload: int64}, producers: 1}}
      sinks: [events]
      """;

  private final Simulation simulation;
  final AssembledCluster cluster;
  final SealflowClient client;
  private long nextId;

  CopyPipeline(Simulation simulation, int dataNodeCount) {
    this(simulation, dataNodeCount, NodeRole.INGEST, NodeRole.WORKER);
  }

  CopyPipeline(Simulation simulation, int dataNodeCount, NodeRole... dataRoles) {
    this(simulation, JournalSettings.SMALL, dataNodeCount, dataRoles);
  }

  CopyPipeline(
      Simulation simulation, JournalSettings settings, int dataNodeCount, NodeRole... dataRoles) {
    this(simulation, settings, dataNodeCount, _ -> dataRoles);
  }

  CopyPipeline(
      Simulation simulation,
      JournalSettings settings,
      int dataNodeCount,
      IntFunction<NodeRole[]> rolesByNodeId) {
    this.simulation = simulation;
    cluster =
        new AssembledCluster(
            simulation,
            IntStream.range(0, 3 + dataNodeCount)
                .mapToObj(
                    id ->
                        id < 3
                            ? Simulation.createNodeSpec(id, NodeRole.CONTROLLER)
                            : Simulation.createNodeSpec(id, rolesByNodeId.apply(id)))
                .toList(),
            WorkerSettings.DEFAULT,
            settings);
    client = connect(simulation.addClient());
    Bundle bundle = createBundle(TEXT, 1);
    waitFor(client.getAdminClient().waitUntilReady(TIMEOUT));
    waitFor(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  SealflowClient connect(SimulatedClient process) {
    return cluster.connect(process);
  }

  void replacePipeline(String text) {
    replacePipeline(text, 1);
  }

  void replacePipeline(String text, int shardCount) {
    ReplacementClient replacements = new ReplacementClient(client);
    var status = waitFor(replacements.getStatus());
    Bundle running = waitFor(client.getAdminClient().downloadBundle(status.deployment()));
    waitFor(
        replacements.replace(
            CheckedChange.check(
                    status, running, createBundle(text, shardCount), CheckedChange.Overrides.NONE)
                .change()
                .withNewVersion(),
            TIMEOUT));
  }

  /** Sends one batch, which has about 8 bytes for each event. */
  CompletableFuture<SendResult> sendEvents(Producer producer, int eventCount) {
    BatchBuilder rows = new BatchBuilder(producer.getSchema());
    for (int row = 0; row < eventCount; row++) {
      rows.addRow(List.of(nextId++, simulation.getRandom().nextLong()));
    }
    return producer.sendBatch(rows.build());
  }

  /** Sends one batch, and waits until the sink holds it. */
  void produceRecords(Producer producer, int recordCount) {
    waitFor(sendEvents(producer, recordCount));
    waitFor(client.getAdminClient().waitUntilDrained(TIMEOUT));
  }

  SinkBatch readBatch(SinkConsumer consumer) {
    List<SinkBatch> batches = new ArrayList<>();
    simulation.runUntil(
        () -> {
          SinkBatch batch = batches.isEmpty() ? HourlyTotalsJob.pollBatch(consumer) : null;
          if (batch != null) {
            batches.add(batch);
          }
          return !batches.isEmpty();
        },
        TIMEOUT);
    return batches.getFirst();
  }

  /** Returns the ids that {@code consumer} delivers until they satisfy {@code isComplete}. */
  List<Long> readIds(SinkConsumer consumer, Predicate<List<Long>> isComplete) {
    List<Long> ids = new ArrayList<>();
    simulation.runUntil(
        () -> {
          SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
          for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
            ids.add(batch.getColumn("id").values()[row]);
          }
          return isComplete.test(ids);
        },
        TIMEOUT);
    return ids;
  }

  <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }

  private static Bundle createBundle(String text, int shardCount) {
    return Bundles.create(text, Map.of(PlannerOptions.SHARDS, String.valueOf(shardCount)));
  }
}
