package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Adds aggregates behind timers that have fired before the switch. */
class RoundedTimerWindowsTest {
  private static final long MINUTE = 60_000;
  private static final String KEPT =
      """
      components:
        reminders:
          type: custom
          class: %s
          inputs: {in: events}
          outputs: {out: {key: int64, hour: timestamp}}
          order_by: [%s]
          release: prefix
          paths: [{from: in, to: out, label: OW, gate: [key], preserves: [key, hour]}]
        kept: {type: aggregate, input: reminders.out, by: [hour], compute: {n: count(*)}}
      """;
  private static final String ADDED =
      """
        added: {type: aggregate, input: reminders.out, by: [hour], compute: {n: count(*)}}
        downstream: {type: aggregate, input: added, by: [hour], compute: {row_count: count(*)}}
      sinks: [kept, added, downstream]
      """;

  @ParameterizedTest
  @CsvSource({"hour, 120, 3, 5", "hour, 150, 3, 5", "time, 120, 2, 4"})
  void newAggregateStartsAfterTheOutputOfFiredTimers(
      String orderField, long sealedMinutes, long firstHour, long lastHour) throws IOException {
    String kept = KEPT.formatted(TimerTest.Reminders.class.getName(), orderField);
    PipelineFixture test = new PipelineFixture(kept + "sinks: [kept]\n");
    // One timer per minute, from 00:01 to 04:30.
    test.append("events", 0, 1, 270);
    test.pipeline.seal("events", SealMap.ofAllKeys(sealedMinutes * MINUTE));
    test.pipeline.drain();

    ChangeReport report =
        test.analyzeChange(
            Bundles.create(PipelineFixture.getText(kept + ADDED), Map.of("shards", "2")));
    assertThat(report.getRefusals()).isEmpty();
    Map<String, Long> lastEventTimes = Map.of("events", sealedMinutes * MINUTE - 1);
    test.pipeline =
        test.pipeline.replace(
            new PipelineCompiler().compile(report.bundle()).startAfter(lastEventTimes),
            report.getHandoverStarts());
    test.pipeline.finish();

    assertThat(test.drainAndRead("added")).isSubsetOf(test.drainAndRead("kept"));
    assertThat(test.drainAndRead("downstream"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.rangeClosed(firstHour, lastHour)
                .mapToObj(hour -> createRow(hour * HOUR, 1))
                .toList());
  }
}
