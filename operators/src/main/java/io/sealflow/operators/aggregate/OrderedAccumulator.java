package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Column;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An accumulator whose result depends on the order of its rows, so that it has no partial state.
 */
interface OrderedAccumulator extends Accumulator {
  @Override
  default List<Field> getPartialFields() {
    throw createUnsupportedException();
  }

  @Override
  default List<Column> readPartials(Slots slots) {
    throw createUnsupportedException();
  }

  @Override
  default void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running) {
    throw createUnsupportedException();
  }

  private UnsupportedOperationException createUnsupportedException() {
    return new UnsupportedOperationException(getClass().getSimpleName() + " cannot be combined");
  }
}
