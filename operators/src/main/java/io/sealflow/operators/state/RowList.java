package io.sealflow.operators.state;

import io.sealflow.api.Codec;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import io.sealflow.protocol.memory.HeapSpace;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The stored rows of one partition, row by row in flat arrays. */
public final class RowList {
  public static final Codec<RowList> CODEC =
      new Codec<>() {
        @Override
        public void write(RowList rows, DataOutput output) throws IOException {
          output.writeInt(rows.width);
          output.writeInt(rows.size);
          for (int cell = 0; cell < rows.width * rows.size; cell++) {
            String text = rows.strings == null ? null : rows.strings[cell];
            output.writeByte(
                rows.isNullCell(cell) ? NULL_TAG : text == null ? VALUE_TAG : STRING_TAG);
            if (text != null) {
              Codec.STRING.write(text, output);
            } else {
              output.writeLong(rows.values[cell]);
            }
          }
        }

        @Override
        public RowList read(DataInput input) throws IOException {
          RowList rows = new RowList(input.readInt());
          rows.size = input.readInt();
          rows.values = new long[requireCells((long) rows.width * rows.size, "to be loaded")];
          for (int cell = 0; cell < rows.values.length; cell++) {
            int tag = input.readByte();
            if (tag == STRING_TAG) {
              rows.setString(cell, StateInput.readString(input));
            } else {
              rows.values[cell] = input.readLong();
            }
            if (tag == NULL_TAG) {
              rows.setNull(cell);
            }
          }
          rows.stringBytes = input instanceof StateInput state ? state.getNewStringBytes() : 0;
          return rows;
        }
      };

  private static final int HEADER_BYTES = 64;
  private static final int MAX_CELL_BYTES = Long.BYTES + Integer.BYTES + 1;
  private static final int VALUE_TAG = 0;
  private static final int NULL_TAG = 1;
  private static final int STRING_TAG = 2;

  private final int width;
  private int size;
  private long[] values;
  private @Nullable String @Nullable [] strings;
  private boolean @Nullable [] nulls;

  /** The heap of the strings; of those that several rows of a batch share, only a part. */
  private long stringBytes;

  public RowList(int width) {
    this.width = width;
    values = new long[width];
  }

  /** Appends a row to the list that is the state object {@code object} of the row's partition. */
  public static RowList appendToSlot(Slots slots, int object, Batch batch, int row) {
    RowList rows = (RowList) slots.getObject(row, object);
    if (rows == null) {
      rows = new RowList(batch.columns().size());
      slots.setObject(row, object, rows);
    }
    long previousBytes = rows.estimateBytes();
    rows.appendRow(batch, row);
    slots.addObjectBytes(row, rows.estimateBytes() - previousBytes);
    return rows;
  }

  /** Returns {@code cellCount} if the heap can hold arrays of that length. */
  private static int requireCells(long cellCount, String purpose) {
    HeapSpace.requireFreeBytes(cellCount * MAX_CELL_BYTES, purpose);
    return Math.toIntExact(cellCount);
  }

  public int size() {
    return size;
  }

  public long estimateBytes() {
    int cellBytes = Long.BYTES + (strings == null ? 0 : Integer.BYTES) + (nulls == null ? 0 : 1);
    return HEADER_BYTES + (long) cellBytes * values.length + stringBytes;
  }

  public void appendRow(Batch batch, int row) {
    int first = size * width;
    if (values.length < first + width) {
      // A restored list thus reaches the same capacities as one that has grown row by row.
      long cellCount = width * Math.max(1, 2L * Integer.highestOneBit(size));
      values = Arrays.copyOf(values, requireCells(cellCount, "to grow"));
      strings = strings == null ? null : Arrays.copyOf(strings, values.length);
      nulls = nulls == null ? null : Arrays.copyOf(nulls, values.length);
    }
    for (int index = 0; index < width; index++) {
      Column column = batch.getColumn(index);
      if (column.isNull(row)) {
        setNull(first + index);
      } else if (column.type() == FieldType.STRING) {
        String text = column.getString(row);
        setString(first + index, text);
        stringBytes +=
            Math.ceilDiv(
                ObjectSizes.estimateBytes(text)
                    * Math.min(column.dictionary().length, batch.rowCount()),
                batch.rowCount());
      } else {
        values[first + index] = column.values()[row];
      }
    }
    size++;
  }

  /** Returns a value of a column that holds no strings. */
  public long getLong(int index, int column) {
    return values[index * width + column];
  }

  /**
   * Removes the rows whose value of {@code column} is below {@code minValue}, and keeps the order
   * of the others.
   */
  public void removeRowsBelow(int column, long minValue) {
    int count = 0;
    for (int index = 0; index < size; index++) {
      if (getLong(index, column) >= minValue) {
        moveRow(index, count++);
      }
    }
    // A later row sets only the strings and nulls that it has.
    if (strings != null) {
      Arrays.fill(strings, count * width, size * width, null);
    }
    if (nulls != null) {
      Arrays.fill(nulls, count * width, size * width, false);
    }
    stringBytes = stringBytes * count / Math.max(1, size);
    size = count;
  }

  /** Removes the last row, and keeps the capacity and {@link #estimateBytes}. */
  public void removeLastRow() {
    size--;
    if (strings != null) {
      Arrays.fill(strings, size * width, (size + 1) * width, null);
    }
    if (nulls != null) {
      Arrays.fill(nulls, size * width, (size + 1) * width, false);
    }
  }

  /** Returns a value of a column of strings that is not null. */
  public String getString(int index, int column) {
    return getString(index * width + column);
  }

  private void moveRow(int from, int to) {
    if (from != to) {
      System.arraycopy(values, from * width, values, to * width, width);
      if (strings != null) {
        System.arraycopy(strings, from * width, strings, to * width, width);
      }
      if (nulls != null) {
        System.arraycopy(nulls, from * width, nulls, to * width, width);
      }
    }
  }

  /** Appends the row at {@code index} to {@code target}. */
  public void copyRow(int index, BatchBuilder target) {
    for (int column = 0; column < width; column++) {
      int cell = index * width + column;
      ColumnBuilder builder = target.getColumn(column);
      if (isNullCell(cell)) {
        builder.addNull();
      } else if (builder.getType() == FieldType.STRING) {
        builder.addString(getString(cell));
      } else {
        builder.addLong(values[cell]);
      }
    }
    target.endRow();
  }

  /**
   * Returns {@code base}, whose arrays it changes, with another value in each row that has a list:
   * that of {@code column} in the list's row {@code indexes[row]}.
   */
  public static Column overlayCells(
      Column base, @Nullable RowList[] lists, int[] indexes, int column) {
    long[] values = base.values();
    boolean[] nulls = base.nulls();
    List<String> dictionary = new ArrayList<>(Arrays.asList(base.dictionary()));
    for (int row = 0; row < lists.length; row++) {
      RowList list = lists[row];
      if (list == null) {
        continue;
      }
      int cell = indexes[row] * list.width + column;
      boolean isNull = list.isNullCell(cell);
      nulls = nulls == null && isNull ? new boolean[values.length] : nulls;
      if (nulls != null) {
        nulls[row] = isNull;
      }
      if (isNull || base.type() != FieldType.STRING) {
        values[row] = isNull ? 0 : list.values[cell];
      } else {
        values[row] = dictionary.size();
        dictionary.add(list.getString(cell));
      }
    }
    return new Column(base.type(), values, nulls, dictionary.toArray(String[]::new));
  }

  /** Returns a list of the rows at the first {@code count} of {@code indexes}. */
  public RowList selectRows(int[] indexes, int count) {
    RowList selected = new RowList(width);
    selected.size = count;
    selected.values = new long[requireCells(2L * count * width, "to be sorted")];
    selected.strings = strings == null ? null : new String[selected.values.length];
    selected.nulls = nulls == null ? null : new boolean[selected.values.length];
    for (int index = 0; index < count; index++) {
      int from = indexes[index] * width;
      System.arraycopy(values, from, selected.values, index * width, width);
      if (strings != null) {
        System.arraycopy(strings, from, selected.strings, index * width, width);
      }
      if (nulls != null) {
        System.arraycopy(nulls, from, selected.nulls, index * width, width);
      }
    }
    selected.stringBytes = selected.measureStrings();
    return selected;
  }

  /** The rows that shared a string may be gone, so only a repetition in the next row is free. */
  @SuppressWarnings("ReferenceEquality")
  private long measureStrings() {
    long byteCount = 0;
    for (int cell = 0; strings != null && cell < size * width; cell++) {
      String text = strings[cell];
      if (text != null && (cell < width || text != strings[cell - width])) {
        byteCount += ObjectSizes.estimateBytes(text);
      }
    }
    return byteCount;
  }

  /** Compares the values of {@code column} in two stored rows, in canonical order. */
  public int compareCells(int leftIndex, int rightIndex, int column, FieldType type) {
    int left = leftIndex * width + column;
    int right = rightIndex * width + column;
    if (isNullCell(left) || isNullCell(right)) {
      return Boolean.compare(isNullCell(right), isNullCell(left));
    }
    return type == FieldType.STRING
        ? CanonicalOrder.compareStrings(getString(left), getString(right))
        : CanonicalOrder.compareValues(type, values[left], values[right]);
  }

  public Batch toBatch(Schema schema) {
    BatchBuilder builder = new BatchBuilder(schema);
    for (int index = 0; index < size; index++) {
      copyRow(index, builder);
    }
    return builder.build();
  }

  /** Compares a stored value with the value of {@code other} at {@code row}, in canonical order. */
  public int compareCell(int index, int column, Column other, int row) {
    int cell = index * width + column;
    if (isNullCell(cell) || other.isNull(row)) {
      return Boolean.compare(other.isNull(row), isNullCell(cell));
    }
    return other.type() == FieldType.STRING
        ? CanonicalOrder.compareStrings(getString(cell), other.getString(row))
        : CanonicalOrder.compareValues(other.type(), values[cell], other.values()[row]);
  }

  /** Reads the first and the last stored value, and returns a meaningless sum. */
  long loadEnds() {
    return size * width == 0 ? 0 : values[0] + values[size * width - 1];
  }

  private boolean isNullCell(int cell) {
    return nulls != null && nulls[cell];
  }

  private String getString(int cell) {
    return Objects.requireNonNull(Objects.requireNonNull(strings)[cell]);
  }

  private void setNull(int cell) {
    if (nulls == null) {
      nulls = new boolean[values.length];
    }
    nulls[cell] = true;
  }

  private void setString(int cell, String text) {
    if (strings == null) {
      strings = new String[values.length];
    }
    strings[cell] = text;
  }

  /**
   * Returns a copy whose column i is this list's column {@code sources[i]}, or null if that is
   * negative.
   */
  RowList selectColumns(int[] sources) {
    RowList selected = new RowList(sources.length);
    selected.size = size;
    selected.stringBytes = stringBytes;
    selected.values = new long[size * sources.length];
    for (int cell = 0; cell < selected.values.length; cell++) {
      int column = sources[cell % sources.length];
      int source = cell / sources.length * width + column;
      if (column < 0 || isNullCell(source)) {
        selected.setNull(cell);
      } else if (strings != null && strings[source] != null) {
        selected.setString(cell, getString(source));
      } else {
        selected.values[cell] = values[source];
      }
    }
    return selected;
  }
}
