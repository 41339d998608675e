package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.MapSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.io.IOException;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pages of map slots follow their partitions through restarts, resharding and closes. */
public class CollectionStateTest {
  private static final int KEY_COUNT = 6;
  private static final long VALUE_COUNT = 4000;

  /** Counts the occurrences of each value. */
  public static class Histogram implements Component {
    private InputField value;
    private MapSlot<Long, Long> counts;
    private Output out;

    @Override
    public void configure(Configuration configuration) {
      value = configuration.getInput("events").getField("value");
      counts = configuration.declareMap("counts", Codec.LONG, Codec.LONG);
      out = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.getMap(counts).merge(row.getLong(value), 1L, Long::sum);
    }

    @Override
    public void onClose(State state) {
      out.setLong(
              out.getField("pair_count"),
              state.getMap(counts).values().stream().filter(count -> count == 2).count())
          .emit();
    }
  }

  private static final String PIPELINE =
      """
      components:
        histogram:
          type: custom
          class: %s
          inputs: {events: events}
          outputs: {out: {key: int64, hour: timestamp, pair_count: int64}}
          paths: [{from: events, to: out, label: OW, gate: [key, hour], preserves: [key, hour], final: true, commutative: true}]
      sinks: [histogram.out]
      """
          .formatted(Histogram.class.getName());

  @ParameterizedTest
  @ValueSource(longs = {32 << 10, Long.MAX_VALUE})
  void keepsEachEntryAcrossAChangeOfTheShardCount(long memoryLimitBytes) throws IOException {
    PipelineFixture fixture =
        new PipelineFixture(PIPELINE, Map.of("shards", "2"), memoryLimitBytes);
    appendEachValue(fixture);
    fixture.replace(PIPELINE, 3, "histogram");
    appendEachValue(fixture);
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.drainAndRead("histogram.out"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, KEY_COUNT)
                .mapToObj(key -> PipelineFixture.createRow(key, key % 2 * HOUR, VALUE_COUNT))
                .toList());
  }

  private static void appendEachValue(PipelineFixture fixture) {
    LongStream.range(0, KEY_COUNT)
        .forEach(
            key ->
                fixture.append(
                    "events",
                    LongStream.range(0, VALUE_COUNT)
                        .flatMap(
                            index -> LongStream.of(key % 2 * HOUR, key, index * 7919 % VALUE_COUNT))
                        .toArray()));
  }
}
