package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Coordination;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.planner.change.RuleCorrections;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.topology.Bundle;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Thresholds placed {@code none} behind rows that were stored under other value ranges. */
class StoredRangesTest {
  private static final String COMPONENTS =
      """
      components:
        amounts: {type: map, input: events, add: {amount: 'greatest(value, %d)'}}
        unique: {type: deduplicate, input: amounts, by: [time, hour]}
        fees: {type: map, input: unique, add: {fee: amount - %d}}
      """;
  private static final String THRESHOLD =
      """
        alerts: {type: threshold, input: fees, by: [key, hour], when: sum(fee) >= 100, force_order: %s}
      sinks: [fees, alerts]
      """;
  private static final String WITHOUT_THRESHOLD = "sinks: [fees]\n";
  private static final String ORDERED = THRESHOLD.formatted(true);
  private static final String UNORDERED = THRESHOLD.formatted(false);
  private static final String WAITING_RATINGS =
      """
      components:
        unique: {type: deduplicate, input: local, by: [key], order_by: [time]}
        rated: {type: map, input: unique, add: {points: 'greatest(value, %d)'}}
      """;
  private static final String JOIN =
      "  joined: {type: join, kind: latest, inputs: {left: local, right: ratings}, on: [key]}\n"
          + "  ratings: {type: map, input: rated, select: {time: time, key: key, points: points}}\n";

  @Test
  void waitingRecordCanJoinARowOfTheNewRange() {
    String text =
        """
        components:
          rated: {type: map, input: local, add: {points: 'greatest(value, %d)'}}
          scored: {type: map, input: joined, add: {score: 'greatest(points, %d)'}}
          alerts: {type: threshold, input: scored, by: [key, day], when: sum(score) >= 100}
        %ssinks: [alerts]
        """;
    Bundle next = createBundle(text.formatted(-1000, 0, JOIN));

    assertRefused(analyzeChange(createBundle(text.formatted(0, -1000, JOIN)), next));
    applyChange(createBundle(text.formatted(0, 1, JOIN)), next);
  }

  @Test
  void newJoinStoresTheResultsOfAnEarlierMap() {
    Bundle first = createBundle(WAITING_RATINGS.formatted(-1000) + "sinks: [rated]\n");
    String joined = WAITING_RATINGS.formatted(0) + JOIN;
    Bundle second = createBundle(joined + "sinks: [rated, joined]\n");
    Bundle running = applyChange(first, second, "joined");

    assertRefused(analyzeChange(running, createBundle(joined + formatThreshold("joined"))));
    assertThat(StoredPlans.read(applyChange(running, second)).catalog().getHistory())
        .isEqualTo(StoredPlans.read(running).catalog().getHistory());
  }

  @Test
  void newThresholdIgnoresTheWindowsOfWaitingRecords() {
    Bundle first = createBundle(WAITING_RATINGS.formatted(-1000) + "sinks: [rated]\n");
    Bundle running =
        applyChange(first, createBundle(WAITING_RATINGS.formatted(0) + formatThreshold("rated")));

    applyChange(running, createBundle(WAITING_RATINGS.formatted(1) + formatThreshold("rated")));
  }

  @Test
  void storedAggregateCountsOnlyWhereItsValueDecidesTheDirection() {
    String text =
        """
        components:
          rated: {type: map, input: unsealed, add: {points: 'least(greatest(value, %d), 1000)'}}
          alerts: {type: threshold, input: rated, by: [key], when: %s >= 100, force_order: %s}
        sinks: [alerts]
        """;
    String product = "sum(points) * count(*)";
    Bundle first = createBundle(text.formatted(-1000, product, false));
    Bundle ordered = applyChange(first, createBundle(text.formatted(0, product, true)));
    Bundle unordered = createBundle(text.formatted(0, product, false));

    assertRefused(analyzeChange(first, unordered));
    assertRefused(analyzeChange(ordered, unordered));
    assertThat(
            ChangeAnalyzer.analyze(
                    new ChangeAnalyzer.Running(first, Map.of(), Map.of()),
                    unordered,
                    Set.of(),
                    Set.of("alerts"))
                .getRefusals())
        .isEmpty();
    applyChange(
        createBundle(text.formatted(-1000, "sum(points)", false)),
        createBundle(text.formatted(0, "sum(points)", false)));
  }

  @Test
  void newJoinStoresTheValuesOfAnEarlierTable() {
    String text =
        """
        components:
          unique: {type: deduplicate, input: local, by: [key], order_by: [time]}
          rated: {type: lookup, input: unique, table: points.csv, on: [key], fields: {key: int64, points: {type: int64, min: %d}}}
        """;
    String joined = text.formatted(0) + JOIN;
    Bundle second = createLookupBundle(joined + "sinks: [rated, joined]\n", 5);
    Bundle third = createLookupBundle(joined + formatThreshold("joined"), 5);
    String first = text.formatted(-5) + "sinks: [rated]\n";

    assertRefused(
        analyzeChange(applyChange(createLookupBundle(first, -5), second, "joined"), third));
    applyChange(applyChange(createLookupBundle(first, 4), second, "joined"), third);
  }

  @Test
  void stateThatAnEarlierReleaseHasReplacedMayHoldAnyValue() {
    Bundle released = Bundles.planBundle(createBundle(50, 50, WITHOUT_THRESHOLD), RuleVersion.V2);
    Bundle upgraded =
        analyzeReplacedVersion(released, createBundle(50, 50, WITHOUT_THRESHOLD)).bundle();
    Bundle next = createBundle(50, 50, UNORDERED);

    assertRefused(analyzeReplacedVersion(released, next));
    assertRefused(analyzeReplacedVersion(upgraded, next));
    applyChange(released, next);
  }

  @Test
  void thresholdOfAnEarlierReleaseKeepsItsOrderUntilItIsAccepted() {
    String text = COMPONENTS.formatted(50, 10) + UNORDERED;
    Bundle running = Bundles.planBundle(createBundle(text), RuleVersion.V2);
    for (String next :
        List.of(text, text.replace(">= 100", "> 200"), text.replace("{fee:", "{copy: key, fee:"))) {
      ChangeReport report = analyzeReplacedVersion(running, createBundle(next));
      assertThat(report.getRefusals()).isEmpty();
      running = report.bundle();
      assertOrdered(report);
    }

    assertOrdered(analyzeReplacedVersion(running, createBundle(50, 50, UNORDERED)));
    Bundle accepted = applyChange(running, createBundle(text), "alerts");
    assertThat(getCoordination(applyChange(accepted, createBundle(text))))
        .isEqualTo(Coordination.NONE);
  }

  @Test
  void upgradeOrdersAnUnorderedThresholdThatAnEarlierReleaseHasReplaced() {
    Bundle released = Bundles.planBundle(createBundle(50, 50, UNORDERED), RuleVersion.V2);
    assertRefused(analyzeChange(createBundle(10, 50, ORDERED), createBundle(50, 50, UNORDERED)));

    ChangeReport upgrade = analyzeReplacedVersion(released, createBundle(50, 50, UNORDERED));

    assertOrdered(upgrade);
    assertThat(getCoordination(applyChange(released, createBundle(50, 50, UNORDERED))))
        .isEqualTo(Coordination.NONE);
  }

  @Test
  void upgradeOrdersAThresholdThatThePreviousUpgradeLeftUnordered() {
    Bundle current = createBundle(50, 50, UNORDERED);
    Bundle released = Bundles.planBundle(current, RuleVersion.V2);
    var running =
        new ChangeAnalyzer.Running(
            released, Map.of(), Map.of(), List.of(), List.of(), List.of(), true, Set.of());
    Bundle previous =
        ChangeAnalyzer.analyze(
                running, Bundles.planBundle(current, RuleVersion.V3), Set.of("alerts"), Set.of())
            .bundle();

    assertThat(RuleCorrections.findCorrectedNames(previous, StoredPlans.read(current), true))
        .contains("alerts");
    assertOrdered(analyzeReplacedVersion(previous, current));
  }

  @Test
  void thresholdOfAnEarlierReleaseIsOrderedWithAnotherOperandThatCanFail() {
    Bundle released = Bundles.planBundle(createBundle(50, 10, UNORDERED), RuleVersion.V2);

    assertOrdered(
        analyzeReplacedVersion(
            released,
            createBundle(50, 10, UNORDERED.replace(">= 100", ">= 100 OR 900 / fee > 9"))));
  }

  @Test
  void acceptanceDoesNotCoverAnotherAggregate() {
    Bundle running =
        applyChange(createBundle(10, 10, UNORDERED), createBundle(60, 50, UNORDERED), "alerts");

    assertRefused(
        ChangeAnalyzer.analyze(
            new ChangeAnalyzer.Running(running, Map.of(), Map.of()),
            createBundle(60, 50, UNORDERED.replace("sum(fee)", "sum(fee - 10)")),
            Set.of(),
            Set.of("alerts")));
  }

  @Test
  void newThresholdIsRefusedAfterAnEarlierEdit() {
    Bundle edited = createBundle(50, 50, WITHOUT_THRESHOLD);
    Bundle running = applyChange(createBundle(0, 50, WITHOUT_THRESHOLD), edited);
    Bundle repeated = applyChange(running, edited);

    assertRefused(analyzeChange(repeated, createBundle(50, 50, UNORDERED)));
    assertThat(analyzeChange(repeated, createBundle(50, 50, ORDERED)).getRefusals()).isEmpty();
    assertThat(StoredPlans.read(repeated).catalog().getHistory())
        .isEqualTo(StoredPlans.read(running).catalog().getHistory());
  }

  @Test
  void resetDoesNotAcceptTheRowsUpstream() {
    assertRefused(
        ChangeAnalyzer.analyze(
            new ChangeAnalyzer.Running(createBundle(0, 50, ORDERED), Map.of(), Map.of()),
            createBundle(50, 50, UNORDERED),
            Set.of(),
            Set.of("alerts")));
  }

  @Test
  void keptThresholdNeedsOneAcceptanceForEditsOnBothSidesOfTheStoredRows() {
    Bundle running = createBundle(10, 10, UNORDERED);
    Bundle next = createBundle(50, 50, UNORDERED);

    assertRefused(analyzeChange(running, next));
    assertThat(analyzeChange(applyChange(running, next, "alerts"), next).getRefusals()).isEmpty();
  }

  @Test
  void thresholdThatIsMonotoneForTheEarlierRangesIsNotRefused() {
    Bundle running = createBundle(50, 50, WITHOUT_THRESHOLD);

    assertThat(analyzeChange(running, createBundle(60, 50, UNORDERED)).getRefusals()).isEmpty();
  }

  private static void assertOrdered(ChangeReport report) {
    assertThat(report.getRefusals()).isEmpty();
    assertThat(report.getStarts()).containsEntry("alerts", ComponentStart.RESTORED);
    assertThat(getCoordination(report.bundle())).isEqualTo(Coordination.ORDER);
    assertThat(StoredPlans.read(report.bundle()).topology().stages())
        .anyMatch(stage -> stage.components().contains("alerts") && stage.mode().isOrdered());
  }

  private static Coordination getCoordination(Bundle bundle) {
    return Bundles.analyze(bundle).getComponent("alerts").coordination();
  }

  private static void assertRefused(ChangeReport report) {
    assertThat(report.getRefusals())
        .singleElement()
        .asString()
        .startsWith("alerts: ")
        .contains("monotone", "force_order");
  }

  private static Bundle applyChange(Bundle running, Bundle next, String... acceptedNames) {
    ChangeReport report = analyzeChange(running, next, acceptedNames);
    assertThat(report.getRefusals()).isEmpty();
    return report.bundle();
  }

  private static ChangeReport analyzeChange(Bundle running, Bundle next, String... acceptedNames) {
    return ChangeAnalyzer.analyze(
        new ChangeAnalyzer.Running(running, Map.of(), Map.of()),
        next,
        Set.of(acceptedNames),
        Set.of());
  }

  private static Bundle createBundle(int minAmount, int discount, String suffix) {
    return createBundle(COMPONENTS.formatted(minAmount, discount) + suffix);
  }

  private static Bundle createBundle(String componentsAndSinks) {
    return Bundles.create(PipelineFixture.getText(componentsAndSinks), Map.of());
  }

  private static Bundle createLookupBundle(String componentsAndSinks, int points) {
    byte[] table = ("key,points\n1," + points + "\n").getBytes(StandardCharsets.UTF_8);
    return Bundles.create(
        new PipelineFiles(
            "pipeline.yaml",
            PipelineFixture.getText(componentsAndSinks),
            Map.of("points.csv", table)),
        List.of(),
        Map.of());
  }

  private static String formatThreshold(String input) {
    return "  alerts: {type: threshold, input: %s, by: [key, day], when: sum(points) >= 100}\nsinks: [rated, alerts]\n"
        .formatted(input);
  }

  private static ChangeReport analyzeReplacedVersion(Bundle running, Bundle next) {
    return ChangeAnalyzer.analyze(
        new ChangeAnalyzer.Running(
            running, Map.of(), Map.of(), List.of(), List.of(), List.of(), true, Set.of()),
        next,
        Set.of(),
        Set.of());
  }
}
