package io.sealflow.testkit.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.Coordination;
import io.sealflow.analyzer.LogOrder;
import io.sealflow.analyzer.StreamLabel;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.TableOracle;
import io.sealflow.testkit.oracle.Tuple;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random pipelines twice on equal events: with every seal on three shards, and with most seals
 * merged into later ones on one shard, where each key meets all others. The tables must be equal.
 */
class StepIndependenceTest {
  @ParameterizedTest
  @MethodSource("io.sealflow.testkit.plan.PlannedExecutionTest#getSeeds")
  void tablesDependNeitherOnStepsNorOnTheOtherKeysOfAShard(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String text =
        declareKeys(
            switch ((int) (seed % 8)) {
              case 0 -> RandomPipelines.generateTimeRangeChain(random);
              case 1 -> RandomPipelines.generateEventTimeChain(random);
              case 2 -> RandomPipelines.generateJoinChain(random);
              case 3, 4 -> generateWindowedComponent(random);
              default -> RandomPipelines.generateText(random, random.nextInt(2, 9));
            });
    checkTables(text, random);
  }

  @ParameterizedTest
  @MethodSource("io.sealflow.testkit.plan.PlannedExecutionTest#getSeeds")
  void tablesOfJoinsWithinOneSourceDoNotDependOnSteps(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    checkTables(declareKeys(generateSelfJoin(random)), random);
  }

  private static String generateSelfJoin(Random random) {
    String text =
        """
        pipeline: test
        sources:
        %scomponents:
          some: {type: filter, input: a, where: v > 7}
          result: {type: join, kind: %s, inputs: {left: a, right: some}, on: %s, order_by: %s}
        sinks: [result]
        """
            .formatted(
                RandomSources.generateSource(random, "a", pickText(random, "[ts]", "[k, ts]")),
                pickText(random, "left", "anti", "latest"),
                pickText(random, "[k, w10]", "[w70, k]", "[v, w100]", "[w70, k, w10]"),
                pickText(random, "[id]", "[v desc]", "[w100, v]", "[ts desc]"));
    return Analyzer.analyze(PipelineLoader.loadText(text)).hasErrors()
        ? generateSelfJoin(random)
        : text;
  }

  private static void checkTables(String text, Random random) {
    CompiledPipeline compiled = compilePipeline(text, 3);
    LocalPipeline split = createPipeline(compiled, random);
    LocalPipeline merged = createPipeline(compilePipeline(text, 1), random);
    List<RandomWorkload> workloads =
        compiled.getTopology().sources().stream()
            .map(source -> new RandomWorkload(source, random))
            .toList();
    for (int round = 0; round < RandomWorkload.ROUND_COUNT; round++) {
      for (RandomWorkload workload : workloads) {
        String source = workload.getSourceName();
        workload.runRound(
            round,
            12,
            batch -> List.of(split, merged).forEach(each -> each.append(source, batch)),
            region -> {
              split.seal(source, region);
              if (random.nextInt(8) == 0) {
                merged.seal(source, workload.getSealedRegion());
              }
            });
      }
    }
    split.finish();
    merged.finish();

    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));
    for (TableAnalysis table : analysis.tables()) {
      String writer = table.logComponent();
      if (table.lastRecord() != TableAnalysis.LastRecord.ORDER
          && (writer == null || analysis.getComponent(writer).coordination() == Coordination.SEAL)
          && analysis.getStream(table.sink()).enforcedLabel() == StreamLabel.ASYNC) {
        assertThat(readTable(merged, analysis, table.sink()))
            .as("%s in%n%s", table, text)
            .containsExactlyInAnyOrderEntriesOf(readTable(split, analysis, table.sink()));
      }
    }
  }

  private static String generateWindowedComponent(Random random) {
    String gate = pickText(random, "[k, w10]", "[w70, k]", "[k, w100, w10]", "[w70, k, w10]");
    String order =
        pickText(
            random, "", ", order_by: [v desc]", ", order_by: [w100, v]", ", order_by: [ts desc]");
    String component =
        pickText(
            random,
            "type: deduplicate, input: a, by: " + gate + order,
            "type: sequence, input: a, by: " + gate + order,
            "type: threshold, input: a, when: sum(v) > 9, select: {id: id}, by: " + gate + order,
            "type: aggregate, input: a, compute: {total: sum(v)}, by: " + gate,
            "type: top, input: a, limit: 2, order_by: [v desc], by: " + gate,
            "type: join, kind: anti, inputs: {left: b, right: a}, on: " + gate);
    String text =
        "pipeline: test\nsources:\n%s%scomponents:\n  result: {%s}\nsinks: [result]\n"
            .formatted(
                RandomSources.generateSource(random, "a", pickText(random, "[ts]", "[k, ts]")),
                RandomSources.generateSource(random, "b", "[ts]"),
                component);
    return Analyzer.analyze(PipelineLoader.loadText(text)).hasErrors()
        ? generateWindowedComponent(random)
        : text;
  }

  private static String pickText(Random random, String... options) {
    return options[random.nextInt(options.length)];
  }

  /** Gives each sink the least key that one log holds, or else its first field. */
  private static String declareKeys(String text) {
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));
    List<String> sinks = new ArrayList<>();
    for (String name : analysis.pipeline().sinks().stream().map(sink -> sink.stream()).toList()) {
      LogOrder order = LogOrder.find(analysis, name);
      List<String> key =
          order == null
              ? List.of()
              : order.shardCopies().stream().flatMap(copies -> copies.stream().limit(1)).toList();
      if (key.isEmpty()) {
        key = analysis.getStream(name).schema().getNames().stream().limit(1).toList();
      }
      sinks.add(key.isEmpty() ? name : "{stream: " + name + ", key: " + key + "}");
    }
    return text.substring(0, text.lastIndexOf("sinks: ")) + "sinks: " + sinks + "\n";
  }

  private static CompiledPipeline compilePipeline(String text, int shardCount) {
    return new PipelineCompiler()
        .compile(
            Bundles.create(text, Map.of("shards", "" + shardCount, "estimate_rates", "false")));
  }

  private static LocalPipeline createPipeline(CompiledPipeline compiled, Random random) {
    Disk disk = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {}).getContext().disk();
    long memoryLimitBytes = random.nextBoolean() ? 1 << 20 : 1 << 12;
    return new LocalPipeline(
        compiled, disk, new LocalPipeline.Settings(random.nextLong(), 1, memoryLimitBytes, 0.02));
  }

  private static Map<Tuple, Tuple> readTable(
      LocalPipeline pipeline, Analysis analysis, String sink) {
    TableOracle oracle = new TableOracle(analysis, sink);
    Map<Tuple, Tuple> rows = new HashMap<>();
    pipeline.getRows(sink).stream()
        .map(Tuple::copyOf)
        .forEach(row -> rows.merge(oracle.getKey(row), row, oracle::selectLast));
    return rows;
  }
}
