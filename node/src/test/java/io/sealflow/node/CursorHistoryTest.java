package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.control.SubscriptionRequests;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.Checksums;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor is accepted only by a cluster that has the records that precede it. */
class CursorHistoryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final String PIPELINE =
      """
      pipeline: history
      sources:
        events:
          fields: {event_time: timestamp, amount: int64}
          derived: {second: "window(event_time, '1s')"}
          seal: [second]
          producers: 1
          session_timeout: never
      components:
        totals: {type: aggregate, input: events, by: [second], compute: {amount: sum(amount)}}
      sinks: [events, totals]
      """;

  /** The layout of a cursor of release c5113af. */
  private record LegacyCursor(
      int version, long sinkId, long[] offsets, int[] rowCounts, long checksum) {}

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster = AssembledCluster.startCompact(simulation);

  @BeforeEach
  void deployPipeline() {
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    waitFor(
        connect()
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    produce(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "totals"})
  void cursorFromAfterABackupIsRefusedBeforeAndAfterTheLogsGrowPastIt(String sink) {
    Cursor earlier = readToEnd(sink, null, 1, 2);
    simulation.getNodes().forEach(SimulatedNode::crash);
    Runnable restore = cluster.takeBackup();
    simulation.getNodes().forEach(SimulatedNode::restart);
    produce(2, 3, 4);
    Cursor lost = readToEnd(sink, earlier, 3, 4);

    restore.run();

    assertRefused(sink, lost);
    produce(2, 5, 4, 6, 7);
    assertRefused(sink, lost);
    readToEnd(sink, earlier, 5, 4, 6, 7);
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "totals"})
  void cursorFromAfterACopyOfRunningNodesIsRefused(String sink) {
    Runnable restore = cluster.takeBackup();
    produce(2, 3);
    Cursor lost = readToEnd(sink, null, 1, 2, 3);

    restore.run();
    produce(2, 5, 6, 7);

    assertRefused(sink, lost);
  }

  @Test
  void divergenceWithinOneMetadataVersionIsFoundByTheRecords() {
    SimulatedClient process = simulation.addClient();
    Producer producer =
        waitFor(cluster.connect(process).openProducer(ProducerOptions.of("events", "0")));
    SinkConsumer consumer = waitFor(connect().openConsumer(ConsumerOptions.of("events")));
    simulation.runFor(Duration.ofSeconds(30));
    Runnable restore = cluster.takeBackup();
    waitFor(producer.sendBatch(createEvent(2, 3)));
    assertThat(readAmounts(consumer, 3)).containsExactly(1L, 2L, 3L);
    process.crash();

    restore.run();

    assertThatThrownBy(() -> openConsumer("events", consumer.getCursor()))
        .hasMessageContaining("ends before the cursor");
    produce(2, 5, 6);
    assertRefused("events", consumer.getCursor());
  }

  @Test
  void connectedConsumerFailsAfterARestore() {
    Runnable restore = cluster.takeBackup();
    produce(2, 3, 4);
    SinkConsumer consumer = waitFor(connect().openConsumer(ConsumerOptions.of("totals")));
    readAmounts(consumer, 4);

    restore.run();

    assertThatThrownBy(() -> readAmounts(consumer, 1))
        .hasMessageContainingAll("INVALID_CURSOR", "restore");
  }

  @Test
  void commitOfACursorFromAfterABackupIsRefusedAndDeletesNothing() {
    ConsumerOptions options = ConsumerOptions.of("totals").withSubscription("billing");
    SinkConsumer consumer = waitFor(connect().openConsumer(options));
    Runnable restore = cluster.takeBackup();
    produce(2, 3, 4);
    readAmounts(consumer, 4);
    Cursor abandoned = consumer.getCursor();

    restore.run();

    assertThatThrownBy(() -> waitFor(consumer.commit(abandoned))).hasMessageContaining("restore");
    produce(2, 5, 6);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(readAmounts(waitFor(connect().openConsumer(options)), 4))
        .containsExactly(1L, 2L, 5L, 6L);
  }

  @Test
  void connectedConsumerThatCannotAskTheLeaderSkipsNothing() throws InterruptedException {
    Runnable restore = cluster.takeBackup();
    produce(2, 3, 4);
    SimulatedClient process = simulation.addClient();
    SinkConsumer consumer =
        waitFor(cluster.connect(process).openConsumer(ConsumerOptions.of("totals")));
    readAmounts(consumer, 4);
    dropControllerCalls(process);
    restore.run();
    produce(2, 30, 40, 50, 60);
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(consumer.poll(Duration.ZERO)).isNull();

    simulation.getNetwork().setFilter((_, _, _) -> true);
    assertThatThrownBy(() -> readAmounts(consumer, 1))
        .hasMessageContainingAll("INVALID_CURSOR", "restore");
  }

  /** The restored controllers give a new writer the segment number that the old one still uses. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void producerFromAfterABackupCannotWriteIntoItsSuccessorsSegment(boolean isOldEventFirst) {
    simulation.runFor(Duration.ofSeconds(30));
    Runnable restore = cluster.takeBackup();
    SimulatedClient process = simulation.addClient();
    ProducerOptions options = ProducerOptions.of("events", "0");
    Producer old = waitFor(cluster.connect(process).openProducer(options));
    dropControllerCalls(process);
    restore.run();
    simulation.runFor(Duration.ofSeconds(3));
    Producer successor = waitFor(connect().openProducer(options));
    if (!isOldEventFirst) {
      waitFor(successor.sendBatch(createEvent(2, 3)));
    }
    CompletableFuture<?> oldEvent = old.sendBatch(createEvent(2, 100));
    simulation.runFor(Duration.ofSeconds(2));
    if (isOldEventFirst) {
      waitFor(successor.sendBatch(createEvent(2, 3)));
    }
    waitFor(successor.seal(3000));
    simulation.getNetwork().setFilter((_, _, _) -> true);

    readToEnd("totals", null, 1, 2, 3);
    assertThatThrownBy(() -> waitFor(oldEvent)).hasMessageContaining("a successor has opened");
  }

  @Test
  void restoreThatLosesTheEventsOfARunningProducerIsReported() {
    Producer producer = waitFor(connect().openProducer(ProducerOptions.of("events", "0")));
    Runnable restore = cluster.takeBackup();
    waitFor(producer.sendBatch(createEvent(2, 3)));
    restore.run();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(waitFor(connect().getAdminClient().getBlockedLogs()).logs())
        .singleElement()
        .satisfies(blocked -> assertThat(blocked.reason()).contains("data loss"));
  }

  @Test
  void refusedCursorCreatesNoSubscription() {
    ConsumerOptions options = ConsumerOptions.of("totals").withSubscription("audit");
    Cursor foreign = readToEnd("events", null, 1, 2);
    SinkConsumer reader = waitFor(connect().openConsumer(options.withSubscription("billing")));
    Cursor expired = reader.getCursor();
    readAmounts(reader, 2);
    waitFor(reader.commit(reader.getCursor()));
    simulation.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(() -> waitFor(connect().openConsumer(options.withCursor(foreign))))
        .hasMessageContaining("INVALID_CURSOR");
    assertThatThrownBy(() -> waitFor(connect().openConsumer(options.withCursor(expired))))
        .hasMessageContaining("CURSOR_EXPIRED");

    var query = new SubscriptionRequests.GetSubscription("totals", "audit", false);
    SealflowClient client = connect();
    CompletableFuture<Object> stored = new CompletableFuture<>();
    client
        .getLoop()
        .execute(
            () ->
                client
                    .getControllerClient()
                    .call(query, TIMEOUT, stored::complete, stored::completeExceptionally));
    assertThatThrownBy(() -> waitFor(stored)).hasMessageContaining("has no subscription");
  }

  @Test
  void cursorOfAnotherClusterIsRefused() {
    CursorHistoryTest other = new CursorHistoryTest();
    other.simulation.getNodes().forEach(SimulatedNode::restart);
    other.deployPipeline();

    assertRefused("totals", other.readToEnd("totals", null, 1, 2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"events", "totals"})
  void cursorSurvivesRestartsOfAllNodes(String sink) {
    Cursor cursor = readToEnd(sink, null, 1, 2);
    for (int second = 2; second < 5; second++) {
      simulation.getNodes().forEach(SimulatedNode::losePower);
      simulation.getNodes().forEach(SimulatedNode::restart);
      produce(second, 10L * second);
      cursor = readToEnd(sink, cursor, 10L * second);
    }
  }

  @Test
  void releasedCursorContinuesOnlyInAHistoryInWhichItIsAccepted() {
    long sinkId =
        UUID.nameUUIDFromBytes("/totals".getBytes(StandardCharsets.UTF_8))
            .getLeastSignificantBits();
    RecordCodec<LegacyCursor> codec = RecordCodec.of(LegacyCursor.class);
    long[] offsets = {1};
    int[] rowCounts = {0};
    long checksum =
        Integer.toUnsignedLong(
            Checksums.computeCrc32c(
                codec.encode(new LegacyCursor(1, sinkId, offsets, rowCounts, 0))));
    byte[] bytes = codec.encode(new LegacyCursor(1, sinkId, offsets, rowCounts, checksum));

    Cursor released = Cursor.parse(Base64.getUrlEncoder().encodeToString(bytes));
    SinkConsumer subscriber =
        waitFor(connect().openConsumer(ConsumerOptions.of("totals").withSubscription("billing")));

    assertThatThrownBy(() -> openConsumer("totals", released))
        .hasMessageContainingAll("INVALID_CURSOR", "cluster accept-cursors");
    assertThatThrownBy(() -> waitFor(subscriber.commit(released)))
        .hasMessageContaining("cluster accept-cursors");

    simulation.getNodes().forEach(SimulatedNode::crash);
    Runnable restore = cluster.takeBackup();
    simulation.getNodes().forEach(SimulatedNode::restart);
    waitFor(connect().getAdminClient().acceptLegacyCursors());
    simulation.getNodes().forEach(SimulatedNode::restart);
    readToEnd("totals", released, 2);

    restore.run();
    assertRefused("totals", released);
  }

  /**
   * Sends and seals one event in each second from {@code firstSecond}, and waits for its output.
   */
  private void produce(long firstSecond, long... amounts) {
    SimulatedClient process = simulation.addClient();
    SealflowClient client = cluster.connect(process);
    Producer producer = waitFor(client.openProducer(ProducerOptions.of("events", "0")));
    long second = firstSecond;
    for (long amount : amounts) {
      waitFor(producer.sendBatch(createEvent(second++, amount)));
      waitFor(producer.seal(1000 * second));
      waitFor(client.getAdminClient().waitUntilDrained(TIMEOUT));
    }
    process.crash();
  }

  private static Batch createEvent(long second, long amount) {
    return Batch.of(
        1,
        Column.of(FieldType.TIMESTAMP, new long[] {1000 * second}),
        Column.of(FieldType.INT64, new long[] {amount}));
  }

  private Cursor readToEnd(String sink, @Nullable Cursor start, long... expectedAmounts) {
    try (SinkConsumer consumer = openConsumer(sink, start)) {
      assertThat(readAmounts(consumer, expectedAmounts.length))
          .isEqualTo(Arrays.stream(expectedAmounts).boxed().toList());
      return Cursor.parse(consumer.getCursor().toString());
    }
  }

  private List<Long> readAmounts(SinkConsumer consumer, int count) {
    List<Long> amounts = new ArrayList<>();
    simulation.runUntil(
        () -> {
          SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
          for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
            amounts.add(batch.getColumn("amount").values()[row]);
          }
          return amounts.size() >= count;
        },
        TIMEOUT);
    return amounts;
  }

  /** Every node has all roles, so a cut would also stop the appends and the feeds. */
  private void dropControllerCalls(SimulatedClient process) {
    simulation
        .getNetwork()
        .setFilter(
            (sender, _, message) -> sender != process.getAddress() || !(message instanceof Call));
  }

  private void assertRefused(String sink, Cursor cursor) {
    assertThatThrownBy(() -> openConsumer(sink, cursor))
        .hasMessageContainingAll("INVALID_CURSOR", "restore");
  }

  private SinkConsumer openConsumer(String sink, @Nullable Cursor cursor) {
    return waitFor(connect().openConsumer(ConsumerOptions.of(sink).withCursor(cursor)));
  }

  private SealflowClient connect() {
    return cluster.connect(simulation.addClient());
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
