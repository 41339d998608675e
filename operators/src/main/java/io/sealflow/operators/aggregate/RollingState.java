package io.sealflow.operators.aggregate;

import static java.util.Objects.requireNonNull;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expressions;
import io.sealflow.operators.aggregate.AggregateState.Arguments;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.time.EventTimes;
import io.sealflow.operators.time.ExpirySweep;
import io.sealflow.operators.time.KeyActivity;
import io.sealflow.operators.time.RowQueue;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * The aggregates of a rolling window. A record adds its arguments and subtracts those that have
 * left the window, so its cost does not depend on the window's size.
 */
final class RollingState implements RunningAggregates {
  private final Gate gate;
  private final List<Aggregate> aggregates;
  private final AggregateArguments arguments;
  private final List<ValueEvaluator> declaredValues;
  private final EventTimes times;
  private final KeyActivity activity;
  private final ExpirySweep sweep;

  /** By index in {@link #aggregates}. A count that has none is the length of a sum's queue. */
  private final Map<Integer, RollingAggregate> states = new TreeMap<>();

  /** For each aggregate, the index of the one whose state computes it. */
  private final int[] stateIndexes;

  RollingState(AggregateList list, StateLayout layout, long sizeMillis, OperatorContext context) {
    gate = context.getGate();
    aggregates = list.accumulated();
    arguments = new AggregateArguments(aggregates);
    declaredValues = list.compileDeclared();
    times = EventTimes.of(context);
    activity = new KeyActivity(layout, times.convertMillis(sizeMillis));
    sweep = new ExpirySweep(times, sizeMillis);
    stateIndexes = aggregates.stream().mapToInt(this::findStateIndex).toArray();
    for (int index = 0; index < stateIndexes.length; index++) {
      if (stateIndexes[index] == index) {
        states.put(index, createState(aggregates.get(index), layout, context));
      }
    }
  }

  /**
   * Returns the sweep that frees the idle groups of {@code table}, which has this state's layout.
   */
  ExpirySweep attachTable(PartitionTable table) {
    sweep.addTable(table, this::freeIdleGroups);
    return sweep;
  }

  @Override
  public Arguments evaluateArguments(Rows rows, Failures failures) {
    return arguments.evaluateArguments(rows, failures);
  }

  @Override
  public List<ValueVector> addRunningRows(Slots slots, Arguments chunk) {
    Rows rows = chunk.rows();
    int rowCount = rows.getRowCount();
    Column rowTimes = times.readTimes(0, rows);
    for (int row = 0; row < rowCount; row++) {
      activity.recordTime(slots, row, rowTimes.values()[row]);
    }
    var window =
        new RollingAggregate.Chunk(
            new RowQueue.Partitions(slots, gate.getKeys(0, rows)), rowTimes, activity.timeout());
    ValueVector[] values = new ValueVector[aggregates.size()];
    long[][] counts = new long[values.length][];
    states.forEach(
        (index, state) -> {
          VectorBuilder results = new VectorBuilder(aggregates.get(index).type(), Scope.of(rows));
          counts[index] = rows.getArena().allocateLongs(rowCount);
          state.addRows(
              window,
              Batch.of(rowCount, rowTimes, chunk.values().get(index), chunk.sortKeys().get(index)),
              chunk.masks().get(index),
              results,
              counts[index]);
          values[index] = results.build();
        });
    for (int index = 0; index < values.length; index++) {
      if (stateIndexes[index] != index) {
        values[index] =
            ValueVector.of(Column.of(FieldType.INT64, counts[stateIndexes[index]]), rowCount);
      }
    }
    Scope scope = new Scope(rows, List.of(values));
    return declaredValues.stream().map(declared -> declared.evaluate(scope)).toList();
  }

  /** Moves the windows of idle groups to {@code time}, which frees their pages and values. */
  private void freeIdleGroups(Slots slots, Supplier<Batch> keys, long time) {
    int[] rows =
        IntStream.range(0, slots.getCount())
            .filter(row -> activity.isIdle(slots, row, time))
            .toArray();
    if (rows.length == 0) {
      return;
    }
    Slots idle = slots.select(rows);
    long[] endTimes = new long[rows.length];
    Arrays.fill(endTimes, time);
    var window =
        new RollingAggregate.Chunk(
            new RowQueue.Partitions(idle, Rows.of(keys.get()).filter(rows)),
            Column.of(times.type(), endTimes),
            activity.timeout());
    states.forEach(
        (index, state) ->
            state.addRows(
                window,
                Batch.of(
                    rows.length,
                    window.times(),
                    AggregateArguments.NO_ARGUMENT,
                    AggregateArguments.NO_ARGUMENT),
                Bitmaps.createEmpty(rows.length),
                new VectorBuilder(aggregates.get(index).type(), rows.length),
                new long[rows.length]));
    activity.removeIdlePartitions(idle, time);
  }

  /**
   * Of several sums, the first by name is chosen, so that the order of {@code compute} has no
   * effect on the state.
   */
  private int findStateIndex(Aggregate aggregate) {
    return aggregates.indexOf(
        aggregates.stream()
            .filter(
                sum ->
                    aggregate.function() == AggregateFunction.COUNT
                        && sum.function() == AggregateFunction.SUM
                        && includeEqualRows(aggregate, sum))
            .min(Comparator.comparing(ExpressionText::format))
            .orElse(aggregate));
  }

  private static boolean includeEqualRows(Aggregate count, Aggregate sum) {
    return Objects.equals(count.filter(), sum.filter())
        && (Objects.equals(count.argument(), sum.argument())
            || (hasRequiredArgument(count) && hasRequiredArgument(sum)));
  }

  private static boolean hasRequiredArgument(Aggregate aggregate) {
    Expression argument = aggregate.argument();
    return argument == null || !Expressions.isNullable(argument);
  }

  private static RollingAggregate createState(
      Aggregate aggregate, StateLayout layout, OperatorContext context) {
    String name = ExpressionText.format(aggregate);
    FieldType type = aggregate.type();
    return switch (aggregate.function()) {
      case COUNT -> new SubtractingAggregate.Count(context, layout, name);
      // The window stores each value anyway, and a sketch could not remove one.
      case COUNT_DISTINCT, APPROX_COUNT_DISTINCT ->
          new RollingDistinctCount(
              context, layout, name, requireNonNull(aggregate.argument()).type());
      case SUM ->
          type == FieldType.FLOAT64
              ? new SubtractingAggregate.FloatSum(context, layout, name)
              : new SubtractingAggregate.ExactSum(context, layout, name);
      case MIN -> new QueuedAggregate.Extreme(context, layout, name, false, type);
      case MAX -> new QueuedAggregate.Extreme(context, layout, name, true, type);
      case ARG_MIN, ARG_MAX ->
          new QueuedAggregate.Extreme(
              context,
              layout,
              name,
              aggregate.function() == AggregateFunction.ARG_MAX,
              type,
              requireNonNull(aggregate.parameter()).type());
      case VAR_POP, VAR_SAMP, APPROX_PERCENTILE ->
          new SubtractingAggregate.Statistic(context, layout, name, aggregate);
      case LAG -> new RollingLag(layout, name, type);
      case AVG -> throw new IllegalArgumentException("avg must be expanded to sum and count");
    };
  }
}
