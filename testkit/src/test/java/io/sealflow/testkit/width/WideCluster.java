package io.sealflow.testkit.width;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.controller.consensus.InMemoryConsensusGroup;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.NodeAssembly;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.testkit.oracle.Tuple;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.HdrHistogram.Histogram;

/**
 * Production nodes in a simulation: three controllers, ingest nodes, and a worker for each replica
 * of a stage. Every producer sends events and a mark in each tick.
 */
final class WideCluster {
  record Size(int shardCount, int ingestNodesPerZone, int producerCount, int peersPerTick) {}

  private static final int CONTROLLER_COUNT = 3;
  private static final int ZONE_COUNT = 3;
  private static final int PRODUCERS_PER_CLIENT = 10;
  private static final int KEYS_PER_SHARD = 8;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_PERIOD = Duration.ofMillis(5);
  private static final JournalSettings JOURNAL_SETTINGS =
      new JournalSettings(128 << 10, 64 << 10, 64L << 30, 256 << 10, Duration.ofMillis(2));

  private final Simulation simulation;
  private final WidePipeline pipeline;
  private final Size size;
  private final TrafficMeter meter = new TrafficMeter();
  private final List<NodeSpec> specs = new ArrayList<>();
  private final SimulatedClient consumerProcess;
  private final AdminClient admin;
  private final List<Producer> producers = new ArrayList<>();
  private final Map<Tuple, Long> expectedCounts = new HashMap<>();
  private final Map<Tuple, Long> deliveredCounts = new HashMap<>();
  private final Histogram latencyMillis = new Histogram(2);
  private boolean isSending;
  private long eventCount;

  /** Starts the nodes, deploys {@code pipeline} and starts the load. */
  WideCluster(Simulation simulation, WidePipeline pipeline, Size size) {
    this.simulation = simulation;
    this.pipeline = pipeline;
    this.size = size;
    Bundle bundle =
        Bundles.create(
            pipeline.createText(size.producerCount),
            Map.of(PlannerOptions.SHARDS, String.valueOf(size.shardCount)));
    CompiledPipeline compiled = new PipelineCompiler().compile(bundle);
    startNodes(compiled);
    consumerProcess = addClient();
    simulation.getNetwork().setFilter(meter);
    admin = connect(addClient()).getAdminClient();
    simulation.runUntilDone(admin.waitUntilReady(TIMEOUT), TIMEOUT);
    simulation.runUntilDone(admin.deploy(bundle, compiled.getTopology()), TIMEOUT);
    SinkConsumer consumer =
        simulation.runUntilDone(
            connect(consumerProcess).openConsumer(ConsumerOptions.of(WidePipeline.SINK)), TIMEOUT);
    consumerProcess.getLoop().scheduleRepeating(POLL_PERIOD, () -> pollSink(consumer));
    startProducers(size.producerCount);
  }

  TrafficMeter getMeter() {
    return meter;
  }

  SimulatedClient getConsumerProcess() {
    return consumerProcess;
  }

  List<SimulatedNode> getNodes(NodeRole role) {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(role))
        .toList();
  }

  void setDraining(SimulatedNode node, boolean isDraining) {
    requireSuccess(admin.setDraining(node.getSpec().name(), isDraining));
  }

  /** Runs for {@code duration}, and returns the latencies of the results that were delivered. */
  Histogram measure(Duration duration) {
    meter.reset();
    latencyMillis.reset();
    simulation.runFor(duration);
    return latencyMillis.copy();
  }

  /** Returns the number of results that are undelivered {@code limitMillis} after their input. */
  long getOverdueCount(long limitMillis) {
    return expectedCounts.keySet().stream()
        .filter(result -> !deliveredCounts.containsKey(result))
        .filter(
            result ->
                pipeline.getCompletionMillis(result.getLong(1)) + limitMillis < getNowMillis())
        .count();
  }

  /** Ends the input, and requires each expected result exactly once. */
  void finishAndVerify() {
    isSending = false;
    producers.forEach(producer -> requireSuccess(producer.sealAll()));
    simulation.runUntil(() -> deliveredCounts.size() >= expectedCounts.size(), TIMEOUT);
    assertThat(deliveredCounts).isEqualTo(expectedCounts);
  }

  private void startNodes(CompiledPipeline compiled) {
    addSpecs(CONTROLLER_COUNT, NodeRole.CONTROLLER);
    addSpecs(ZONE_COUNT * size.ingestNodesPerZone, NodeRole.INGEST);
    addSpecs(ZONE_COUNT * size.shardCount, NodeRole.WORKER);
    InMemoryConsensusGroup consensus = new InMemoryConsensusGroup(CONTROLLER_COUNT);
    for (NodeSpec spec : specs) {
      meter.addProcess(
          simulation.addNode(
              spec,
              context ->
                  new NodeAssembly(
                      context,
                      new NodeAssembly.Configuration(
                          specs,
                          consensus::createMember,
                          _ -> compiled,
                          context.loop(),
                          JOURNAL_SETTINGS,
                          WorkerSettings.DEFAULT,
                          size.peersPerTick))));
    }
  }

  private void addSpecs(int count, NodeRole role) {
    for (int index = 0; index < count; index++) {
      specs.add(Simulation.createNodeSpec(specs.size(), role));
    }
  }

  private SimulatedClient addClient() {
    SimulatedClient process = simulation.addClient();
    meter.addProcess(process);
    return process;
  }

  private SealflowClient connect(SimulatedClient process) {
    return new SealflowClient(process.getLoop(), process.getNetwork(), specs);
  }

  private void startProducers(int producerCount) {
    for (int first = 0; first < producerCount; first += PRODUCERS_PER_CLIENT) {
      SealflowClient client = connect(addClient());
      for (int index = first;
          index < Math.min(producerCount, first + PRODUCERS_PER_CLIENT);
          index++) {
        var _ =
            client
                .openProducer(ProducerOptions.of(WidePipeline.SOURCE, String.valueOf(index)))
                .thenAccept(
                    producer -> {
                      producers.add(producer);
                      client
                          .getLoop()
                          .scheduleRepeating(
                              Duration.ofMillis(WidePipeline.TICK_MILLIS),
                              () -> sendTick(producer));
                    });
      }
    }
    simulation.runUntil(() -> producers.size() == producerCount, TIMEOUT);
    isSending = true;
  }

  private void sendTick(Producer producer) {
    if (isSending) {
      long nowMillis = getNowMillis();
      long key = simulation.getRandom().nextInt(KEYS_PER_SHARD * size.shardCount);
      Tuple event = Tuple.of(eventCount++, nowMillis, key);
      pipeline.countEvent(event, expectedCounts);
      requireSuccess(producer.sendBatch(Tuple.buildBatch(producer.getSchema(), List.of(event))));
      requireSuccess(producer.seal(nowMillis));
    }
  }

  /** Leaves the future's callback, which would swallow the failure. */
  private void requireSuccess(CompletableFuture<?> outcome) {
    var _ =
        outcome.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                simulation.schedule(Duration.ZERO, outcome::join);
              }
            });
  }

  private void pollSink(SinkConsumer consumer) {
    try {
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        for (Tuple row : Tuple.readBatch(batch.getRows())) {
          long time = row.getLong(1);
          assertThat(deliveredCounts.put(Tuple.of(row.getLong(0), time), row.getLong(2))).isNull();
          latencyMillis.recordValue(
              Math.max(0, getNowMillis() - pipeline.getCompletionMillis(time)));
        }
      }
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private long getNowMillis() {
    return consumerProcess.getLoop().getWallClockMillis();
  }
}
