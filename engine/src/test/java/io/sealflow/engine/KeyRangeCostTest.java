package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A seal of a key range reads the state of its own groups, and finds all of them. */
class KeyRangeCostTest {
  private static final long MINUTE = 60_000;
  private static final int PANE_COUNT = 3;
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events: {fields: {time: timestamp, key: %s, value: int64}, seal: [key, time], producers: 1}
      components:
        counts: {type: aggregate, input: events, by: [value, key], sliding: {time: time, size: 3m, every: 1m}, compute: {total: %s}}
      sinks: [counts]
      """;

  private record Window(int key, long value, long start) {}

  /** A scan copies the keys that it visits, so the allocated bytes bound the visited partitions. */
  @ParameterizedTest
  @ValueSource(strings = {"count(*)", "max(time)", "count(distinct time)"})
  void stepAllocatesLessThanOneBytePerUnsealedKey(String total) {
    int keyCount = 200_000;
    long baselineBytes = measureBytesPerStep(total, 2000);
    assertThat(measureBytesPerStep(total, keyCount)).isBetween(1L, baselineBytes + keyCount);
  }

  private static long measureBytesPerStep(String total, int keyCount) {
    PipelineFixture test = createFixture(PIPELINE.formatted("int64", total), keyCount, 0);
    // The first steps fold the buffered rows and build the index.
    test.pipeline.seal("events", SealMap.ofAllKeys(MINUTE));
    sealTenKeys(test, 0);
    sealTenKeys(test, 10);

    int stepCount = 20;
    long startBytes = getAllocatedBytes();
    for (int step = 1; step <= stepCount; step++) {
      sealTenKeys(test, 10L * (step + 1));
    }
    long bytesPerStep = (getAllocatedBytes() - startBytes) / stepCount;

    assertThat(test.drainAndRead("counts"))
        .hasSize(keyCount + 10 * (stepCount + 2) * (PANE_COUNT - 1));
    return bytesPerStep;
  }

  private static PipelineFixture createFixture(String text, int keyCount, long time) {
    PipelineFixture test = PipelineFixture.load(text, RuleVersion.V3);
    test.pipeline =
        new LocalPipeline(
            new PipelineCompiler().compile(Bundles.create(text, Map.of("shards", "1"))),
            TestDisks.createDisk(),
            new LocalPipeline.Settings(1, 1, Long.MAX_VALUE, 0));
    test.append(
        "events",
        LongStream.range(0, keyCount).flatMap(key -> LongStream.of(time, key, 0)).toArray());
    return test;
  }

  @Test
  void closedKeyDoesNotMakeAnIntervalJoinScanItsWaitingRows() {
    String join =
        "{type: join, kind: anti, inputs: {left: events, right: events}, on: [key],"
            + " interval: {time: time, from: 1s, to: 10m}}";
    String text = PIPELINE.formatted("int64", "0").replaceFirst("\\{type: aggregate.*", join);
    int keyCount = 200_000;
    PipelineFixture test = createFixture(text, keyCount, 120 * MINUTE);
    test.pipeline.seal("events", SealMap.ofRanges(List.of(KeyRange.of(0, 0)), SealMap.CLOSED));
    sealTenKeys(test, 10);

    long startBytes = getAllocatedBytes();
    sealTenKeys(test, 20);

    assertThat(getAllocatedBytes() - startBytes).isBetween(1L, (long) keyCount);
    assertThat(test.drainAndRead("counts")).hasSize(1);
  }

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }

  private static void sealTenKeys(PipelineFixture test, long firstKey) {
    test.pipeline.seal(
        "events", SealMap.ofRanges(List.of(KeyRange.of(firstKey, firstKey + 9)), 60 * MINUTE));
    test.pipeline.drain();
  }

  @ParameterizedTest
  @CsvSource({
    "int64, count(*)",
    "string, count(*)",
    "string, count(*) + 0 * max(value)",
    "int64, count(distinct time)"
  })
  void eachSealEmitsItsWindowsWhileGroupsAreAdded(String type, String total) {
    PipelineFixture test = PipelineFixture.load(PIPELINE.formatted(type, total), RuleVersion.V3);
    Random random = new Random(1);
    long[] sealedMinutes = new long[400];
    Map<Window, Long> counts = new HashMap<>();
    for (int step = 0; step < 120; step++) {
      List<List<?>> rows = new ArrayList<>();
      for (int row = 0; row < 30; row++) {
        int key = random.nextInt(sealedMinutes.length);
        long value = random.nextInt(3);
        long minute = sealedMinutes[key] + random.nextInt(3);
        rows.add(List.of(minute * MINUTE + 30L * step + row, createKey(type, key), value));
        for (int offset = 0; offset < PANE_COUNT; offset++) {
          counts.merge(new Window(key, value, minute - offset), 1L, Long::sum);
        }
      }
      test.appendRows("events", rows.toArray(List<?>[]::new));
      int firstKey = 7 * 20 * step % sealedMinutes.length;
      long minute = sealedMinutes[firstKey] + 1 + random.nextInt(2);
      Arrays.fill(sealedMinutes, firstKey, firstKey + 20, minute);
      KeyRange range =
          new KeyRange(
              SealKey.ofValues(List.of(createKey(type, firstKey))),
              SealKey.ofValues(List.of(createKey(type, firstKey + 19))));
      test.pipeline.seal("events", SealMap.ofRanges(List.of(range), minute * MINUTE));

      Set<List<Object>> expected = getClosedRows(type, counts, sealedMinutes);
      List<List<Object>> actual = test.drainAndRead("counts");
      assertThat(actual).hasSize(expected.size()).allMatch(expected::contains);
      assertThat(new HashSet<>(actual)).hasSameSizeAs(actual);
    }
    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
  }

  private static Set<List<Object>> getClosedRows(
      String type, Map<Window, Long> counts, long[] sealedMinutes) {
    Set<List<Object>> rows = new HashSet<>();
    counts.forEach(
        (window, count) -> {
          long end = window.start() + PANE_COUNT;
          if (end <= sealedMinutes[window.key()]) {
            Object key = createKey(type, window.key());
            rows.add(List.of(window.value(), key, window.start() * MINUTE, end * MINUTE, count));
          }
        });
    return rows;
  }

  /** Returns sparse keys that ascend with {@code index}. */
  private static Object createKey(String type, int index) {
    return type.equals("string") ? "merchant-" + (1000 + index) : (Object) ((index - 200L) << 40);
  }
}
