package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Codec;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.ObjectSlot;
import io.sealflow.api.Output;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.store.budget.NodeBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Closes a window in which 1,024 partitions take many times the memory limit. */
class LargePartitionCloseTest {
  private static final int PARTITION_COUNT = 1500;
  private static final SealStep FINAL_STEP =
      new SealStep(1, List.of(new SealStep.SourceAdvance(0, SealMap.FULL, 0, List.of())));
  private static final String PIPELINE =
      """
      pipeline: texts
      sources:
        events:
          fields: {time: timestamp, key: int64, text: string}
          derived: {hour: "window(time, '1h')"}
          seal: [time]
      components:
        results: {%s}
      sinks: [%s]
      """;

  /** Emits the text of each partition, or fails if it starts with 7. */
  public static final class TextEmitter implements Component {
    private InputField text;
    private ObjectSlot<String> storedText;
    private Output output;

    @Override
    public void configure(Configuration configuration) {
      text = configuration.getInput("in").getField("text");
      storedText = configuration.declareObject(Codec.STRING);
      output = configuration.getOutput("out");
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setObject(storedText, row.getString(text));
    }

    @Override
    public void onClose(State state) {
      String stored = state.getObject(storedText);
      output.setString(output.getField("text"), stored).emit();
      if (stored.startsWith("7")) {
        throw new IllegalArgumentException("text starts with 7");
      }
    }
  }

  /** Emits the key of each partition to two outputs. Its stored text makes the window spill. */
  public static final class TwoOutputEmitter implements Component {
    private InputField text;
    private ObjectSlot<String> storedText;
    private List<Output> outputs;

    @Override
    public void configure(Configuration configuration) {
      text = configuration.getInput("in").getField("text");
      storedText = configuration.declareObject(Codec.STRING);
      outputs = List.of(configuration.getOutput("first"), configuration.getOutput("second"));
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setObject(storedText, row.getString(text));
    }

    @Override
    public void onClose(State state) {
      long key = Long.parseLong(state.getObject(storedText).strip());
      outputs.forEach(output -> output.setLong(output.getField("key"), key).emit());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "type: aggregate, input: events, by: [key, hour], compute: {text: max(text), ratio: 1 / (max(key) % 100)}",
        "type: aggregate, input: events, by: [key], compute: {text: max(text), times: count(DISTINCT time)}, sliding: {time: time, size: 1h, every: 1h}",
        "type: top, input: events, by: [key, hour], order_by: [time], limit: 1",
        "type: custom, class: io.sealflow.engine.LargePartitionCloseTest$TextEmitter, inputs: {in: events}, outputs: {out: {text: string}},"
            + " paths: [{from: in, to: out, label: OW, gate: [key, hour], final: true, commutative: true}]"
      })
  void closeNeedsBoundedMemoryAndEmitsTheSameBytes(String definition) {
    CompiledPipeline pipeline = compilePipeline(definition);

    Map<Integer, List<ByteBuffer>> expected = runEngine(pipeline, 1L << 40);

    assertThat(runEngine(pipeline, 1 << 19)).isEqualTo(expected);
    assertThat(
            expected.values().stream()
                .flatMap(List::stream)
                .mapToInt(entry -> BatchCodec.decode(entry.array()).rowCount())
                .sum())
        .isEqualTo(PARTITION_COUNT);
  }

  /** The free memory divides a close into calls, which must not change how outputs interleave. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        """
        closed: {type: aggregate, input: events, by: [key, hour], compute: {text: max(text), ratio: 1 / (max(key) % 7)}},
        results: {type: filter, input: closed, where: 10 / (key % 5) > 2}""",
        """
        closed: {type: custom, class: io.sealflow.engine.LargePartitionCloseTest$TwoOutputEmitter,
          inputs: {in: events}, outputs: {first: {key: int64}, second: {key: int64}},
          paths: [{from: in, to: first, label: OW, gate: [key, hour], final: true, commutative: true},
                  {from: in, to: second, label: OW, gate: [key, hour], final: true, commutative: true}]},
        results: {type: union, inputs: [closed.first, closed.second]}"""
      })
  void downstreamComponentsEmitTheSameBytesAtAnyMemoryLimit(String components) {
    String text =
        PIPELINE.replace("results: ", "").formatted(components.replace('\n', ' '), "results");
    CompiledPipeline pipeline =
        new PipelineCompiler().compile(Bundles.create(text, Map.of("combine", "false")));

    Map<Integer, List<ByteBuffer>> expected = runEngine(pipeline, 1L << 40);

    assertThat(expected).isNotEmpty();
    assertThat(runEngine(pipeline, 1 << 19)).isEqualTo(expected);
  }

  @Test
  void shardsDoNotLoadWindowsIntoTheSameFreeMemory() {
    String definition =
        "type: aggregate, input: events, by: [key, hour], compute: {text: max(text)}";
    CompiledPipeline pipeline = compilePipeline(definition);
    long limitBytes = 8 << 20;
    NodeBudget budget = new NodeBudget(limitBytes);
    int[] rowCount = {0};
    StageEngine.Emitter emitter = (_, rows) -> rowCount[0] += rows.rowCount();
    List<StageEngine> engines = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      engines.add(
          pipeline.createEngine(
              0, 0, new StageEngine.Context(emitter, TestDisks.createDisk(), budget)));
      addPartitions(pipeline, engines.getLast());
      engines.getLast().beginStep(FINAL_STEP);
    }

    for (List<StageEngine> running = new ArrayList<>(engines); !running.isEmpty(); ) {
      running.removeIf(StageEngine::continueStep);
      assertThat(budget.isStatePoolFull()).isFalse();
    }

    engines.forEach(StageEngine::close);
    assertThat(rowCount[0]).isEqualTo(engines.size() * PARTITION_COUNT);
  }

  private static CompiledPipeline compilePipeline(String definition) {
    String sink = definition.contains("custom") ? "results.out" : "results";
    return new PipelineCompiler()
        .compile(Bundles.create(PIPELINE.formatted(definition, sink), Map.of("combine", "false")));
  }

  /** Returns the encoded batches of each output. */
  private static Map<Integer, List<ByteBuffer>> runEngine(
      CompiledPipeline pipeline, long limitBytes) {
    Map<Integer, List<ByteBuffer>> entries = new TreeMap<>();
    StageEngine.Emitter emitter =
        (output, rows) ->
            entries
                .computeIfAbsent(output, _ -> new ArrayList<>())
                .add(ByteBuffer.wrap(BatchCodec.encode(rows)));
    NodeBudget budget = new NodeBudget(limitBytes);
    try (StageEngine engine =
        pipeline.createEngine(
            0, 0, new StageEngine.Context(emitter, TestDisks.createDisk(), budget))) {
      addPartitions(pipeline, engine);
      engine.beginStep(FINAL_STEP);
      while (!engine.continueStep()) {
        assertThat(budget.getStatePool().getReservedBytes()).isLessThan(3 * limitBytes);
      }
    }
    return entries;
  }

  private static void addPartitions(CompiledPipeline pipeline, StageEngine engine) {
    Topology topology = pipeline.getTopology();
    FeedEvaluator evaluator = pipeline.createEvaluator(topology.feeds().getFirst().origin());
    for (long key = 0; key < PARTITION_COUNT; key++) {
      BatchBuilder event = new BatchBuilder(topology.sources().getFirst().schema());
      event.addRow(List.of(0L, key, key + " ".repeat(4000)));
      List<byte[]> batches = List.of(BatchCodec.encode(event.build()));
      engine.acceptRows(0, BatchCodec.decode(evaluator.evaluate(batches).getRows(0, 0).batch()));
    }
  }
}
