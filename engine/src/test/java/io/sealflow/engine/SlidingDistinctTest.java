package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.model.RuleVersion;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Distinct counts over enough panes that their values are stored by pane. */
class SlidingDistinctTest {
  private static final int PANE_COUNT = 20;
  private static final int KEY_COUNT = 30;

  /** The second is not invertible. The third is not mergeable, so values are stored by window. */
  private static final List<String> OTHER_AGGREGATES =
      List.of("count(*)", "max(value)", "sum(value * 0.5)");

  static LongStream getSeeds() {
    return LongStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void countsEachValueOnceAcrossKeySealsAndReplacements(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    PipelineFixture fixture =
        new PipelineFixture(
            definePipeline(random),
            Map.of("shards", "1"),
            seed % 2 == 0 ? Long.MAX_VALUE : 16 << 10);
    Map<List<Object>, Set<Long>> valuesByWindow = new HashMap<>();
    long[] sealedSeconds = new long[KEY_COUNT];
    for (int round = 0; round < 40; round++) {
      for (int count = 0; count < 40; count++) {
        int key = random.nextInt(KEY_COUNT);
        long second = Math.max(3L * round, sealedSeconds[key]) + random.nextInt(30);
        long value = random.nextInt(6);
        fixture.append("events", 1000 * second, key, value);
        for (long start = second - PANE_COUNT + 1; start <= second; start++) {
          valuesByWindow
              .computeIfAbsent(PipelineFixture.createRow(key, 1000 * start), _ -> new HashSet<>())
              .add(value);
        }
      }
      if (random.nextBoolean()) {
        fixture.pipeline.seal("events", SealMap.ofAllKeys(3000L * round));
      } else {
        int key = random.nextInt(KEY_COUNT);
        sealedSeconds[key] = Math.max(sealedSeconds[key], 3L * round + random.nextInt(25));
        fixture.pipeline.seal(
            "events",
            SealMap.ofRanges(
                List.of(KeyRange.of(SealKey.of((long) key))), 1000 * sealedSeconds[key]));
      }
      fixture.pipeline.drain();
      if (round % 15 == 14) {
        fixture.pipeline =
            fixture.pipeline.replace(
                PipelineFixture.compilePipeline(
                    definePipeline(random), RuleVersion.CURRENT, 1 + random.nextInt(2)),
                Map.of("counts", ComponentStart.RESTORED_SETTLED));
      }
    }
    fixture.pipeline.finish();

    for (List<Object> row : fixture.drainAndRead("counts")) {
      assertThat(valuesByWindow.remove(row.subList(0, 2)))
          .as("%s", row)
          .hasSize(Math.toIntExact((Long) row.get(3)));
    }
    assertThat(valuesByWindow).isEmpty();
    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
  }

  private static String definePipeline(SplittableRandom random) {
    return """
        components:
          counts:
            type: aggregate
            input: events
            by: [key]
            sliding: {time: time, size: %ds, every: 1s}
            compute: {value_count: count(distinct value), other: %s}
        sinks: [counts]
        """
        .formatted(PANE_COUNT, OTHER_AGGREGATES.get(random.nextInt(OTHER_AGGREGATES.size())));
  }
}
