package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Replacement.Phase;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A deployment that was planned by the rules of release c5113af, after a restart of all nodes. */
class RuleUpgradeTest {
  private static final long DAY = 86_400_000;
  private static final String PIPELINE =
      """
      pipeline: upgraded
      sources:
        payments:
          fields: {time: timestamp, amount: int64}
          derived: {day: "window(time, '1d')"}
          seal: [time]
          session_timeout: never
        readings: {fields: {temperature: float64}}
        fees:
          fields: {day: timestamp, amount: int64}
          derived: {time: day}
          seal: [day]
          session_timeout: never
      components:
        entries: {type: union, inputs: [payments, fees]}
        result: %s
      sinks: [result]
      """;
  private static final String TOTALS =
      "{type: aggregate, input: entries, by: [day], compute: {total: sum(amount * 0.5)}}";

  private static final String LATEST_JOIN =
      """
      pipeline: upgraded
      sources:
        payments: {fields: {time: timestamp, key: int64}, seal: [time], session_timeout: never}
        live: {fields: &rate {time: timestamp, key: int64, total: int64}, seal: [time], session_timeout: never}
        history: {fields: *rate, seal: [], session_timeout: never}
        refunds: {fields: {key: int64}, session_timeout: never}
      components:
        rates: {type: union, inputs: [live, history]}
        result: {type: join, kind: latest, inputs: {left: payments, right: rates}, on: [key]}
      sinks: [{stream: result, retention: 30s}, refunds]
      """;

  private final Simulation simulation = new Simulation(1);
  private final AssembledCluster cluster =
      new AssembledCluster(simulation, ClusterLayout.DEFAULT.createNodes());
  private final SealflowClient client = cluster.connect(simulation.addClient());
  private final AdminClient admin = client.getAdminClient();

  @Test
  void deploymentWithWrongResultsSwitchesWithItsState() {
    Producer payments = deployPipeline(TOTALS);
    waitFor(payments.send(List.of(0L, 2L)));
    waitFor(payments.send(List.of(DAY - 2000, 4L)));

    restartNodes();
    sealFirstDay(payments);

    assertThat(readTotals()).containsExactly(3.0);
    assertThat(getProblems()).isEmpty();
  }

  @Test
  void rowThatTheOldRulesLeftBehindDoesNotStopTheNewVersion() {
    Producer payments = deployPipeline(TOTALS);
    waitFor(payments.send(List.of(DAY - 2000, 4L)));
    Producer fees = sealFirstDay(payments);

    restartNodes();
    restartNodes();
    waitFor(payments.sealAll());
    waitFor(fees.sealAll());

    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(2);
    assertThat(readTotals()).containsExactly(2.0);
  }

  @Test
  void producerOfFloatKeysJoinsAfterTheSwitch() {
    deployPipeline("{type: distinct, input: readings, by: [temperature]}");
    simulation.getNodes().forEach(SimulatedNode::restart);

    waitFor(client.openProducer(ProducerOptions.of("readings", "0")));

    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(2);
  }

  @Test
  void firstStepOfAnySourceReleasesTheWindowsOfSealedKeys() {
    Producer payments =
        deployPipeline(
            """
            pipeline: upgraded
            sources:
              payments: {fields: {time: timestamp, key: int64}, seal: [key, time], session_timeout: never}
              outages: {fields: {window_start: timestamp}, seal: [window_start], session_timeout: never}
            components:
              counts: {type: aggregate, input: payments, by: [key], sliding: {time: time, size: 2m, every: 1m}, compute: {total: count(*)}}
              result: {type: join, kind: anti, inputs: {left: counts, right: outages}, on: [window_start]}
            sinks: [result]
            """,
            RuleVersion.V2);
    waitFor(payments.send(List.of(0L, 7L)));
    waitFor(payments.send(List.of(0L, 100L)));
    waitFor(payments.seal(List.of(KeyRange.of(0, 99)), DAY));
    simulation.runFor(Duration.ofSeconds(5));
    restartNodes();

    waitFor(waitFor(client.openProducer(ProducerOptions.of("outages", "0"))).seal(DAY));

    assertThat(readTotals()).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"by: [day]", "by: [amount], sliding: {time: time, size: 2h, every: 1h}"})
  void floatSumOverflowFailsOnlyAfterTheSwitch(String grouping) {
    String component =
        "{type: aggregate, input: payments, %s, compute: {total: sum(ratio)}}".formatted(grouping);
    Producer payments =
        deployPipeline(
            PIPELINE
                .formatted(component)
                .replace(
                    "type: union, inputs: [payments, fees]",
                    "type: filter, input: fees, where: amount > 0")
                .replace(
                    "time: timestamp, amount: int64",
                    "time: timestamp, amount: int64, ratio: float64"),
            RuleVersion.V2);
    for (long time : List.of(0L, 0L, 2 * DAY)) {
      waitFor(payments.send(List.of(time, 1L, 1e308)));
    }
    waitFor(payments.send(List.of(3 * DAY, 1L, 0.5)));
    waitFor(payments.seal(2 * DAY + DAY / 24));
    List<Object> committed = readTotals();
    assertThat(committed).contains(Double.POSITIVE_INFINITY);

    restartNodes();
    waitFor(payments.send(List.of(2 * DAY + DAY / 24, 1L, 1e308)));
    waitFor(payments.sealAll());

    List<Object> totals = readTotals();
    assertThat(totals).startsWith(committed.toArray());
    assertThat(totals.subList(committed.size(), totals.size()))
        .contains(0.5)
        .doesNotContain(Double.POSITIVE_INFINITY);
    assertThat(readColumn("errors", "code")).containsExactly("OVERFLOW");
    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(2);
  }

  @Test
  void thresholdWithAFilteredFloatSumSwitchesWithItsState() {
    String sum = "sum(CAST(amount AS float64)) FILTER (WHERE amount > 0)";
    Producer payments =
        deployPipeline(
            PIPELINE.formatted(
                "{type: threshold, input: payments, by: [day], force_order: true, when: %s > 5, select: {total: %s}}"
                    .formatted(sum, sum)),
            RuleVersion.V2);
    waitFor(payments.send(List.of(0L, 4L)));

    restartNodes();
    waitFor(payments.send(List.of(0L, 3L)));

    assertThat(readTotals()).containsExactly(7.0);
    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(2);
  }

  @Test
  void deploymentWithRightResultsStays() {
    deployPipeline(
        "{type: aggregate, input: payments, by: [day], emit: running, compute: {total: sum(amount)}}");

    restartNodes();

    assertThat(waitFor(admin.getStatus()).pipelineVersion()).isEqualTo(1);
    assertThat(getProblems()).isEmpty();
  }

  @Test
  void statusSaysWhyADeploymentCannotSwitch() {
    deployPipeline(
        "{type: join, kind: latest, inputs: {left: payments, right: renamed}, on: [amount]}\n  renamed: {type: map, input: fees, select: {since: day, amount: amount}}");

    restartNodes();

    assertThat(getProblems())
        .singleElement()
        .asString()
        .contains("OUTDATED_RULES", "AMBIGUOUS_TIME", "[payments, fees]");
  }

  @Test
  void affectedSourceIsHeldUntilTheRulesAreAccepted() {
    deployLatestJoinWithState();
    SinkConsumer earlier = waitFor(client.openConsumer(ConsumerOptions.of("result")));
    restartNodes();
    waitFor(openProducer("payments").send(List.of(20L, 1L)));
    waitFor(openProducer("refunds").send(List.of(7L)));
    restartNodes();
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(readTotals()).isEmpty();
    assertThat(HourlyTotalsJob.pollBatch(earlier)).isNull();
    assertThat(readColumn("refunds", "key")).containsExactly(7L);

    cluster.setAutomaticRuleUpgrade(false);
    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(readTotals()).containsExactly(300L);
    assertThat(HourlyTotalsJob.pollBatch(earlier)).isNotNull();
    assertThat(getProblems()).isEmpty();
  }

  @Test
  void eventsThatArriveBeforeTheReplacementGetTheNewRules() {
    deployLatestJoinWithState();
    restartNodes();
    assertThat(getProblems()).singleElement().asString().contains("--accept result");
    sendPaymentBeforeItsRate(openProducer("payments"));
    restartNodes();

    acceptPresentRules();

    assertThat(readTotals()).containsExactly(400L);
    assertThat(getProblems()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMPILING", "PAUSING", "DRAINING", "CHECKPOINTING"})
  void versionOfAnEarlierReleaseThatIsActivatedAfterTheUpgradeGetsNoNewEvent(Phase phase) {
    deployLatestJoinWithState();
    ReplacementClient replacements = new ReplacementClient(client);
    var _ =
        replacements.replace(
            checkChange(
                createBundle(LATEST_JOIN.replace("refunds]", "refunds, rates]"), RuleVersion.V3)),
            ReplacementClient.DEFAULT_TIMEOUT);
    simulation.runUntil(
        () ->
            cluster.getMetadata().getReplacement() instanceof Replacement running
                && running.phase() == phase,
        Duration.ofSeconds(10));
    simulation.getNodes().forEach(SimulatedNode::restart);

    Producer payments = openProducer("payments");
    simulation.runUntil(
        () -> cluster.getMetadata().getVersions().getActive().number() == 2, Duration.ofMinutes(1));
    sendPaymentBeforeItsRate(payments);

    assertThat(readTotals()).isEmpty();
    acceptPresentRules();
    assertThat(readTotals()).containsExactly(400L);
  }

  @Test
  void sourceCannotBeRemovedWhileItHoldsEvents() {
    deployLatestJoinWithState();
    restartNodes();
    Producer payments = openProducer("payments");
    waitFor(payments.send(List.of(50L, 1L)));
    waitFor(admin.removeProducer("payments", "0"));
    simulation.runFor(Duration.ofSeconds(5));
    Bundle renamed = Bundles.create(LATEST_JOIN.replace("payments", "charges"), Map.of());
    ReplacementClient replacements = new ReplacementClient(client);

    assertThatThrownBy(
            () ->
                waitFor(
                    replacements.replace(checkChange(renamed), ReplacementClient.DEFAULT_TIMEOUT)))
        .hasMessageContaining("'payments' is removed, but holds input");

    acceptPresentRules();
    simulation.runFor(Duration.ofSeconds(15));
    waitFor(replacements.replace(checkChange(renamed), ReplacementClient.DEFAULT_TIMEOUT));
    assertThat(cluster.getMetadata().getVersions().getActive().number()).isEqualTo(3);
  }

  @Test
  void holdCoversTheOpenSessionsOfAManualCluster() {
    deployLatestJoinWithState();
    cluster.setAutomaticRuleUpgrade(false);
    restartNodes();
    Producer payments = openProducer("payments");
    Producer live = openProducer("live");

    restartControllers(true);
    assertThat(getProblems()).singleElement().asString().contains("OUTDATED_RULES");
    waitFor(payments.send(List.of(50L, 1L)));
    simulation.runFor(Duration.ofSeconds(2));
    waitFor(live.send(List.of(40L, 1L, 400L)));
    List.of(payments, live, openProducer("history")).forEach(each -> waitFor(each.sealAll()));

    assertThat(readTotals()).isEmpty();
    acceptPresentRules();
    assertThat(readTotals()).containsExactly(400L);
  }

  @Test
  void restartOfTheControllersAloneReleasesTheHeldEvents() {
    deployLatestJoinWithState();
    restartNodes();
    waitFor(openProducer("payments").send(List.of(50L, 1L)));
    assertThat(readTotals()).isEmpty();

    restartControllers(false);

    assertThat(readTotals()).containsExactly(300L);
  }

  @Test
  void latestJoinWithoutEventsLeavesArrivalOrderByItself() {
    deployBundle(LATEST_JOIN, RuleVersion.V3);
    simulation.getNodes().forEach(SimulatedNode::restart);

    sendPaymentBeforeItsRate(openProducer("payments"));

    assertThat(readTotals()).containsExactly(400L);
  }

  @Test
  void sourceOfFloatKeysAdmitsNoProducerWhileBothZerosCannotBeMerged() {
    deployPipeline(
        "{type: join, kind: latest, inputs: {left: readings, right: readings}, on: [temperature]}");
    waitFor(openProducer("readings").send(List.of(0.0)));
    restartNodes();
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(getProblems())
        .singleElement()
        .asString()
        .contains("-0.0", "--accept result", "admit no producer");
    assertThatThrownBy(() -> openProducer("readings")).hasMessageContaining("OPEN_FAILED");
  }

  private void acceptPresentRules() {
    waitFor(
        new ReplacementClient(client)
            .replace(
                checkChange(Bundles.create(LATEST_JOIN, Map.of())),
                ReplacementClient.DEFAULT_TIMEOUT));
  }

  private ReplacementClient.Change checkChange(Bundle bundle) {
    var status = waitFor(new ReplacementClient(client).getStatus());
    CheckedChange checked =
        CheckedChange.check(
            status,
            waitFor(admin.downloadBundle(status.deployment())),
            bundle,
            new CheckedChange.Overrides(Set.of("result"), Set.of()));
    assertThat(checked.refusals()).isEmpty();
    return checked.change();
  }

  private void restartControllers(boolean isAutomatic) {
    cluster.setAutomaticRuleUpgrade(isAutomatic);
    simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().contains(NodeRole.CONTROLLER))
        .forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(15));
  }

  private void deployLatestJoinWithState() {
    deployBundle(LATEST_JOIN, RuleVersion.V3);
    waitFor(openProducer("live").send(List.of(30L, 1L, 300L)));
    simulation.runFor(Duration.ofSeconds(2));
  }

  private void sendPaymentBeforeItsRate(Producer payments) {
    waitFor(payments.send(List.of(50L, 1L)));
    simulation.runFor(Duration.ofSeconds(2));
    Producer live = openProducer("live");
    waitFor(live.send(List.of(40L, 1L, 400L)));
    List.of(payments, live, openProducer("history")).forEach(each -> waitFor(each.sealAll()));
  }

  private Producer deployPipeline(String component) {
    return deployPipeline(PIPELINE.formatted(component), RuleVersion.V1);
  }

  private Producer deployPipeline(String text, RuleVersion rules) {
    deployBundle(text, rules);
    return openProducer("payments");
  }

  private Producer openProducer(String source) {
    return waitFor(client.openProducer(ProducerOptions.of(source, "0")));
  }

  private void deployBundle(String text, RuleVersion rules) {
    Bundle bundle = createBundle(text, rules);
    waitFor(admin.deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  private static Bundle createBundle(String text, RuleVersion rules) {
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", text, Map.of(), rules), List.of(), Map.of());
  }

  /** The seal of {@code fees} closes the day, but not its last five seconds. */
  private Producer sealFirstDay(Producer payments) {
    Producer fees = waitFor(client.openProducer(ProducerOptions.of("fees", "0")));
    waitFor(payments.seal(DAY));
    waitFor(fees.seal(DAY - 5000));
    simulation.runFor(Duration.ofSeconds(5));
    return fees;
  }

  private void restartNodes() {
    simulation.getNodes().forEach(SimulatedNode::restart);
    simulation.runFor(Duration.ofSeconds(30));
  }

  private List<Problem> getProblems() {
    return waitFor(admin.getProblems(Duration.ofSeconds(10)));
  }

  private List<Object> readTotals() {
    return readColumn("result", "total");
  }

  private List<Object> readColumn(String sink, String field) {
    SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of(sink)));
    simulation.runFor(Duration.ofSeconds(10));
    List<Object> values = new ArrayList<>();
    for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        values.add(batch.getColumn(field).getObject(row));
      }
    }
    return values;
  }

  private <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, Duration.ofMinutes(2));
  }
}
