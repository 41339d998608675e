package io.sealflow.testkit.oracle;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expressions;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ThresholdBounds;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The built-ins {@code aggregate} and {@code threshold}. */
final class GroupProcessor implements Processor {
  private enum Trigger {
    EVERY_RECORD,
    CLOSE,
    CROSSING
  }

  private static final class Group {
    final Tuple firstRow;
    final GroupAggregates aggregates;
    boolean hasCrossed;

    Group(Tuple firstRow, GroupAggregates aggregates) {
      this.firstRow = firstRow;
      this.aggregates = aggregates;
    }
  }

  private final Trigger trigger;
  private final List<NamedExpression> fields;
  private final boolean areFieldsConstantInGroup;

  /** A threshold's {@code when}, or an aggregate's {@code having}. */
  private final Expression condition;

  private final Emitter emitter;
  private final int[] key;
  private final List<Expression.Aggregate> aggregates;

  private final Map<Tuple, Group> groups = new LinkedHashMap<>();

  private GroupProcessor(
      Component component,
      List<String> by,
      Trigger trigger,
      List<NamedExpression> fields,
      Expression condition,
      Emitter emitter) {
    this.trigger = trigger;
    this.fields = fields;
    areFieldsConstantInGroup =
        fields.stream()
            .allMatch(field -> ThresholdBounds.isConstantInGroup(field.expression(), by));
    this.condition = condition;
    this.emitter = emitter;
    key = Processor.findIndexes(component.getInputs().getFirst().schema(), by);
    List<Expression> expressions = new ArrayList<>();
    fields.forEach(field -> expressions.add(field.expression()));
    if (trigger == Trigger.CROSSING) {
      expressions.add(condition);
    }
    aggregates =
        expressions.stream()
            .flatMap(tree -> Expressions.getAggregates(tree).stream())
            .distinct()
            .toList();
  }

  static Processor createAggregate(Component.Aggregate aggregate, Emitter emitter) {
    return new GroupProcessor(
        aggregate,
        aggregate.by(),
        aggregate.running() ? Trigger.EVERY_RECORD : Trigger.CLOSE,
        aggregate.compute(),
        Objects.requireNonNullElse(
            aggregate.having(), new Expression.Literal(FieldType.BOOL, true)),
        emitter);
  }

  static Processor createThreshold(Component.Threshold threshold, Emitter emitter) {
    return new GroupProcessor(
        threshold,
        threshold.by(),
        Trigger.CROSSING,
        threshold.select(),
        threshold.getStrictCondition(),
        emitter);
  }

  @Override
  public void processRecord(int input, Tuple row) {
    Tuple arguments = GroupAggregates.evaluateArguments(aggregates, row);
    Group group =
        groups.computeIfAbsent(
            row.project(key), _ -> new Group(row, new GroupAggregates(aggregates)));
    if (group.hasCrossed) {
      return;
    }
    group.aggregates.addArguments(arguments);
    if (trigger == Trigger.EVERY_RECORD) {
      emitter.emitResult(row, () -> computeResult(group, row));
    } else if (trigger == Trigger.CROSSING) {
      Interpreter interpreter = group.aggregates.createInterpreter(row);
      if (interpreter.withWideFunctions().isTrue(condition)) {
        // After a failure, another record can cross only if it may select other values.
        group.hasCrossed = areFieldsConstantInGroup;
        emitter.emit(0, row.project(key).concatenate(interpreter.evaluateFields(fields)));
        group.hasCrossed = true;
      }
    }
  }

  @Override
  public void closePartitions() {
    if (trigger == Trigger.CLOSE) {
      groups.forEach(
          (groupKey, group) ->
              emitter.runGuarded(
                  groupKey,
                  () ->
                      emitter.emitResult(
                          group.firstRow, () -> computeResult(group, group.firstRow))));
    }
  }

  private @Nullable Tuple computeResult(Group group, Tuple row) {
    Tuple result =
        row.project(key)
            .concatenate(group.aggregates.createInterpreter(row).evaluateFields(fields));
    return Interpreter.of(result).isTrue(condition) ? result : null;
  }
}
