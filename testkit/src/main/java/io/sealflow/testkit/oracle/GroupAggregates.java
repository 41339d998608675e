package io.sealflow.testkit.oracle;

import io.sealflow.model.Component;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.model.expression.Expression.Aggregate;
import io.sealflow.model.expression.Expressions;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The running values of the aggregates of one group. */
final class GroupAggregates {
  private final List<Aggregate> aggregates;
  private final Accumulator[] accumulators;
  private final boolean isRolling;

  private static final class Accumulator {
    long count;
    boolean hasOverflowed;

    /** The sum, least value or greatest value. */
    @Nullable Object value;

    @Nullable Set<Object> distinctValues;

    /** All values, for a function of {@link Statistics}. */
    @Nullable List<Object> allValues;

    /**
     * For {@code lag}, the argument of the last record; for a float64 sum, the exact sum of its
     * finite values.
     */
    @Nullable Object auxiliary;
  }

  GroupAggregates(List<Aggregate> aggregates) {
    this(aggregates, false);
  }

  /**
   * If {@code isRolling}, a float64 sum is the exact sum, rounded, and every distinct count is
   * exact.
   */
  GroupAggregates(List<Aggregate> aggregates, boolean isRolling) {
    this.isRolling = isRolling;
    this.aggregates = aggregates;
    accumulators = new Accumulator[aggregates.size()];
    Arrays.setAll(accumulators, _ -> new Accumulator());
  }

  /** Returns the distinct aggregates of {@code component}. */
  static List<Aggregate> listAggregates(Component.Aggregate component) {
    return component.compute().stream()
        .flatMap(named -> Expressions.getAggregates(named.expression()).stream())
        .distinct()
        .toList();
  }

  /**
   * Returns each aggregate's argument for {@code row}: null if the aggregate ignores the row, and
   * for {@code lag} a tuple of one. With a sort key, it is a tuple of that and the argument.
   */
  static Tuple evaluateArguments(List<Aggregate> aggregates, Tuple row) {
    Interpreter interpreter = Interpreter.of(row);
    @Nullable Object[] arguments = new Object[aggregates.size()];
    for (int index = 0; index < arguments.length; index++) {
      Expression filter = aggregates.get(index).filter();
      Expression argument = aggregates.get(index).argument();
      if (filter == null || interpreter.isTrue(filter)) {
        arguments[index] = argument == null ? (Object) 1L : interpreter.evaluateNarrow(argument);
        if (aggregates.get(index).function() == AggregateFunction.LAG) {
          arguments[index] = Tuple.of(arguments[index]);
        } else if (aggregates.get(index).function().hasSortKey()) {
          Object key =
              interpreter.evaluateNarrow(Objects.requireNonNull(aggregates.get(index).parameter()));
          arguments[index] =
              key == null || arguments[index] == null ? null : Tuple.of(key, arguments[index]);
        }
      }
    }
    return Tuple.of(arguments);
  }

  void addArguments(Tuple arguments) {
    for (int index = 0; index < accumulators.length; index++) {
      Object argument = arguments.get(index);
      Accumulator state = accumulators[index];
      if (aggregates.get(index).function() == AggregateFunction.LAG) {
        state.value = state.auxiliary;
        state.auxiliary = argument instanceof Tuple current ? current.get(0) : state.auxiliary;
      } else if (argument instanceof Double number
          && isRolling
          && Expressions.isFloatSum(aggregates.get(index))) {
        addExactly(state, number);
      } else if (argument != null) {
        addArgument(aggregates.get(index).function(), state, argument);
      }
    }
  }

  /** Returns an interpreter for expressions over these aggregates and the fields of {@code row}. */
  Interpreter createInterpreter(Tuple row) {
    return new Interpreter(row, this::getValue);
  }

  private static void addExactly(Accumulator state, double number) {
    state.count++;
    if (!Double.isFinite(number)
        || (state.value instanceof Double sum && !Double.isFinite(sum) && !state.hasOverflowed)) {
      state.value = number + (state.value instanceof Double sum && !state.hasOverflowed ? sum : 0);
      state.hasOverflowed = false;
      return;
    }
    BigDecimal exact =
        new BigDecimal(number)
            .add(state.auxiliary instanceof BigDecimal sum ? sum : BigDecimal.ZERO);
    state.auxiliary = exact;
    state.value = exact.doubleValue();
    state.hasOverflowed = !isFiniteFloat(state.value);
  }

  private static void addArgument(AggregateFunction function, Accumulator state, Object argument) {
    Object previous = state.value;
    state.count++;
    switch (function) {
      case COUNT, LAG -> {}
      case VAR_POP, VAR_SAMP, APPROX_PERCENTILE, ARG_MIN, ARG_MAX -> {
        if (state.allValues == null) {
          state.allValues = new ArrayList<>();
        }
        state.allValues.add(argument);
      }
      case COUNT_DISTINCT, APPROX_COUNT_DISTINCT -> {
        if (state.distinctValues == null) {
          state.distinctValues = new HashSet<>();
        }
        state.distinctValues.add(argument);
      }
      case SUM, AVG -> {
        state.value = addToSum(previous, argument);
        state.hasOverflowed |=
            isFiniteFloat(previous) && isFiniteFloat(argument) && !isFiniteFloat(state.value);
      }
      case MIN, MAX -> {
        int order = CanonicalOrder.compareValues(argument, previous);
        if (previous == null || (function == AggregateFunction.MIN ? order < 0 : order > 0)) {
          state.value = argument;
        }
      }
    }
  }

  private static boolean isFiniteFloat(@Nullable Object value) {
    return value instanceof Double number && Double.isFinite(number);
  }

  private static Object addToSum(@Nullable Object sum, Object argument) {
    if (argument instanceof BigDecimal decimal) {
      return sum == null ? decimal : decimal.add((BigDecimal) sum);
    }
    if (argument instanceof Double number) {
      return (sum == null ? 0.0 : (Double) sum) + number;
    }
    return Numbers.convertToWide(argument).add(sum == null ? BigInteger.ZERO : (BigInteger) sum);
  }

  private @Nullable Object getValue(Aggregate aggregate) {
    Accumulator state = accumulators[aggregates.indexOf(aggregate)];
    if (state.hasOverflowed) {
      throw new ArithmeticException("float64 overflow in " + aggregate);
    }
    return switch (aggregate.function()) {
      case COUNT -> (Object) state.count;
      case COUNT_DISTINCT ->
          (Object) (state.distinctValues == null ? 0L : (long) state.distinctValues.size());
      case APPROX_COUNT_DISTINCT -> {
        Set<Object> values = Objects.requireNonNullElse(state.distinctValues, Set.of());
        yield isRolling ? values.size() : Statistics.estimateDistinctCount(aggregate, values);
      }
      case VAR_POP, VAR_SAMP, APPROX_PERCENTILE, ARG_MIN, ARG_MAX ->
          state.allValues == null ? null : Statistics.computeValue(aggregate, state.allValues);
      case SUM, MIN, MAX, LAG -> state.value;
      case AVG ->
          state.value instanceof BigDecimal total
              ? DecimalNumbers.applyOperator(
                  Expression.ArithmeticOperator.DIVIDE, total, state.count, aggregate.type())
              : state.value instanceof Number sum
                  ? (Object) (sum.doubleValue() / state.count)
                  : null;
    };
  }
}
