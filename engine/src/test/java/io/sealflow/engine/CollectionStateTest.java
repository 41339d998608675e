package io.sealflow.engine;

import static io.sealflow.engine.PipelineFixture.HOUR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.MapSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
      counts = declareCounts(configuration);
      out = configuration.getOutput("out");
    }

    MapSlot<Long, Long> declareCounts(Configuration configuration) {
      return configuration.declareMap("counts", Codec.LONG, Codec.LONG);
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

  /** Writes {@code byteCount} bytes of a number without the bits of {@code clearedBits}. */
  private record NumberCodec(int byteCount, long clearedBits) implements Codec<Long> {
    @Override
    public void write(Long number, DataOutput output) throws IOException {
      byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(number & ~clearedBits).array();
      output.write(bytes, Long.BYTES - byteCount, byteCount);
    }

    @Override
    public Long read(DataInput input) throws IOException {
      byte[] bytes = new byte[Long.BYTES];
      input.readFully(bytes, Long.BYTES - byteCount, byteCount);
      return ByteBuffer.wrap(bytes).getLong();
    }
  }

  public static class EncodedHistogram extends Histogram {
    @Override
    MapSlot<Long, Long> declareCounts(Configuration configuration) {
      return configuration.declareMap("counts", new NumberCodec(4, 0), new NumberCodec(4, 0));
    }
  }

  public static class OtherKeyEncoding extends Histogram {
    @Override
    MapSlot<Long, Long> declareCounts(Configuration configuration) {
      return configuration.declareMap("counts", new NumberCodec(4, 1), new NumberCodec(4, 0));
    }
  }

  public static class OtherValueEncoding extends Histogram {
    @Override
    MapSlot<Long, Long> declareCounts(Configuration configuration) {
      return configuration.declareMap("counts", new NumberCodec(4, 0), new NumberCodec(2, 0));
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
      """;

  @ParameterizedTest
  @CsvSource({"32768, Histogram", "32768, EncodedHistogram", "1000000000, Histogram"})
  void keepsEachEntryAcrossAChangeOfTheShardCount(long memoryLimitBytes, String className)
      throws IOException {
    PipelineFixture fixture =
        new PipelineFixture(formatPipeline(className), Map.of("shards", "2"), memoryLimitBytes);
    appendEachValue(fixture);
    fixture.replace(formatPipeline(className), 3, "histogram");
    appendEachValue(fixture);
    fixture.pipeline.finish();

    assertThat(fixture.pipeline.findDivergentOutputs()).isEmpty();
    assertThat(fixture.drainAndRead("histogram.out"))
        .containsExactlyInAnyOrderElementsOf(
            LongStream.range(0, KEY_COUNT)
                .mapToObj(key -> PipelineFixture.createRow(key, key % 2 * HOUR, VALUE_COUNT))
                .toList());
  }

  @ParameterizedTest
  @CsvSource({
    "32768, OtherKeyEncoding, encodes a stored key differently",
    "32768, OtherValueEncoding, cannot read a stored value",
    "1000000000, OtherKeyEncoding, encodes a stored key differently",
    "1000000000, OtherValueEncoding, cannot read a stored value"
  })
  void replacementFailsUnlessItsCodecsReadTheEntries(
      long memoryLimitBytes, String className, String expectedMessage) {
    PipelineFixture fixture =
        new PipelineFixture(
            formatPipeline("EncodedHistogram"), Map.of("shards", "2"), memoryLimitBytes);
    appendEachValue(fixture);

    assertThatThrownBy(() -> fixture.replace(formatPipeline(className), 2, "histogram"))
        .hasMessageContaining(expectedMessage);
  }

  private static String formatPipeline(String className) {
    return PIPELINE.formatted(CollectionStateTest.class.getName() + "$" + className);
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
