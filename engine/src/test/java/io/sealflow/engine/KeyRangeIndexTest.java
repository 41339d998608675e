package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A seal of a key range reads few of the other keys in tumbling windows and buffers. */
class KeyRangeIndexTest {
  private static final long MINUTE = 60_000;
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events:
          fields: {time: timestamp, key: string}
          derived: {minute: "window(time, '1m')"}
          seal: [key, time]
          producers: 1
      components: {results: {type: %s}}
      sinks: [results]
      """;

  /** A scan encodes the keys that it visits, so the allocated bytes bound their number. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1024 | 5  | aggregate, input: events, by: [key, minute], compute: {total: count(*)}
          1024 | 5  | aggregate, input: events, by: [key, minute], compute: {total: count(distinct time)}
          1024 | 5  | sequence, input: events, by: [key], order_by: [time]
          1024 | 5  | join, kind: anti, inputs: {left: events, right: events}, on: [key], interval: {time: time, from: 1s, to: 2s}
          4    | 50 | sequence, input: events, by: [key, minute]
          """)
  void stepAllocatesFewBytesPerUnsealedKey(
      long limitMebibytes, long bytesPerKey, String definition) {
    int keyCount = 200_000;
    PipelineFixture test =
        createFixture(definition, new LocalPipeline.Settings(1, 1, limitMebibytes << 20, 0));
    for (int from = 0; from < keyCount; from += 4000) {
      test.appendRows(
          "events",
          IntStream.range(from, from + 4000)
              .mapToObj(row -> List.of(row / 400L, createKey(row * 7919 % keyCount)))
              .toArray(List<?>[]::new));
    }
    int stepCount = 50;
    IntStream.range(0, stepCount).forEach(step -> sealKeys(test, 10 * step, 10, MINUTE));
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    IntStream.range(stepCount, 2 * stepCount)
        .forEach(step -> sealKeys(test, 10 * step, 10, MINUTE));

    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / stepCount)
        .isBetween(1L, bytesPerKey * keyCount);
    assertThat(test.drainAndRead("results")).hasSize(2 * stepCount * 10);
    test.pipeline.finish();
    assertThat(test.drainAndRead("results").size()).isEqualTo(keyCount);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | aggregate, input: events, by: [key, minute], compute: {total: count(distinct time)}
          false | sequence, input: events, by: [key, minute]
          false | sequence, input: events, by: [key], order_by: [time]
          """)
  void eachSealReleasesItsRowsWhileKeysAreAdded(boolean hasRowPerGroup, String definition) {
    PipelineFixture test =
        createFixture(definition, new LocalPipeline.Settings(1, 3, Long.MAX_VALUE, 0.01));
    Random random = new Random(1);
    int[] sealedMinutes = new int[4000];
    Map<List<Integer>, Integer> counts = new HashMap<>();
    for (int step = 0; step < 150; step++) {
      List<List<?>> rows = new ArrayList<>();
      for (int row = 0; row < 200; row++) {
        int key = random.nextInt(sealedMinutes.length);
        int minute = sealedMinutes[key] + random.nextInt(2);
        rows.add(List.of(minute * MINUTE + random.nextInt(1000), createKey(key)));
        counts.merge(List.of(key, minute), 1, hasRowPerGroup ? Integer::max : Integer::sum);
      }
      test.appendRows("events", rows.toArray(List<?>[]::new));
      int firstKey = 40 * random.nextInt(100);
      Arrays.fill(sealedMinutes, firstKey, firstKey + 40, sealedMinutes[firstKey] + 1);

      sealKeys(test, firstKey, 40, sealedMinutes[firstKey] * MINUTE);

      assertThat(test.drainAndRead("results").size())
          .isEqualTo(
              counts.entrySet().stream()
                  .filter(
                      group -> group.getKey().getLast() < sealedMinutes[group.getKey().getFirst()])
                  .mapToInt(Map.Entry::getValue)
                  .sum());
    }
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  private static PipelineFixture createFixture(String definition, LocalPipeline.Settings settings) {
    CompiledPipeline compiled =
        new PipelineCompiler()
            .compile(Bundles.create(PIPELINE.formatted(definition), Map.of("shards", "1")));
    PipelineFixture test = new PipelineFixture(compiled, Long.MAX_VALUE);
    test.pipeline = new LocalPipeline(compiled, TestDisks.createDisk(), settings);
    return test;
  }

  private static void sealKeys(PipelineFixture test, int firstKey, int keyCount, long time) {
    KeyRange range =
        new KeyRange(
            SealKey.ofValues(List.of(createKey(firstKey))),
            SealKey.ofValues(List.of(createKey(firstKey + keyCount - 1))));
    test.pipeline.seal("events", SealMap.ofRanges(List.of(range), time));
    test.pipeline.drain();
  }

  private static String createKey(int index) {
    return "merchant-" + (1_000_000 + index);
  }
}
