package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.Input;
import io.sealflow.api.InputField;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SinkConsumer;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.simulator.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The workers restart while a poison query waits for the seal of its hour. */
public class WaitingPoisonRecordTest extends PoisonFixture {
  private static final LogGroup QUERY_LOGS = new LogGroup(LogGroup.Kind.SOURCE, 1);
  private static final String QUERY_PIPELINE =
      """
      pipeline: poison
      sources:
        events: {fields: {hour: timestamp, id: int64}, seal: [hour], producers: 1, session_timeout: never}
        queries: {fields: {hour: timestamp, id: int64}, producers: 1}
      components:
        subject:
          type: custom
          class: example.Subject
          inputs: {events: events, queries: queries}
          outputs: {out: {id: int64, release: int64}}
          paths:
            - {from: events, to: out, label: CW, emits: false}
            - {from: queries, to: out, label: OR, gate: [hour]}
      sinks: [subject.out]
      """;

  WaitingPoisonRecordTest() {
    componentClass = QueryReader.class;
  }

  /** Emits the id of each query, and fails on {@link #POISON_ID}. */
  public abstract static class QueryReader implements Component {
    private final int release;
    private Input queries;
    private InputField id;
    private Output out;

    protected QueryReader(int release) {
      this.release = release;
    }

    @Override
    public void configure(Configuration configuration) {
      queries = configuration.getInput("queries");
      id = queries.getField("id");
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (!row.getInput().equals(queries)) {
        return;
      }
      if (row.getLong(id) == POISON_ID && release < PoisonJars.CORRECTED_RELEASE) {
        throw new OutOfMemoryError("Requested array size exceeds VM limit");
      }
      out.setLong(out.getField("release"), release);
      out.setLong(out.getField("id"), row.getLong(id)).emit();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 15})
  void queryIsSkippableIfItsSealPrecedesItInTheReplay(int queryDelaySeconds) {
    restartWithDelayedQueries(Duration.ofSeconds(queryDelaySeconds));
    assertQueryIsSkippable();
  }

  @Test
  void queryIsSkippableAfterALongOutageOfItsLog() {
    restartWithDelayedQueries(Duration.ofSeconds(3));
    List<SimulatedNode> ingestNodes =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.INGEST))
            .limit(2)
            .toList();
    ingestNodes.forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(60));
    ingestNodes.forEach(SimulatedNode::restart);

    assertQueryIsSkippable();
  }

  @Test
  void queryIsSkippableAfterALongPartitionFromItsLog() {
    restartWithDelayedQueries(Duration.ofSeconds(60));

    assertQueryIsSkippable();
  }

  /** The frontier of the committed output includes the query, so the old jar must leave it out. */
  @Test
  void correctedJarAnswersTheQueryAfterALongPartitionFromItsLog() {
    restartWithDelayedQueries(Duration.ofSeconds(60));
    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.runFor(Duration.ofSeconds(30));

    replacePipeline(Placement.NONE, PoisonJars.CORRECTED_RELEASE);

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id")).containsExactlyInAnyOrder(1L, 2L, 3L, POISON_ID);
    assertThat(readColumn("errors", "code")).isEmpty();
  }

  private void assertQueryIsSkippable() {
    simulation.getNetwork().setFilter((_, _, _) -> true);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(getAlarms()).hasSize(3).allMatch(alarm -> alarm.contains("skip-record"));

    skipRecord();

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id")).containsExactlyInAnyOrder(1L, 2L, 3L);
    assertThat(readColumn("errors", "code")).containsExactly("POISON_RECORD");
  }

  /** One replica gets the queries after their seal, so the merged stop points include them. */
  @Test
  void eachSkipTakesOneQueryIfReplicasApplyItsSealInDifferentOrders() {
    pipelineTemplate = QUERY_PIPELINE;
    startProducer(Placement.NONE, 1);
    Producer queries = await(client.openProducer(ProducerOptions.of("queries", "0")));
    await(producer.seal(HOUR));
    simulation.runFor(Duration.ofSeconds(10));
    getWorkers().getFirst().crash();
    getWorkers()
        .forEach(
            worker ->
                worker.getDisk().setSyncLatency(Duration.ofMillis(400), Duration.ofMillis(401)));
    getWorkers().getLast().crash();
    await(queries.send(List.of(HOUR, POISON_ID)));
    await(queries.send(List.of(HOUR, POISON_ID)));
    await(queries.send(List.of(HOUR, 1L)));
    simulation.runFor(Duration.ofSeconds(1));
    await(producer.seal(2 * HOUR));
    simulation.runFor(Duration.ofSeconds(20));
    restartWithoutQueries(getWorkers().subList(0, 1));
    simulation.runFor(Duration.ofSeconds(5));
    simulation.getNetwork().setFilter((_, _, _) -> true);
    getWorkers().getLast().restart();

    for (int count = 0; count < 2; count++) {
      simulation.runFor(Duration.ofSeconds(30));
      skipRecord();
    }
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(getAlarms()).isEmpty();
    assertThat(readColumn("subject.out", "id")).containsExactly(1L);
    assertThat(readColumn("errors", "code")).hasSize(2);
  }

  private void restartWithDelayedQueries(Duration delay) {
    pipelineTemplate = QUERY_PIPELINE;
    startProducer(Placement.NONE, 1);
    Producer queries = await(client.openProducer(ProducerOptions.of("queries", "0")));
    await(producer.seal(HOUR));
    await(queries.send(List.of(HOUR, 1L)));
    simulation.runFor(Duration.ofSeconds(10));
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("subject.out")));
    // No further checkpoint can be installed before the restart.
    for (SimulatedNode worker : getWorkers()) {
      worker.getDisk().setSyncLatency(Duration.ofMillis(400), Duration.ofMillis(401));
    }
    await(queries.send(List.of(HOUR, POISON_ID)));
    await(queries.send(List.of(0L, 2L)));
    simulation.runUntil(() -> HourlyTotalsJob.pollBatch(consumer) != null, Duration.ofSeconds(10));
    getWorkers().forEach(SimulatedNode::crash);
    await(producer.seal(2 * HOUR));
    await(queries.send(List.of(0L, 3L)));
    restartWithoutQueries(getWorkers());
    simulation.runFor(delay);
  }

  private void restartWithoutQueries(List<SimulatedNode> workers) {
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof FeedMessages.Poll poll
                    && poll.opens().stream()
                        .anyMatch(open -> open.start().group().equals(QUERY_LOGS))));
    for (SimulatedNode worker : workers) {
      worker.getDisk().setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(2));
      worker.restart();
    }
  }
}
