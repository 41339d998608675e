package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The state of variances, sketches and sort keys: on disk, resharded, and after edits. */
class StatisticsStateTest {
  private static final String FUNCTIONS =
      "a: stddev(value), b: var_pop(value / 7.0), c: \"arg_max(CAST(value AS string), value % 1000)\", d: \"approx_percentile(value, 0.9)\", e: approx_count_distinct(value)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "by: [key, hour]",
        "by: [key], emit: running, every: 1s",
        "by: [key], sliding: {time: time, size: 10s, every: 1s}",
        "by: [key], rolling: {time: time, size: 3s}",
        "by: [key], session: {time: time, gap: 1s}"
      })
  void outputIsEqualOnDiskAndAcrossShardCounts(String settings) throws IOException {
    String text = createText(settings, FUNCTIONS);

    assertThat(runPipeline(text, true)).isNotEmpty().isEqualTo(runPipeline(text, false));
  }

  /** Key 0 has more values than a sketch of distinct values. */
  private static List<String> runPipeline(String text, boolean isLimited) throws IOException {
    PipelineFixture test =
        new PipelineFixture(text, Map.of("shards", "2"), isLimited ? 16 << 10 : Long.MAX_VALUE);
    Random random = new Random(1);
    for (long second = 0; second < 8; second++) {
      long time = second * 1000;
      test.append(
          "events",
          LongStream.range(0, 2000)
              .flatMap(
                  index ->
                      LongStream.of(
                          time + index / 2,
                          index % 2 * random.nextInt(500),
                          random.nextInt(1_000_000)))
              .toArray());
      test.pipeline.seal("events", SealMap.ofAllKeys(time + 500));
      test.drainAndRead("result");
      if (isLimited && second % 3 == 2) {
        assertThat(test.pipeline.compactState()).isPositive();
        assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
        test.replace(text, (int) second - 1, "result");
      }
    }
    return readFinalRows(test).stream().map(Object::toString).sorted().toList();
  }

  @Test
  void reorderedFunctionsKeepTheirStateAndOthersStartEmpty() throws IOException {
    PipelineFixture test =
        new PipelineFixture(
            createText(
                "by: [key, hour]",
                "a: \"approx_percentile(value, 0)\", b: \"arg_min(value, time)\", c: var_pop(value)"));
    test.append("events", 0, 1, 10);
    test.drainAndRead("result");

    test.applyChange(
        createText(
            "by: [key, hour]",
            "c: var_pop(value), b: \"arg_min(value, time)\", a: \"approx_percentile(value, 0)\", d: \"approx_percentile(value, 0.1)\", e: \"arg_min(value, key)\""),
        "result");
    test.append("events", 1, 1, 20);

    assertThat(readFinalRows(test))
        .map(Object::toString)
        .containsExactly("[1, 0, 25.0, 10, 10, 20, 20]");
  }

  private static List<List<Object>> readFinalRows(PipelineFixture test) {
    test.pipeline.seal("events", SealMap.ofAllKeys(Long.MAX_VALUE));
    return test.drainAndRead("result");
  }

  private static String createText(String settings, String functions) {
    return "components: {result: {type: aggregate, input: events, %s, compute: {%s}}}\nsinks: [result]"
        .formatted(settings, functions);
  }
}
