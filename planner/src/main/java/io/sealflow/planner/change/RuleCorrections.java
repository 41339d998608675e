package io.sealflow.planner.change;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Source;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expressions;
import io.sealflow.plan.Plan;
import io.sealflow.plan.StoredPlans;
import io.sealflow.plan.Task;
import io.sealflow.protocol.topology.Bundle;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the plans that the rules of two releases give the same files. */
public final class RuleCorrections {
  private RuleCorrections() {}

  /** Returns whether some input can have other results under the rules of {@code after}. */
  public static boolean affectsResults(Bundle before, Bundle after) {
    Plan earlier = StoredPlans.read(before);
    Plan current = StoredPlans.read(after);
    return changesTiming(earlier, current)
        || changesValues(earlier.graph().getPipeline(), current.graph().getPipeline())
        || (!earlier.graph().getPipeline().rules().isAtLeast(RuleVersion.V3)
            && (hasCorrectedFailures(current)
                || hasFloatSumResult(current)
                || roundsSealsToWindows(current)));
  }

  /** V3 corrects what a failed callback, or a failed expression of a threshold, leaves behind. */
  private static boolean hasCorrectedFailures(Plan plan) {
    return getTasks(plan)
        .map(Task::component)
        .filter(each -> each instanceof Component.Custom || each instanceof Component.Threshold)
        .anyMatch(plan.catalog()::canFail);
  }

  /** Before V3, an aggregate emits an infinity for a float64 sum that has overflowed. */
  private static boolean hasFloatSumResult(Plan plan) {
    return getTasks(plan)
        .flatMap(task -> StateComparison.getResults(task.component()).stream())
        .anyMatch(
            result -> plan.graph().getPipeline().rules().hasCheckedFloatSum(result.expression()));
  }

  private static boolean roundsSealsToWindows(Plan plan) {
    return plan.topology().sources().stream()
        .anyMatch(source -> source.seal() != null && source.seal().window() != null);
  }

  /** V1 parses the text of casts and tables otherwise, and its expressions can yield -0.0. */
  private static boolean changesValues(Pipeline before, Pipeline after) {
    return before.rules() == RuleVersion.V1
        && !describeValues(before).equals(describeValues(after));
  }

  private static List<Object> describeValues(Pipeline pipeline) {
    return Stream.<Object>concat(
            pipeline.sources().stream().map(Source::derived),
            pipeline.components().stream()
                .map(
                    component ->
                        switch (component) {
                          case Component.Threshold threshold ->
                              List.of(threshold.when(), threshold.select());
                          case Component.Aggregate(
                                  var signature,
                                  var by,
                                  var compute,
                                  var having,
                                  var running,
                                  var sliding,
                                  _) ->
                              Arrays.asList(signature, by, compute, having, running, sliding);
                          default -> component;
                        }))
        .toList();
  }

  /**
   * Returns whether a component of {@code after} waits or orders otherwise than in {@code before}.
   * One that no longer waits at all had right results.
   */
  private static boolean changesTiming(Plan before, Plan after) {
    Set<Object> previous =
        getTasks(before).map(RuleCorrections::describeTiming).collect(Collectors.toSet());
    return getTasks(after)
        .filter(
            task ->
                task.inputs().stream()
                    .anyMatch(input -> input.handling() != Task.Handling.IMMEDIATE))
        .anyMatch(task -> !previous.contains(describeTiming(task)));
  }

  /** Returns whether {@code plan} can keep -0.0 apart from 0.0, as a key or as a distinct value. */
  public static boolean hasNegativeZeroKeys(Plan plan) {
    return plan.graph().getPipeline().rules() == RuleVersion.V1
        && plan.stages().stream()
            .flatMap(stage -> stage.tasks().stream())
            .anyMatch(RuleCorrections::hasFloatKey);
  }

  private static boolean hasFloatKey(Task task) {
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
                            input.tieRank()))
                .toList()));
  }
}
