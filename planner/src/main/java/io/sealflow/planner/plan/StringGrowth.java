package io.sealflow.planner.plan;

import io.sealflow.api.FieldType;
import io.sealflow.model.Component;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import io.sealflow.model.expression.ScalarFunction;
import io.sealflow.plan.StreamGraph;
import io.sealflow.protocol.batch.BatchSizes;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the streams whose rows may exceed {@link BatchSizes#MAX_ROW_CHARACTERS}. */
final class StringGrowth {
  /** A change of case can turn one character into three. */
  private static final Set<ScalarFunction> GROWING_FUNCTIONS =
      Set.of(
          ScalarFunction.CONCAT,
          ScalarFunction.REPLACE,
          ScalarFunction.CHECKED_REPLACE,
          ScalarFunction.REGEXP_REPLACE,
          ScalarFunction.UPPER,
          ScalarFunction.LOWER);

  private StringGrowth() {}

  /** Returns false only if every row of {@code stream} is within the limit. */
  static boolean canExceedRowLimit(StreamGraph graph, String stream) {
    long stringCount =
        graph.getSchema(stream).fields().stream()
            .filter(field -> field.type() == FieldType.STRING)
            .count();
    return stringCount * BatchSizes.MAX_EVENT_CHARACTERS > BatchSizes.MAX_ROW_CHARACTERS
        || (stringCount > 0 && canHaveLongString(graph, stream));
  }

  /** Sources and custom components give no string above {@link BatchSizes#MAX_EVENT_CHARACTERS}. */
  private static boolean canHaveLongString(StreamGraph graph, String stream) {
    return graph.getPipeline().sources().stream().anyMatch(source -> canGrow(source.derived()))
        || graph.findUpstreamComponents(stream).stream()
            .map(graph.getPipeline()::getComponent)
            .flatMap(
                component -> graph.getRecordVersions().getDefinitions(component).values().stream())
            .anyMatch(StringGrowth::canGrow);
  }

  private static boolean canGrow(Component component) {
    return switch (component) {
      case Component.Mapping mapping -> canGrow(mapping.fields());
      case Component.Aggregate aggregate -> canGrow(aggregate.compute());
      case Component.Threshold threshold -> canGrow(threshold.select());
      case Component.Lookup lookup ->
          lookup.table().rows().stream().flatMap(List::stream).anyMatch(StringGrowth::isLongString);
      default -> false;
    };
  }

  private static boolean canGrow(List<NamedExpression> fields) {
    return fields.stream().anyMatch(field -> canGrow(field.expression()));
  }

  private static boolean canGrow(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> isLongString(literal.value());
      case Expression.Call call when GROWING_FUNCTIONS.contains(call.function()) -> true;
      default ->
          expression.type() == FieldType.STRING
              && expression.getOperands().stream().anyMatch(StringGrowth::canGrow);
    };
  }

  private static boolean isLongString(@Nullable Object value) {
    return value instanceof String text && text.length() > BatchSizes.MAX_EVENT_CHARACTERS;
  }
}
