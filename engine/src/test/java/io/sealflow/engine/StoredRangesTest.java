package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.protocol.topology.Bundle;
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
    return Bundles.create(
        PipelineFixture.getText(COMPONENTS.formatted(minAmount, discount) + suffix), Map.of());
  }
}
