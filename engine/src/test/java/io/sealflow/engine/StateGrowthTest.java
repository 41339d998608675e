package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongArraySlot;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.seal.SealMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No call of an engine outgrows the pool, with heavy-tailed sizes, hot keys, restarts and full
 * disks. {@link MonitoredEngine} checks that. The output is that of an unlimited pool.
 */
public class StateGrowthTest {
  private static final long FIRST_SEED = Long.getLong("sealflow.firstSeed", 0);
  private static final int SEED_COUNT = Integer.getInteger("sealflow.seedCount", 3);
  private static final long LIMIT_BYTES = 4 << 20;
  private static final long MINUTE = 60_000;
  private static final int LARGE_KEY_COUNT = 500;
  private static final int SMALL_KEY_COUNT = 30_000;
  private static final String PIPELINE =
      """
      pipeline: growth
      sources:
        events:
          fields: {time: timestamp, key: int64, value: int64, score: float64, text: string}
          seal: [time]
      components:
        results: {%s}
      sinks: [%s]
      """;
  private static final String CUSTOM =
      """
      type: custom, class: io.sealflow.engine.StateGrowthTest$%s, inputs: {events: events}, \
      outputs: {out: {key: int64, size: int64}}, order_by: [time], release: prefix, \
      paths: [{from: events, to: out, label: OW, gate: [key], preserves: [key]}]""";

  private enum Workload {
    RUNNING_TEXTS(
        "type: aggregate, input: events, by: [key], emit: running, compute: {size: length(max(text))}"),
    SESSION_TEXTS(
        "type: aggregate, input: events, by: [key], session: {time: time, gap: 1h}, compute: {size: length(max(text))}"),
    GROWING_OBJECTS(CUSTOM.formatted("Appender")),
    TIMERS_OF_ARRAYS(CUSTOM.formatted("Reporter")),
    MANY_WINDOWS(
        "type: aggregate, input: events, by: [key], sliding: {time: time, size: 5h, every: 1m}, compute: {size: count(distinct value), mean: avg(score)}"),
    HOT_KEY(
        "type: aggregate, input: events, by: [key], sliding: {time: time, size: 10h, every: 1h}, compute: {size: count(distinct text)}");

    final String definition;

    Workload(String definition) {
      this.definition = definition;
    }
  }

  /** Lengthens its key's object in place, by the record's value. */
  public static final class Appender implements Component {
    private static final Codec<StringBuilder> CODEC =
        new Codec<>() {
          @Override
          public void write(StringBuilder text, DataOutput output) throws IOException {
            Codec.STRING.write(text.toString(), output);
          }

          @Override
          public StringBuilder read(DataInput input) throws IOException {
            return new StringBuilder(Codec.STRING.read(input));
          }
        };

    private ObjectSlot<StringBuilder> text;
    private InputField value;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      text = configuration.declareObject("text", CODEC);
      value = configuration.getInput("events").getField("value");
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (state.isNew()) {
        state.setObject(text, new StringBuilder());
      }
      int length = state.getObject(text).repeat('x', (int) row.getLong(value)).length();
      output.setLong(output.getField("size"), length).emit();
    }
  }

  /** Has a large array for each key with a large value. All timers are due together. */
  public static final class Reporter implements Component {
    private LongArraySlot values;
    private InputField value;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      configuration.enableTimers();
      values = configuration.declareLongArray("values", 8000);
      value = configuration.getInput("events").getField("value");
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      if (row.getLong(value) > 1) {
        state.setLong(values, 0, row.getLong(value));
        state.setTimer(60 * MINUTE);
      }
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      output.setLong(output.getField("size"), state.getLong(values, 0)).emit();
    }
  }

  static Stream<Arguments> createCases() {
    return Stream.of(Workload.values())
        .flatMap(
            workload ->
                LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
                    .mapToObj(n -> Arguments.of(workload, n)));
  }

  @ParameterizedTest
  @MethodSource("createCases")
  void noCallOutgrowsThePool(Workload workload, long seed) throws IOException {
    CompiledPipeline pipeline = compilePipeline(workload);
    try (MonitoredEngine limited = new MonitoredEngine(pipeline, LIMIT_BYTES);
        MonitoredEngine unlimited = new MonitoredEngine(pipeline, Long.MAX_VALUE)) {
      Random random = new Random(seed);
      // The first seed has only the workload's own trigger, and the second always a full disk.
      double fullDiskProbability = seed < 2 ? (double) seed : random.nextDouble();
      List<List<Batch>> rounds = createRounds(pipeline, workload, random);
      for (int round = 0; round <= rounds.size(); round++) {
        for (Batch events : round < rounds.size() ? rounds.get(round) : List.<Batch>of()) {
          limited.isDiskFull = random.nextDouble() < fullDiskProbability;
          limited.applyEvents(events);
          unlimited.applyEvents(events);
        }
        limited.isDiskFull = random.nextDouble() < fullDiskProbability;
        if (seed > 1 && random.nextBoolean()) {
          limited.restart();
        }
        SealMap region =
            round < rounds.size() ? SealMap.ofAllKeys((round + 1) * MINUTE) : SealMap.FULL;
        limited.applySeal(region);
        unlimited.applySeal(region);
      }

      assertThat(limited.outputRows).isNotEmpty().isEqualTo(unlimited.outputRows);
      assertThat(seed != 1 || limited.diskWaitCount > 0).as("has waited for the disk").isTrue();
    }
  }

  @Test
  void fewLargeObjectsCountAlsoAfterARestart() throws IOException {
    CompiledPipeline pipeline = compilePipeline(Workload.GROWING_OBJECTS);
    try (MonitoredEngine engine = new MonitoredEngine(pipeline, Long.MAX_VALUE)) {
      createBatches(pipeline, SMALL_KEY_COUNT, key -> List.of(0L, key, 1L, 0.0, ""))
          .forEach(engine::applyEvents);
      engine.applySeal(SealMap.ofAllKeys(1));
      long smallBytes = engine.getStateBytes();
      long keyCount = 10;
      long increment = 100_000;
      for (long time = 1; time <= 8; time++) {
        long now = time;
        createBatches(pipeline, keyCount, key -> List.of(now, key, increment, 0.0, ""))
            .forEach(engine::applyEvents);
        engine.applySeal(SealMap.ofAllKeys(time + 1));
        long largeBytes = time * keyCount * increment;
        assertThat(engine.getStateBytes() - smallBytes).isBetween(largeBytes, 3 * largeBytes);
      }

      engine.restart();

      assertThat(engine.getStateBytes()).isGreaterThan(smallBytes + 8 * keyCount * increment);
    }
  }

  private static CompiledPipeline compilePipeline(Workload workload) {
    String sink = workload.definition.contains("custom") ? "results.out" : "results";
    String text = PIPELINE.formatted(workload.definition, sink);
    return new PipelineCompiler().compile(Bundles.create(text, Map.of("combine", "false")));
  }

  /** Returns the batches of each minute. */
  private static List<List<Batch>> createRounds(
      CompiledPipeline pipeline, Workload workload, Random random) {
    return switch (workload) {
      case MANY_WINDOWS ->
          List.of(
              createBatches(
                  pipeline, 2500, row -> List.of(0L, row % 10 / 9, random.nextLong(), 0.5, "")));
      case HOT_KEY ->
          List.of(
              createBatches(
                  pipeline,
                  90_000,
                  row ->
                      List.of(
                          0L,
                          random.nextInt(100) == 0 ? row : 0L,
                          0L,
                          0.0,
                          row + "x".repeat(drawSize(random, 100)))));
      default -> createSkewedRounds(pipeline, workload, random);
    };
  }

  /** Small keys displace a few large ones, and short rows then ask for all of those. */
  private static List<List<Batch>> createSkewedRounds(
      CompiledPipeline pipeline, Workload workload, Random random) {
    boolean hasTexts = !workload.definition.contains("custom");
    return List.of(
        createBatches(
            pipeline,
            LARGE_KEY_COUNT,
            key -> {
              int size = drawSize(random, 30_000);
              return List.of(0L, key, (long) size, 0.0, key + "x".repeat(hasTexts ? size : 0));
            }),
        createBatches(
            pipeline, SMALL_KEY_COUNT, row -> List.of(MINUTE, LARGE_KEY_COUNT + row, 1L, 0.0, "")),
        createBatches(pipeline, LARGE_KEY_COUNT, key -> List.of(2 * MINUTE, key, 1L, 0.0, "")));
  }

  /** Draws from a Pareto distribution, up to eight times {@code minSize}. */
  private static int drawSize(Random random, int minSize) {
    return (int) (minSize * Math.min(8, Math.pow(1 - random.nextDouble(), -0.5)));
  }

  /** As a producer does, it ends a batch at a bounded size. */
  private static List<Batch> createBatches(
      CompiledPipeline pipeline, long rowCount, LongFunction<List<?>> createRow) {
    List<Batch> batches = new ArrayList<>();
    for (long row = 0; row < rowCount; ) {
      BatchBuilder batch = new BatchBuilder(pipeline.getTopology().sources().getFirst().schema());
      for (int byteCount = 0; row < rowCount && byteCount < 256 << 10; row++) {
        List<Object> values = new ArrayList<>(createRow.apply(row));
        byteCount += 64 + ((String) values.getLast()).length();
        batch.addRow(values);
      }
      batches.add(batch.build());
    }
    return batches;
  }
}
