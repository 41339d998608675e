package io.sealflow.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.MissedRecords;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor expires if a record after it is deleted, but not if only step markers are. */
class QuietCursorTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration EXPIRY_DELAY = Duration.ofSeconds(60);
  private static final String PIPELINE =
      """
      pipeline: quiet
      sources:
        events:
          fields: {event_time: timestamp, amount: int64}
          derived: {second: "window(event_time, '1s')"}
          seal: [second]
          producers: 1
          session_timeout: never
      components:
        results: {input: events, %s}
        sizes: {type: aggregate, input: results, by: [second], compute: {row_count: count(*)}}
      sinks: [{stream: results, retention: 30s}, sizes]
      """;

  enum Output {
    COMPUTED("type: aggregate, by: [amount, second], compute: {event_count: count(*)}"),
    WRITTEN("type: distinct, by: [amount, second]");

    final String component;

    Output(String component) {
      this.component = component;
    }
  }

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);

  @ParameterizedTest
  @EnumSource
  void cursorAfterTheLastRecordOutlivesTheRetentionAndARestart(Output output) {
    deployPipeline(output);
    sealSecond(0, 1L);
    Cursor cursor = readAmounts(null, 1L);
    sealSecond(1);
    simulation.runFor(Duration.ofSeconds(10));
    simulation.getNodes().forEach(SimulatedNode::restart);
    sealSecond(2);
    simulation.runFor(EXPIRY_DELAY);

    readAmounts(cursor);
    sealSecond(3, 2L);

    readAmounts(readAmounts(cursor, 2L));
  }

  @ParameterizedTest
  @EnumSource
  void cursorContinuesAtARetainedRecordAfterDeletedMarkers(Output output) {
    deployPipeline(output);
    sealSecond(0, 1L);
    Cursor cursor = readAmounts(null, 1L);
    sealSecond(1);
    simulation.runFor(Duration.ofSeconds(20));
    sealSecond(2, 2L);
    simulation.runFor(Duration.ofSeconds(20));

    readAmounts(cursor, 2L);
  }

  @ParameterizedTest
  @EnumSource
  void cursorBeforeADeletedRecordExpires(Output output) {
    deployPipeline(output);
    sealSecond(0, 1L);
    Cursor cursor = readAmounts(null, 1L);
    sealSecond(1, 2L);
    sealSecond(2);
    simulation.runFor(EXPIRY_DELAY);

    assertThatThrownBy(() -> readAmounts(cursor)).hasMessageContaining("no longer holds");
  }

  @ParameterizedTest
  @EnumSource
  void cursorOutlivesTheLastMarkersOfAReplacedVersion(Output output) {
    deployPipeline(output);
    sealSecond(0, 1L);
    Cursor earlierCursor = readAmounts(null, 1L);
    sealSecond(1, 2L);
    Cursor cursor = readAmounts(earlierCursor, 2L);
    long nextSecond = replaceWhileSealing(output, 2);
    simulation.runFor(EXPIRY_DELAY);
    sealSecond(nextSecond, 3L);

    readAmounts(cursor, 3L);
    assertThatThrownBy(() -> readAmounts(earlierCursor)).hasMessageContaining("no longer holds");
  }

  @ParameterizedTest
  @EnumSource
  void newReaderLearnsOfDeletedRecordsButNotOfDeletedMarkers(Output output) {
    deployPipeline(output);
    sealSecond(0);
    simulation.runFor(EXPIRY_DELAY);
    ConsumerOptions options = ConsumerOptions.of("results");
    assertThat(findMissedRecords(options)).isNull();

    sealSecond(1, 1L);
    Instant deletedRecordTime = getTime();
    Cursor cursor = readAmounts(null, 1L);
    assertThat(findMissedRecords(options)).isNull();
    simulation.runFor(Duration.ofSeconds(25));
    Instant retainedRecordTime = getTime();
    sealSecond(2, 2L);
    simulation.runFor(Duration.ofSeconds(20));

    readAmounts(null, 2L);
    assertThat(findMissedRecords(options.withCursor(cursor))).isNull();
    for (ConsumerOptions each : List.of(options, options.withSubscription("late"))) {
      assertThat(requireNonNull(findMissedRecords(each)).emittedBefore())
          .isBetween(deletedRecordTime, retainedRecordTime);
    }
  }

  /** Each node is fast in one run, so one run has a fast leader. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void fastClockDoesNotPostdateDeletedRecords(int nodeId) {
    simulation.getNode(nodeId).setClockSkew(Duration.ofDays(365));
    deployPipeline(Output.COMPUTED);
    sealSecond(0, 1L);

    simulation.runFor(EXPIRY_DELAY);

    assertThat(requireNonNull(findMissedRecords(ConsumerOptions.of("results"))).emittedBefore())
        .isBefore(getTime());
  }

  @Test
  void laterSubscriptionLearnsOfDeletedRecordsUntilItCommits() {
    deployPipeline(Output.COMPUTED);
    sealSecond(0, 1L);
    ConsumerOptions options = ConsumerOptions.of("sizes");
    readAndCommit(options.withSubscription("first"));
    simulation.runFor(Duration.ofSeconds(10));
    simulation.getNodes().forEach(SimulatedNode::restart);

    assertThat(findMissedRecords(options.withSubscription("first"))).isNull();
    assertThat(findMissedRecords(options.withSubscription("second"))).isNotNull();
    assertThat(findMissedRecords(options.withSubscription("second"))).isNotNull();
    readAndCommit(options.withSubscription("second"));
    assertThat(findMissedRecords(options.withSubscription("second"))).isNull();
  }

  private Instant getTime() {
    return Instant.ofEpochMilli(simulation.addClient().getLoop().getWallClockMillis());
  }

  private @Nullable MissedRecords findMissedRecords(ConsumerOptions options) {
    try (SinkConsumer consumer = waitFor(connect().openConsumer(options))) {
      return consumer.getMissedRecords();
    }
  }

  private void readAndCommit(ConsumerOptions options) {
    try (SinkConsumer consumer = waitFor(connect().openConsumer(options))) {
      simulation.runUntil(
          () -> HourlyTotalsJob.pollBatch(consumer) == null && consumer.hasCaughtUp(), TIMEOUT);
      waitFor(consumer.commit(consumer.getCursor()));
    }
  }

  /** Returns the first second that is still open. */
  private long replaceWhileSealing(Output output, long firstSecond) {
    SealflowClient client = connect();
    ReplacementClient replacements = new ReplacementClient(client);
    var status = waitFor(replacements.getStatus());
    CheckedChange checked =
        CheckedChange.check(
            status,
            waitFor(client.getAdminClient().downloadBundle(status.deployment())),
            Bundles.create(
                PIPELINE.formatted(output.component).replace("sizes]", "sizes, events]"), Map.of()),
            CheckedChange.Overrides.NONE);
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    var replacement = replacements.replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT);
    long second = firstSecond;
    while (!replacement.isDone()) {
      waitFor(producer.seal(1000 * ++second));
      simulation.runFor(Duration.ofMillis(20));
    }
    waitFor(replacement);
    return second;
  }

  private void deployPipeline(Output output) {
    Bundle bundle = Bundles.create(PIPELINE.formatted(output.component), Map.of());
    waitFor(
        connect()
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  private void sealSecond(long second, Long... amounts) {
    SealflowClient client = connect();
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    for (long amount : amounts) {
      waitFor(
          producer.sendBatch(
              Batch.of(
                  1,
                  Column.of(FieldType.TIMESTAMP, new long[] {1000 * second}),
                  Column.of(FieldType.INT64, new long[] {amount}))));
    }
    waitFor(producer.seal(1000 * (second + 1)));
    waitFor(client.getAdminClient().waitUntilDrained(TIMEOUT));
  }

  private Cursor readAmounts(@Nullable Cursor start, Long... expectedAmounts) {
    ConsumerOptions options = ConsumerOptions.of("results").withCursor(start);
    try (SinkConsumer consumer = waitFor(connect().openConsumer(options))) {
      simulation.runFor(Duration.ofSeconds(2));
      List<Long> amounts = new ArrayList<>();
      for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
        amounts.add(batch.getColumn("amount").values()[0]);
      }
      assertThat(amounts).containsExactly(expectedAmounts);
      return Cursor.parse(consumer.getCursor().toString());
    }
  }

  private SealflowClient connect() {
    return cluster.connect(simulation.addClient());
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
