package io.sealflow.testkit.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.Simulation;
import io.sealflow.testkit.oracle.Oracle;
import io.sealflow.testkit.oracle.Tuple;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Steps that are large enough to be sorted in their lanes, with and without the memory for that.
 */
class LanesTest {
  private static final String COMPONENTS =
      """
      components:
        positive: {type: filter, input: a, where: v > 0}
        running: {type: aggregate, input: a, by: [k], order_by: [ts, id], release: prefix,
                  emit: running, compute: {total: sum(v), best: max(s), known: count(o), latest: max(w100)},
                  having: total % 16 = 0}
        firsts: {type: deduplicate, input: positive, by: [k, w100], order_by: [ts, id]}
        totals: {type: aggregate, input: a, by: [k, w70], compute: {total: sum(o), least: min(s)}}
        names: {type: aggregate, input: positive, by: [k, w100], compute: {n: count(distinct j)}}
      sinks: [running, firsts, totals, names]
      """;
  private static final int ROUND_COUNT = 7;
  private static final int MAX_EVENTS_PER_BATCH = 9_000;

  @ParameterizedTest
  @CsvSource({"1, 9000, 5", "2, 3, 5", "3, 500, 3000"})
  void outputIsIndependentOfMemoryAndMatchesOracle(long seed, int keyCount, int stringCount) {
    String text =
        "pipeline: lanes\nsources:\n" + RandomSources.formatSource("a", "[k, ts]") + COMPONENTS;
    CompiledPipeline compiled = new PipelineCompiler().compile(Bundles.create(text, Map.of()));
    LocalPipeline unlimited =
        start(compiled, new LocalPipeline.Settings(seed, 1, Long.MAX_VALUE, 0.2));
    LocalPipeline spilling = start(compiled, new LocalPipeline.Settings(seed + 1, 1, 1 << 21, 0));
    RandomWorkload workload =
        new RandomWorkload(
            compiled.getTopology().sources().getFirst(), new Random(seed), keyCount, stringCount);
    for (int round = 0; round < ROUND_COUNT; round++) {
      workload.runRound(round, MAX_EVENTS_PER_BATCH, List.of(unlimited, spilling));
      unlimited.drain();
    }
    unlimited.finish();
    spilling.finish();

    Map<String, List<Tuple>> sinks = new HashMap<>();
    for (var sink : compiled.getTopology().sinks()) {
      assertThat(unlimited.getRows(sink.name())).isEqualTo(spilling.getRows(sink.name()));
      sinks.put(sink.name(), unlimited.getRows(sink.name()).stream().map(Tuple::copyOf).toList());
    }
    Analysis analysis = Analyzer.analyze(PipelineLoader.loadText(text));
    Oracle oracle = new Oracle(analysis, LanesTest.class.getClassLoader());
    oracle.addEvents("a", workload.getEvents());
    assertThat(oracle.evaluatePipeline().findViolations(analysis.pipeline(), sinks)).isEmpty();
    assertThat(sinks.get("running")).isNotEmpty();
    assertThat(unlimited.getMemoryBudget().getUsedBytes()).isZero();
  }

  private static LocalPipeline start(CompiledPipeline compiled, LocalPipeline.Settings settings) {
    var node = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {});
    return new LocalPipeline(compiled, node.getContext().disk(), settings);
  }
}
