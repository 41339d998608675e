package io.sealflow.planner.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.operators.EarlierDefinition;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replacement does not silently drop a definition that a waiting record may need. */
class RecordVersionPlannerTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {time: timestamp, key: int64, value: int64, card: int64}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
      components:
        holds: {type: threshold, input: events, by: [key, hour], when: sum(value) >= 100}
        outbreaks: {type: threshold, input: holds, by: [hour], when: count(distinct key) >= 5}
        unique: {type: deduplicate, input: events, by: [key, hour]}
        fees: {type: map, input: unique, add: {fee: value * 2}}
        totals: {type: aggregate, input: fees, by: [hour], compute: {total: sum(fee)}}
      sinks: [outbreaks, totals]
      """;

  @Test
  void editOfAConditionThatIsMonotoneForAllValuesKeepsTheEarlierDefinitions() {
    String second = PIPELINE.replace(">= 100", ">= 1000");

    ChangeReport report = analyzeVersions(PIPELINE, second, second.replace(">= 5", "> 5"));

    assertThat(report.getRefusals()).isEmpty();
    assertThat(report.graph().getRecordVersions().getEarlierDefinitions("holds")).hasSize(1);
  }

  @Test
  void editDownstreamThatDropsAnEarlierConditionIsRefused() {
    String first =
        PIPELINE
            .replace("count(distinct key)", "sum(key)")
            .replace("key: int64", "key: {type: int64, min: 0}");
    String second = first.replace(">= 100", ">= 1000");

    assertThat(analyzeVersions(first, second, second.replace(">= 5", "> 5")).getRefusals())
        .singleElement()
        .asString()
        .contains("holds: ", "order of arrival");
  }

  @Test
  void removalOfAFieldOfAnEarlierConditionIsRefused() {
    String first = PIPELINE.replace(">= 100", ">= 100 OR card = 7");

    assertThat(
            analyzeVersions(first, PIPELINE, PIPELINE.replace(", card: int64", "")).getRefusals())
        .singleElement()
        .asString()
        .contains("holds: ", "cannot be evaluated");
  }

  @Test
  void laterRowsLackTheFieldOfARemovedCondition() {
    String first = PIPELINE.replace(">= 100", ">= 100 OR card = 7");

    assertThat(analyzeVersions(first, PIPELINE, first).getRefusals())
        .first()
        .asString()
        .contains("holds: ", "lack the field 'card'");
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 0", "2, 3, 1", "3, 3, 1"})
  void renamedMapContinuesTheEarlierDefinitions(
      int secondRate, int thirdRate, int definitionCount) {
    String second = PIPELINE.replace("* 2", "* " + secondRate);
    String third = PIPELINE.replace("* 2", "* " + thirdRate).replace("fees", "charges");

    ChangeReport report = analyzeVersions(PIPELINE, second, third);

    assertThat(report.getRefusals()).isEmpty();
    assertThat(report.graph().getRecordVersions().getEarlierDefinitions("charges"))
        .hasSize(definitionCount);
    assertThat(describeDefinition(report, "charges", 0))
        .isEqualTo(describeDefinition(analyzeVersions(PIPELINE, PIPELINE, PIPELINE), "fees", 0));
  }

  private static Object describeDefinition(ChangeReport report, String name, long version) {
    var component = Objects.requireNonNull(report.graph().findProducer(name));
    var definition = report.graph().getRecordVersions().getDefinitions(component).getValue(version);
    return Definitions.describeSyntax(EarlierDefinition.of(0, definition).results());
  }

  private static ChangeReport analyzeVersions(String first, String second, String third) {
    ChangeReport report = analyzeChange(Bundles.create(first, Map.of()), second);
    assertThat(report.getRefusals()).isEmpty();
    return analyzeChange(report.bundle(), third);
  }

  private static ChangeReport analyzeChange(Bundle running, String text) {
    return ChangeAnalyzer.analyze(
        new ChangeAnalyzer.Running(running, Map.of(), Map.of()),
        Bundles.create(text, Map.of()),
        Set.of(),
        Set.of());
  }
}
