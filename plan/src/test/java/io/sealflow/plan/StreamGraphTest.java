package io.sealflow.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.columnar.time.TimeMapping;
import io.sealflow.model.SealTerm;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.RecordVersions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StreamGraphTest {
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        sales:
          fields: {time: timestamp, amount: int64}
          derived: {minute: "window(time, '1m')", hour: "window(time, '1h')"}
          seal: [minute]
      components:
        positive: {type: filter, input: sales, where: amount > 0}
        large: {type: filter, input: positive, where: amount > 100}
        hours: {type: aggregate, input: large, by: [hour], compute: {total: sum(amount)}}
        minutes: {type: aggregate, input: sales, by: [hour, minute], compute: {total: sum(amount)}}
        shares: {type: join, inputs: {left: large, right: hours}, on: [hour]}
      sinks: [minutes, shares]
      """;

  @Test
  void inlineStreamsAreComputedFromTheirOrigin() {
    StreamGraph graph = createGraph();
    assertThat(graph.getOrigins("large")).containsExactly("sales");
    assertThat(graph.getOrigins("hours")).containsExactly("hours");
    assertThat(graph.getDerivedStreams("sales")).containsExactly("sales", "positive", "large");
    assertThat(graph.getFilterAncestors("large")).containsExactly("large", "positive", "sales");
    assertThat(graph.findUpstreamComponents("hours")).containsExactly("hours", "large", "positive");
  }

  @ParameterizedTest
  @CsvSource({"-1, 0", "0, 60000", "59999, 60000", "60000, 120000"})
  void firstCompleteWindowFollowsThatOfTheLastEvent(long lastEventTime, long expectedStart) {
    StreamGraph graph = createGraph(createStart("minutes", "minute", MINUTE_MILLIS));
    assertThat(graph.awaitsBarrier()).isTrue();
    StreamGraph started = graph.startAfter(Map.of("sales", lastEventTime));
    assertThat(started.awaitsBarrier()).isFalse();
    assertThat(started.findWindowStart("minutes").findFirstCompleteValue())
        .isEqualTo(expectedStart);
  }

  @Test
  void windowsThatOverlapAnIgnoredUpstreamWindowAreIgnoredToo() {
    StreamGraph started =
        createGraph(
                createStart("hours", "hour", HOUR_MILLIS),
                createStart("minutes", "minute", MINUTE_MILLIS),
                createStart("shares", "minute", MINUTE_MILLIS))
            .startAfter(Map.of("sales", 1000L));
    assertThat(started.findWindowStart("shares").findFirstCompleteValue()).isEqualTo(HOUR_MILLIS);
    assertThat(started.findWindowStart("minutes").findFirstCompleteValue())
        .isEqualTo(MINUTE_MILLIS);
  }

  @Test
  void noWindowIsIgnoredIfTheSourceHadNoEvent() {
    StreamGraph started =
        createGraph(createStart("hours", "hour", HOUR_MILLIS)).startAfter(Map.of());
    assertThat(started.findWindowStart("hours").lastPartialValue()).isEqualTo(WindowStart.NONE);
  }

  @Test
  void laterBarrierDoesNotMoveAFixedStart() {
    StreamGraph started =
        createGraph(createStart("hours", "hour", HOUR_MILLIS)).startAfter(Map.of("sales", 1000L));
    assertThat(started.startAfter(Map.of("sales", 5 * HOUR_MILLIS)).getDefinition())
        .isEqualTo(started.getDefinition());
  }

  private static WindowStart createStart(String component, String field, long sizeMillis) {
    TimeMapping window = TimeMapping.IDENTITY.appendWindow(sizeMillis);
    SealTerm term =
        new SealTerm("sales", List.of(), List.of(new SealTerm.TimeField(field, window, window)));
    return new WindowStart(component, field, List.of(term), null, false);
  }

  private static StreamGraph createGraph(WindowStart... starts) {
    return new StreamGraph(
        PipelineLoader.loadText(PIPELINE),
        new StreamGraph.Definition(
            List.of("sales", "positive", "large", "hours", "minutes", "shares"),
            List.of("positive", "large"),
            List.of(),
            List.of(starts)),
        RecordVersions.NONE);
  }
}
