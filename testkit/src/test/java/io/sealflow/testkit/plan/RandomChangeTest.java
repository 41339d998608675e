package io.sealflow.testkit.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.Analyzer;
import io.sealflow.analyzer.StreamLabel;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.engine.local.LocalPipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.model.load.CustomClassResolver;
import io.sealflow.model.load.InvalidPipelineException;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.model.load.PipelineLoader;
import io.sealflow.operators.InvalidComponentException;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.change.ChangeAnalyzer;
import io.sealflow.planner.change.ChangeReport;
import io.sealflow.planner.change.ComponentChange;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import io.sealflow.simulator.Simulation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replaces a random pipeline with a random edit of it, with all risks accepted, and compares the
 * result with a run of the new pipeline from the start. What the change analysis calls kept must be
 * equal, what starts with complete windows must emit no other record, and every restore must work.
 */
class RandomChangeTest {
  /** Each line has a pattern and its replacement. */
  private static final List<String> EDITS =
      """
      , order_by: \\[[^]]*] -> \s
      , release: prefix -> \s
      , force_order: true -> \s
      , by:  -> , force_order: true, by:\s
      , by:  -> , order_by: [ts], by:\s
      , by:  -> , order_by: [ts], release: prefix, by:\s
      order_by: \\[ -> order_by: [v desc,\s
      \\bw100(?=[],]) -> w10
      \\bk,  -> \s
      input: \\w+ -> input: both
      input: \\w+ -> input: positive
      input: \\w+ -> input: b
      kind: \\w+ -> kind: left
      emit: final -> emit: running
      compute: \\{ -> compute: {added: min(id),\s
      select: \\{ -> select: {added: id,\s
      add: \\{ -> add: {added: id + 1,\s
      >= \\d+ -> >= 5
      v > 0 -> v > 3
      limit: 2 -> limit: 3
      add: \\{ -> add: {ratio: 100 / v,\s
      v: v, ts -> v: k, ts
      k: k, v -> k: id, v
      '30ms' -> '60ms'
      """
          .lines()
          .toList();

  /** No two differ only in a constant, which a replacement may change. */
  private static final List<String> EXPRESSIONS =
      List.of(
          "k", "v", "id % 3", "100 / v", "k / (id % 3)", "CASE WHEN v > 0 THEN 100 / v ELSE 0 END");

  private static final List<String> STATELESS_DEFINITIONS =
      List.of(
          "type: filter, input: parsed, where: extra > 0",
          "type: filter, input: parsed, where: v > 0, force_order: true",
          "type: map, input: parsed, select: {k: v, v: extra, w100: w100}",
          "type: union, inputs: [parsed, others]");

  private record Version(String text, Analysis analysis, Bundle bundle) {}

  @ParameterizedTest
  @MethodSource("io.sealflow.testkit.plan.PlannedExecutionTest#getSeeds")
  void resultsAreThoseOfTheNewPipelineOrAbsent(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String text =
        seed % 5 == 0
            ? RandomPipelines.generateThreshold(random, RandomThresholds::generateDefinition)
            : RandomPipelines.generateText(random, random.nextInt(2, 9));
    List<Version> versions = new ArrayList<>(List.of(createVersion(text, random)));
    versions.add(editPipeline(text, random));
    Collections.shuffle(versions, random);
    checkSeed(seed, versions, random);
  }

  @ParameterizedTest
  @MethodSource("io.sealflow.testkit.plan.PlannedExecutionTest#getSeeds")
  void upgradeKeepsWindowsThatKeySealsHaveClosed(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    String text = generateReleasedChain(random);
    Bundle released =
        Bundles.create(
            new PipelineFiles("pipeline.yaml", text, Map.of(), RuleVersion.V2),
            List.of(),
            Map.of("shards", "2"));
    Bundle current = createVersion(text, random).bundle;
    // V4 orders tied records otherwise than V2, so the results before the switch would differ.
    boolean hasOtherTies =
        StoredPlans.read(current).stages().stream()
            .flatMap(stage -> stage.tasks().stream())
            .flatMap(task -> task.inputs().stream())
            .anyMatch(input -> !input.tieFields().isEmpty());
    Bundle upgraded = hasOtherTies ? Bundles.planBundle(current, RuleVersion.V3) : current;
    checkSeed(
        seed,
        Stream.of(released, upgraded)
            .map(bundle -> new Version(text, Bundles.analyze(bundle), bundle))
            .toList(),
        random);
  }

  private static void checkSeed(long seed, List<Version> versions, Random random) {
    try {
      checkReplacement(versions.getFirst(), versions.getLast(), random);
    } catch (IOException | RuntimeException | AssertionError failure) {
      throw new AssertionError(
          "seed %d fails from\n%s\nto\n%s"
              .formatted(seed, versions.getFirst().text, versions.getLast().text),
          failure);
    }
  }

  @ParameterizedTest
  @MethodSource("io.sealflow.testkit.plan.PlannedExecutionTest#getSeeds")
  void keptAggregateIsUnaffectedByAnEditedExpressionUpstream(long seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    Object[] parts = random.ints(5, 0, EXPRESSIONS.size()).mapToObj(EXPRESSIONS::get).toArray();
    parts[4] = STATELESS_DEFINITIONS.get(random.nextInt(STATELESS_DEFINITIONS.size()));
    String components =
        """
          parsed: {type: map, input: a, select: {k: %s, v: %s, extra: %s, w100: w100}}
          others: {type: map, input: positive, select: {k: k, v: %s, extra: k, w100: w100}}
          rows: {%s}
          totals: {type: aggregate, input: rows, by: [k, w100], compute: {total: sum(v)}}
        sinks: [a, b, positive, parsed, others, rows, totals]
        """;
    Object[] edited = parts.clone();
    edited[random.nextInt(4)] = EXPRESSIONS.get(random.nextInt(EXPRESSIONS.size()));
    while (true) {
      String head =
          "pipeline: random\nsources:\n"
              + RandomSources.generateSource(random, "a")
              + RandomSources.generateSource(random, "b")
              + "components:\n  positive: {type: filter, input: a, where: v > 0}\n";
      try {
        checkReplacement(
            createVersion(head + components.formatted(parts), random),
            createVersion(head + components.formatted(edited), random),
            random);
        return;
      } catch (InvalidPipelineException unsealed) {
        // The next sources have other seals.
      }
    }
  }

  private static Version editPipeline(String text, Random random) {
    int start = text.indexOf("components:");
    while (true) {
      String edited = text.substring(start, text.indexOf("sinks:"));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        edited =
            random.nextInt(4) == 0
                ? edited.replaceFirst("  c\\d+: .*\n$", "")
                : applyEdit(edited, random);
      }
      try {
        String body = text.substring(0, start) + edited;
        Set<String> streams =
            PipelineLoader.loadText(body + "sinks: [a]").getStreamSchemas().keySet();
        return createVersion(body + "sinks: " + streams + "\n", random);
      } catch (InvalidPipelineException | InvalidComponentException invalid) {
        // The next edits are other ones.
      }
    }
  }

  private static String applyEdit(String text, Random random) {
    String[] edit = EDITS.get(random.nextInt(EDITS.size())).split(" -> ", 2);
    List<MatchResult> matches = Pattern.compile(edit[0]).matcher(text).results().toList();
    if (matches.isEmpty()) {
      return text;
    }
    MatchResult match = matches.get(random.nextInt(matches.size()));
    return text.substring(0, match.start()) + edit[1] + text.substring(match.end());
  }

  private static Version createVersion(String text, Random random) {
    Bundle bundle = Bundles.create(text, Map.of("shards", String.valueOf(random.nextInt(1, 4))));
    return new Version(text, Bundles.analyze(bundle), bundle);
  }

  private static void checkReplacement(Version before, Version after, Random random)
      throws IOException {
    ChangeReport report = acceptAllRisks(before, after, random);
    CompiledPipeline first = new PipelineCompiler().compile(before.bundle);
    LocalPipeline replaced = start(first, random);
    LocalPipeline reference = start(new PipelineCompiler().compile(after.bundle), random);
    List<Source> sources = first.getTopology().sources();
    List<RandomWorkload> workloads =
        sources.stream().map(source -> new RandomWorkload(source, random)).toList();
    Map<String, Integer> earlierRowCounts = new HashMap<>();
    int barrierRound = random.nextInt(RandomWorkload.ROUND_COUNT / 2);
    for (int round = 0; round < RandomWorkload.ROUND_COUNT; round++) {
      for (RandomWorkload workload : workloads) {
        workload.runRound(round, 12, List.of(replaced, reference));
      }
      if (round == barrierRound) {
        CompiledPipeline next =
            new PipelineCompiler()
                .compile(report.bundle())
                .startAfter(findLastEventTimes(sources, workloads));
        LocalPipeline previous = replaced;
        replaced = previous.replace(next, report.getHandoverStarts());
        first
            .getTopology()
            .sinks()
            .forEach(
                sink -> earlierRowCounts.put(sink.name(), previous.getRows(sink.name()).size()));
      }
    }
    replaced.finish();
    reference.finish();
    assertThat(replaced.findDivergentOutputs()).isEmpty();
    assertThat(replaced.getMemoryBudget().getUsedBytes()).isZero();
    Expectations expectations =
        new Expectations(
            before.analysis, after.analysis, report, earlierRowCounts.get("errors") > 0);
    for (String stream : after.analysis.streams().keySet()) {
      expectations.checkRows(
          stream,
          replaced.getRows(stream),
          earlierRowCounts.getOrDefault(stream, 0),
          reference.getRows(stream));
    }
  }

  private static ChangeReport acceptAllRisks(Version before, Version after, Random random) {
    Set<String> accepted = new HashSet<>();
    Set<String> reset = new HashSet<>();
    after.analysis.components().keySet().stream()
        .filter(_ -> random.nextInt(8) == 0)
        .forEach(reset::add);
    while (true) {
      ChangeReport report =
          ChangeAnalyzer.analyze(
              new ChangeAnalyzer.Running(before.bundle, Map.of(), Map.of()),
              after.bundle,
              accepted,
              reset);
      if (report.getRefusals().isEmpty()) {
        return report;
      }
      report.components().stream()
          .filter(ComponentChange::isRefused)
          .forEach(change -> (random.nextBoolean() ? accepted : reset).add(change.name()));
    }
  }

  private static Map<String, Long> findLastEventTimes(
      List<Source> sources, List<RandomWorkload> workloads) {
    Map<String, Long> times = new HashMap<>();
    for (int index = 0; index < sources.size(); index++) {
      Source source = sources.get(index);
      RandomWorkload workload = workloads.get(index);
      if (source.seal() != null && source.seal().isTimed()) {
        workload
            .getEvents()
            .forEach(
                event ->
                    times.merge(
                        source.name(), event.getLong(source.seal().timeField()), Math::max));
        long closed = workload.getSealedRegion().getMinTime();
        if (closed != SealMap.OPEN && closed != SealMap.CLOSED) {
          times.merge(source.name(), closed - 1, Math::max);
        }
      }
    }
    return times;
  }

  private static LocalPipeline start(CompiledPipeline compiled, Random random) {
    var node = new Simulation(0).addNode(1, NodeRole.WORKER, _ -> {});
    var settings =
        new LocalPipeline.Settings(random.nextLong(), 2, 1L << random.nextInt(12, 22), 0.01);
    return new LocalPipeline(compiled, node.getContext().disk(), settings);
  }

  /** What the report promises about each stream whose rows do not depend on an arrival order. */
  private record Expectations(
      Analysis before, Analysis after, ChangeReport report, boolean hasEarlierErrors) {
    void checkRows(
        String stream,
        List<List<Object>> actual,
        int earlierRowCount,
        List<List<Object>> expected) {
      if (after.getStream(stream).enforcedLabel() != StreamLabel.ASYNC) {
        return;
      }
      if (isKept(stream)) {
        assertThat(actual).as(stream).containsExactlyInAnyOrderElementsOf(expected);
      } else if (hasOnlyCompleteResults(stream)) {
        List<List<Object>> surplus =
            new ArrayList<>(actual.subList(earlierRowCount, actual.size()));
        expected.forEach(surplus::remove);
        assertThat(surplus).as("the partial results of %s", stream).isEmpty();
      }
    }

    private boolean isKept(String stream) {
      String name = after.getStream(stream).component();
      return name == null
          || (getChange(name).kind() == ComponentChange.Kind.KEPT
              && before.getStream(stream).schema().equals(after.getStream(stream).schema())
              && before.getStream(stream).enforcedLabel() == StreamLabel.ASYNC
              && getInputs(name)
                  .allMatch(
                      after.getComponent(name).isStateless()
                          ? this::isKept
                          : this::isJudgedByReader));
    }

    /**
     * A reader that is kept vouches for the stateless components before it, however they change.
     * Only the removal of a failing field is accepted although it adds rows.
     */
    private boolean isJudgedByReader(String stream) {
      String name = after.getStream(stream).component();
      return isKept(stream)
          || (!hasEarlierErrors
              && after.getComponent(name).isStateless()
              && getInputs(name).allMatch(this::isJudgedByReader));
    }

    private boolean hasOnlyCompleteResults(String stream) {
      String name = after.getStream(stream).component();
      return isKept(stream)
          || ((getChange(name).start() == ComponentStart.COMPLETE_WINDOWS
                  || after.getComponent(name).isStateless())
              && getInputs(name).allMatch(this::hasOnlyCompleteResults));
    }

    private Stream<String> getInputs(String name) {
      return after.getComponent(name).component().getInputs().stream().map(Signature.Input::stream);
    }

    private ComponentChange getChange(String name) {
      return report.components().stream()
          .filter(change -> change.name().equals(name))
          .findFirst()
          .orElseThrow();
    }
  }

  /** Omits the pipelines that only later rules accept, which no upgrade can start from. */
  private static String generateReleasedChain(Random random) {
    while (true) {
      String text = RandomPipelines.generateTimeRangeChain(random);
      var files = new PipelineFiles("pipeline.yaml", text, Map.of(), RuleVersion.V2);
      if (!Analyzer.analyze(PipelineLoader.load(files, CustomClassResolver.NONE)).hasErrors()) {
        return text;
      }
    }
  }
}
