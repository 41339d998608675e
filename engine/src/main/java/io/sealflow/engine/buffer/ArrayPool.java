package io.sealflow.engine.buffer;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reuses the value arrays of buffered batches. Buffered rows outlive young collections, so the
 * garbage collector would otherwise copy each of them at least once (journal/canonical-sort.md).
 */
final class ArrayPool {
  /** Lengths are rounded up to this many significant bits, which wastes less than a quarter. */
  private static final int LENGTH_BITS = 3;

  private final Map<Integer, Deque<long[]>> arraysByLength = new HashMap<>();
  private long freeBytes;

  /** As {@link Batch#gather}, into arrays that may be recycled. */
  Batch gather(Batch batch, int[] rows) {
    List<Column> columns = new ArrayList<>();
    for (Column column : batch.columns()) {
      long[] source = column.values();
      long[] values = takeArray(rows.length);
      if (column.isConstant()) {
        Arrays.fill(values, source[0]);
      } else {
        for (int index = 0; index < rows.length; index++) {
          values[index] = source[rows[index]];
        }
      }
      boolean[] nulls = column.nulls() == null ? null : new boolean[rows.length];
      for (int index = 0; nulls != null && index < rows.length; index++) {
        nulls[index] = column.isNull(rows[index]);
      }
      columns.add(
          new Column(column.type(), values, nulls, column.dictionary(), column.isConstant()));
    }
    return new Batch(rows.length, columns);
  }

  private long[] takeArray(int minLength) {
    int unit = Math.max(1, Integer.highestOneBit(minLength) >> (LENGTH_BITS - 1));
    int length = Math.ceilDiv(minLength, unit) * unit;
    Deque<long[]> arrays = arraysByLength.get(length);
    if (arrays == null || arrays.isEmpty()) {
      return new long[length];
    }
    freeBytes -= (long) Long.BYTES * length;
    return arrays.pop();
  }

  /** Takes over the arrays of a batch from {@link #gather} that nothing refers to any more. */
  void recycle(Batch batch) {
    for (Column column : batch.columns()) {
      long[] values = column.values();
      arraysByLength.computeIfAbsent(values.length, _ -> new ArrayDeque<>()).push(values);
      freeBytes += (long) Long.BYTES * values.length;
    }
  }

  long getFreeBytes() {
    return freeBytes;
  }

  /** Drops arrays until at most {@code maxBytes} are free. */
  void trim(long maxBytes) {
    for (Deque<long[]> arrays : arraysByLength.values()) {
      while (freeBytes > maxBytes && !arrays.isEmpty()) {
        freeBytes -= (long) Long.BYTES * arrays.removeLast().length;
      }
    }
  }
}
