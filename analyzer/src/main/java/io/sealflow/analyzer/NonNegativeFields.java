package io.sealflow.analyzer;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.ComponentPath;
import io.sealflow.model.Pipeline;
import io.sealflow.model.Signature;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Comparison;
import io.sealflow.model.expression.Expression.ComparisonOperator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Proves, for {@link LegacyThresholdRule}, that fields are never negative: by a declared {@code
 * min}, or by a filter. The proof passes through built-ins that copy the field, and not through
 * custom components or computed values.
 */
final class NonNegativeFields {
  private final Map<String, Set<String>> fieldsByStream = new HashMap<>();

  NonNegativeFields(Pipeline pipeline, DependencyGraph graph) {
    // A greatest fixed point: a cycle that only copies a field cannot make it negative.
    pipeline
        .getStreamSchemas()
        .forEach((stream, schema) -> fieldsByStream.put(stream, new HashSet<>(schema.getNames())));
    pipeline
        .sources()
        .forEach(source -> getFields(source.name()).retainAll(findDeclared(source.schema())));
    graph.iterateToFixedPoint(
        origin -> getFields(origin.output().stream()).retainAll(deriveFields(origin)));
  }

  Set<String> getFields(String stream) {
    return Objects.requireNonNull(fieldsByStream.get(stream));
  }

  private Set<String> deriveFields(DependencyGraph.Origin origin) {
    Component component = origin.component();
    Set<String> fields = findDeclared(origin.output().schema());
    List<Set<String>> copies = new ArrayList<>();
    if (!(component instanceof Component.Custom)) {
      component
          .signature()
          .paths()
          .forEach(path -> copies.add(findCopies(component.signature(), path)));
    }
    switch (component) {
      case Component.Union _ ->
          copies.getFirst().stream()
              .filter(name -> copies.stream().allMatch(each -> each.contains(name)))
              .forEach(fields::add);
      case Component.Filter filter -> {
        fields.addAll(copies.getFirst());
        fields.addAll(findBounded(filter.where()));
      }
      case Component.Join join
          when join.kind() == Component.JoinKind.LEFT
              || join.kind() == Component.JoinKind.LATEST -> {
        fields.addAll(copies.getFirst());
        fields.addAll(findRightCopies(join));
      }
      default -> copies.forEach(fields::addAll);
    }
    return fields;
  }

  private Set<String> findCopies(Signature signature, ComponentPath path) {
    Set<String> inputFields = getFields(signature.getInput(path.from()).stream());
    Set<String> copies = new HashSet<>();
    path.preserves()
        .forEach(
            (copy, original) -> {
              if (inputFields.contains(original)) {
                copies.add(copy);
              }
            });
    return copies;
  }

  /** The right side of these joins causes no output and so preserves nothing, but it is copied. */
  private Set<String> findRightCopies(Component.Join join) {
    Map<String, String> copies = new HashMap<>(join.getRightCopies());
    copies.values().retainAll(getFields(join.getInputs().getLast().stream()));
    return copies.keySet();
  }

  private static Set<String> findDeclared(Schema schema) {
    Set<String> names = new HashSet<>();
    for (Field field : schema.fields()) {
      Number min = field.min();
      if (min != null && min.doubleValue() >= 0) {
        names.add(field.name());
      }
    }
    return names;
  }

  /**
   * Returns the fields that a top-level conjunct of {@code condition} bounds by a literal of at
   * least 0.
   */
  static Set<String> findBounded(Expression condition) {
    Set<String> names = new HashSet<>();
    if (condition instanceof Expression.And conjunction) {
      conjunction.operands().forEach(operand -> names.addAll(findBounded(operand)));
    } else if (condition
        instanceof Comparison(ComparisonOperator operator, Expression left, Expression right)) {
      addIfBounded(left, operator, right, names);
      addIfBounded(right, operator.swapOperands(), left, names);
    }
    return names;
  }

  private static void addIfBounded(
      Expression subject, ComparisonOperator operator, Expression bound, Set<String> names) {
    boolean lowerBound =
        operator == ComparisonOperator.GREATER
            || operator == ComparisonOperator.GREATER_OR_EQUAL
            || operator == ComparisonOperator.EQUAL;
    if (lowerBound
        && removeWidening(subject) instanceof Expression.FieldReference reference
        && bound instanceof Expression.Literal literal
        && literal.value() instanceof Number number
        && number.doubleValue() >= 0) {
      names.add(reference.field().name());
    }
  }

  /** Removes a conversion from int64 to float64, which keeps the sign and the order of values. */
  static Expression removeWidening(Expression expression) {
    return (expression instanceof Expression.Cast(Expression operand, FieldType type, _)
            && type == FieldType.FLOAT64
            && operand.type() == FieldType.INT64)
        ? operand
        : expression;
  }
}
