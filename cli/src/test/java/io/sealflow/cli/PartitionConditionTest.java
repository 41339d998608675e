package io.sealflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.planner.Bundles;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PartitionConditionTest {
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
