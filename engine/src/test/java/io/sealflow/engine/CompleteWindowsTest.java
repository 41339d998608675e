package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static io.sealflow.engine.PipelineFixture.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.topology.Bundle;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Runs only the new version of a replacement, on the input after the barrier. */
class CompleteWindowsTest {
  private static final String KEPT =
      """
      components:
        kept: {type: aggregate, input: events, by: [key, hour], compute: {n: count(*)}}
      """;
  private static final String ADDED =
      KEPT
          + """
            hourly: {type: aggregate, input: events, by: [key, hour], compute: {n: count(*)}}
            peaks: {type: threshold, input: events, by: [key, hour], when: max(value) >= 5}
            unmatched: {type: join, kind: anti, inputs: {left: events, right: others}, on: [key, second]}
            firsts: {type: deduplicate, input: events, by: [key, hour], order_by: [time]}
            both: {type: union, inputs: [firsts, events]}
            seconds: {type: aggregate, input: both, by: [second], compute: {n: count(*)}}
          sinks: [kept, hourly, peaks, unmatched, seconds]
          """;
  private static final Map<String, Long> BARRIER =
      Map.of("events", HOUR + 10, "others", HOUR + 1_500);

  private final Bundle added = replace(createBundle(KEPT + "sinks: [kept]\n"), Map.of(), ADDED);

  @Test
  void newComponentsIgnoreEveryWindowWithEarlierInput() {
    PipelineFixture fixture = run(new PipelineCompiler().compile(added).startAfter(BARRIER));

    assertThat(fixture.drainAndRead("kept")).hasSize(2);
    assertThat(fixture.drainAndRead("hourly")).containsExactly(createRow(1, 2 * HOUR, 1));
    assertThat(fixture.drainAndRead("peaks")).containsExactly(createRow(1, 2 * HOUR));
    assertThat(fixture.drainAndRead("unmatched"))
        .as("a match of the second event may precede the barrier")
        .map(List::getFirst)
        .containsExactly(HOUR + 2_000, 2 * HOUR);
    assertThat(fixture.drainAndRead("seconds"))
        .as("its input lacks the rows of 'firsts' for the whole hour")
        .containsExactly(createRow(2 * HOUR, 2));
  }

  @Test
  void newSlidingAggregateOmitsEveryWindowThatOverlapsEarlierInput() {
    Bundle bundle =
        replace(
            createBundle(KEPT + "sinks: [kept]\n"),
            Map.of(),
            KEPT
                + """
      sliding: {type: aggregate, input: events, by: [], sliding: {time: time, size: 2s, every: 1s}, compute: {n: count(*)}}
    sinks: [kept, sliding]
    """);

    PipelineFixture fixture = run(new PipelineCompiler().compile(bundle).startAfter(BARRIER));

    assertThat(fixture.drainAndRead("sliding"))
        .hasSize(4)
        .startsWith(createRow(HOUR + 1_000, HOUR + 3_000, 2));
  }

  @Test
  void laterReplacementKeepsTheFirstWindow() {
    Bundle later = replace(added, BARRIER, ADDED);

    PipelineFixture fixture =
        run(new PipelineCompiler().compile(later).startAfter(Map.of("events", 5 * HOUR)));

    assertThat(fixture.drainAndRead("hourly")).containsExactly(createRow(1, 2 * HOUR, 1));
  }

  @Test
  void nothingIsIgnoredIfNoEventPrecedesTheBarrier() {
    PipelineFixture fixture = run(new PipelineCompiler().compile(added).startAfter(Map.of()));

    assertThat(fixture.drainAndRead("hourly")).hasSize(2);
  }

  @Test
  void planDoesNotRunBeforeItsBarrierIsKnown() {
    assertThatThrownBy(() -> run(new PipelineCompiler().compile(added)))
        .hasMessageContaining("startAfter");
  }

  private static PipelineFixture run(CompiledPipeline pipeline) {
    PipelineFixture fixture = new PipelineFixture(pipeline, Long.MAX_VALUE);
    fixture.append(
        "events", HOUR + 20, 1, 5, HOUR + 1_999, 1, 5, HOUR + 2_000, 1, 5, 2 * HOUR, 1, 5);
    fixture.pipeline.finish();
    return fixture;
  }

  private static Bundle replace(Bundle running, Map<String, Long> lastEventTimes, String text) {
    ChangeReport report =
        ChangeAnalyzer.analyze(
            new ChangeAnalyzer.Running(running, lastEventTimes, Map.of()),
            createBundle(text),
            Set.of(),
            Set.of());
    assertThat(report.getRefusals()).isEmpty();
    return report.bundle();
  }

  private static Bundle createBundle(String componentsAndSinks) {
    return Bundles.create(PipelineFixture.getText(componentsAndSinks), Map.of("shards", "2"));
  }
}
