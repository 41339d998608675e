package io.sealflow.engine.batch;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Operations on batches and on arrays of row indexes. */
public final class Batches {
  private static final int COLUMN_OVERHEAD_BYTES = 96;
  private static final int STRING_OVERHEAD_BYTES = 48;

  private Batches() {}

  /** Estimates the heap that {@code batch} occupies. */
  public static long getMemoryBytes(Batch batch) {
    long byteCount = 0;
    for (Column column : batch.columns()) {
      byteCount += COLUMN_OVERHEAD_BYTES + (long) Long.BYTES * column.values().length;
      byteCount += getMemoryBytes(column.dictionary());
    }
    return byteCount;
  }

  public static long getMemoryBytes(String[] dictionary) {
    long byteCount = 0;
    for (String string : dictionary) {
      byteCount += getMemoryBytes(string);
    }
    return byteCount;
  }

  public static long getMemoryBytes(String string) {
    return (long) STRING_OVERHEAD_BYTES + string.length();
  }

  /** Returns the indexes {@code from} to {@code to - 1}. */
  public static int[] getRange(int from, int to) {
    int[] rows = new int[to - from];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = from + index;
    }
    return rows;
  }

  /** Returns the indexes at which {@code flags} equals {@code value}. */
  public static int[] findRows(boolean[] flags, boolean value) {
    int[] rows = new int[flags.length];
    int count = 0;
    for (int row = 0; row < flags.length; row++) {
      rows[count] = row;
      count += flags[row] == value ? 1 : 0;
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** Returns {@code rows[indexes[0]], rows[indexes[1]], ...}. */
  public static int[] compose(int[] rows, int[] indexes) {
    int[] composed = new int[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      composed[index] = rows[indexes[index]];
    }
    return composed;
  }

  /** Returns the strictly ascending {@code rows} of {@code batch}; copies unless they are all. */
  public static Batch select(Batch batch, int[] rows) {
    return rows.length == batch.rowCount() ? batch : batch.gather(rows, 0, rows.length);
  }

  /** Returns {@code batch} with {@code values} as an additional, last int64 column. */
  public static Batch appendColumn(Batch batch, long[] values) {
    return appendColumn(batch, Column.of(FieldType.INT64, values));
  }

  public static Batch appendColumn(Batch batch, Column column) {
    List<Column> columns = new ArrayList<>(batch.columns());
    columns.add(column);
    return new Batch(batch.rowCount(), columns);
  }

  public static Batch removeLastColumn(Batch batch) {
    return new Batch(batch.rowCount(), batch.columns().subList(0, batch.columns().size() - 1));
  }

  public static void writeBytes(byte[] bytes, DataOutput output) throws IOException {
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  public static byte[] readBytes(DataInput input) throws IOException {
    byte[] bytes = new byte[input.readInt()];
    input.readFully(bytes);
    return bytes;
  }
}
