package io.sealflow.testkit.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.Pipeline;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.SinkKey;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Oracle;
import io.sealflow.testkit.oracle.TableOracle;
import io.sealflow.testkit.oracle.Tuple;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Gives the sinks of random pipelines random keys, and checks what their tables rely on. */
class TablePlanTest {
  @ParameterizedTest
  @MethodSource("io.sealflow.testkit.plan.PlannedExecutionTest#getSeeds")
  void keysChangeNoRecordAndTheirLogsFitTheRule(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String plain =
        switch ((int) (seed % 5)) {
          case 0 -> RandomPipelines.generateTimeRangeChain(random);
          case 1 -> RandomPipelines.generateEventTimeChain(random);
          default -> RandomPipelines.generateText(random, random.nextInt(2, 9));
        };
    String text = declareKeys(plain, random);
    assertThatCode(() -> checkPipeline(text, random)).as(text).doesNotThrowAnyException();
  }

  private static String declareKeys(String text, Random random) {
    Pipeline pipeline = PipelineLoader.loadText(text);
    List<String> sinks = new ArrayList<>();
    for (String name : pipeline.sinks().stream().map(sink -> sink.stream()).toList()) {
      List<String> fields =
          new ArrayList<>(requireNonNull(pipeline.getStreamSchemas().get(name)).getNames());
      Collections.shuffle(fields, random);
      List<String> key = fields.subList(0, random.nextInt(fields.size() + 1));
      sinks.add(key.isEmpty() ? name : "{stream: " + name + ", key: " + key + "}");
    }
    return text.substring(0, text.lastIndexOf("sinks: ")) + "sinks: " + sinks + "\n";
  }

  private static void checkPipeline(String text, Random random) {
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));
    CompiledPipeline compiled =
        new PipelineCompiler()
            .compile(
                Bundles.create(
                    text,
                    Map.of("shards", "3", "estimate_rates", "false", "record_order", "true")));
    Topology topology = compiled.getTopology();
    Disk disk = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    LocalPipeline pipeline =
        new LocalPipeline(
            compiled, disk, new LocalPipeline.Settings(random.nextLong(), 2, 1 << 20, 0.02));
    List<RandomWorkload> workloads =
        topology.sources().stream().map(source -> new RandomWorkload(source, random)).toList();
    for (int round = 0; round < RandomWorkload.ROUND_COUNT; round++) {
      for (RandomWorkload workload : workloads) {
        workload.runRound(round, 12, List.of(pipeline));
      }
    }
    pipeline.finish();
    assertThat(pipeline.findDivergentOutputs()).isEmpty();

    Map<String, List<Tuple>> sinks = new HashMap<>();
    for (Sink sink : topology.sinks()) {
      sinks.put(sink.name(), pipeline.getRows(sink.name()).stream().map(Tuple::copyOf).toList());
      if (sink.key() != null) {
        checkLogs(sink, topology, pipeline, new TableOracle(analysis, sink.name()));
      }
    }
    Oracle oracle = new Oracle(analysis, TablePlanTest.class.getClassLoader());
    workloads.forEach(workload -> oracle.addEvents(workload.getSourceName(), workload.getEvents()));
    assertThat(
            oracle
                .addRecordedOrders(sinks)
                .evaluatePipeline()
                .findViolations(analysis.pipeline(), sinks))
        .isEmpty();
  }

  private static void checkLogs(
      Sink sink, Topology topology, LocalPipeline pipeline, TableOracle oracle) {
    SinkKey key = requireNonNull(sink.key());
    List<Output> outputs = sink.outputs().stream().map(topology.outputs()::get).toList();
    List<Stage> writers =
        outputs.stream().map(output -> topology.stages().get(output.stage())).toList();
    if (key.timeField() != null) {
      assertThat(outputs).as(sink.name()).allMatch(Output::marksSteps);
      assertThat(writers).as(sink.name()).noneMatch(stage -> stage.stepSources().isEmpty());
      assertThat(
              writers.stream()
                  .flatMap(stage -> stage.stepSources().stream())
                  .map(source -> topology.sources().get(source).name()))
          .as(sink.name())
          .containsAll(key.seals().stream().map(SinkKey.Seal::source).toList());
    }
    if (!key.selectsByTime()) {
      assertThat(writers).as(sink.name()).noneMatch(stage -> stage.mode().hasWrittenOutputs());
      assertThat(
              pipeline.getRowsByLog(sink.name(), 0).stream()
                  .flatMap(rows -> rows.stream().map(Tuple::copyOf).map(oracle::getKey).distinct()))
          .as("the keys of the logs of " + sink.name())
          .doesNotHaveDuplicates();
    }
  }
}
