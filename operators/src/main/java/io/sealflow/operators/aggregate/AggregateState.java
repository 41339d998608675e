package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expressions;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Evaluates the arguments of a component's aggregates and applies them to its accumulators. */
final class AggregateState implements RunningAggregates {

  private final List<Aggregate> aggregates;
  private final List<ValueEvaluator> declaredValues;
  private final List<Accumulator> accumulators = new ArrayList<>();
  private final Map<Integer, DistinctFilter> distinctFilters = new HashMap<>();
  private final AccumulatorLoops loops;
  private final AggregateArguments arguments;

  /**
   * A chunk that is ready to be added.
   *
   * @param rows the rows whose arguments did not fail
   * @param inputRows the index in the chunk of each of {@code rows}; null if none failed
   * @param sortKeys for each aggregate, the second argument of {@code arg_min} or {@code arg_max}
   * @param masks for each aggregate, the bitmap of the rows that it includes
   */
  record Arguments(
      Rows rows,
      int @Nullable [] inputRows,
      List<Column> values,
      List<Column> sortKeys,
      List<long[]> masks) {
    /** Returns these arguments for the same rows with further columns. */
    Arguments withRows(Rows extendedRows) {
      return new Arguments(extendedRows, inputRows, values, sortKeys, masks);
    }
  }

  /**
   * Allocates the accumulators.
   *
   * @param namePrefix precedes the names of their state fields
   * @param context may be null if the list is combinable
   */
  AggregateState(
      AggregateList list,
      StateLayout layout,
      String namePrefix,
      @Nullable OperatorContext context) {
    this(
        aggregate -> DistinctFilter.createFilter(Objects.requireNonNull(context), aggregate, ""),
        list,
        layout,
        namePrefix,
        context == null ? RuleVersion.CURRENT : context.getOptions().rules());
  }

  AggregateState(
      @Nullable Function<Aggregate, DistinctFilter> getDistinctFilter,
      AggregateList list,
      StateLayout layout,
      String namePrefix,
      RuleVersion rules) {
    aggregates = list.accumulated();
    declaredValues = list.compileDeclared();
    arguments = new AggregateArguments(aggregates);
    for (Aggregate aggregate : aggregates) {
      String text = ExpressionText.format(aggregate);
      if (getDistinctFilter != null && aggregate.function() == AggregateFunction.COUNT_DISTINCT) {
        distinctFilters.put(accumulators.size(), getDistinctFilter.apply(aggregate));
      }
      accumulators.add(
          createAccumulator(
              aggregate,
              layout,
              namePrefix + text + " (" + aggregate.type().name().toLowerCase(Locale.ROOT) + ")",
              rules));
    }
    loops = new AccumulatorLoops(accumulators, layout.getPresenceFlag());
  }

  /**
   * Allocates accumulators that get only partial states, and therefore store no distinct values.
   */
  static AggregateState createMergeTarget(AggregateList list, StateLayout layout) {
    return new AggregateState(null, list, layout, "", RuleVersion.CURRENT);
  }

  /** Allocates the accumulators once for each of {@code namePrefixes}. */
  static List<AggregateState> createCopies(
      AggregateList list, StateLayout layout, List<String> namePrefixes, OperatorContext context) {
    Map<Aggregate, Iterator<DistinctFilter>> filters = new HashMap<>();
    Function<Aggregate, DistinctFilter> getNextFilter =
        aggregate ->
            filters
                .computeIfAbsent(
                    aggregate,
                    _ ->
                        DistinctFilter.createFilters(context, aggregate, "", namePrefixes)
                            .iterator())
                .next();
    return namePrefixes.stream()
        .map(
            prefix ->
                new AggregateState(
                    getNextFilter, list, layout, prefix, context.getOptions().rules()))
        .toList();
  }

  boolean hasDistinctCounts() {
    return !distinctFilters.isEmpty();
  }

  @Override
  public Arguments evaluateArguments(Rows rows, Failures failures) {
    return arguments.evaluateArguments(rows, failures);
  }

  @Override
  public List<ValueVector> addRunningRows(Slots slots, Arguments chunk) {
    return addRows(slots, chunk, true);
  }

  /** Adds rows. Returns the running values of the declared aggregates if {@code isRunning}. */
  List<ValueVector> addRows(Slots slots, Arguments chunk, boolean isRunning) {
    List<long[]> masks = new ArrayList<>(chunk.masks());
    distinctFilters.forEach(
        (index, distinct) ->
            masks.set(
                index,
                distinct.findFirstOccurrences(
                    chunk.rows(), chunk.values().get(index), masks.get(index))));
    List<VectorBuilder> running = isRunning ? createBuilders(chunk.rows()) : List.of();
    loops.addRows(slots, chunk, masks, running);
    return isRunning ? buildDeclared(running, chunk.rows()) : List.of();
  }

  /**
   * Adds the rows that {@link #retractRows} can undo, except those in the bitmap {@code excluded}.
   * Returns the bitmap of the rows that were not added. The aggregates must be combinable.
   */
  long[] addReversibleRows(Slots slots, Rows rows, long[] excluded) {
    Arguments chunk = evaluateArguments(rows, new Failures(rows.getRowCount()));
    long[] skipped = excluded;
    for (int index = 0; index < aggregates.size(); index++) {
      long[] irreversible =
          accumulators
              .get(index)
              .findIrreversibleRows(slots, chunk.values().get(index), chunk.masks().get(index));
      skipped = Bitmaps.unite(skipped, irreversible);
    }
    List<long[]> masks = new ArrayList<>();
    for (long[] mask : chunk.masks()) {
      masks.add(Bitmaps.subtract(mask, skipped));
    }
    loops.addRows(slots, chunk, masks, List.of());
    return skipped;
  }

  /** Undoes {@link #addReversibleRows}. */
  void retractRows(Slots slots, Rows rows) {
    Arguments chunk = evaluateArguments(rows, new Failures(rows.getRowCount()));
    for (int index = 0; index < aggregates.size(); index++) {
      accumulators
          .get(index)
          .retractRows(slots, chunk.values().get(index), chunk.masks().get(index));
    }
  }

  /** Adds partial rows, whose state starts at {@code firstColumn}; returns as {@link #addRows}. */
  List<ValueVector> mergePartials(Slots slots, Batch partials, int firstColumn, boolean isRunning) {
    Iterator<Column> columns = partials.columns().listIterator(firstColumn);
    Rows rows = Rows.of(Batch.of(slots.getCount()));
    List<VectorBuilder> running = isRunning ? createBuilders(rows) : List.of();
    for (int index = 0; index < accumulators.size(); index++) {
      List<Column> state = new ArrayList<>();
      accumulators.get(index).getPartialFields().forEach(_ -> state.add(columns.next()));
      accumulators.get(index).mergePartials(slots, state, isRunning ? running.get(index) : null);
    }
    return isRunning ? buildDeclared(running, rows) : List.of();
  }

  /**
   * Adds the mergeable aggregates of {@code source}, which has the same layout, to {@code slots}.
   */
  void mergeSlots(Slots slots, Slots source) {
    for (int index = 0; index < aggregates.size(); index++) {
      if (AggregateList.isMergeable(aggregates.get(index))) {
        Accumulator accumulator = accumulators.get(index);
        accumulator.mergePartials(slots, accumulator.readPartials(source), null);
      }
    }
  }

  /** Counts one new value of the distinct count {@code aggregate} in each of {@code slots}. */
  void countNewValues(Aggregate aggregate, Slots slots) {
    accumulators
        .get(aggregates.indexOf(aggregate))
        .addRows(
            slots,
            Column.of(FieldType.INT64, new long[slots.getCount()]),
            Bitmaps.createFull(slots.getCount()),
            null);
  }

  /**
   * Returns the merger of all aggregates, which are in {@code table}. It must be merged before the
   * tables of distinct values.
   */
  StateLayout.Merger createMerger(Supplier<PartitionTable> table) {
    distinctFilters.forEach(
        (index, filter) ->
            filter.enableMerging(
                key ->
                    accumulators
                        .get(index)
                        .retractRows(
                            table.get().find(key),
                            AggregateArguments.NO_ARGUMENT,
                            Bitmaps.createFull(1))));
    return (target, source, _) -> {
      mergeSlots(target, source);
      for (int index = 0; index < accumulators.size(); index++) {
        Accumulator accumulator = accumulators.get(index);
        if (accumulator instanceof FloatSumAccumulator sum) {
          sum.addSums(target, source);
        } else if (distinctFilters.containsKey(index)) {
          accumulator.mergePartials(target, accumulator.readPartials(source), null);
        }
      }
    };
  }

  /** Returns the values of the declared aggregates. */
  List<ValueVector> readValues(Slots slots) {
    return readValues(slots, Map.of());
  }

  /** As {@link #readValues(Slots)}, with {@code replacements} for some accumulated aggregates. */
  List<ValueVector> readValues(Slots slots, Map<Aggregate, ValueVector> replacements) {
    List<ValueVector> values = new ArrayList<>();
    for (int index = 0; index < aggregates.size(); index++) {
      ValueVector replacement =
          replacements.isEmpty() ? null : replacements.get(aggregates.get(index));
      values.add(
          replacement != null
              ? replacement
              : accumulators.get(index).readValues(slots, aggregates.get(index).type()));
    }
    return computeDeclared(values, Rows.of(Batch.of(slots.getCount())));
  }

  List<Field> getPartialFields() {
    List<Field> fields = new ArrayList<>();
    for (Accumulator accumulator : accumulators) {
      for (Field field : accumulator.getPartialFields()) {
        fields.add(field.withName("$" + field.name() + fields.size()));
      }
    }
    return fields;
  }

  /**
   * Returns the partial column of {@code count(*)}, or else one that counts all non-null values of
   * an argument. The first of {@link #getPartialFields} is {@code firstColumn}.
   */
  OptionalInt findCountColumn(int firstColumn) {
    OptionalInt found = OptionalInt.empty();
    int column = firstColumn;
    for (int index = 0; index < aggregates.size(); index++) {
      Aggregate aggregate = aggregates.get(index);
      for (Field field : accumulators.get(index).getPartialFields()) {
        if (field.name().equals("count")
            && aggregate.filter() == null
            && (found.isEmpty() || aggregate.argument() == null)) {
          found = OptionalInt.of(column);
        }
        column++;
      }
    }
    return found;
  }

  /** Returns whether {@link #readNegatedPartials} is supported. */
  boolean isInvertible() {
    return accumulators.stream().allMatch(Accumulator::isInvertible);
  }

  /** Returns the partial states whose merge undoes that of {@link #readPartials}. */
  List<Column> readNegatedPartials(Slots slots) {
    return accumulators.stream()
        .flatMap(each -> each.negatePartials(each.readPartials(slots), slots.getCount()).stream())
        .toList();
  }

  List<Column> readPartials(Slots slots) {
    return accumulators.stream().flatMap(each -> each.readPartials(slots).stream()).toList();
  }

  /** Returns a builder for the running values of each accumulator, in the arena of {@code rows}. */
  private List<VectorBuilder> createBuilders(Rows rows) {
    List<VectorBuilder> builders = new ArrayList<>(aggregates.size());
    for (int index = 0; index < aggregates.size(); index++) {
      builders.add(new VectorBuilder(aggregates.get(index).type(), Scope.of(rows)));
    }
    return builders;
  }

  private List<ValueVector> buildDeclared(List<VectorBuilder> running, Rows rows) {
    List<ValueVector> values = new ArrayList<>(running.size());
    running.forEach(builder -> values.add(builder.build()));
    return computeDeclared(values, rows);
  }

  private List<ValueVector> computeDeclared(List<ValueVector> accumulated, Rows rows) {
    Scope scope = new Scope(rows, accumulated);
    List<ValueVector> values = new ArrayList<>();
    for (ValueEvaluator declared : declaredValues) {
      values.add(declared.evaluate(scope));
    }
    return values;
  }

  private static Accumulator createAccumulator(
      Aggregate aggregate, StateLayout layout, String name, RuleVersion rules) {
    return switch (aggregate.function()) {
      case COUNT, COUNT_DISTINCT -> new CountAccumulator(layout.addWord(name));
      case SUM ->
          aggregate.type() == FieldType.FLOAT64
              ? new FloatSumAccumulator(
                  layout.addFlag(name + Accumulator.HAS_VALUE_SUFFIX),
                  layout.addWord(name),
                  rules.isAtLeast(RuleVersion.V3) ? layout.addFlag(name + " has overflowed") : null)
              : new IntegerSumAccumulator(
                  layout,
                  name,
                  aggregate.filter() == null
                      && !Expressions.isNullable(Objects.requireNonNull(aggregate.argument())));
      case MIN -> ExtremeAccumulator.create(layout, name, aggregate.type(), false);
      case MAX -> ExtremeAccumulator.create(layout, name, aggregate.type(), true);
      case LAG -> new LagAccumulator(new StoredValue(layout, name, aggregate.type()));
      case VAR_POP, VAR_SAMP, APPROX_PERCENTILE ->
          InvertibleAccumulator.create(aggregate, layout, name);
      case ARG_MIN, ARG_MAX -> new ArgExtremeAccumulator(aggregate, layout, name);
      case APPROX_COUNT_DISTINCT -> new DistinctSketchAccumulator(layout, name);
      case AVG -> throw new IllegalArgumentException("avg must be expanded to sum and count");
    };
  }
}
