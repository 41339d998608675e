package io.sealflow.planner.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.load.PipelineFiles;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import java.nio.charset.StandardCharsets;
import java.util.List;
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
  void editDownstreamThatDropsAnEarlierConditionIsRefused() {
    String second = PIPELINE.replace(">= 100", ">= 1000");

    assertThat(analyzeVersions(PIPELINE, second, second.replace(">= 5", "> 5")).getRefusals())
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
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {fee: value * 2, tax: value * 5} | 0
          {fee: value * 3, tax: value * 5} | 0
          {fee: value * 2, tax: value * 6} | 1
          """)
  void constantThatMovesIntoAnExistingMapIsVerified(String fields, int refusalCount) {
    String text = PIPELINE.replace("sum(fee)", "sum(fee + tax)");
    String first =
        text.replace(
            "fees: {type: map, input: unique",
            "taxes: {type: map, input: unique, add: {tax: value * 5}}\n  fees: {type: map, input: taxes");

    assertThat(
            analyzeVersions(first, first, text.replace("{fee: value * 2}", fields)).getRefusals())
        .hasSize(refusalCount)
        .allMatch(refusal -> refusal.startsWith("totals: ") && refusal.contains("'tax'"));
  }

  @ParameterizedTest
  @CsvSource({"2, 2, 0", "2, 3, 1", "3, 3, 1"})
  void expressionThatIsSplitBetweenMapsIsVerified(int secondRate, int thirdRate, int refusalCount) {
    String third =
        PIPELINE.replace(
            "fees: {type: map, input: unique, add: {fee: value * 2",
            "bases: {type: map, input: unique, select: {hour: hour, base: value}}\n  fees: {type: map, input: bases, add: {fee: base * "
                + thirdRate);

    assertThat(
            analyzeVersions(PIPELINE, PIPELINE.replace("* 2", "* " + secondRate), third)
                .getRefusals())
        .hasSize(refusalCount)
        .allMatch(refusal -> refusal.startsWith("totals: ") && refusal.contains("'fee'"));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 1"})
  void renamedLookupIsRefusedWithAnotherTable(int rate, int refusalCount) {
    var running = new ChangeAnalyzer.Running(createLookupBundle("fees", 1), Map.of(), Map.of());

    assertThat(
            ChangeAnalyzer.analyze(running, createLookupBundle("charges", rate), Set.of(), Set.of())
                .getRefusals())
        .hasSize(refusalCount)
        .allMatch(refusal -> refusal.startsWith("fees: records that wait"));
  }

  private static Bundle createLookupBundle(String name, int rate) {
    String text =
        PIPELINE
            .replace(
                "map, input: unique, add: {fee: value * 2}",
                "lookup, input: unique, on: [key], table: rates.csv, fields: {key: int64, fee: int64}")
            .replace("fees", name);
    byte[] table = ("key,fee\n1," + rate + "\n").getBytes(StandardCharsets.UTF_8);
    return Bundles.create(
        new PipelineFiles("pipeline.yaml", text, Map.of("rates.csv", table)), List.of(), Map.of());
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          last: {type: map, input: unique, add: {fee: value + 30}} | last: {type: map, input: unique, add: {fee: value}}; other: {type: map, input: events, add: {fee: value * 5}}
          other: {type: map, input: unique, add: {fee: value * 7}}; fees: {type: map, input: unique, add: {fee: value + 30}}; last: {type: map, input: fees, select: {fee: fee}} | charges: {type: map, input: unique, add: {fee: value * 2 + 30}}; last: {type: map, input: charges, select: {fee: fee}}
          fees: {type: map, input: unique, add: {fee: value * 2 + 30}}; last: {type: map, input: fees, select: {fee: fee}} | fees: {type: map, input: unique, add: {fee: value * 2}}; surcharges: {type: map, input: fees, select: {fee: fee + 30}}; last: {type: map, input: surcharges, select: {fee: fee}}
          fees: {type: map, input: unique, add: {fee: value * 2 + 30}}; last: {type: map, input: fees, select: {fee: fee}} | fees: {type: map, input: unique, add: {fee: value * 2}}; surcharges: {type: map, input: fees, select: {fee: fee + 20 + 10}}; last: {type: map, input: surcharges, select: {fee: fee}}
          positive: {type: filter, input: unique, where: value > 0}; last: {type: map, input: positive, select: {fee: value}} | small: {type: filter, input: unique, where: value > 0 AND value < 50}; last: {type: map, input: small, select: {fee: value}}
          """)
  void unprovenChangeIsRefusedAndKeepsNoEarlierDefinition(String previous, String next) {
    ChangeReport report =
        analyzeChange(Bundles.create(createPipeline(previous), Map.of()), createPipeline(next));

    assertThat(report.getRefusals())
        .singleElement()
        .asString()
        .startsWith("last: records that wait");
    assertThat(report.graph().getRecordVersions().definitions()).isEmpty();
  }

  private static String createPipeline(String components) {
    return PIPELINE.substring(0, PIPELINE.indexOf("fees:"))
        + components.replace("; ", "\n  ")
        + "\nsinks: [outbreaks, last"
        + (components.contains("other:") ? ", other]" : "]");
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
