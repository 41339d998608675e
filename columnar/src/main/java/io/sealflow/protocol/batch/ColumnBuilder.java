package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Appends values to a growing column. */
public final class ColumnBuilder {
  private static final int INITIAL_CAPACITY = 16;

  private final FieldType type;
  private long[] values = new long[INITIAL_CAPACITY];
  private boolean @Nullable [] nulls;
  private StringDictionary dictionary = new StringDictionary();
  private int size;

  public ColumnBuilder(FieldType type) {
    this.type = type;
  }

  public FieldType getType() {
    return type;
  }

  public int size() {
    return size;
  }

  /** Appends a value that is not a string, represented as in {@link Column#values}. */
  public void addLong(long value) {
    ensureCapacity(1);
    values[size++] = value;
  }

  public void addDouble(double value) {
    addLong(CanonicalValues.encodeFloat(value));
  }

  public void addBoolean(boolean value) {
    addLong(value ? 1 : 0);
  }

  public void addString(String value) {
    addLong(dictionary.getOrAddIndex(value));
  }

  public void addNull() {
    addLong(0);
    markNull(size - 1);
  }

  /** Appends a value as {@link Column#getObject} returns it. */
  public void addObject(@Nullable Object value) {
    if (value == null) {
      addNull();
      return;
    }
    switch (type) {
      case INT64, TIMESTAMP -> addLong(((Number) value).longValue());
      case TIMESTAMP_MICROS -> addLong(Timestamps.fromObject(type, value));
      case FLOAT64 -> addDouble(((Number) value).doubleValue());
      case BOOL -> addBoolean((Boolean) value);
      case STRING -> addString((String) value);
      default -> addLong(Decimals.fromObject(type, value));
    }
  }

  /** Appends the rows {@code from} to {@code to - 1} of {@code column}. */
  public void addRange(Column column, int from, int to) {
    int count = to - from;
    ensureCapacity(count);
    long[] source = column.values();
    if (type != FieldType.STRING) {
      System.arraycopy(source, from, values, size, count);
    } else if (column.dictionary().length > count) {
      for (int index = 0; index < count; index++) {
        values[size + index] = copyString(column.getString(from + index));
      }
    } else {
      int[] newIndexes = new int[column.dictionary().length];
      Arrays.setAll(newIndexes, index -> copyString(column.dictionary()[index]));
      for (int index = 0; index < count; index++) {
        values[size + index] = newIndexes[(int) source[from + index]];
      }
    }
    for (int index = 0; column.nulls() != null && index < count; index++) {
      if (column.isNull(from + index)) {
        markNull(size + index);
      }
    }
    size += count;
  }

  /** Discards the values from {@code newSize} on. */
  public void truncate(int newSize) {
    if (nulls != null) {
      Arrays.fill(nulls, newSize, size, false);
    }
    size = newSize;
  }

  /** Returns the column and leaves this builder empty. */
  public Column build() {
    Column column =
        new Column(
            type,
            values,
            nulls,
            type == FieldType.STRING ? dictionary.toArray() : Column.NO_DICTIONARY);
    values = new long[INITIAL_CAPACITY];
    nulls = null;
    dictionary = type == FieldType.STRING ? new StringDictionary() : dictionary;
    size = 0;
    return column;
  }

  /** A large dictionary takes the reference without a search, which would load the characters. */
  private int copyString(String value) {
    return dictionary.size() < StringDictionary.MAX_SEARCHED_SIZE
        ? dictionary.getOrAddIndex(value)
        : dictionary.append(value);
  }

  private void markNull(int row) {
    if (nulls == null) {
      nulls = new boolean[values.length];
    }
    nulls[row] = true;
    values[row] = 0;
  }

  void ensureCapacity(int additionalCount) {
    if (values.length - size < additionalCount) {
      values = Arrays.copyOf(values, Math.max(size + additionalCount, 2 * values.length));
      nulls = nulls == null ? null : Arrays.copyOf(nulls, values.length);
    }
  }
}
