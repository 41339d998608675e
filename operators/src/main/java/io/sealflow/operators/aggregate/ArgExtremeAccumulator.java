package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.expression.AggregateFunction;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * {@code arg_min} or {@code arg_max}. The argument breaks ties of the sort key, so the result does
 * not depend on order.
 */
final class ArgExtremeAccumulator implements Accumulator {
  private final int sign;
  private final StoredValue key;
  private final StoredValue value;

  ArgExtremeAccumulator(Expression.Aggregate aggregate, StateLayout layout, String name) {
    sign = aggregate.function() == AggregateFunction.ARG_MAX ? 1 : -1;
    key =
        new StoredValue(
            layout, name + " key", Objects.requireNonNull(aggregate.parameter()).type());
    value = new StoredValue(layout, name, aggregate.type());
  }

  @Override
  public void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running) {
    throw new UnsupportedOperationException("arg_min and arg_max need their sort keys");
  }

  @Override
  public void addRows(
      Slots slots, Column argument, Column sortKeys, long[] mask, @Nullable VectorBuilder running) {
    for (int row = 0; row < slots.getCount(); row++) {
      if (Bitmaps.isSet(mask, row) && changesExtreme(slots, row, argument, sortKeys)) {
        key.storeValue(slots, row, sortKeys);
        value.storeValue(slots, row, argument);
      }
      if (running != null) {
        value.writeValue(slots, row, running);
      }
    }
  }

  private boolean changesExtreme(Slots slots, int row, Column argument, Column sortKeys) {
    if (key.isNull(slots, row)) {
      return true;
    }
    int order = key.compareValue(slots, row, sortKeys);
    return Integer.signum(order == 0 ? value.compareValue(slots, row, argument) : order) == -sign;
  }

  @Override
  public ValueVector readValues(Slots slots, FieldType type) {
    return value.readValues(slots);
  }

  @Override
  public List<Field> getPartialFields() {
    return List.of(
        Field.of("value", value.type()).withOptional(true),
        Field.of("key", key.type()).withOptional(true));
  }

  @Override
  public List<Column> readPartials(Slots slots) {
    return List.of(value.readValues(slots).column(), key.readValues(slots).column());
  }

  @Override
  public void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    Column keys = partials.getLast();
    addRows(
        slots,
        partials.getFirst(),
        keys,
        Accumulator.getNonNullRows(keys, slots.getCount()),
        running);
  }
}
