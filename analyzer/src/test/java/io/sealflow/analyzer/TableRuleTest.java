package io.sealflow.analyzer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.analyzer.TableAnalysis.LastRecord;
import io.sealflow.analyzer.report.JsonReport;
import io.sealflow.analyzer.report.Report;
import io.sealflow.analyzer.report.TextReport;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.model.load.PipelineLoader;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableRuleTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: &fields {event_time: timestamp, merchant: int64, card: int64, amount: int64}
          derived: &derived {hour: "window(event_time, '1h')"}
          seal: [merchant, event_time]
        unsealed: {fields: *fields, derived: *derived}
      components:
        totals: {type: aggregate, input: events, by: [merchant, card, hour], compute: {total: sum(amount)}}
        renamed: {type: map, input: totals, select: {shop: merchant, card: card, total: total}}
        computed: {type: map, input: totals, select: {shop: merchant + 1, card: card, hour: hour}}
        both: {type: union, inputs: [totals, totals]}
        hours: {type: aggregate, input: events, by: [hour], compute: {total: sum(amount)}}
        numbers: {type: sequence, input: unsealed}
        first_cards: {type: deduplicate, input: numbers, by: [card]}
        cards: {type: distinct, input: unsealed, by: [merchant, card]}
        reads: {type: join, kind: anti, inputs: {left: unsealed, right: events}, on: [merchant, hour]}
      sinks: [{stream: %s, key: %s}]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          totals      | [merchant, card] | LOG_ORDER   | hour
          totals      | [merchant]       | SEALED_TIME | hour
          renamed     | [card, shop]     | LOG_ORDER   |
          renamed     | [shop]           | ORDER       |
          computed    | [card, shop]     | SEALED_TIME | hour
          both        | [merchant, card] | SEALED_TIME | hour
          hours       | [hour]           | LOG_ORDER   | hour
          hours       | [total]          | SEALED_TIME | hour
          events      | [card]           | SEALED_TIME | event_time
          unsealed    | [card]           | ORDER       |
          numbers     | [card]           | LOG_ORDER   |
          first_cards | [merchant]       | LOG_ORDER   |
          cards       | [merchant, card] | ORDER       |
          reads       | [merchant, hour] | ORDER       |
          """)
  void choosesTheRuleThatTheCheckerAccepts(
      String sink, String key, LastRecord expected, @Nullable String timeField) {
    Analysis analysis = analyzeTable(sink, key);
    TableAnalysis table = analysis.tables().getFirst();
    assertThat(table.lastRecord()).isEqualTo(expected);
    assertThat(table.timeField()).isEqualTo(timeField);
    for (LastRecord other : EnumSet.complementOf(EnumSet.of(expected))) {
      Analysis changed =
          new Analysis(
              analysis.pipeline(),
              analysis.components(),
              analysis.streams(),
              analysis.cycles(),
              List.of(new TableAnalysis(sink, table.key(), other, timeField, null)),
              analysis.diagnostics());
      assertThatThrownBy(() -> PlanChecker.checkPlan(changed))
          .hasMessageContaining("the table of '" + sink + "'");
    }
  }

  @Test
  void reportsTheRule() {
    Report report = new Report(analyzeTable("totals", "[merchant]"), Map.of());
    assertThat(TextReport.render(report))
        .contains("totals: none. The last record per", "by the sealed time `hour`");
    assertThat(JsonReport.render(report)).contains("\"last_record\" : \"sealed_time\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [merchnt]    | merchnt
          []           | is empty
          [card, card] | twice
          {card: 1}    | must be a list
          """)
  void refusesAnInvalidKey(String key, String expectedMessage) {
    assertThatThrownBy(() -> analyzeTable("totals", key))
        .isInstanceOf(InvalidPipelineException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Analysis analyzeTable(String sink, String key) {
    return Analyzer.analyze(PipelineLoader.loadText(PIPELINE.formatted(sink, key)));
  }
}
