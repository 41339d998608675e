package io.sealflow.planner.change;

import io.sealflow.analyzer.Analysis;
import io.sealflow.analyzer.LogOrder;
import io.sealflow.analyzer.TableAnalysis;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.load.RegexpCaseFolding;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.plan.Plan;
import io.sealflow.plan.Task;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the plans that the rules of two releases give the same files. */
public final class RuleCorrections {
  private RuleCorrections() {}

  /**
   * Returns the sources and components that can have other results under the rules of {@code
   * after}.
   *
   * @param isReplacement whether {@code before} has replaced another version
   */
  public static Set<String> findCorrectedNames(Bundle before, Plan after, boolean isReplacement) {
    PlannedVersion earlier = PlannedVersion.read(before, new HashMap<>());
    StoredRanges ranges = StoredRanges.readRanges(earlier, isReplacement);
    Pipeline pipeline = earlier.plan().graph().getPipeline();
    Set<Object> timings =
        getTasks(earlier.plan()).map(RuleCorrections::describeTiming).collect(Collectors.toSet());
    Set<String> names = new TreeSet<>();
    getTasks(after)
        .filter(task -> changesTiming(task, timings) || ranges.wasNeverProven(task.getName()))
        .forEach(task -> names.add(task.getName()));
    if (!pipeline.rules().isAtLeast(RuleVersion.V2)) {
      // V1 parses the text of casts and tables otherwise, and its expressions can yield -0.0.
      Map<String, Object> values = describeValues(after.graph().getPipeline());
      values.entrySet().removeAll(describeValues(pipeline).entrySet());
      names.addAll(values.keySet());
      getTasks(after)
          .filter(RuleCorrections::hasFloatKey)
          .forEach(task -> names.add(task.getName()));
    }
    if (!pipeline.rules().isAtLeast(RuleVersion.V3)) {
      getTasks(after)
          .map(Task::component)
          .filter(each -> hasCorrectedFailures(after, each) || hasFloatSumResult(each))
          .forEach(each -> names.add(each.getName()));
      after.topology().sources().stream()
          .filter(source -> source.seal() != null && source.seal().window() != null)
          .forEach(source -> names.add(source.name()));
    }
    if (ComponentJars.hasCorrectedResults(before.jars(), pipeline.rules())) {
      pipeline.components().stream()
          .filter(Component.Custom.class::isInstance)
          .forEach(each -> names.add(each.getName()));
    }
    if (!pipeline.rules().isAtLeast(RuleVersion.V5)) {
      earlier.analysis().tables().stream()
          .filter(table -> dependsOnSteps(earlier.analysis(), table))
          .filter(
              table ->
                  table.timeField() != null
                      || !after.graph().getPipeline().sequencerExemptSinks().contains(table.sink()))
          .filter(table -> !selectsByArrival(after.topology(), table.sink()))
          .forEach(table -> names.add(table.sink()));
      getTasks(after)
          .filter(RuleCorrections::hasCorrectedJoinTimes)
          .forEach(task -> names.add(task.getName()));
      names.addAll(findCorrectedPatterns(pipeline, after.graph().getPipeline()));
    }
    return names;
  }

  /** Returns the sources and components with a regular expression that V5 rewrites. */
  private static List<String> findCorrectedPatterns(Pipeline before, Pipeline after) {
    Map<String, Object> values = describeValues(after);
    values.entrySet().removeAll(describeValues(before).entrySet());
    return values.entrySet().stream()
        .filter(entry -> entry.getValue().toString().contains(RegexpCaseFolding.UNMERGED_BAR))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Before V5, a left record at the greatest time finds no state under a {@code ttl}, and a {@code
   * latest} join prefers the exact time to a later key of an order of mixed precisions.
   */
  private static boolean hasCorrectedJoinTimes(Task task) {
    if (!(task.component() instanceof Component.Join join)) {
      return false;
    }
    return (join.signature().ttlMillis() > 0 && join.kind() != Component.JoinKind.INNER)
        || (join.kind() == Component.JoinKind.LATEST
            && task.orderBy().reversed().stream()
                .skip(1)
                .anyMatch(key -> join.signature().hasMixedPrecisions(key.field())));
  }

  /** A sequencer's order is no more right than that of the steps, and the cluster may have none. */
  private static boolean selectsByArrival(Topology topology, String name) {
    return topology.sinks().stream()
        .filter(sink -> sink.name().equals(name))
        .filter(sink -> !Objects.requireNonNull(sink.key()).selectsByTime())
        .flatMap(sink -> sink.outputs().stream())
        .map(output -> topology.stages().get(topology.outputs().get(output).stage()))
        .anyMatch(stage -> stage.mode().isOrdered());
  }

  /** Before V5, the last record of a table's key can depend on how the seals fall into steps. */
  private static boolean dependsOnSteps(Analysis analysis, TableAnalysis table) {
    return table.lastRecord() == TableAnalysis.LastRecord.LOG_ORDER
        && Objects.requireNonNull(LogOrder.find(analysis, table.sink()))
            .dependsOnSteps(table.key());
  }

  /** V3 corrects what a failed callback, or a failed expression of a threshold, leaves behind. */
  private static boolean hasCorrectedFailures(Plan plan, Component component) {
    return (component instanceof Component.Custom || component instanceof Component.Threshold)
        && plan.catalog().canFail(component);
  }

  /** Before V3, an aggregate emits an infinity for a float64 sum that has overflowed. */
  private static boolean hasFloatSumResult(Component component) {
    return StateComparison.getResults(component).stream()
        .anyMatch(result -> RuleVersion.CURRENT.hasCheckedFloatSum(result.expression()));
  }

  private static Map<String, Object> describeValues(Pipeline pipeline) {
    Map<String, Object> values = new HashMap<>();
    pipeline.sources().forEach(source -> values.put(source.name(), source.derived()));
    pipeline.components().forEach(each -> values.put(each.getName(), describeValues(each)));
    return values;
  }

  private static Object describeValues(Component component) {
    return switch (component) {
      case Component.Threshold threshold -> List.of(threshold.when(), threshold.select());
      case Component.Aggregate(
              var signature,
              var by,
              var compute,
              var having,
              var running,
              var sliding,
              _,
              _) ->
          Arrays.asList(signature, by, compute, having, running, sliding);
      default -> component;
    };
  }

  /**
   * Returns whether {@code task} waits or orders otherwise than in {@code earlierTimings}. One that
   * no longer waits at all had right results.
   */
  private static boolean changesTiming(Task task, Set<Object> earlierTimings) {
    return task.inputs().stream().anyMatch(input -> input.handling() != Task.Handling.IMMEDIATE)
        && !earlierTimings.contains(describeTiming(task));
  }

  /** Returns whether {@code plan} can keep -0.0 apart from 0.0, as a key or as a distinct value. */
  public static boolean hasNegativeZeroKeys(Plan plan) {
    return plan.graph().getPipeline().rules() == RuleVersion.V1
        && plan.stages().stream()
            .flatMap(stage -> stage.tasks().stream())
            .anyMatch(RuleCorrections::hasFloatKey);
  }

  static boolean hasFloatKey(Task task) {
    Stream<FieldType> keyTypes =
        task.component().getInputs().getFirst().schema().fields().stream()
            .filter(field -> task.gate().contains(field.name()))
            .map(Field::type);
    Stream<FieldType> distinctTypes =
        StateComparison.getResults(task.component()).stream()
            .flatMap(result -> Expressions.getAggregates(result.expression()).stream())
            .filter(aggregate -> aggregate.function() == AggregateFunction.COUNT_DISTINCT)
            .map(aggregate -> aggregate.getOperands().getFirst().type());
    return Stream.concat(keyTypes, distinctTypes).anyMatch(FieldType.FLOAT64::equals);
  }

  private static Stream<Task> getTasks(Plan plan) {
    return plan.stages().stream().flatMap(stage -> stage.tasks().stream());
  }

  private static Object describeTiming(Task task) {
    boolean canHaveTimers =
        task.component() instanceof Component.Custom && task.timeField() != null;
    boolean sorts =
        task.inputs().stream().anyMatch(input -> input.handling() == Task.Handling.SORT);
    return Definitions.describeSyntax(
        List.of(
            task.getName(),
            sorts ? task.orderBy() : List.of(),
            canHaveTimers ? task.timerRules() : List.of(),
            task.finishTerms(),
            task.inputs().stream()
                .map(
                    input ->
                        List.of(
                            input.handling(),
                            input.waitTerms(),
                            input.progressTerms(),
                            input.tieFields(),
                            input.tieRank()))
                .toList()));
  }
}
