package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.seal.KeyRange;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Seals of key ranges close partitions that are on disk. */
class StoredKeyRangeTest {
  private static final long LIMIT_BYTES = 32 << 10;
  private static final int KEYS_PER_RANGE = 5;
  private static final String PIPELINE =
      """
      pipeline: test
      sources:
        events: {fields: {key: %s, value: int64}, seal: [key], producers: 1}
      components:
        results: {type: %s, input: events}
      sinks: [results]
      """;
  private static final String TOTALS = "aggregate, by: [value, key], compute: {total: count(*)}";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "int64; " + TOTALS,
        "string; " + TOTALS,
        "string; aggregate, by: [key], compute: {total: count(distinct value)}",
        "int64; top, by: [key], order_by: [value], limit: 1"
      })
  void eachStepClosesWhatItClosesInMemory(String type, String definition) {
    String text = PIPELINE.formatted(type, definition);
    PipelineFixture limited = createFixture(text, LIMIT_BYTES, 0.01);
    PipelineFixture unlimited = createFixture(text, Long.MAX_VALUE, 0);
    Random random = new Random(1);
    List<Integer> openRanges = new ArrayList<>(IntStream.range(-400, 400).boxed().toList());
    Collections.shuffle(openRanges, random);
    for (int step = 0; step < 30; step++) {
      List<?>[] rows = new List<?>[step == 0 ? 5000 : 200];
      for (int row = 0; row < rows.length; row++) {
        long key = KEYS_PER_RANGE * openRanges.get(random.nextInt(openRanges.size()));
        rows[row] =
            List.of(createKey(type, key + random.nextInt(KEYS_PER_RANGE)), random.nextLong(3));
      }
      List<KeyRange> ranges = new ArrayList<>();
      for (int count = 0; count < 12; count++) {
        long first = KEYS_PER_RANGE * openRanges.removeLast();
        ranges.add(createRange(type, first, first + KEYS_PER_RANGE - 1));
      }
      for (PipelineFixture fixture : List.of(limited, unlimited)) {
        fixture.appendRows("events", rows);
        fixture.pipeline.seal("events", SealMap.ofRanges(ranges, SealMap.CLOSED));
      }
      assertThat(limited.drainAndRead("results"))
          .isNotEmpty()
          .isEqualTo(unlimited.drainAndRead("results"));
      assertThat(limited.pipeline.getPartitionCount())
          .isEqualTo(unlimited.pipeline.getPartitionCount());
    }
    assertThat(limited.pipeline.getSpillFileCount()).isPositive();
  }

  /** A scan copies each key that it visits. */
  @ParameterizedTest
  @ValueSource(strings = {"int64", "string"})
  void stepDoesNotScanTheStoredKeys(String type) {
    int keyCount = 100_000;
    PipelineFixture test = createFixture(PIPELINE.formatted(type, TOTALS), 4 * LIMIT_BYTES, 0);
    for (long from = 0; from < keyCount; from += 1000) {
      long first = from;
      test.appendRows(
          "events",
          IntStream.range(0, 1000)
              .mapToObj(index -> List.of(createKey(type, first + index), 0L))
              .toArray(List<?>[]::new));
    }
    sealKeys(test, type, 0, 10);

    long startBytes = getAllocatedBytes();
    sealKeys(test, type, 10, 30);

    assertThat((getAllocatedBytes() - startBytes) / 20).isLessThan(20L * keyCount);
    assertThat(test.drainAndRead("results")).hasSize(30);
  }

  private static void sealKeys(PipelineFixture test, String type, long fromKey, long toKey) {
    for (long key = fromKey; key < toKey; key++) {
      test.pipeline.seal(
          "events", SealMap.ofRanges(List.of(createRange(type, key, key)), SealMap.CLOSED));
      test.pipeline.drain();
    }
  }

  private static PipelineFixture createFixture(String text, long limitBytes, double restartShare) {
    var compiled = new PipelineCompiler().compile(Bundles.create(text, Map.of("shards", "1")));
    PipelineFixture fixture = new PipelineFixture(compiled, limitBytes);
    fixture.pipeline =
        new LocalPipeline(
            compiled,
            TestDisks.createDisk(),
            new LocalPipeline.Settings(1, 1, limitBytes, restartShare));
    return fixture;
  }

  /** Strings have the order of their numbers, and a common prefix of more than eight bytes. */
  private static Object createKey(String type, long number) {
    return type.equals("string") ? "customer-%07d".formatted(number + 1_000_000) : (Object) number;
  }

  private static KeyRange createRange(String type, long first, long last) {
    return new KeyRange(
        SealKey.ofValues(List.of(createKey(type, first))),
        SealKey.ofValues(List.of(createKey(type, last))));
  }

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}
