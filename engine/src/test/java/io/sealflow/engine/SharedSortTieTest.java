package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedSortTieTest {
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {time: timestamp, key: int64, first: int64, second: int64}
          seal: [time]
      components:
        by_first: {type: sequence, input: events, by: [key], order_by: [time]}
        by_second: {type: sequence, input: events, by: [key], order_by: [time]}
        firsts: {type: map, input: by_first, select: {number: sequence_number, time: time, value: first}}
        seconds: {type: map, input: by_second, select: {number: sequence_number, time: time, value: second}}
      sinks: %s
      """;

  @ParameterizedTest
  @CsvSource({"1, 300000", "3, 300000", "3, 1000000000", "40, 300000"})
  void tiesThatSpanSlicesAreOrderedAsWithoutSharing(long timeCount, long memoryLimitBytes) {
    PipelineFixture shared = runPipeline(List.of("firsts", "seconds"), timeCount, memoryLimitBytes);

    assertThat(shared.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(shared.pipeline.getMemoryBudget().getUsedBytes()).isZero();
    for (String sink : List.of("firsts", "seconds")) {
      assertThat(readSortedRows(shared, sink))
          .hasSize(50_000)
          .isEqualTo(readSortedRows(runPipeline(List.of(sink), timeCount, Long.MAX_VALUE), sink));
    }
  }

  private static List<List<Object>> readSortedRows(PipelineFixture test, String sink) {
    return test.drainAndRead(sink).stream()
        .sorted(Comparator.comparing(row -> (Long) row.getFirst()))
        .toList();
  }

  private static PipelineFixture runPipeline(
      List<String> sinks, long timeCount, long memoryLimitBytes) {
    PipelineFixture test =
        PipelineFixture.load(PIPELINE.formatted(sinks), RuleVersion.V3, memoryLimitBytes);
    Random random = new Random(1);
    for (int count = 0; count < 50; count++) {
      test.appendRows(
          "events",
          Stream.generate(
                  () ->
                      List.of(random.nextLong(timeCount), 0L, random.nextLong(), random.nextLong()))
              .limit(1000)
              .toArray(List<?>[]::new));
    }
    test.pipeline.finish();
    return test;
  }
}
