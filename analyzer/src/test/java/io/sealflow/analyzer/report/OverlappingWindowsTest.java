package io.sealflow.analyzer.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.model.load.PipelineLoader;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverlappingWindowsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "window(time, '1d') | window(time, '1d', 'America/New_York') | false",
        "window(time, '1h') | window(time, '1d', 'Asia/Kolkata') | false",
        "window(time, '1d') | window(time + 3600000, '1d') | false",
        "window(time, '2h') | window(time, '3h') | false",
        "window(time, '1d') | window(time, '7d') | true",
        "window(time, '1h') | window(time + 3600000, '1d') | true",
        "window(time, '1h') | window(time, '1d', 'America/New_York') | true",
        "window(time, '1d', 'Europe/Paris') | window(time, '7d', 'Europe/Paris') | true"
      })
  void windowDeterminesOnlyWindowsThatContainIt(String inner, String outer, boolean isNested) {
    String text =
        """
        pipeline: periods
        sources:
          payments:
            fields: {key: int64, amount: int64, time: timestamp}
            derived: {slot: "%s", period: "%s"}
            seal: [time]
        components:
          totals: {type: aggregate, input: payments, by: [key, slot, period], compute: {total: sum(amount)}}
          earliest: {type: deduplicate, input: totals, by: [key, slot]}
          requests: {type: map, input: payments, select: {key: key, slot: slot}}
          newest: {type: join, kind: latest, inputs: {left: requests, right: totals}, on: [key]}
        sinks: [earliest, newest]
        """
            .formatted(inner, outer);

    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));

    assertThat(analysis.getComponent("earliest").orderBy().getFirst().field())
        .isEqualTo(isNested ? "slot" : "period");
    assertThat(
            analysis.diagnostics().stream().noneMatch(each -> each.code().equals("AMBIGUOUS_TIME")))
        .isEqualTo(isNested);
  }
}
