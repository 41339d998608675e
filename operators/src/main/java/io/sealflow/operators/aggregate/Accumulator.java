package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state of one aggregate function. Each method is one loop over a chunk. */
interface Accumulator {
  /** Follows the name of an aggregate in that of the flag which tells that it is not null. */
  String HAS_VALUE_SUFFIX = " has a value";

  /**
   * Adds the rows in the bitmap {@code mask}, in order.
   *
   * @param running if not null, receives for every row the aggregate's value after that row
   */
  void addRows(Slots slots, Column argument, long[] mask, @Nullable VectorBuilder running);

  /** As {@link #addRows(Slots, Column, long[], VectorBuilder)}, for a function with a sort key. */
  default void addRows(
      Slots slots, Column argument, Column sortKeys, long[] mask, @Nullable VectorBuilder running) {
    addRows(slots, argument, mask, running);
  }

  /** Returns the bitmap of those rows in {@code mask} that {@link #retractRows} could not undo. */
  default long[] findIrreversibleRows(Slots slots, Column argument, long[] mask) {
    return mask;
  }

  /** Undoes the addition of the reversible rows in the bitmap {@code mask}. */
  default void retractRows(Slots slots, Column argument, long[] mask) {}

  /** Returns the fields of the partial state. */
  List<Field> getPartialFields();

  /** Returns the state of each slot as columns of {@link #getPartialFields}. */
  List<Column> readPartials(Slots slots);

  /** Adds partial states; {@code running} is as in {@link #addRows}. */
  void mergePartials(Slots slots, List<Column> partials, @Nullable VectorBuilder running);

  /** Returns whether {@link #negatePartials} is supported. */
  default boolean isInvertible() {
    return false;
  }

  /**
   * Returns the partial states whose merge undoes that of the first {@code rowCount} of {@code
   * partials}.
   */
  default List<Column> negatePartials(List<Column> partials, int rowCount) {
    throw new UnsupportedOperationException(getClass().getSimpleName() + " is not invertible");
  }

  /** Returns the aggregate's value for each slot. */
  default ValueVector readValues(Slots slots, FieldType type) {
    VectorBuilder values = new VectorBuilder(type, slots.getCount());
    Column unused = Column.of(type, new long[slots.getCount()]);
    addRows(slots, unused, Bitmaps.createEmpty(slots.getCount()), values);
    return values.build();
  }

  /** Returns {@code partials} with the first {@code rowCount} values of its last column negated. */
  static List<Column> negateLastColumn(List<Column> partials, int rowCount) {
    long[] values = partials.getLast().values();
    long[] negated = new long[rowCount];
    Arrays.setAll(negated, row -> -values[row]);
    List<Column> columns = new ArrayList<>(partials);
    columns.set(columns.size() - 1, Column.of(FieldType.INT64, negated));
    return columns;
  }

  /** Returns the bitmap of the rows in which {@code column} is not null. */
  static long[] getNonNullRows(Column column, int rowCount) {
    return Bitmaps.subtract(
        Bitmaps.createFull(rowCount), Bitmaps.fromFlags(column.nulls(), rowCount));
  }
}
