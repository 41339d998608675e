package io.sealflow.testkit.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.StreamAnalysis;
import io.sealflow.analyzer.StreamLabel;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Oracle;
import io.sealflow.testkit.oracle.RowComparison;
import io.sealflow.testkit.oracle.Tuple;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs random pipelines through the planner and the real operators, under random schedules of
 * seals, and compares them with an oracle that ignores seals. {@code -Dsealflow.seedCount=N} runs
 * more seeds.
 */
class PlannedExecutionTest {
  private record Run(CompiledPipeline compiled, LocalPipeline pipeline) {
    Map<String, List<Tuple>> readSinks() {
      Map<String, List<Tuple>> sinks = new HashMap<>();
      compiled.getTopology().sinks().forEach(sink -> sinks.put(sink.name(), readSink(sink.name())));
      return sinks;
    }

    List<Tuple> readSink(String name) {
      return pipeline.getRows(name).stream().map(Tuple::copyOf).toList();
    }
  }

  static LongStream getSeeds() {
    long first = Long.getLong("sealflow.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("sealflow.seedCount", 200));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void replicasAgreeAndMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateText(random, random.nextInt(2, 9)), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void componentsBehindWindowJoinsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateJoinChain(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void timeRangesWithKeySealsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateTimeRangeChain(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void prefixReleaseBehindReferenceStreamsMatchesOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateReferenceChain(random), random);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void thresholdOnAJoinKeyNeedsNoCoordination(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String text = RandomPipelines.generateJoinKeyThreshold(random);

    assertThat(
            Analyzer.analyze(PipelineLoader.loadText(text))
                .getComponent("crossings")
                .coordination())
        .isEqualTo(Coordination.NONE);
    checkSeed(seed, text, random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void pairsSealedByTheirRightTimeMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateRightTimeChain(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void decimalsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateDecimals(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void statisticsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateStatistics(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void functionsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateFunctionCalls(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void eventTimeComponentsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(seed, RandomPipelines.generateEventTimeChain(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void rescaledEventTimeComponentsMatchOracle(long seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    checkRescaling(RandomPipelines.generateEventTimeChain(random), random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void speculativeThresholdsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkSeed(
        seed,
        RandomPipelines.generateThreshold(random, RandomThresholds::generateDefinition),
        random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void thresholdsWithoutIrrelevantRowsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String text =
        RandomPipelines.generateThreshold(random, RandomThresholds::generateSelectiveDefinition);
    checkSeed(seed, text, random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void confluentThresholdsMatchOracle(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String text;
    do {
      text = RandomPipelines.generateThreshold(random, RandomConditions::generateDefinition);
    } while (Analyzer.analyze(PipelineLoader.loadText(text))
            .getComponent("crossings")
            .coordination()
        != Coordination.NONE);
    checkSeed(seed, text, random);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void rescaledPipelineMatchesOracle(long seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    String text =
        seed % 3 == 0
            ? RandomPipelines.generateThreshold(random, RandomThresholds::generateDefinition)
            : RandomPipelines.generateText(random, random.nextInt(2, 9));
    checkRescaling(text, random);
  }

  private static void checkRescaling(String text, Random random) throws IOException {
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));
    var settings =
        new LocalPipeline.Settings(random.nextLong(), 2, 1L << random.nextInt(10, 22), 0.02);
    Run run = start(text, random.nextInt(1, 6), "planned", settings);
    List<RandomWorkload> workloads =
        run.compiled().getTopology().sources().stream()
            .map(source -> new RandomWorkload(source, random))
            .toList();
    for (int round = 0; round < RandomWorkload.ROUND_COUNT; round++) {
      for (RandomWorkload workload : workloads) {
        workload.runRound(round, 12, List.of(run.pipeline()));
      }
      if (random.nextInt(4) == 0) {
        CompiledPipeline next = compile(text, random.nextInt(1, 6), "planned", settings);
        LocalPipeline successor = run.pipeline().replace(next, analysis.components().keySet());
        assertThat(run.pipeline().findDivergentOutputs()).as(text).isEmpty();
        run = new Run(next, successor);
      }
    }
    finishAndCheck(run, analysis, workloads);
  }

  private static void checkSeed(long seed, String text, Random random) {
    try {
      checkPipeline(text, random);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError("seed " + seed + " fails:\n" + text, failure);
    }
  }

  private static void checkPipeline(String text, Random random) {
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));
    String coordination = random.nextInt(8) == 0 ? "global_order" : "planned";
    Run plain = start(text, 1, "planned", new LocalPipeline.Settings(1, 1, Long.MAX_VALUE, 0));
    long memoryLimit = 1L << random.nextInt(10, 20);
    Run stressed =
        start(
            text,
            random.nextInt(1, 4),
            coordination,
            new LocalPipeline.Settings(random.nextLong(), 2, memoryLimit, 0.05));
    List<LocalPipeline> pipelines = List.of(plain.pipeline(), stressed.pipeline());
    List<RandomWorkload> workloads =
        plain.compiled().getTopology().sources().stream()
            .map(source -> new RandomWorkload(source, random))
            .toList();
    int eventsPerBatch = random.nextInt(20) == 0 ? 100 : 12;
    CompletenessCheck completeness = new CompletenessCheck(analysis);
    for (int round = 0; round < RandomWorkload.ROUND_COUNT; round++) {
      for (RandomWorkload workload : workloads) {
        workload.runRound(round, eventsPerBatch, pipelines);
      }
      plain.pipeline().drain();
      completeness.checkNewRows(
          plain::readSink,
          workloads.stream()
              .collect(
                  Collectors.toMap(
                      RandomWorkload::getSourceName, RandomWorkload::getSealedRegion)));
      if (random.nextInt(4) == 0) {
        stressed.pipeline().drain();
        assertEqualProgress(analysis, plain, stressed);
      }
    }
    for (Run run : List.of(plain, stressed)) {
      finishAndCheck(run, analysis, workloads);
    }
    completeness.checkNewRows(plain::readSink, Map.of());
    Run timed = start(text, 1, "planned", new LocalPipeline.Settings(1, 1, Long.MAX_VALUE, 0));
    new WaitCheck(analysis, timed.pipeline(), timed.compiled().getTopology().sources(), random)
        .checkReportedWaits();
  }

  private static void finishAndCheck(Run run, Analysis analysis, List<RandomWorkload> workloads) {
    run.pipeline().finish();
    assertThat(run.pipeline().findDivergentOutputs()).isEmpty();
    Oracle oracle = new Oracle(analysis, PlannedExecutionTest.class.getClassLoader());
    workloads.forEach(each -> oracle.addEvents(each.getSourceName(), each.getEvents()));
    Map<String, List<Tuple>> sinks = run.readSinks();
    assertThat(
            oracle
                .addRecordedOrders(sinks)
                .evaluatePipeline()
                .findViolations(analysis.pipeline(), sinks))
        .isEmpty();
    assertThat(run.pipeline().getMemoryBudget().getUsedBytes()).isZero();
    // State that no seal frees keeps its files.
    assertThat(run.pipeline().getSpillFiles())
        .noneMatch(name -> name.startsWith(RowBuffer.FILE_PREFIX));
  }

  /** What has been released must not depend on sharding, spilling, restarts or arrival order. */
  private static void assertEqualProgress(Analysis analysis, Run expected, Run actual) {
    for (StreamAnalysis stream : analysis.streams().values()) {
      if (stream.enforcedLabel() == StreamLabel.ASYNC) {
        String name = stream.name();
        assertThat(
                RowComparison.findDifference(name, expected.readSink(name), actual.readSink(name)))
            .isEmpty();
      }
    }
  }

  private static Run start(
      String text, int shardCount, String coordination, LocalPipeline.Settings settings) {
    CompiledPipeline compiled = compile(text, shardCount, coordination, settings);
    var node = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {});
    node.getDisk().setCacheMissProbability(0.1);
    return new Run(compiled, new LocalPipeline(compiled, node.getContext().disk(), settings));
  }

  private static CompiledPipeline compile(
      String text, int shardCount, String coordination, LocalPipeline.Settings settings) {
    Map<String, String> options =
        Map.of(
            "shards",
            String.valueOf(shardCount),
            "coordination",
            coordination,
            "estimate_rates",
            String.valueOf(settings.seed() % 4 == 0),
            "record_order",
            "true");
    return new PipelineCompiler().compile(Bundles.create(text, options));
  }
}
