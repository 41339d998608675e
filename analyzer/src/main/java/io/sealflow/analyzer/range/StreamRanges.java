package io.sealflow.analyzer.range;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Pipeline;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.model.Source;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.NamedExpression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The range of every integer field of every stream: a least fixed point, from the bounds that
 * sources, tables and custom components declare, through filters, expressions and aggregates.
 */
public final class StreamRanges {
  /** After this many changes of a stream, a bound that still moves goes to 0 or to its limit. */
  private static final int MAX_EXACT_UPDATES = 3;

  private static final Range POSITIVE = Range.of(1, Long.MAX_VALUE);

  private final Map<String, Map<String, Range>> rangesByStream = new HashMap<>();
  private final Map<String, Integer> updateCounts = new HashMap<>();
  private final RuleVersion rules;

  /** Starts with the sources; any other stream has no values until it is updated. */
  public StreamRanges(Pipeline pipeline) {
    rules = pipeline.rules();
    pipeline
        .getStreamSchemas()
        .forEach(
            (stream, schema) -> rangesByStream.put(stream, createRanges(schema, _ -> Range.EMPTY)));
    for (Source source : pipeline.sources()) {
      Map<String, Range> ranges = createRanges(source.schema(), Range::getDeclared);
      addComputedFields(source.derived(), new ExpressionRanges(ranges), ranges);
      rangesByStream.put(source.name(), ranges);
    }
  }

  /** Returns the ranges of expressions over {@code stream}. */
  public ExpressionRanges getRanges(String stream) {
    return new ExpressionRanges(Objects.requireNonNull(rangesByStream.get(stream)));
  }

  /** Widens the fields of {@code stream} so that they include those of {@code ranges}. */
  public void includeRanges(String stream, Map<String, Range> ranges) {
    includeRanges(Objects.requireNonNull(rangesByStream.get(stream)), ranges);
  }

  private static void includeRanges(Map<String, Range> target, Map<String, Range> added) {
    target.replaceAll((name, range) -> range.span(added.getOrDefault(name, Range.EMPTY)));
  }

  /**
   * Widens the ranges of {@code output} by what its inputs now give under {@code component} and
   * under each of its {@code variants}; returns whether they changed.
   */
  public boolean updateOutput(
      Component component, Signature.Output output, List<ComponentVariant> variants) {
    Map<String, Range> previous = getRanges(output.stream()).fields();
    boolean isExact = updateCounts.merge(output.stream(), 1, Integer::sum) <= MAX_EXACT_UPDATES;
    Map<String, Range> ranges = deriveRanges(component, Map.of(), output.schema());
    for (ComponentVariant variant : variants) {
      includeRanges(
          ranges, deriveRanges(variant.component(), variant.inputConditions(), output.schema()));
      includeRanges(ranges, variant.tableRanges());
    }
    ranges.replaceAll(
        (name, range) -> {
          Range old = Objects.requireNonNull(previous.get(name));
          return isExact ? old.span(range) : widen(old, old.span(range));
        });
    rangesByStream.put(output.stream(), ranges);
    return !ranges.equals(previous);
  }

  private static Range widen(Range old, Range range) {
    Range limits =
        Range.of(
            range.isNonNegative() ? 0 : Long.MIN_VALUE, range.isNonPositive() ? 0 : Long.MAX_VALUE);
    return old.isEmpty()
        ? range
        : new Range(
            range.min().equals(old.min()) ? old.min() : limits.min(),
            range.max().equals(old.max()) ? old.max() : limits.max());
  }

  private List<ExpressionRanges> getInputRanges(
      Component component, Map<Integer, Expression> inputConditions) {
    List<ExpressionRanges> inputs = new ArrayList<>();
    component.getInputs().forEach(input -> inputs.add(getRanges(input.stream())));
    inputConditions.forEach(
        (index, condition) -> {
          Map<String, Range> fields = new HashMap<>(inputs.get(index).fields());
          applyCondition(condition, fields);
          inputs.set(index, new ExpressionRanges(fields));
        });
    return inputs;
  }

  private Map<String, Range> deriveRanges(
      Component component, Map<Integer, Expression> inputConditions, Schema schema) {
    Map<String, Range> ranges = createRanges(schema, Range::getDeclared);
    List<ExpressionRanges> inputs = getInputRanges(component, inputConditions);
    ExpressionRanges input = inputs.getFirst();
    if (!(component instanceof Component.Custom)) {
      component
          .signature()
          .paths()
          .getFirst()
          .preserves()
          .forEach((copy, original) -> copyRange(input, original, ranges, copy));
    }
    switch (component) {
      case Component.Filter filter -> applyCondition(filter.where(), ranges);
      case Component.Mapping mapping -> addComputedFields(mapping.fields(), input, ranges);
      case Component.Union _ ->
          inputs.forEach(
              each ->
                  each.fields().forEach((name, range) -> ranges.merge(name, range, Range::span)));
      case Component.Join join -> addRightFields(join, inputs.getLast(), ranges);
      case Component.Aggregate aggregate -> {
        addComputedFields(aggregate.compute(), input, ranges);
        Optional.ofNullable(aggregate.having()).ifPresent(having -> applyCondition(having, ranges));
      }
      case Component.Threshold threshold -> addComputedFields(threshold.select(), input, ranges);
      case Component.Top _, Component.Sequence _ ->
          ranges.put(schema.getNames().getLast(), POSITIVE);
      case Component.Lookup _,
          Component.Distinct _,
          Component.Deduplicate _,
          Component.Custom _ -> {}
    }
    return ranges;
  }

  /** An inner join emits only the values of {@code on} that both inputs have. */
  private void addRightFields(
      Component.Join join, ExpressionRanges right, Map<String, Range> ranges) {
    join.getRightCopies().forEach((copy, original) -> copyRange(right, original, ranges, copy));
    if (rules.isAtLeast(RuleVersion.V4) && join.kind() == Component.JoinKind.INNER) {
      for (String field : join.on()) {
        ranges.computeIfPresent(
            field, (_, left) -> left.intersect(right.fields().getOrDefault(field, left)));
      }
    }
  }

  private static Map<String, Range> createRanges(Schema schema, Function<Field, Range> range) {
    return schema.fields().stream()
        .filter(field -> ExpressionRanges.isInteger(field.type()))
        .collect(Collectors.toMap(Field::name, range, (first, _) -> first, HashMap::new));
  }

  private static void copyRange(
      ExpressionRanges input, String original, Map<String, Range> ranges, String copy) {
    ranges.computeIfPresent(copy, (_, _) -> input.fields().get(original));
  }

  private static void addComputedFields(
      List<NamedExpression> fields, ExpressionRanges input, Map<String, Range> ranges) {
    for (NamedExpression field : fields) {
      if (ranges.containsKey(field.name())) {
        ranges.put(field.name(), input.getRange(field.expression()).intersect(Range.INT64));
      }
    }
  }

  private static void applyCondition(Expression condition, Map<String, Range> ranges) {
    new ExpressionRanges(ranges)
        .assume(condition)
        .assumptions()
        .forEach(
            (subject, range) ->
                ranges.merge(
                    ((Expression.FieldReference) subject).field().name(), range, Range::intersect));
  }
}
