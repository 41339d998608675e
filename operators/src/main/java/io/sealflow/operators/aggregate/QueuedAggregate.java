package io.sealflow.operators.aggregate;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.time.RowQueue;
import io.sealflow.protocol.batch.Batch;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A rolling aggregate that keeps the time and the argument of its records in a {@link RowQueue}.
 */
abstract class QueuedAggregate implements RollingAggregate {
  static final int VALUE_COLUMN = 1;

  private static final Field TIME = Field.of("time", FieldType.INT64);

  final RowQueue queue;
  private final int columnCount;

  /** {@code valueTypes} are those of the stored argument and sort key, if any. */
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
      counts[row] = queue.getSize(slots, row);
      writeValue(partitions, row, counts[row], results);
    }
  }

  /** Called before {@code row} of {@code entries} is appended to the queue. */
  void addValue(RowQueue.Partitions partitions, int row, Batch entries) {}

  /** Called before the row {@code index} of {@code list} leaves the window. */
  void removeValue(RowQueue.Partitions partitions, int row, RowList list, int index) {}

  abstract void writeValue(
      RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results);

  /** The number of records. */
  static final class Count extends QueuedAggregate {
    Count(OperatorContext context, StateLayout layout, String name) {
      super(context, layout, name);
    }

    @Override
    void writeValue(
        RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results) {
      results.getValues()[row] = queueSize;
    }
  }

  /** A sum of int64 or decimal values, in 128 bits. */
  static final class ExactSum extends QueuedAggregate {
    /** The unsigned low word, which the high word follows. */
    private final int lowWord;

    ExactSum(OperatorContext context, StateLayout layout, String name, FieldType type) {
      super(context, layout, name, type);
      lowWord = layout.addWords(name, 2);
    }

    @Override
    void addValue(RowQueue.Partitions partitions, int row, Batch entries) {
      long value = entries.getColumn(VALUE_COLUMN).values()[row];
      addWide(partitions.slots(), row, value, value >> 63);
    }

    @Override
    void removeValue(RowQueue.Partitions partitions, int row, RowList list, int index) {
      long value = list.getLong(index, VALUE_COLUMN);
      addWide(partitions.slots(), row, -value, value > 0 ? -1 : 0);
    }

    private void addWide(Slots slots, int row, long low, long high) {
      long[] words = slots.getWords(row);
      int index = slots.getOffset(row) + lowWord;
      words[index] += low;
      words[index + 1] += high + (Long.compareUnsigned(words[index], low) < 0 ? 1 : 0);
    }

    @Override
    void writeValue(
        RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results) {
      long[] words = partitions.slots().getWords(row);
      int index = partitions.slots().getOffset(row) + lowWord;
      long carry = words[index + 1] - (words[index] >> 63);
      if (queueSize == 0) {
        results.setNull(row);
      } else if (carry == 0) {
        results.getValues()[row] = words[index];
      } else {
        results.setExactValue(
            row,
            BigInteger.valueOf(carry).shiftLeft(Long.SIZE).add(BigInteger.valueOf(words[index])));
      }
    }
  }

  /**
   * A sum of float64 values. It is exact until it is read, so a value that leaves the window leaves
   * no rounding error.
   */
  static final class FloatSum extends QueuedAggregate {
    private final int sumObject;

    FloatSum(OperatorContext context, StateLayout layout, String name) {
      super(context, layout, name, FieldType.FLOAT64);
      sumObject = layout.addObject(name, ExactFloatSum.CODEC);
    }

    @Override
    void addValue(RowQueue.Partitions partitions, int row, Batch entries) {
      addBits(partitions.slots(), row, entries.getColumn(VALUE_COLUMN).values()[row], 1);
    }

    @Override
    void removeValue(RowQueue.Partitions partitions, int row, RowList list, int index) {
      addBits(partitions.slots(), row, list.getLong(index, VALUE_COLUMN), -1);
    }

    private void addBits(Slots slots, int row, long bits, int sign) {
      slots.setObject(
          row, sumObject, getSum(slots, row).addValue(Double.longBitsToDouble(bits), sign));
    }

    private ExactFloatSum getSum(Slots slots, int row) {
      return slots.getObject(row, sumObject) instanceof ExactFloatSum sum
          ? sum
          : ExactFloatSum.ZERO;
    }

    @Override
    void writeValue(
        RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results) {
      ExactFloatSum sum = getSum(partitions.slots(), row);
      double value = sum.roundToDouble();
      results.setObject(row, queueSize == 0 ? null : value);
      if (Double.isInfinite(value) && sum.hasOnlyFiniteValues()) {
        results.getFailures().add(row, ErrorCode.OVERFLOW);
      }
    }
  }

  /** A variance or a percentile. */
  static final class Invertible extends QueuedAggregate {
    private final InvertibleAccumulator accumulator;

    Invertible(
        OperatorContext context, StateLayout layout, String name, Expression.Aggregate aggregate) {
      super(context, layout, name, Objects.requireNonNull(aggregate.argument()).type());
      accumulator = InvertibleAccumulator.create(aggregate, layout, name);
    }

    @Override
    void addValue(RowQueue.Partitions partitions, int row, Batch entries) {
      accumulator.addValue(
          partitions.slots(), row, entries.getColumn(VALUE_COLUMN).values()[row], 1);
    }

    @Override
    void removeValue(RowQueue.Partitions partitions, int row, RowList list, int index) {
      accumulator.addValue(partitions.slots(), row, list.getLong(index, VALUE_COLUMN), -1);
    }

    @Override
    void writeValue(
        RowQueue.Partitions partitions, int row, long queueSize, VectorBuilder results) {
      accumulator.writeValue(partitions.slots(), row, results);
    }
  }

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
