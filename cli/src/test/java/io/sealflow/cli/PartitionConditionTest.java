package io.sealflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.ComponentAnalysis;
import io.sealflow.planner.Bundles;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionConditionTest {
  @ParameterizedTest
  @CsvSource({"time, 60000, 660000", "time, 119999, 660000", "hour, 0, 4140000"})
  void partitionOfASlidingAggregateNeedsTheEndOfItsLastWindow(
      String field, long value, long expected) {
    Analysis analysis =
        Bundles.analyze(
            Bundles.create(
                """
                pipeline: sliding
                sources:
                  events:
                    fields: {time: timestamp}
                    derived: {hour: "window(time, '1h')"}
                    seal: [time]
                components:
                  counts: {type: aggregate, input: events, by: [hour], sliding: {time: time, size: 10m, every: 1m}, compute: {total: count(*)}}
                sinks: [counts]
                """,
                Map.of()));
    ComponentAnalysis counts = analysis.getComponent("counts");

    PartitionCondition condition =
        new PartitionCondition(
            counts.getAwaitedTerms().getFirst(),
            analysis.getStream("events").terms(),
            Map.of(field, value));

    assertThat(condition.getRequiredTime(Objects.requireNonNull(counts.component().sliding())))
        .isEqualTo(expected);
  }

  @Test
  void partitionOfAPrefixComponentNeedsTheEndOfItsWindow() {
    Analysis analysis =
        Bundles.analyze(
            Bundles.create(
                """
                pipeline: prefix
                sources:
                  events:
                    fields: {key: int64, time: timestamp}
                    derived: {hour: "window(time, '1h')"}
                    seal: [time]
                components:
                  numbered: {type: sequence, input: events, by: [key, hour], order_by: [time], release: prefix}
                sinks: [numbered]
                """,
                Map.of()));

    PartitionCondition condition =
        new PartitionCondition(
            analysis.components().get("numbered").getAwaitedTerms().getFirst(),
            analysis.getStream("events").terms(),
            Map.of("key", 7L, "hour", 3_600_000L));

    assertThat(condition.lacksTime()).isFalse();
    assertThat(condition.getRequiredTime()).isEqualTo(7_200_000);
  }
}
