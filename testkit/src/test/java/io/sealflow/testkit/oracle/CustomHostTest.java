package io.sealflow.testkit.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analyzer;
import io.sealflow.api.Component;
import io.sealflow.api.Configuration;
import io.sealflow.api.InputField;
import io.sealflow.api.LongSlot;
import io.sealflow.api.Output;
import io.sealflow.api.OutputField;
import io.sealflow.api.Row;
import io.sealflow.api.State;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.Pipeline;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the oracle's host of custom components with the runtime's. */
public class CustomHostTest {
  private static final String PIPELINE =
      """
      pipeline: sessions
      sources:
        events:
          fields: {time: timestamp, key: int64, value: int64}
          seal: [time]
          producers: 1
      components:
        sessions:
          type: custom
          class: io.sealflow.testkit.oracle.CustomHostTest$Sessions
          inputs: {events: events}
          outputs: {sums: {key: int64, time: timestamp, sum: int64}}
          order_by: [time]
          release: prefix
          paths: [{from: events, to: sums, label: OW, gate: [key], preserves: [key, time]}]
      sinks: [sessions.sums]
      """;

  /** Emits a key's sum after a delay that its last value sets, unless the state expires first. */
  public static final class Sessions implements Component {
    private InputField time;
    private InputField value;
    private LongSlot sum;
    private Output sums;
    private OutputField sumField;

    @Override
    public void configure(Configuration configuration) {
      time = configuration.getInput("events").getField("time");
      value = configuration.getInput("events").getField("value");
      sum = configuration.declareLong();
      sums = configuration.getOutput("sums");
      sumField = sums.getField("sum");
      configuration.enableTimers();
      configuration.setStateExpiry(Duration.ofMillis(10));
    }

    @Override
    public void onRecord(Row row, State state) {
      state.setLong(sum, state.getLong(sum) + row.getLong(value));
      state.setTimer(row.getLong(time) + row.getLong(value));
      if (row.getLong(value) == 7) {
        throw new IllegalArgumentException("value is 7");
      }
    }

    @Override
    public void onTimer(long timeMillis, State state) {
      sums.setLong(sumField, state.getLong(sum)).emit();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void timersExpiryAndFailuresMatch(long seed) {
    Random random = new Random(seed);
    List<Tuple> events =
        Stream.generate(
                () -> Tuple.of(random.nextLong(1_000), random.nextLong(5), random.nextLong(14)))
            .limit(600)
            .toList();
    Pipeline pipeline = PipelineLoader.loadText(PIPELINE);
    Disk disk = new Simulation(seed).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    LocalPipeline runtime =
        new LocalPipeline(
            new PipelineCompiler().compile(Bundles.create(PIPELINE, Map.of())),
            disk,
            new LocalPipeline.Settings(seed, 1, Long.MAX_VALUE, 0));
    runtime.append("events", Tuple.buildBatch(pipeline.getSource("events").sentSchema(), events));
    runtime.seal("events", SealMap.ofAllKeys(500));
    runtime.finish();
    Map<String, List<Tuple>> sinks =
        Stream.of("sessions.sums", Pipeline.ERRORS_SINK)
            .collect(
                Collectors.toMap(
                    sink -> sink,
                    sink -> runtime.getRows(sink).stream().map(Tuple::copyOf).toList()));

    OracleResult result =
        new Oracle(Analyzer.analyze(pipeline), getClass().getClassLoader())
            .addEvents("events", events)
            .evaluatePipeline();
    assertThat(sinks.values()).allMatch(rows -> rows.size() > 10);
    assertThat(result.findViolations(pipeline, sinks)).isEmpty();
  }
}
