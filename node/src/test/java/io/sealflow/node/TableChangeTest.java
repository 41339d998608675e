package io.sealflow.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.analyzer.TableAnalysis.LastRecord;
import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A table that a replacement builds or keeps has each key's last record, or is refused. */
class TableChangeTest {
  private static final long HOUR = 3_600_000;
  private static final String PIPELINE =
      """
      pipeline: tables
      sources:
        updates:
          fields: {card: int64, time: timestamp, revision: int64}
          derived: {hour: "window(time, '1h')", day: "window(time, '1d')"}
          seal: [time]
          session_timeout: never
        summaries:
          fields: {card: int64, sent: timestamp, revision: int64}
          derived: {time: "window(sent, '1d')"}
          seal: [sent]
      components:
        timeless: {type: map, input: updates, select: {card: card, revision: revision}}
        numbered: {type: sequence, input: updates, by: [card]}
        largest: {type: deduplicate, input: updates, by: [card, hour], order_by: [revision desc]}
        timed: {type: map, input: updates, select: {card: card, revision: revision, %s}}
        exact: {type: map, input: updates, select: {card: card, time: time, revision: revision}}
        daily: {type: map, input: summaries, select: {card: card, time: time, revision: revision}}
        mixed: {type: union, inputs: [exact, daily]}
        paired: {type: join, kind: left, inputs: {left: exact, right: exact}, on: [card], interval: {time: time, from: 0s, to: 0s}}
        hourly: {type: map, input: updates, select: {card: card, time: time, hour: hour, revision: revision}}
        joined: {type: join, kind: left, inputs: {left: hourly, right: exact}, on: [card], interval: {time: time, from: 0s, to: 0s}}
        hours: {type: map, input: joined, select: {card: card, hour: hour, revision: revision}}
        revisions: {type: map, input: paired, select: {card: card, revision: revision}}
      sinks: [updates, %s]
      """;
  private static final String WEEKLY_PIPELINE =
      """
      pipeline: weeks
      sources:
        updates:
          fields: {card: int64, time: timestamp, revision: int64}
          derived: {hour: "window(time, '1h')", day: "window(time, '1d', '%s')"}
          seal: [time]
          session_timeout: never
      components:
        days: {type: aggregate, input: updates, by: [card, day], compute: {total: sum(revision)}}
        weekly: {type: aggregate, input: days, by: [card], rolling: {time: day, size: 7d}, compute: {revision: sum(total)}}
        largest: {type: deduplicate, input: updates, by: [card, hour], order_by: [revision desc]}
      sinks: [{stream: weekly, key: [card]}, %s]
      """;
  private static final String SORTED_JOIN_PIPELINE =
      """
      pipeline: sorted
      sources:
        updates:
          fields: {card: int64, time: timestamp, revision: int64}
          derived: {hour: "window(time, '1h')", id: 1000 - revision}
          seal: [time]
          session_timeout: never
        blocks:
          fields: {card: int64, time: timestamp, revision: int64}
          derived: {hour: "window(time, '1h')", id: 1000 - revision}
          seal: [time]
      components:
        negative: {type: filter, input: %s, where: revision < 0}
        joined: {type: join, kind: %s, inputs: {left: updates, right: negative}, on: [card, hour], order_by: [id]}
        hours: {type: map, input: joined, select: {card: card, hour: hour, revision: revision}}
      sinks: [blocks, {stream: hours, key: [card]}]
      """;
  private static final long WEEK_START_MILLIS = 12 * HOUR;
  private static final String SAME_TIME = "time: time";

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(simulation, ClusterLayout.DEFAULT.createNodes());
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();
  private final ReplacementClient replacements = new ReplacementClient(client);
  private int shardCount = 2;
  private Producer producer;

  @ParameterizedTest
  @CsvSource({
    "V5, timeless, 2, false, true",
    "V5, timeless, 1, true,  false",
    "V5, numbered, 2, true,  false",
    "V5, largest,  2, true,  false",
    "V5, timed,    2, true,  false",
    "V4, timeless, 2, false, true",
    "V4, numbered, 2, false, false",
    "V4, largest,  1, false, true",
    "V4, timed,    2, true,  false",
    "V4, hours,    2, false, true",
    "V5, hours,    2, true,  false"
  })
  void builtTableHasTheLastRevisionsUnlessItIsRefused(
      RuleVersion rules, String sink, int shards, boolean hasFurtherVersion, boolean isRefused) {
    shardCount = shards;
    deployPipeline(createBundle(rules, SAME_TIME, sink));
    for (long revision = 1; revision <= 3; revision++) {
      for (long card = 0; card < 10; card++) {
        sendUpdate(card, revision * HOUR, revision);
      }
    }
    waitFor(producer.seal(4 * HOUR));
    if (hasFurtherVersion) {
      replacePipeline(createBundle(rules, SAME_TIME + ", note: 1", sink));
    }

    Bundle keyed = createBundle(RuleVersion.CURRENT, SAME_TIME, declareKey(sink));
    if (isRefused) {
      assertThat(checkChange(keyed).refusals()).singleElement().asString().contains("superseded");
      assertThat(checkChange(keyed, sink).refusals()).isEmpty();
    } else {
      replacePipeline(keyed);
      for (long card = 0; card < 10; card++) {
        assertThat(lookUpRevision(sink, card)).isEqualTo(3L);
      }
    }
  }

  @Test
  void logsOfAReshardingCountAsSeveral() {
    shardCount = 1;
    deployPipeline(createBundle(RuleVersion.CURRENT, SAME_TIME, "timeless"));
    shardCount = 2;
    replacePipeline(createBundle(RuleVersion.CURRENT, SAME_TIME, "timeless"));

    assertThat(
            checkChange(createBundle(RuleVersion.CURRENT, SAME_TIME, declareKey("timeless")))
                .refusals())
        .singleElement()
        .asString()
        .contains("superseded");
  }

  @ParameterizedTest
  @CsvSource({"numbered, false", "timed, false", "numbered, true"})
  void tableOfASinkThatMissedEventsIsRefused(String sink, boolean isAddedFirst) {
    deployPipeline(createBundle(RuleVersion.CURRENT, SAME_TIME, "timeless"));
    Bundle keyed = createBundle(RuleVersion.CURRENT, SAME_TIME, "timeless, " + declareKey(sink));
    assertThat(checkChange(keyed).refusals()).isEmpty();
    sendUpdate(7, HOUR, 1);
    waitFor(producer.seal(2 * HOUR));
    simulation.runFor(Duration.ofSeconds(2));
    if (isAddedFirst) {
      replacePipeline(createBundle(RuleVersion.CURRENT, SAME_TIME, "timeless, " + sink));
    }

    assertThat(checkChange(keyed).refusals())
        .singleElement()
        .asString()
        .contains("before the sink was added", "--accept " + sink);
    assertThat(checkChange(keyed, sink).refusals()).isEmpty();
  }

  /** Card 1 gets a later event after the switch, and card 2 one of an earlier day. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          V5 | true  | time: time, day: day      | day: day
          V5 | true  | time: time                | day: day
          V5 | true  | day: day                  | time: time
          V5 | true  | time: time                | as_of: time
          V5 | true  | expiry: time + 2592000000 | time: time
          V5 | true  | time: time                | expiry: time + 2592000000
          V5 | false | time: time                | day: day
          V5 | false | time: time                | as_of: time
          V4 | true  | time: time, day: day      | day: day
          V4 | true  | time: time                | day: day
          """)
  void rowsOfAnotherTimeFieldAreComparedByTheActiveOne(
      RuleVersion rules, boolean hasKey, String firstTimes, String nextTimes) {
    deployPipeline(createBundle(rules, firstTimes, hasKey ? declareKey("timed") : "timed"));
    sendUpdate(1, 33 * HOUR, 1);
    sendUpdate(2, 33 * HOUR, 1);
    replacePipeline(createBundle(RuleVersion.CURRENT, nextTimes, declareKey("timed")));
    sendUpdate(1, 39 * HOUR, 2);
    sendUpdate(2, 15 * HOUR, 2);

    assertThat(List.of(lookUpRevision("timed", 1), lookUpRevision("timed", 2)))
        .containsExactly(2L, 1L);
  }

  @ParameterizedTest
  @CsvSource({
    "largest, false, 2",
    "numbered, false, 1",
    "timed, false, 1",
    "timed, true, 3",
    "paired, false, 2",
    "revisions, false, 1"
  })
  void upgradeReplacesOnlyAPipelineWhoseTableCanBeWrong(
      String sink, boolean hasOtherTime, int expectedVersion) {
    deployWithoutRuleUpgrade(createBundle(RuleVersion.V4, SAME_TIME, declareKey(sink)));
    sendUpdate(1, HOUR, 1);
    if (hasOtherTime) {
      replacePipeline(createBundle(RuleVersion.V4, "day: day", declareKey(sink)));
    }
    sendUpdate(1, 2 * HOUR, 2);
    runRuleUpgrade();
    sendUpdate(1, 3 * HOUR, 3);
    waitFor(producer.seal(4 * HOUR));

    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(expectedVersion);
    assertThat(lookUpRevision(sink, 1)).isEqualTo(3L);
  }

  /** All revisions have one hour, and the last one is not the greatest. */
  @ParameterizedTest
  @CsvSource({"V4, 2", "V5, 1"})
  void logOrderBreaksTiesOfTheSealedTime(RuleVersion rules, int expectedVersion) {
    deployWithoutRuleUpgrade(createBundle(rules, SAME_TIME, declareKey("hours")));
    sendUpdate(1, HOUR + 1000, 100);
    sendUpdate(1, HOUR + 2000, 30);
    waitFor(producer.seal(HOUR + 3000));
    assertThat(lookUpRevision("hours", 1)).isEqualTo(30L);

    runRuleUpgrade();
    assertThat(lookUpRevision("hours", 1)).isEqualTo(30L);
    sendUpdate(1, HOUR + 4000, 20);
    sendUpdate(1, HOUR + 5000, 10);
    waitFor(producer.seal(2 * HOUR));

    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(expectedVersion);
    assertThat(lookUpRevision("hours", 1)).isEqualTo(10L);
  }

  /**
   * The reads of a join with {@code blocks} can be reordered; those with {@code updates} cannot.
   */
  @ParameterizedTest
  @CsvSource({
    "V4, left,   updates",
    "V5, left,   updates",
    "V4, latest, updates",
    "V5, latest, updates",
    "V4, left,   blocks"
  })
  void joinThatIsSortedByAnIdKeepsItsLastRecord(RuleVersion rules, String kind, String source) {
    String text = SORTED_JOIN_PIPELINE.formatted(source, kind);
    deployWithoutRuleUpgrade(
        Bundles.create(
            new PipelineFiles("pipeline.yaml", text, Map.of(), rules), List.of(), Map.of()));
    waitFor(waitFor(client.openProducer(ProducerOptions.of("blocks", "0"))).seal(2 * HOUR));
    runRuleUpgrade();
    sendUpdate(1, HOUR + 1000, 100);
    sendUpdate(1, HOUR + 2000, 30);
    waitFor(producer.seal(2 * HOUR));

    assertThat(waitFor(admin.getStatus()).pipelineVersion())
        .isEqualTo(rules == RuleVersion.V4 ? 2 : 1);
    assertThat(lookUpRevision("hours", 1)).isEqualTo(30L);
  }

  /** The sink {@code largest} makes the controllers switch the rules. */
  @ParameterizedTest
  @CsvSource({
    "Asia/Shanghai, updates, 1",
    "America/Sao_Paulo, '{stream: largest, key: [card]}', 2"
  })
  void pastClockChangesDoNotStopADeployedDuration(String zone, String sink, int expectedVersion) {
    deployWithoutRuleUpgrade(createWeeklyBundle(RuleVersion.V4, zone, sink, null));
    sendUpdate(1, WEEK_START_MILLIS, 100);
    runRuleUpgrade();
    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(expectedVersion);
    sendUpdate(1, WEEK_START_MILLIS + 24 * HOUR, 100);
    waitFor(producer.seal(WEEK_START_MILLIS + 48 * HOUR));
    assertThat(lookUpRevision("weekly", 1)).isEqualTo(200L);

    Bundle running = waitFor(admin.downloadBundle(waitFor(replacements.getStatus()).deployment()));
    replacePipeline(createWeeklyBundle(RuleVersion.CURRENT, zone, sink + ", days", running));
    sendUpdate(1, WEEK_START_MILLIS + 72 * HOUR, 100);
    waitFor(producer.seal(WEEK_START_MILLIS + 96 * HOUR));
    assertThat(lookUpRevision("weekly", 1)).isEqualTo(300L);
    assertThatThrownBy(() -> createWeeklyBundle(RuleVersion.CURRENT, zone, sink, null))
        .hasMessageContaining("UNEVEN_WINDOW");
  }

  /** The sink {@code largest} makes the controllers switch the rules. */
  @Test
  void deployedTableNeedsNoSequencerAfterTheSwitch() {
    String sinks = declareKey("revisions") + ", " + declareKey("largest");
    deployWithoutRuleUpgrade(createBundle(RuleVersion.V4, SAME_TIME, sinks));
    sendUpdate(1, HOUR, 2);
    runRuleUpgrade();
    sendUpdate(1, 2 * HOUR, 1);
    waitFor(producer.seal(3 * HOUR));

    var status = waitFor(replacements.getStatus());
    Bundle running = waitFor(admin.downloadBundle(status.deployment()));
    assertThat(status.getVersions().getActive().number()).isEqualTo(2);
    assertThat(lookUpRevision("revisions", 1)).isEqualTo(1L);
    assertThat(hasSequencedTable(running)).isFalse();

    String text = PIPELINE.formatted(SAME_TIME, sinks + ", timed");
    Set<String> names = Bundles.findExemptions(running);
    Bundle edited =
        Bundles.create(
            new PipelineFiles("pipeline.yaml", text, Map.of(), RuleVersion.CURRENT, names),
            List.of(),
            Map.of());
    assertThat(hasSequencedTable(checkChange(edited).change().bundle())).isFalse();
    assertThat(hasSequencedTable(createBundle(RuleVersion.CURRENT, SAME_TIME, sinks))).isTrue();
  }

  private static boolean hasSequencedTable(Bundle bundle) {
    return Bundles.analyze(bundle).tables().stream()
        .anyMatch(table -> table.lastRecord() == LastRecord.ORDER);
  }

  @Test
  void recurringClockChangesRefuseADeployedDuration() {
    Bundle running = createWeeklyBundle(RuleVersion.V4, "Europe/London", "updates", null);

    assertThatThrownBy(() -> Bundles.planBundle(running, RuleVersion.CURRENT))
        .hasMessageContaining("UNEVEN_WINDOW");
  }

  private static Bundle createWeeklyBundle(
      RuleVersion rules, String zone, String sinks, @Nullable Bundle running) {
    Set<String> names = running == null ? Set.of() : Bundles.findExemptions(running);
    String text = WEEKLY_PIPELINE.formatted(zone, sinks);
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", text, Map.of(), rules, names), List.of(), Map.of());
  }

  private void deployWithoutRuleUpgrade(Bundle bundle) {
    cluster.setAutomaticRuleUpgrade(false);
    simulation.getNodes().forEach(SimulatedNode::restart);
    deployPipeline(bundle);
  }

  private void runRuleUpgrade() {
    cluster.setAutomaticRuleUpgrade(true);
    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
  }

  @Test
  void exactTimesOfAUnionWithAWindowStayExact() {
    deployPipeline(createBundle(RuleVersion.V4, SAME_TIME, declareKey("mixed")));
    sendUpdate(1, 15 * HOUR, 1);
    replacePipeline(createBundle(RuleVersion.CURRENT, SAME_TIME, declareKey("mixed")));
    sendUpdate(1, 9 * HOUR, 2);

    assertThat(lookUpRevision("mixed", 1)).isEqualTo(1L);
  }

  private static String declareKey(String sink) {
    return "{stream: " + sink + ", key: [card]}";
  }

  private Bundle createBundle(RuleVersion rules, String times, String sinks) {
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", PIPELINE.formatted(times, sinks), Map.of(), rules),
        List.of(),
        Map.of("shards", "" + shardCount));
  }

  private void deployPipeline(Bundle bundle) {
    waitFor(admin.waitUntilReady(Duration.ofMinutes(1)));
    waitFor(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    producer = waitFor(client.openProducer(ProducerOptions.of("updates", "0")));
  }

  private CheckedChange checkChange(Bundle bundle, String... acceptedNames) {
    var status = waitFor(replacements.getStatus());
    return CheckedChange.check(
        status,
        waitFor(admin.downloadBundle(status.deployment())),
        bundle,
        new CheckedChange.Overrides(Set.of(acceptedNames), Set.of()));
  }

  private void replacePipeline(Bundle bundle) {
    CheckedChange checked = checkChange(bundle);
    assertThat(checked.refusals()).isEmpty();
    waitFor(replacements.replace(checked.change(), ReplacementClient.DEFAULT_TIMEOUT));
  }

  private void sendUpdate(long card, long timeMillis, long revision) {
    waitFor(producer.send(List.of(card, timeMillis, revision)));
  }

  private @Nullable Object lookUpRevision(String sink, long card) {
    waitFor(admin.waitUntilDrained(Duration.ofMinutes(1)));
    simulation.runFor(Duration.ofSeconds(1));
    var table = waitFor(client.openTable(sink)).withWait(Duration.ofSeconds(30));
    return requireNonNull(waitFor(table.lookUpKey(card)).getRecord()).get("revision");
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, Duration.ofMinutes(2));
  }
}
