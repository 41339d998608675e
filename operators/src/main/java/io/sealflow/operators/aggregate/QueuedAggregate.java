package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.time.RowQueue;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayList;
import java.util.List;

/**
 * A rolling aggregate that keeps the time and the argument of its records in a {@link RowQueue}.
 */
abstract class QueuedAggregate implements RollingAggregate {
  static final int VALUE_COLUMN = 1;

  private static final Field TIME = Field.of("time", FieldType.INT64);

  final RowQueue queue;
  private final int columnCount;

  /** {@code valueTypes} are those of the stored argument and sort key. */
  QueuedAggregate(
      OperatorContext context, StateLayout layout, String name, FieldType... valueTypes) {
    List<Field> columns = new ArrayList<>(List.of(TIME));
    for (FieldType type : valueTypes) {
      columns.add(Field.of(columns.size() == VALUE_COLUMN ? "value" : "sort key", type));
    }
    columnCount = columns.size();
    queue = new RowQueue(context, layout, name, columns);
  }

  @Override
  public void addRows(
      Chunk chunk, Batch arguments, long[] mask, VectorBuilder results, long[] counts) {
    int rowCount = chunk.getRowCount();
    Batch entries = new Batch(rowCount, arguments.columns().subList(0, columnCount));
    RowQueue.Partitions partitions = chunk.partitions();
    Slots slots = partitions.slots();
    queue.prefetchEnds(slots);
    for (int row = 0; row < rowCount; row++) {
      while (queue.getSize(slots, row) > 0
          && chunk.excludesTime(queue.getFirstTime(slots, row), row)) {
        removeValue(
            partitions, row, queue.getFirstList(partitions, row), queue.getFirstIndex(slots, row));
        queue.removeFirst(partitions, row);
      }
      if (Bitmaps.isSet(mask, row)) {
        addValue(partitions, row, entries);
        queue.addLast(partitions, row, entries);
      }
      writeValue(partitions, row, queue.getSize(slots, row), results);
    }
  }

  /** Called before {@code row} of {@code entries} is appended to the queue. */
  void addValue(RowQueue.Partitions partitions, int row, Batch entries) {}

  /** Called before the row {@code index} of {@code list} leaves the window. */
  void removeValue(RowQueue.Partitions partitions, int row, RowList list, int index) {}

  abstract void writeValue(
      RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results);

  /**
   * The least or greatest value, by its sort key if it has one. The queue holds only the values
   * that no later one outdoes, so the first is the result.
   */
  static final class Extreme extends QueuedAggregate {
    private final boolean isString;
    private final int sign;

    Extreme(
        OperatorContext context,
        StateLayout layout,
        String name,
        boolean isMaximum,
        FieldType... valueTypes) {
      super(context, layout, name, valueTypes);
      isString = valueTypes[0] == FieldType.STRING;
      sign = isMaximum ? 1 : -1;
    }

    @Override
    void addValue(RowQueue.Partitions partitions, int row, Batch entries) {
      while (queue.getSize(partitions.slots(), row) > 0) {
        RowList last = queue.getLastList(partitions, row);
        int order = 0;
        for (int column = entries.columns().size() - 1;
            order == 0 && column >= VALUE_COLUMN;
            column--) {
          order = last.compareCell(last.size() - 1, column, entries.getColumn(column), row);
        }
        if (Integer.signum(order) == sign) {
          return;
        }
        queue.removeLast(partitions, row);
      }
    }

    @Override
    void writeValue(
        RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results) {
      if (queueSize == 0) {
        results.setNull(row);
        return;
      }
      RowList first = queue.getFirstList(partitions, row);
      int index = queue.getFirstIndex(partitions.slots(), row);
      if (isString) {
        results.setObject(row, first.getString(index, VALUE_COLUMN));
      } else {
        results.getValues()[row] = first.getLong(index, VALUE_COLUMN);
      }
    }
  }
}
