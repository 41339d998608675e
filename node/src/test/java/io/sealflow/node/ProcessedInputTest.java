package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link AdminClient#waitUntilProcessed}, while producers keep sending and nodes are slow. */
class ProcessedInputTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration LONG_STEP = Duration.ofSeconds(80);
  private static final List<String> SINKS =
      List.of("seen", "seen_again", "counts", "totals", "numbered", "last_numbers", "reached");

  /** Every stage mode, chains of stages and a cycle. Each sink has a record with an event's id. */
  private static final String PIPELINE =
      """
      pipeline: stages
      sources:
        events: {fields: {id: int64, time: timestamp}, seal: [time], producers: 2, session_timeout: never}
      components:
        seen: {type: distinct, input: events, by: [id]}
        shifted: {type: map, input: seen, select: {other: id + 1}}
        others: {type: distinct, input: shifted, by: [other]}
        seen_again: {type: map, input: others, select: {id: other - 1}}
        counts: {type: aggregate, input: events, by: [id, time], compute: {n: count(*)}}
        totals: {type: aggregate, input: counts, by: [time], compute: {id: max(id)}}
        numbered: {type: sequence, input: events}
        last_numbers: {type: aggregate, input: numbered, by: [id, time], compute: {n: max(sequence_number)}}
        probes: {type: filter, input: events, where: id > 0}
        origins: {type: map, input: probes, select: {id: id, hop_count: 0}}
        candidates: {type: union, inputs: [origins, hops]}
        visited: {type: distinct, input: candidates, by: [id, hop_count]}
        unfinished: {type: filter, input: visited, where: hop_count < 9}
        hops: {type: map, input: unfinished, select: {id: id, hop_count: hop_count + 1}}
        reached: {type: filter, input: visited, where: hop_count = 9}
      sinks: [%s]
      """
          .formatted(String.join(", ", SINKS));

  private Simulation simulation;
  private AssembledCluster cluster;
  private SealflowClient client;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void endsCoverEveryEventAndSealThatWasAcknowledged(long seed) {
    startPipeline(seed);
    RandomGenerator random = simulation.getRandom();
    for (long id = 1; id <= SINKS.size(); id++) {
      SimulatedClient process = simulation.addClient();
      Producer producer =
          waitFor(cluster.connect(process).openProducer(ProducerOptions.of("events", "0")));
      producer.send(List.of(id, id));
      waitFor(producer.seal(id + 1));
      // The replicas then hold the entries, but do not know that they are committed.
      if (random.nextBoolean()) {
        simulation.getNetwork().isolate(process.getAddress());
      }
      for (int count = random.nextInt(3); count > 0; count--) {
        SimulatedNode node = simulation.getNode(random.nextInt(3, 9));
        node.pause();
        simulation.schedule(Duration.ofMillis(random.nextInt(4000)), node::resume);
      }
      String sink = SINKS.get((int) ((id + seed) % SINKS.size()));

      List<LogPosition> ends = waitFor(client.getAdminClient().waitUntilProcessed(sink, TIMEOUT));

      assertThat(readIds(sink, ends)).as(sink).contains(id);
      process.crash();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"seen", "counts", "numbered"})
  void failsWhenALoneReplicaReadsOnButCommitsNothing(String sink) {
    startPipeline(1);
    simulation.runFor(Duration.ofSeconds(2));
    List.of(6, 7).forEach(nodeId -> simulation.getNode(nodeId).crash());
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    producer.send(List.of(1L, 1L));
    waitFor(producer.sealAll());

    CompletableFuture<?> ends =
        client.getAdminClient().waitUntilProcessed(sink, Duration.ofSeconds(3));
    simulation.runUntil(ends::isDone, Duration.ofSeconds(10));

    assertThatThrownBy(ends::join).hasMessageContaining("no progress");
  }

  @Test
  void longStepIsProgress() {
    simulation = new Simulation(1);
    cluster =
        new AssembledCluster(
            simulation,
            ClusterLayout.DEFAULT.createNodes(),
            WorkerSettings.DEFAULT,
            JournalSettings.SMALL,
            node -> bundle -> delaySteps(new PipelineCompiler().compile(bundle), node.id()));
    client = cluster.connect(simulation.addClient());
    String text =
        """
        pipeline: counts
        sources: {events: {fields: {id: int64, time: timestamp}, seal: [time]}}
        components: {counts: {type: aggregate, input: events, by: [time], compute: {id: max(id)}}}
        sinks: [counts]
        """;
    Bundle bundle = Bundles.create(text, Map.of(PlannerOptions.SHARDS, "1"));
    waitFor(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    producer.send(List.of(7L, 1L));
    waitFor(producer.sealAll());

    var ends = client.getAdminClient().waitUntilProcessed("counts", Duration.ofSeconds(5));
    simulation.runFor(LONG_STEP.minusSeconds(10));

    assertThat(ends).isNotDone();
    assertThat(waitFor(client.getAdminClient().getStalls())).isEmpty();
    assertThat(readIds("counts", waitFor(ends))).containsExactly(7L);
  }

  /** Gives each engine further slices of 10 ms in its first step, for {@link #LONG_STEP}. */
  private CompiledPipeline delaySteps(CompiledPipeline pipeline, int nodeId) {
    return createProxy(
        CompiledPipeline.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("equals")) {
            return proxy == arguments[0];
          }
          return switch (method.invoke(pipeline, arguments)) {
            case StageEngine engine -> delaySteps(engine, nodeId);
            case CompiledPipeline derived -> delaySteps(derived, nodeId);
            case Object result -> result;
            case null -> null;
          };
        });
  }

  private StageEngine delaySteps(StageEngine engine, int nodeId) {
    Duration slice = Duration.ofMillis(10);
    AtomicLong remainingCount = new AtomicLong(LONG_STEP.dividedBy(slice));
    return createProxy(
        StageEngine.class,
        (_, method, arguments) -> {
          if (method.getName().equals("continueStep") && remainingCount.decrementAndGet() > 0) {
            simulation.getNode(nodeId).consumeCpu(slice.toNanos());
            return false;
          }
          return method.invoke(engine, arguments);
        });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private void startPipeline(long seed) {
    simulation = new Simulation(seed);
    cluster =
        new AssembledCluster(
            simulation,
            IntStream.range(0, 9)
                .mapToObj(
                    id ->
                        id < 3
                            ? Simulation.createNodeSpec(id, NodeRole.CONTROLLER, NodeRole.SEQUENCER)
                            : Simulation.createNodeSpec(
                                id, id < 6 ? NodeRole.INGEST : NodeRole.WORKER))
                .toList());
    client = cluster.connect(simulation.addClient());
    Bundle bundle = Bundles.create(PIPELINE, Map.of(PlannerOptions.SHARDS, "2"));
    waitFor(client.getAdminClient().waitUntilReady(TIMEOUT));
    waitFor(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    keepSending(waitFor(client.openProducer(ProducerOptions.of("events", "1"))), 1_000_000);
  }

  /** Sends events with the id 0, and seals, at later times than the checked ones. */
  private void keepSending(Producer producer, long time) {
    producer.send(List.of(0L, time));
    producer.seal(time);
    simulation.schedule(Duration.ofMillis(20), () -> keepSending(producer, time + 1));
  }

  /** Returns the ids in the entries below {@code ends} only. */
  private Set<Long> readIds(String sink, List<LogPosition> ends) {
    Set<Long> ids = new HashSet<>();
    try (SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of(sink)))) {
      simulation.runUntil(
          () -> {
            SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
            if (batch != null
                && ends.stream()
                    .anyMatch(
                        end ->
                            end.log().equals(batch.getEntry().log())
                                && end.offset() > batch.getEntry().offset())) {
              Arrays.stream(batch.getColumn("id").values(), 0, batch.getRowCount())
                  .forEach(ids::add);
            }
            return consumer.hasReached(ends);
          },
          TIMEOUT);
    }
    return ids;
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
