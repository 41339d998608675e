package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.ListSlot;
import io.sealflow.api.LongSlot;
import io.sealflow.api.MapSlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.protocol.seal.SealMap;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Keys that are never read again leave the disk when they expire. */
public class StoredExpiryTest {
  private static final long LIMIT_BYTES = 64 << 10;
  private static final int PERIOD_SECONDS = 2;
  private static final int PERIOD_COUNT = 20;
  private static final int KEYS_PER_SECOND = 500;

  /** Has a slot of each kind. The collections of some keys take several pages. */
  public static class AllSlots implements Component {
    private LongSlot number;
    private ObjectSlot<String> text;
    private MapSlot<Long, String> map;
    private ListSlot<String> list;

    @Override
    public void configure(Configuration configuration) {
      number = configuration.declareLong("number");
      text = configuration.declareObject("text", Codec.STRING);
      map = configuration.declareMap("map", Codec.LONG, Codec.STRING);
      list = configuration.declareList("list", Codec.STRING);
      configuration.setStateExpiry(Duration.ofSeconds(PERIOD_SECONDS));
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(number, state.getLong(number) + 1);
      state.setObject(text, "t".repeat(70));
      for (long index = 0; index < (state.getLong(number) > 1 ? 3 : 1); index++) {
        state.getMap(map).put(index, "m".repeat(index == 0 ? 10 : 1500));
        state.getList(list).add("l".repeat(index == 0 ? 10 : 1500));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "deduplicate, input: events, by: [key], ttl: 2s",
        "distinct, input: events, by: [key], ttl: 2s",
        "sequence, input: events, by: [key], ttl: 2s",
        "threshold, input: events, by: [key], when: count(distinct value) > 1, ttl: 2s",
        "aggregate, input: events, by: [key], emit: running, compute: {n: count(distinct value)}, ttl: 2s",
        "aggregate, input: events, by: [key], rolling: {time: time, size: 2s}, compute: {n: count(*)}",
        "aggregate, input: events, by: [key], session: {time: time, gap: 2s}, compute: {n: count(*)}",
        "join, inputs: {left: events, right: events}, on: [key], ttl: 2s",
        "join, inputs: {left: events, right: events}, on: [key], interval: {time: time, from: 0s, to: 2s}",
        "custom, class: io.sealflow.engine.StoredExpiryTest$AllSlots, inputs: {events: events}, outputs: {out: {key: int64}}, order_by: [time], release: prefix, paths: [{from: events, to: out, label: OW, gate: [key], preserves: [key]}]"
      })
  void diskAndMemoryLevelOff(String definition) throws IOException {
    String sink = definition.startsWith("custom") ? "result.out" : "result";
    String text = "components: {result: {type: %s}}\nsinks: [%s]".formatted(definition, sink);
    PipelineFixture test = new PipelineFixture(text, Map.of("shards", "1"), LIMIT_BYTES);
    // The peaks of the first and of the second half.
    long[] diskBytes = new long[2];
    long[] memoryBytes = new long[2];
    int secondCount = PERIOD_COUNT * PERIOD_SECONDS;
    for (long second = 0; second < secondCount; second++) {
      appendNewKeys(test, second);
      test.pipeline.seal("events", SealMap.ofAllKeys(1000 * second + 1000));
      test.pipeline.drain();
      StateStatistics statistics = test.pipeline.getStateStatistics();
      int half = (int) (2 * second / secondCount);
      diskBytes[half] = Math.max(diskBytes[half], statistics.diskBytes());
      memoryBytes[half] = Math.max(memoryBytes[half], statistics.memoryBytes());
      if (second == secondCount / 3) {
        assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
        test.replace(text, 1, "result");
      }
    }

    assertThat(test.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(diskBytes[1]).isBetween(1L, diskBytes[0] * 3 / 2);
    assertThat(memoryBytes[1]).isLessThan(4 * LIMIT_BYTES);
    assertThat(test.pipeline.getPartitionCount()).isLessThan(8L * PERIOD_SECONDS * KEYS_PER_SECOND);
  }

  /** The expired keys are too few to cause a merge by their number or their size. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "deduplicate, input: events, by: [key], ttl: 24h",
        "aggregate, input: events, by: [key], emit: running, compute: {n: max(value)}, ttl: 24h"
      })
  void fewExpiredKeysLeaveTheDiskWithinHalfTheTimeout(String definition) {
    String text = "components: {result: {type: %s}}\nsinks: [result]".formatted(definition);
    PipelineFixture test = new PipelineFixture(text, Map.of("shards", "1"), LIMIT_BYTES);
    appendKeys(test, 0, 0, 4000);
    appendKeys(test, 22, 4000, 24_000);
    advanceToHour(test, 23);
    long diskBytesBeforeExpiry = test.pipeline.getStateStatistics().diskBytes();

    for (int hour = 24; hour <= 36; hour++) {
      advanceToHour(test, hour);
    }

    // The aggregate has a second table. A table's only file has neither tombstones nor old
    // versions.
    assertThat(test.pipeline.getSpillFiles()).hasSize(definition.startsWith("aggregate") ? 2 : 1);
    assertThat(test.pipeline.getPartitionCount()).isEqualTo(20_000);
    assertThat(test.pipeline.getStateStatistics().diskBytes()).isLessThan(diskBytesBeforeExpiry);
  }

  private static void appendKeys(PipelineFixture test, int hour, long fromKey, long toKey) {
    for (long firstKey = fromKey; firstKey < toKey; firstKey += KEYS_PER_SECOND) {
      test.append(
          "events",
          LongStream.range(firstKey, firstKey + KEYS_PER_SECOND)
              .flatMap(key -> LongStream.of(hour * PipelineFixture.HOUR, key * 7919, key))
              .toArray());
    }
  }

  private static void advanceToHour(PipelineFixture test, int hour) {
    test.pipeline.seal("events", SealMap.ofAllKeys(hour * PipelineFixture.HOUR));
    test.pipeline.drain();
  }

  /** One key in 50 has two events. */
  private static void appendNewKeys(PipelineFixture test, long second) {
    test.append(
        "events",
        LongStream.range(0, KEYS_PER_SECOND + KEYS_PER_SECOND / 50)
            .flatMap(
                index ->
                    LongStream.of(
                        1000 * second + index,
                        (second * KEYS_PER_SECOND + index % KEYS_PER_SECOND) * 7919 % 1_000_003,
                        index))
            .toArray());
  }
}
