package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.FieldType;
import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.MetadataMessages;
import io.sealflow.protocol.control.ReplacementMessages.BarrierReport;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Directed cases of a replacement; {@code ReplacementSimulationTest} adds random faults. */
class ReplacementTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final long MINUTE = 60_000;
  private static final String PIPELINE =
      """
      pipeline: changing
      sources:
        events:
          fields: {event_time: timestamp, key: int64, amount: int64}
          derived:
            second: window(event_time, '1s')
            minute: window(event_time, '1m')
          seal: [second]
          producers: 1
          session_timeout: never
      components:
        totals: {type: aggregate, input: events, by: [key, minute], compute: {amount: sum(amount)}}
        holds:
          type: threshold
          input: events
          by: [key, minute]
          order_by: [event_time]
          when: sum(amount) >= 100
          select: {amount: sum(amount)}
      sinks: [totals, holds]
      """;
  private static final String ADDED =
      PIPELINE.replace(
          "sinks: [",
          "  added: {type: aggregate, input: events, by: [minute], compute: {amount: sum(amount)}}\nsinks: [added, ");

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(simulation, new ClusterLayout(3, 3, 6).createNodes());
  private final SealflowClient client = connect();
  private final AdminClient admin = client.getAdminClient();
  private final ReplacementClient replacements = new ReplacementClient(client);
  private final Producer producer = deployPipeline();

  @Test
  void openWindowsContinueUnderAnotherThresholdAndShardCount() {
    for (long key = 0; key < 8; key++) {
      send(0, key, 30);
    }
    replace(PIPELINE.replace(">= 100", ">= 50"), 3);
    send(1000, 0, 10);
    send(1000, 1, 25);
    replace(PIPELINE.replace(">= 100", ">= 50"), 2);
    waitFor(producer.seal(MINUTE));

    assertThat(readAmounts(ConsumerOptions.of("totals")))
        .containsExactlyInAnyOrder(40L, 55L, 30L, 30L, 30L, 30L, 30L, 30L);
    assertThat(readAmounts(ConsumerOptions.of("holds"))).containsExactly(55L);
  }

  @Test
  void addedAggregateStartsEmptyAlthoughAnEarlierCheckpointHoldsUnappliedRows() {
    String text =
        PIPELINE
                .substring(0, PIPELINE.indexOf("  holds:"))
                .replace("{amount: sum(amount)}", "{amount_count: count(distinct amount)}")
            + "sinks: [totals]";
    CheckedChange.Overrides overrides =
        new CheckedChange.Overrides(Set.of("totals", "holds"), Set.of());
    waitFor(replacements.replace(check(text, 1, overrides).change(), TIMEOUT));
    send(0, 0, 1);
    simulation.runFor(Duration.ofSeconds(30));
    int nodeId = waitFor(admin.getStatus()).placements().getFirst().nodes().getFirst();
    SimulatedNode absent =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().id() == nodeId)
            .findFirst()
            .orElseThrow();
    absent.crash();
    simulation.runFor(Duration.ofSeconds(5));

    CheckedChange added =
        check(
            text.replace("compute: {", "compute: {amount: sum(amount), "),
            1,
            new CheckedChange.Overrides(Set.of("totals"), Set.of()));
    waitFor(replacements.replace(added.change(), TIMEOUT));
    absent.restart();
    send(0, 0, 2);
    waitFor(producer.seal(MINUTE));

    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(2L);
    assertThat(waitFor(admin.waitUntilReplicated(TIMEOUT)).alarms()).isEmpty();
  }

  @Test
  void thresholdThatNoLongerWaitsEmitsItsInheritedAlertsOnce() {
    String text = PIPELINE.replace("sum(amount) >= 100", "count(*) = 2");
    waitFor(
        replacements.replace(
            check(text, 1, new CheckedChange.Overrides(Set.of("holds"), Set.of())).change(),
            TIMEOUT));
    for (long key : new long[] {1, 1, 2, 3, 3, 3}) {
      send(key * 1000, key, 1);
    }
    waitFor(producer.seal(2000));

    replace(text.replace("select: {amount: sum(amount)}", ""), 3);
    simulation.getNodes().forEach(SimulatedNode::restart);

    assertThat(readRecords(waitFor(client.openConsumer(ConsumerOptions.of("holds")))))
        .extracting(record -> record.get("key"))
        .containsExactlyInAnyOrder(1L, 3L);
  }

  @Test
  void fileOfTheActiveVersionIsIdentical() {
    send(0, 0, 1);
    replace(ADDED, 1);

    assertThat(check(ADDED, 1).isIdentical()).isTrue();
    assertThat(check(ADDED, 2).isIdentical()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSING", "DRAINING"})
  void confluentOutputResumesAtTheTimeoutWithoutControllers(Replacement.Phase phase) {
    String text = PIPELINE.replace("sinks: [", "sinks: [events, ");
    replace(text, 1);
    SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of("events")));
    send(0, 0, 1);
    assertThat(readRecords(consumer)).hasSize(1);
    List<SimulatedNode> controllers =
        simulation.getNodes().stream()
            .filter(node -> node.getSpec().roles().contains(NodeRole.CONTROLLER))
            .toList();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof BarrierReport report
                    && report.shards().stream()
                        .anyMatch(
                            shard ->
                                phase == Replacement.Phase.PAUSING
                                    || shard.state() != BarrierStatus.State.PAUSED)));
    CompletableFuture<PipelineVersion> attempt =
        replacements.replace(check(text, 2).change().withNewVersion(), Duration.ofSeconds(10));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(waitFor(replacements.getStatus()).replacement().phase()).isEqualTo(phase);

    controllers.forEach(SimulatedNode::crash);
    send(0, 0, 2);
    simulation.runFor(Duration.ofSeconds(10));

    assertThat(HourlyTotalsJob.pollBatch(consumer)).isNotNull();
    simulation.getNetwork().setFilter((_, _, _) -> true);
    controllers.forEach(SimulatedNode::restart);
    assertThatThrownBy(() -> waitFor(attempt)).hasMessageContaining("cancelled");
    replace(text, 2);
    assertThat(readAmounts(ConsumerOptions.of("events"))).containsExactly(1L, 2L);
  }

  @Test
  void resizedStageSpreadsEvenlyAndKeepsTheNodesThatHoldItsKeys() {
    List<Integer> firstNodes =
        waitFor(admin.waitUntilReady(TIMEOUT)).placements().getFirst().nodes();
    replace(PIPELINE, 4);

    List<ShardPlacement> placements = waitFor(admin.getStatus()).placements();
    assertThat(placements).hasSize(4);
    assertThat(placements.getFirst().nodes()).isEqualTo(firstNodes);
    assertThat(
            placements.stream()
                .flatMap(placement -> placement.nodes().stream())
                .collect(Collectors.groupingBy(nodeId -> nodeId, Collectors.counting()))
                .values())
        .hasSize(6)
        .containsOnly(2L);
  }

  @Test
  void addedComponentSkipsEveryWindowWithAnEarlierEventAlsoAfterRestarts() {
    send(0, 0, 1);
    send(MINUTE + 5000, 0, 2);
    send(1000, 0, 4);
    simulation.runFor(Duration.ofSeconds(20));
    simulation.getNodes().forEach(SimulatedNode::losePower);
    simulation.getNodes().forEach(SimulatedNode::restart);
    waitFor(admin.waitUntilDrained(TIMEOUT));
    assertThat(check(ADDED, 1).description()).contains("minute = 1970-01-01T00:02:00Z");

    replace(ADDED, 1);
    send(MINUTE, 0, 8);
    replace(ADDED, 2);
    send(MINUTE, 0, 16);
    send(2 * MINUTE, 0, 32);
    waitFor(producer.sealAll());

    assertThat(readAmounts(ConsumerOptions.of("added"))).containsExactly(32L);
    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(5L, 26L, 32L);
  }

  @ParameterizedTest
  @ValueSource(longs = {4_000_000_000_000L, Long.MAX_VALUE / 1000 - 1})
  void futureDatedEventSilencesNoAddedComponent(long futureTime) {
    long now = client.getLoop().getWallClockMillis() / MINUTE * MINUTE;
    send(now, 0, 1);
    send(futureTime, 0, 2);
    waitFor(admin.waitUntilDrained(TIMEOUT));
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(check(PIPELINE, 2).refusals()).isEmpty();
    assertThat(check(ADDED, 1).refusals())
        .singleElement()
        .asString()
        .contains("added: ", "'events' has an event dated", "--accept added");

    CheckedChange accepted =
        check(ADDED, 1, new CheckedChange.Overrides(Set.of("added"), Set.of()));
    assertThat(accepted.refusals()).isEmpty();
    waitFor(replacements.replace(accepted.change(), TIMEOUT));
    send(now, 0, 4);
    send(now + 10 * MINUTE, 0, 8);
    waitFor(producer.seal(now + 11 * MINUTE));

    assertThat(readAmounts(ConsumerOptions.of("added"))).containsExactly(8L);
    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(5L, 8L);
  }

  @Test
  void eventOfTheNextHoursOnlyDelaysAnAddedComponent() {
    long later = client.getLoop().getWallClockMillis() / MINUTE * MINUTE + 600 * MINUTE;
    send(later, 0, 1);
    replace(ADDED, 1);
    send(later, 0, 2);
    send(later + MINUTE, 0, 4);
    waitFor(producer.sealAll());

    assertThat(readAmounts(ConsumerOptions.of("added"))).containsExactly(4L);
  }

  @Test
  void cursorsAndSubscriptionsFinishEarlierVersionsFirstAndThenFreeThem() {
    ConsumerOptions subscribed = ConsumerOptions.of("totals").withSubscription("reader");
    sendMinute(0);
    Cursor cursor;
    try (SinkConsumer consumer = waitFor(client.openConsumer(subscribed))) {
      assertThat(readRecords(consumer)).hasSize(1);
      cursor = Cursor.parse(consumer.getCursor().toString());
      waitFor(consumer.commit(cursor));
    }
    for (int minute = 1; minute <= 3; minute++) {
      sendMinute(minute);
      replace(PIPELINE, 5 - minute);
    }
    sendMinute(4);
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(readAmounts(ConsumerOptions.of("totals").withCursor(cursor)))
        .containsExactly(1L, 2L, 3L, 4L);
    try (SinkConsumer consumer = waitFor(client.openConsumer(subscribed))) {
      assertThat(readRecords(consumer)).hasSize(4);
      waitFor(consumer.commit(consumer.getCursor()));
      assertThatThrownBy(() -> waitFor(consumer.commit(cursor))).hasMessageContaining("move back");
    }
    simulation.runUntil(
        () ->
            client
                .getMetadata()
                .getShardPlacements()
                .equals(client.getMetadata().getActivePlacements()),
        TIMEOUT);
    sendMinute(5);
    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(5L);
    assertThatThrownBy(() -> readAmounts(ConsumerOptions.of("totals").withCursor(cursor)))
        .hasMessageContaining("CURSOR_EXPIRED");
  }

  @Test
  void unreadOutputOfAnEarlierVersionSurvivesTheLossOfEachWorkersDisk() {
    sendMinute(1);
    replace(PIPELINE.replace("sinks: [totals, ", "sinks: ["), 2);
    for (SimulatedNode node : simulation.getNodes()) {
      if (node.getSpec().roles().contains(NodeRole.WORKER)) {
        simulation.runFor(Duration.ofSeconds(15));
        node.getDisk().wipe();
        node.restart();
      }
    }

    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(1L);
  }

  @Test
  void sourceGainsAnOptionalFieldWhileItsProducerContinues() {
    send(0, 0, 1);
    replace(
        PIPELINE
            .replace("key: int64,", "note: {type: string, optional: true}, key: int64,")
            .replace("sinks: [", "sinks: [events, "),
        2);
    send(0, 0, 2);
    Producer successor = waitFor(connect().openProducer(ProducerOptions.of("events", "0")));
    assertThat(successor.getSchema().getNames())
        .containsExactly("event_time", "key", "amount", "note");
    waitFor(successor.send(1, List.of(0L, 0L, 2L)));
    waitFor(successor.send(List.of(0L, 0L, 4L, "text")));
    waitFor(successor.send(List.of(0L, 0L, 8L)));
    waitFor(successor.seal(MINUTE));

    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(15L);
    assertThat(readRecords(waitFor(client.openConsumer(ConsumerOptions.of("events")))))
        .extracting(record -> record.get("amount") + " " + record.get("note"))
        .containsExactlyInAnyOrder("2 null", "4 text", "8 null");
  }

  @Test
  void sourceIsAddedBeforeTheExistingOne() {
    send(0, 0, 1);
    replace(
        PIPELINE
            .replace("sources:\n", "sources:\n  refunds: {fields: {amount: int64}, producers: 1}\n")
            .replace("sinks: [", "sinks: [refunds, "),
        1);
    send(0, 0, 2);
    waitFor(waitFor(client.openProducer(ProducerOptions.of("refunds", "0"))).send(List.of(7L)));
    waitFor(producer.seal(MINUTE));

    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(3L);
    assertThat(readAmounts(ConsumerOptions.of("refunds"))).containsExactly(7L);
    assertThatThrownBy(() -> replace(PIPELINE, 1)).hasMessageContaining("has an open session");
  }

  @Test
  void removedSourceAdmitsNoProducerAndRaisesNoAlarm() {
    replace(
        PIPELINE
            .replace(
                "sources:\n",
                "sources:\n  refunds: {fields: {time: timestamp}, seal: [time], producers: 2, session_timeout: never}\n")
            .replace("sinks: [", "sinks: [refunds, "),
        1);
    SimulatedClient process = simulation.addClient();
    waitFor(
        waitFor(cluster.connect(process).openProducer(ProducerOptions.of("refunds", "0")))
            .send(List.of(7L)));
    process.crash();
    waitFor(admin.removeProducer("refunds", "0"));
    replace(PIPELINE, 1);
    simulation.runFor(Duration.ofSeconds(40));

    assertThatThrownBy(() -> waitFor(client.openProducer(ProducerOptions.of("refunds", "1"))))
        .hasMessageContaining("has been removed");
    assertThat(simulation.getNodes()).allMatch(node -> node.getMetric("sealflow_stalls") == 0);
    assertThat(waitFor(admin.explainSeal("refunds", null, SealMap.CLOSED)).producers()).hasSize(2);
  }

  /**
   * A standby confirms only a record's value, so a writer could add equal ones beyond the barrier.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replicaThatMissesThePauseDuplicatesNoRecord(int replicaIndex) {
    String text =
        PIPELINE.replace(
            "sinks: [",
            "  ones: {type: map, input: events, select: {amount: amount}}\nsinks: [ones, ");
    replace(text, 1);
    ClusterStatus status = waitFor(admin.getStatus());
    List<Stage> stages = status.requireDeployment().topology().stages();
    int nodeId =
        status.placements().stream()
            .filter(placement -> stages.get(placement.stage()).mode().hasWrittenOutputs())
            .findFirst()
            .orElseThrow()
            .nodes()
            .get(replicaIndex);
    SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of("ones")));
    send(0, 0, 1);
    waitFor(admin.waitUntilDrained(TIMEOUT));
    AtomicBoolean hasCompiled = new AtomicBoolean();
    AtomicBoolean hasCheckpoint = new AtomicBoolean();
    simulation
        .getNetwork()
        .setFilter(
            (sender, receiver, message) -> {
              if (message instanceof BarrierReport report) {
                hasCompiled.compareAndSet(false, sender == nodeId && report.isCompiled());
                boolean isCheckpointed =
                    report.shards().stream()
                        .anyMatch(shard -> shard.state() == BarrierStatus.State.CHECKPOINTED);
                hasCheckpoint.compareAndSet(false, isCheckpointed);
                return !isCheckpointed;
              }
              return !(hasCompiled.get()
                  && receiver == nodeId
                  && message instanceof MetadataMessages.MetadataUpdate);
            });

    CompletableFuture<PipelineVersion> attempt =
        replacements.replace(check(text, 2).change().withNewVersion(), TIMEOUT);
    simulation.runUntil(hasCheckpoint::get, TIMEOUT);
    for (int count = 0; count < 20; count++) {
      send(0, 0, 1);
      simulation.runFor(Duration.ofMillis(20));
    }
    simulation.getNetwork().setFilter((_, _, _) -> true);

    waitFor(attempt);
    assertThat(readRecords(consumer)).hasSize(21);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "amount: int64}|amount: int64, code: int64}|is not optional",
        "amount: int64}|amount: {type: int64, min: 0}}|narrower min or max",
        "seal: [second]|seal: [key, second]|its seal changes"
      })
  void sourceChangeThatSavedEventsCouldViolateIsRefused(
      String before, String after, String reason) {
    CheckedChange checked = check(PIPELINE.replace(before, after), 1);

    assertThat(checked.refusals()).anyMatch(refusal -> refusal.contains(reason));
    assertThatThrownBy(() -> waitFor(replacements.replace(checked.change(), TIMEOUT)))
        .hasMessageContaining(reason);
  }

  @Test
  void switchIsCancelledAtItsTimeoutWhileIngestContinues() {
    send(0, 0, 1);
    waitFor(admin.waitUntilDrained(TIMEOUT));
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) ->
                !(message instanceof BarrierReport report && !report.shards().isEmpty()));
    CompletableFuture<PipelineVersion> attempt =
        replacements.replace(check(PIPELINE, 2).change().withNewVersion(), Duration.ofSeconds(5));
    simulation.runFor(Duration.ofSeconds(2));
    send(0, 0, 2);
    waitFor(producer.seal(MINUTE));
    assertThat(attempt).isNotDone();
    assertThatThrownBy(() -> replace(PIPELINE, 3)).hasMessageContaining("still running");

    assertThatThrownBy(() -> waitFor(attempt))
        .hasMessageContainingAll("cancelled", "did not pause", "5000 ms");
    assertThat(readAmounts(ConsumerOptions.of("totals"))).containsExactly(3L);
    assertThat(waitFor(replacements.getStatus()).versions()).hasSize(1);
  }

  @Test
  void pauseWaitsUntilTheShardsHaveWorkedOffTheirBacklog() {
    sendMinute(0);
    simulation.getNetwork().setFilter((_, _, message) -> !(message instanceof FeedMessages.Data));
    send(MINUTE, 0, 1);
    waitFor(producer.seal(2 * MINUTE));
    simulation.runFor(Duration.ofSeconds(1));
    CompletableFuture<PipelineVersion> attempt =
        replacements.replace(check(PIPELINE, 2).change().withNewVersion(), TIMEOUT);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(waitFor(replacements.getStatus()).replacement().phase())
        .isEqualTo(Replacement.Phase.COMPILING);

    simulation.getNetwork().setFilter((_, _, _) -> true);

    assertThat(waitFor(attempt).number()).isEqualTo(2);
  }

  @Test
  void changeThatWasCheckedAgainstAnEarlierVersionIsRefused() {
    CheckedChange outdated = check(ADDED, 1);
    replace(PIPELINE, 2);

    assertThatThrownBy(() -> waitFor(replacements.replace(outdated.change(), TIMEOUT)))
        .hasMessageContaining("checked against version 1");
  }

  private Producer deployPipeline() {
    Bundle bundle = Bundles.create(PIPELINE, Map.of());
    waitFor(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    return waitFor(connect().openProducer(ProducerOptions.of("events", "0").withTimeout(TIMEOUT)));
  }

  private CheckedChange check(String text, int shardCount) {
    return check(text, shardCount, CheckedChange.Overrides.NONE);
  }

  private CheckedChange check(String text, int shardCount, CheckedChange.Overrides overrides) {
    VersionStatus status = waitFor(replacements.getStatus());
    return CheckedChange.check(
        status,
        waitFor(admin.downloadBundle(status.deployment())),
        Bundles.create(text, Map.of(PlannerOptions.SHARDS, String.valueOf(shardCount))),
        overrides);
  }

  private void replace(String text, int shardCount) {
    CheckedChange checked = check(text, shardCount);
    assertThat(checked.refusals()).isEmpty();
    waitFor(replacements.replace(checked.change().withNewVersion(), TIMEOUT));
    waitFor(admin.waitUntilRestored(TIMEOUT));
  }

  private void send(long eventTime, long key, long amount) {
    waitFor(
        producer.sendBatch(
            Batch.of(
                1,
                Column.of(FieldType.TIMESTAMP, new long[] {eventTime}),
                Column.of(FieldType.INT64, new long[] {key}),
                Column.of(FieldType.INT64, new long[] {amount}))));
  }

  /** Sends one event whose amount is {@code minute}, and waits for its total. */
  private void sendMinute(long minute) {
    send(minute * MINUTE, minute, minute);
    waitFor(producer.seal((minute + 1) * MINUTE));
    waitFor(admin.waitUntilDrained(TIMEOUT));
  }

  private List<Object> readAmounts(ConsumerOptions options) {
    try (SinkConsumer consumer = waitFor(client.openConsumer(options))) {
      return readRecords(consumer).stream().map(record -> record.get("amount")).toList();
    }
  }

  private List<Map<String, @Nullable Object>> readRecords(SinkConsumer consumer) {
    List<LogPosition> ends = waitFor(admin.waitUntilDrained(TIMEOUT));
    List<Map<String, @Nullable Object>> records = new ArrayList<>();
    simulation.runUntil(
        () -> {
          SinkBatch batch = HourlyTotalsJob.pollBatch(consumer);
          for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
            records.add(batch.getRecord(row));
          }
          return consumer.hasReached(ends);
        },
        TIMEOUT);
    return records;
  }

  private SealflowClient connect() {
    return cluster.connect(simulation.addClient());
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
