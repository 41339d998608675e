package io.sealflow.operators.aggregate;

import io.sealflow.model.expression.Expression;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.time.EventTimes;
import io.sealflow.operators.time.NumberQueue;
import io.sealflow.operators.time.RowQueue;
import io.sealflow.protocol.batch.Batch;
import java.math.BigInteger;

/**
 * A rolling aggregate of numbers that undoes the addition of each record that leaves the window.
 */
abstract class SubtractingAggregate implements RollingAggregate {
  private final NumberQueue queue;
  private final int valueColumn;

  SubtractingAggregate(
      OperatorContext context, StateLayout layout, String name, boolean hasValues) {
    queue = new NumberQueue(context, layout, name, hasValues);
    valueColumn = hasValues ? QueuedAggregate.VALUE_COLUMN : 0;
  }

  @Override
  public void addRows(
      Chunk chunk, Batch arguments, long[] mask, VectorBuilder results, long[] counts) {
    RowQueue.Partitions partitions = chunk.partitions();
    Slots slots = partitions.slots();
    long[] times = chunk.times().values();
    long[] values = arguments.getColumn(valueColumn).values();
    queue.prefetchEnds(slots);
    for (int row = 0; row < slots.getCount(); row++) {
      long[] words = slots.getWords(row);
      int offset = slots.getOffset(row);
      while (!queue.isEmpty(words, offset)
          && EventTimes.hasElapsed(queue.getFirstTime(words, offset), chunk.size(), times[row])) {
        addValue(slots, row, queue.getFirstValue(words, offset), -1);
        queue.removeFirst(partitions, row);
      }
      if (Bitmaps.isSet(mask, row)) {
        addValue(slots, row, values[row], 1);
        queue.addLast(partitions, row, times[row], values[row]);
      }
      counts[row] = queue.getSize(words, offset);
      writeValue(slots, row, counts[row], results);
    }
  }

  /** Adds {@code value} for a {@code sign} of 1, and removes it for -1. */
  abstract void addValue(Slots slots, int row, long value, int sign);

  abstract void writeValue(Slots slots, int row, long count, VectorBuilder results);

  /** The number of records. */
  static final class Count extends SubtractingAggregate {
    Count(OperatorContext context, StateLayout layout, String name) {
      super(context, layout, name, false);
    }

    @Override
    void addValue(Slots slots, int row, long value, int sign) {}

    @Override
    void writeValue(Slots slots, int row, long count, VectorBuilder results) {
      results.getValues()[row] = count;
    }
  }

  /** A sum of int64 or decimal values, in 128 bits. */
  static final class ExactSum extends SubtractingAggregate {
    /** The unsigned low word, which the high word follows. */
    private final int lowWord;

    ExactSum(OperatorContext context, StateLayout layout, String name) {
      super(context, layout, name, true);
      lowWord = layout.addWords(name, 2);
    }

    @Override
    void addValue(Slots slots, int row, long value, int sign) {
      long[] words = slots.getWords(row);
      int index = slots.getOffset(row) + lowWord;
      long before = words[index];
      long low = sign * value;
      long after = before + low;
      long carry = ((before & low) | ((before | low) & ~after)) >>> 63;
      words[index] = after;
      words[index + 1] += Math.multiplyHigh(sign, value) + carry;
    }

    @Override
    void writeValue(Slots slots, int row, long count, VectorBuilder results) {
      long[] words = slots.getWords(row);
      int index = slots.getOffset(row) + lowWord;
      long carry = words[index + 1] - (words[index] >> 63);
      if (count == 0) {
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
  static final class FloatSum extends SubtractingAggregate {
    private final int sumObject;

    FloatSum(OperatorContext context, StateLayout layout, String name) {
      super(context, layout, name, true);
      sumObject = layout.addObject(name, ExactFloatSum.CODEC);
    }

    @Override
    void addValue(Slots slots, int row, long value, int sign) {
      slots.setObject(
          row, sumObject, getSum(slots, row).addValue(Double.longBitsToDouble(value), sign));
    }

    private ExactFloatSum getSum(Slots slots, int row) {
      return slots.getObject(row, sumObject) instanceof ExactFloatSum sum
          ? sum
          : ExactFloatSum.ZERO;
    }

    @Override
    void writeValue(Slots slots, int row, long count, VectorBuilder results) {
      ExactFloatSum sum = getSum(slots, row);
      double value = sum.roundToDouble();
      results.setObject(row, count == 0 ? null : value);
      if (Double.isInfinite(value) && sum.hasOnlyFiniteValues()) {
        results.getFailures().add(row, ErrorCode.OVERFLOW);
      }
    }
  }

  /** A variance or a percentile. */
  static final class Statistic extends SubtractingAggregate {
    private final InvertibleAccumulator accumulator;

    Statistic(
        OperatorContext context, StateLayout layout, String name, Expression.Aggregate aggregate) {
      super(context, layout, name, true);
      accumulator = InvertibleAccumulator.create(aggregate, layout, name);
    }

    @Override
    void addValue(Slots slots, int row, long value, int sign) {
      accumulator.addValue(slots, row, value, sign);
    }

    @Override
    void writeValue(Slots slots, int row, long count, VectorBuilder results) {
      accumulator.writeValue(slots, row, results);
    }
  }
}
