package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An accumulator of numbers from which a value can be removed without a trace. */
interface InvertibleAccumulator extends Accumulator {
  /** Creates that of a variance or a percentile. */
  static InvertibleAccumulator create(
      Expression.Aggregate aggregate, StateLayout layout, String name) {
    FieldType type = Objects.requireNonNull(aggregate.argument()).type();
    if (aggregate.parameter() instanceof Expression.Literal(_, Long millionths)) {
      return new PercentileAccumulator(layout, name, type, millionths);
    }
    boolean isSample = aggregate.function() == AggregateFunction.VAR_SAMP;
    return type == FieldType.FLOAT64
        ? new FloatVarianceAccumulator(layout, name, isSample)
        : new IntegerVarianceAccumulator(layout, name, type.getScale(), isSample);
  }

  /**
   * Adds {@code value}, in the form of a column, for a {@code sign} of 1, and removes it for -1.
   */
  void addValue(Slots slots, int row, long value, int sign);

  /** Writes the aggregate's value of the row's partition to that row of {@code results}. */
  void writeValue(Slots slots, int row, VectorBuilder results);

  @Override
  default void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    for (int row = 0; row < slots.getCount(); row++) {
      if (Bitmaps.isSet(mask, row)) {
        addValue(slots, row, argument.values()[row], 1);
      }
      if (running != null) {
        writeValue(slots, row, running);
      }
    }
  }

  @Override
  default long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
    return Bitmaps.createEmpty(slots.getCount());
  }

  @Override
  default void retractRows(Slots slots, Column argument, long[] mask) {
    for (int row : Bitmaps.toIndexes(mask, slots.getCount())) {
      addValue(slots, row, argument.values()[row], -1);
    }
  }

  @Override
  default boolean isInvertible() {
    return true;
  }
}
