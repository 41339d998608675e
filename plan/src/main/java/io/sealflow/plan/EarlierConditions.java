package io.sealflow.plan;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.ThresholdBounds;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.aggregate.AggregateFactories;
import io.sealflow.operators.expression.ExpressionProperties;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a threshold judge each waiting row by the {@code when} under which it arrived. The shard
 * adds a field with the number of that condition to each row. Rows from before the first change
 * lack it, and so restore it as null.
 */
public final class EarlierConditions {
  private static final ObjectMapper MAPPER = PlanJson.createMapper();

  private EarlierConditions() {}

  /**
   * Returns {@code condition} for the input of {@code threshold}. Returns null if that lacks one of
   * its fields, or if one of its aggregates could fail for later rows too.
   */
  public static @Nullable Expression adaptCondition(
      Expression condition, Component.Threshold threshold) {
    Set<String> aggregates =
        new HashSet<>(AggregateFactories.getFailingAggregateNames(threshold.when()));
    threshold
        .select()
        .forEach(
            field ->
                aggregates.addAll(AggregateFactories.getFailingAggregateNames(field.expression())));
    if (!aggregates.containsAll(AggregateFactories.getFailingAggregateNames(condition))) {
      return null;
    }
    Schema schema = threshold.getInputs().getFirst().schema();
    try {
      JsonNode json =
          MAPPER.readTree(MAPPER.writerFor(Expression.class).writeValueAsString(condition));
      // JSON has no number for NaN or infinity.
      boolean isUsable = MAPPER.treeToValue(json, Expression.class).equals(condition);
      for (JsonNode reference : json.findParents("index")) {
        Field field = MAPPER.treeToValue(reference.get("field"), Field.class);
        int index = schema.indexOf(field.name());
        isUsable &=
            index >= 0
                && schema.getField(index).type() == field.type()
                && schema.getField(index).optional() == field.optional();
        ((ObjectNode) reference).put("index", index);
      }
      return isUsable ? MAPPER.treeToValue(json, Expression.class) : null;
    } catch (JacksonException exception) {
      throw new IllegalStateException(
          "the condition " + condition + " cannot be stored", exception);
    }
  }

  /** Returns {@code plan} as its engines run it. The feeds do not carry the added fields. */
  public static Plan extendPlan(Plan plan) {
    StateHistory history = plan.catalog().getHistory();
    return new Plan(
        plan.graph(),
        plan.catalog(),
        plan.topology(),
        plan.stages().stream().map(stage -> extendStage(stage, history)).toList(),
        plan.feeds(),
        plan.keptShardings());
  }

  /**
   * Returns {@code component} with the added field and all its conditions, if it has earlier ones.
   */
  static Component extendComponent(Component component, StateHistory history) {
    List<Expression> conditions =
        new ArrayList<>(history.getEarlierConditions(component.getName()));
    if (conditions.isEmpty() || !(component instanceof Component.Threshold threshold)) {
      return component;
    }
    conditions.add(threshold.when());
    conditions.replaceAll(when -> ThresholdBounds.createStrictCondition(when, threshold.by()));
    Signature signature = threshold.signature();
    Signature.Input input = signature.inputs().getFirst();
    Field field = Field.of(getFieldName(component.getName()), FieldType.INT64).withOptional(true);
    Schema schema = new Schema(append(input.schema().fields(), List.of(field)));
    return new Component.Threshold(
        new Signature(
            signature.name(),
            signature.position(),
            List.of(new Signature.Input(input.name(), input.stream(), schema)),
            signature.outputs(),
            signature.paths(),
            signature.orderBy(),
            signature.release(),
            signature.forceOrder(),
            signature.replicas()),
        threshold.by(),
        selectCondition(conditions, new Expression.FieldReference(field, input.schema().size())),
        threshold.select(),
        threshold.rules());
  }

  /**
   * A speculation can bound an OR of ANDs, but only a CASE keeps out the other conditions'
   * failures.
   */
  private static Expression selectCondition(List<Expression> conditions, Expression field) {
    Expression number =
        new Expression.Coalesce(List.of(field, new Expression.Literal(FieldType.INT64, 0L)));
    List<Expression.Branch> branches = new ArrayList<>();
    for (Expression condition : conditions) {
      Expression index = new Expression.Literal(FieldType.INT64, (long) branches.size());
      branches.add(
          new Expression.Branch(
              new Expression.Comparison(Expression.ComparisonOperator.EQUAL, number, index),
              condition));
    }
    return conditions.stream().anyMatch(ExpressionProperties::canFail)
        ? new Expression.Case(branches, new Expression.Literal(FieldType.BOOL, false))
        : new Expression.Or(
            branches.stream()
                .<Expression>map(
                    branch -> new Expression.And(List.of(branch.condition(), branch.result())))
                .toList());
  }

  private static StagePlan extendStage(StagePlan stage, StateHistory history) {
    return new StagePlan(
        stage.tasks().stream().map(task -> extendTask(task, history)).toList(),
        stage.shuffles().stream()
            .map(
                shuffle ->
                    shuffle instanceof Shuffle.Records records
                        ? extendShuffle(records, stage, history)
                        : shuffle)
            .toList(),
        stage.speculations(),
        stage.streams(),
        stage.orderOutputs(),
        stage.errorOutputs());
  }

  private static Shuffle extendShuffle(
      Shuffle.Records records, StagePlan stage, StateHistory history) {
    Map<String, Long> constants = new TreeMap<>();
    for (Shuffle.Port port : records.ports()) {
      String name = stage.tasks().get(port.task()).getName();
      constants.put(getFieldName(name), (long) history.getEarlierConditions(name).size());
    }
    constants.values().removeIf(count -> count == 0);
    return constants.isEmpty()
        ? records
        : new Shuffle.Records(
            records.stream(),
            append(records.fields(), constants.keySet()),
            records.subsets(),
            records.shardFields(),
            records.ports(),
            List.copyOf(constants.values()));
  }

  private static Task extendTask(Task task, StateHistory history) {
    if (history.getEarlierConditions(task.getName()).isEmpty()) {
      return task;
    }
    Task.Input input = task.inputs().getFirst();
    var extended =
        new Task.Input(
            input.index(),
            input.stream(),
            input.handling(),
            input.waitTerms(),
            append(input.fields(), List.of(getFieldName(task.getName()))),
            input.tieRank(),
            input.isOutputHeld(),
            input.progressTerms());
    return new Task(
        extendComponent(task.component(), history),
        task.gate(),
        task.orderBy(),
        task.canShareSort(),
        task.timeField(),
        task.timerRules(),
        List.of(extended),
        task.outputs(),
        task.isPrimary(),
        task.finishTerms(),
        task.holdTerms(),
        task.heldOutputs(),
        task.freeTerms());
  }

  private static String getFieldName(String component) {
    return component + ".$when";
  }

  private static <T> List<T> append(List<T> first, Collection<T> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
