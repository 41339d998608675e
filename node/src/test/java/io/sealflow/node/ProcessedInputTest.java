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
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link AdminClient#waitUntilProcessed}, while producers keep sending and nodes are slow. */
class ProcessedInputTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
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
