package io.sealflow.analyzer.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.TestPipelines;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportTest {
  private static final Report PIVARA = TestPipelines.createReport(TestPipelines.PIVARA);

  private static Explanation explainComponent(Report report, String name) {
    return report.explainComponent(report.getAnalysis().getComponent(name));
  }

  @Test
  void textHasSummaryAndALineForEveryComponent() {
    String text = TextReport.render(PIVARA);

    assertThat(text.lines().findFirst().orElseThrow())
        .contains("28 need no coordination, 26 wait for seals, 6 need an order");
    PIVARA
        .getAnalysis()
        .components()
        .forEach(
            (name, component) ->
                assertThat(text).contains("\n  " + name + ": " + component.coordination()));
    assertThat(text).contains("Seal[card_events: merchant_id, hour]");
  }

  @Test
  void reasonNamesTheUpstreamCause() {
    Report report = TestPipelines.createReport(TestPipelines.getCase("union-with-unsealed-input"));

    assertThat(explainComponent(report, "hold").reason())
        .contains("`merge` loses the seal because `manual` has no seal");
  }

  @ParameterizedTest
  @CsvSource({
    "gross_volume_alerts, 0,",
    "fast_holds, 1000, burst_holds",
    "top_merchants_hourly, 3600000, hourly_totals",
    "case_numbers, 3600000, fraud_holds"
  })
  void sinkWaitNamesItsFirstCause(String sink, long millis, String component) {
    assertThat(PIVARA.getWait(sink)).isEqualTo(new Wait(millis, component));
  }

  @ParameterizedTest
  @CsvSource({
    "valid_events, STATELESS",
    "hourly_totals, FREED_BY_SEAL",
    "embargo_notices, FREED_BY_SEAL",
    "card_velocity, UNBOUNDED",
    "linked_merchants, UNBOUNDED"
  })
  void stateBoundFollowsTheSeals(String component, Explanation.StateBound expected) {
    assertThat(explainComponent(PIVARA, component).stateBound()).isEqualTo(expected);
  }

  @Test
  void awaitedSourceIsPerKeyRangeOnlyIfTheGateHasTheKey() {
    assertThat(explainComponent(PIVARA, "hourly_totals").awaitedSources())
        .singleElement()
        .matches(Explanation.AwaitedSource::perKeyRange);
    assertThat(explainComponent(PIVARA, "data_quality").awaitedSources())
        .singleElement()
        .matches(source -> !source.perKeyRange());
  }

  @Test
  void untimedSealWarnsOfIdleProducersAndUnsealedReaders() {
    Explanation explanation =
        explainComponent(
            TestPipelines.createReport(TestPipelines.getCase("paper-ad-campaign-sealed")),
            "report");

    assertThat(explanation.awaitedSources().getFirst().description())
        .contains("even a producer that has no records");
    assertThat(explanation.state()).contains("`cache.misses` can read a closed partition");
  }

  @Test
  void dotHasAnEdgeForEveryInput() {
    long inputCount =
        PIVARA.getAnalysis().pipeline().components().stream()
            .mapToLong(component -> component.getInputs().size())
            .sum();

    assertThat(DotReport.render(PIVARA).lines().filter(line -> line.contains(" -> ")))
        .hasSize((int) inputCount)
        .contains("  \"limit_changes\" -> \"minutes_with_limit\" [style=dashed];");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      a: {type: sequence, input: unsealed, by: [card, hour]} | a: {type: sequence, input: events, by: [card, hour]}   | 0
      a: {type: sequence, input: events, by: [card, hour]}   | a: {type: sequence, input: unsealed, by: [card, hour]} | 2
      a: {type: distinct, input: events, by: [card, hour]}   | a: {type: sequence, input: events, by: [card, hour]}   | 1
      a: {type: sequence, input: events, by: [card]}         | a: {type: sequence, input: events}                     | 1
      a: {type: sequence, input: events, by: [card]}         | a: {type: sequence, input: events, by: [fee]}          | 1
      a: {type: sequence, input: events}                     | a: {type: sequence, input: events, by: [card]}         | 1
      a: {type: sequence, input: events}                     | b: {type: sequence, input: events}                     | 1
      a: {type: sequence, input: events}                     | b: {type: sequence, input: events, by: [hour]}         | 0
      a: {type: distinct, input: events, by: [card, hour]}   | a: {type: distinct, input: events, by: [card]}         | 1
      a: {type: distinct, input: events, by: [card]}         | a: {type: distinct, input: events, by: [merchant]}     | 0
      a: {type: distinct, input: events, by: [card]}         | b: {type: distinct, input: events, by: [card]}         | 1
      """)
  void baselineFailsOnMoreCoordinationOrGrowingState(
      String before, String after, int regressionCount, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("baseline.json"),
            JsonReport.render(new Report(TestPipelines.analyzeComponents(before), Map.of())));

    assertThat(
            Baseline.read(file)
                .findRegressions(new Report(TestPipelines.analyzeComponents(after), Map.of())))
        .hasSize(regressionCount);
  }

  @ParameterizedTest
  @CsvSource({
    "minute, hour, 1",
    "hour, minute, 0",
    "hour, hour, 0",
    "hour, merchant, 1",
    "merchant, merchant, 0",
    "merchant, hour, 0"
  })
  void baselineFailsOnLongerWait(
      String before, String after, int regressionCount, @TempDir Path directory)
      throws IOException {
    Function<String, Report> createReport =
        key ->
            TestPipelines.createReport(
                TestPipelines.parseComponents(
                        "a: {type: sequence, input: %s, by: [%s]}"
                            .formatted(key.equals("merchant") ? "by_merchant" : "events", key))
                    .withValue(List.of("sinks"), List.of("a")));
    Path file =
        Files.writeString(
            directory.resolve("baseline.json"), JsonReport.render(createReport.apply(before)));

    assertThat(Baseline.read(file).findRegressions(createReport.apply(after)))
        .hasSize(regressionCount)
        .allMatch(text -> text.startsWith("the wait of the sink `a`"));
  }
}
