package io.sealflow.planner.change;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.operators.EarlierDefinition;
import io.sealflow.operators.aggregate.AggregateFactories;
import io.sealflow.operators.custom.ComponentJars;
import io.sealflow.operators.custom.CustomFactory;
import io.sealflow.operators.factory.Operators;
import io.sealflow.plan.StoredExpressions;
import io.sealflow.planner.change.Definitions.Constants;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fits the earlier definitions of a component to its input and output in the new pipeline. */
final class DefinitionAdapter {
  /**
   * An adapted definition.
   *
   * @param isExact false if the new definition stands in for one that does not fit
   */
  record Result(EarlierDefinition definition, boolean isExact) {}

  private final PlannedVersion before;
  private final PlannedVersion after;
  private final Component previous;
  private final Component next;
  private final EarlierDefinition current;

  DefinitionAdapter(PlannedVersion before, PlannedVersion after, String previousName, String name) {
    this.before = before;
    this.after = after;
    previous = before.getComponent(previousName);
    next = after.getComponent(name);
    current = EarlierDefinition.of(Long.MAX_VALUE, next);
  }

  boolean isCurrent(EarlierDefinition definition) {
    return hasEqualSyntax(definition.condition(), current.condition())
        && hasEqualSyntax(definition.results(), current.results())
        && Component.Custom.describeParameters(definition.parameters())
            .equals(Component.Custom.describeParameters(current.parameters()))
        && definition.inputConditions().isEmpty();
  }

  /** The corrected rules of a later release also apply to waiting records. */
  Result adaptRunningDefinition(long endVersion) {
    boolean hasEqualFile = before.bundle().pipelineText().equals(after.bundle().pipelineText());
    return adaptDefinition(EarlierDefinition.of(endVersion, hasEqualFile ? next : previous));
  }

  Result adaptDefinition(EarlierDefinition earlier) {
    if (next instanceof Component.Custom custom) {
      return adaptParameters(earlier, custom);
    }
    Map<String, Expression> unusedResults = new LinkedHashMap<>();
    earlier.results().forEach(result -> unusedResults.put(result.name(), result.expression()));
    List<NamedExpression> results = new ArrayList<>();
    boolean isExact = true;
    for (NamedExpression result : current.results()) {
      Expression adapted = adaptResult(unusedResults.remove(result.name()), result);
      isExact &= adapted != null;
      results.add(adapted == null ? result : new NamedExpression(result.name(), adapted));
    }
    Expression condition = earlier.condition();
    if (condition != null) {
      Expression adapted =
          next instanceof Component.Aggregate aggregate
              ? adaptHaving(condition, aggregate, unusedResults, results)
              : adaptExpression(condition, Objects.requireNonNull(current.condition()));
      isExact &= adapted != null;
      condition = adapted;
    }
    if (!isExact) {
      return new Result(current.withEndVersion(earlier.endVersion()), false);
    }
    return new Result(
        earlier
            .withExpressions(condition, results)
            .withInputConditions(adaptInputConditions(earlier)),
        true);
  }

  /** Keeps those of unchanged inputs; {@link DefinitionSynthesizer} derives the others anew. */
  Map<Integer, Expression> adaptInputConditions(EarlierDefinition earlier) {
    Map<Integer, Expression> conditions = new HashMap<>();
    earlier
        .inputConditions()
        .forEach(
            (index, condition) -> {
              if (index < next.getInputs().size()) {
                Signature.Input input = next.getInputs().get(index);
                Expression resolved = StoredExpressions.resolveFields(condition, input.schema());
                if (resolved != null
                    && input.stream().equals(previous.getInputs().get(index).stream())) {
                  conditions.put(index, resolved);
                }
              }
            });
    return conditions;
  }

  /** New code gets all records, with its own parameters. */
  private Result adaptParameters(EarlierDefinition earlier, Component.Custom custom) {
    EarlierDefinition replacement = EarlierDefinition.of(earlier.endVersion(), custom);
    if (isCurrent(earlier) || before.hasOtherCode(previous.getName(), after, custom.getName())) {
      return new Result(replacement, true);
    }
    if (!CustomFactory.acceptsParameters(
        (Component.Custom) earlier.applyTo(custom),
        custom,
        ComponentJars.createClassLoader(after.bundle().jars()))) {
      return new Result(replacement, false);
    }
    boolean isStorable = StoredExpressions.canStoreParameters(earlier.parameters());
    return new Result(isStorable ? earlier : replacement, isStorable);
  }

  /** An added or retyped field has no earlier value. */
  private @Nullable Expression adaptResult(@Nullable Expression earlier, NamedExpression result) {
    Expression expression = result.expression();
    if (earlier == null || earlier.type() != expression.type() || isMoved(earlier, result)) {
      return expression;
    }
    Expression adapted = adaptExpression(earlier, expression);
    if (adapted == null || adapted.equals(expression)) {
      return adapted;
    }
    return canReplaceResult(after, next.getName(), result, adapted) ? adapted : null;
  }

  /** Returns whether the component {@code name} may evaluate {@code earlier} for {@code result}. */
  static boolean canReplaceResult(
      PlannedVersion after, String name, NamedExpression result, Expression earlier) {
    return (!Expressions.isNullable(earlier) || Expressions.isNullable(result.expression()))
        && !isSealUsed(after, name, result);
  }

  /** Returns whether other maps now do a part of {@code earlier}, which must not be done twice. */
  private boolean isMoved(Expression earlier, NamedExpression result) {
    if (!(previous instanceof Component.Mapping mapping)) {
      return false;
    }
    String field = result.name();
    return new MapPredecessors(before, after)
            .isComputationMoved(previous.getName(), next.getName(), field)
        || (hasEqualSyntax(earlier, Definitions.findExpression(mapping.fields(), field))
            && before
                .definitions()
                .describeField(previous.getName(), field, Constants.COMPARED)
                .equals(
                    after.definitions().describeField(next.getName(), field, Constants.COMPARED)));
  }

  /** The seals and the sharding that readers infer for a field hold only for its new expression. */
  private static boolean isSealUsed(PlannedVersion after, String name, NamedExpression result) {
    return Expressions.findLineage(result.expression()) != null
        && after.analysis().components().keySet().stream()
            .anyMatch(
                reader ->
                    after.hasState(reader) && after.findUpstream(reader, _ -> true).contains(name));
  }

  /** Adds to {@code results} those of {@code unusedResults} that {@code having} reads. */
  private @Nullable Expression adaptHaving(
      Expression having,
      Component.Aggregate aggregate,
      Map<String, Expression> unusedResults,
      List<NamedExpression> results) {
    List<Field> fields = new ArrayList<>(aggregate.getOutputs().getFirst().schema().fields());
    unusedResults.keySet().retainAll(Expressions.getFieldNames(having));
    unusedResults.forEach(
        (name, expression) -> {
          Expression resolved = resolveExpression(expression);
          if (resolved != null) {
            results.add(new NamedExpression(name, resolved));
            fields.add(
                Field.of(name, resolved.type()).withOptional(Expressions.isNullable(resolved)));
          }
        });
    return unusedResults.isEmpty() && hasEqualSyntax(having, aggregate.having())
        ? aggregate.having()
        : StoredExpressions.resolveFields(having, new Schema(fields));
  }

  private @Nullable Expression adaptExpression(Expression earlier, Expression expression) {
    if (hasEqualSyntax(earlier, expression)
        || (Operators.isStateless(next) && !canSubstitute(earlier))) {
      return expression;
    }
    return resolveExpression(earlier);
  }

  /**
   * Stateless components can be split, merged and renamed, so an earlier expression means the same
   * only on the same input.
   */
  private boolean canSubstitute(Expression earlier) {
    String oldInput = previous.getInputs().getFirst().stream();
    String newInput = next.getInputs().getFirst().stream();
    if (!next.getInputs()
        .getFirst()
        .schema()
        .getNames()
        .containsAll(Expressions.getFieldNames(earlier))) {
      return false;
    }
    if (oldInput.equals(newInput) && after.hasState(newInput)) {
      return true;
    }
    return (next instanceof Component.Mapping
            || oldInput.equals(newInput)
            || before
                .definitions()
                .describeRows(oldInput)
                .equals(after.definitions().describeRows(newInput)))
        && Expressions.getFieldNames(earlier).stream()
            .allMatch(
                field ->
                    before
                        .definitions()
                        .describeField(oldInput, field, Constants.IGNORED)
                        .equals(
                            after.definitions().describeField(newInput, field, Constants.IGNORED)));
  }

  /**
   * Returns null if a field is removed, or if a removed aggregate could fail for later rows too.
   */
  private @Nullable Expression resolveExpression(Expression earlier) {
    List<String> failingAggregates =
        Stream.concat(
                Stream.ofNullable(current.condition()),
                current.results().stream().map(NamedExpression::expression))
            .flatMap(each -> AggregateFactories.getFailingAggregateNames(each).stream())
            .toList();
    return failingAggregates.containsAll(AggregateFactories.getFailingAggregateNames(earlier))
        ? StoredExpressions.resolveFields(earlier, next.getInputs().getFirst().schema())
        : null;
  }

  private static boolean hasEqualSyntax(@Nullable Object first, @Nullable Object second) {
    return Definitions.describeSyntax(first).equals(Definitions.describeSyntax(second));
  }
}
