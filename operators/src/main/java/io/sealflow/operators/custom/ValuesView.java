package io.sealflow.operators.custom;

import io.sealflow.api.FieldType;
import io.sealflow.api.InputField;
import io.sealflow.api.Values;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Reads the current row of an {@link Invocation}. Columns are materialized on first use. */
class ValuesView implements Values {
  private final Invocation invocation;
  private Rows rows = Rows.of(Batch.of(0));
  private @Nullable Column[] columns = {};

  /** The values of the columns that have been read and have no nulls. */
  private long[] @Nullable [] plainValues = {};

  /** As {@link #plainValues}, for the timestamp columns that have been read as milliseconds. */
  private long[] @Nullable [] plainMillis = {};

  private final ArrayArena arena = new ArrayArena();
  private int input;

  ValuesView(Invocation invocation) {
    this.invocation = invocation;
  }

  void bindRows(int newInput, Rows newRows) {
    input = newInput;
    rows = newRows;
    columns = new Column[newRows.getColumnCount()];
    plainValues = new long[columns.length][];
    plainMillis = new long[columns.length][];
    arena.reset();
  }

  Rows getRows() {
    return rows;
  }

  Column getColumn(int index) {
    Column column = columns[index];
    if (column == null) {
      column = rows.getColumn(index);
      columns[index] = column;
      plainValues[index] = column.nulls() == null ? column.values() : null;
    }
    return column;
  }

  @Override
  public boolean isNull(InputField field) {
    if (field.input() != input) {
      throw new IllegalArgumentException(
          "the handle of '" + field.name() + "' belongs to another input, or to the key");
    }
    return getColumn(field.column()).isNull(invocation.row);
  }

  @Override
  public long getLong(InputField field) {
    if (field.type() != FieldType.TIMESTAMP) {
      return getRawValue(field, FieldType.INT64);
    }
    long[] millis = field.input() == input ? plainMillis[field.column()] : null;
    return millis != null ? millis[invocation.row] : checkAndGetMillis(field);
  }

  private long checkAndGetMillis(InputField field) {
    long time = getRawValue(field, FieldType.TIMESTAMP);
    return Timestamps.toMillis(getColumn(field.column()).type(), time);
  }

  /** Returns a column in milliseconds, and keeps it for {@link #getLong}. */
  Column convertToMillis(int index) {
    Column millis = Timestamps.roundToMillis(getColumn(index), rows.getRowCount(), arena);
    plainMillis[index] = millis.nulls() == null ? millis.values() : null;
    return millis;
  }

  @Override
  public long getMicros(InputField field) {
    long time = getRawValue(field, FieldType.TIMESTAMP);
    return getColumn(field.column()).type() == FieldType.TIMESTAMP_MICROS
        ? time
        : Timestamps.fromMillis(FieldType.TIMESTAMP_MICROS, time);
  }

  @Override
  public BigDecimal getDecimal(InputField field) {
    if (!field.type().isDecimal()) {
      throw new IllegalArgumentException(
          "field '" + field.name() + "' has type " + field.type() + ", not decimal");
    }
    return Decimals.toObject(field.type(), getRawValue(field, field.type()));
  }

  @Override
  public double getDouble(InputField field) {
    return Double.longBitsToDouble(getRawValue(field, FieldType.FLOAT64));
  }

  @Override
  public boolean getBoolean(InputField field) {
    return getRawValue(field, FieldType.BOOL) != 0;
  }

  @Override
  public String getString(InputField field) {
    int index = (int) getRawValue(field, FieldType.STRING);
    return getColumn(field.column()).dictionary()[index];
  }

  private long getRawValue(InputField field, FieldType expectedType) {
    long[] values =
        field.input() == input && field.type() == expectedType ? plainValues[field.column()] : null;
    return values != null ? values[invocation.row] : checkAndGetValue(field, expectedType);
  }

  private long checkAndGetValue(InputField field, FieldType expectedType) {
    if (field.type() != expectedType || isNull(field)) {
      throw createReadException(field, expectedType);
    }
    return getColumn(field.column()).values()[invocation.row];
  }

  private static RuntimeException createReadException(InputField field, FieldType expectedType) {
    return new IllegalArgumentException(
        field.type() == expectedType
            ? "field '" + field.name() + "' is null; call isNull first"
            : "field '" + field.name() + "' has type " + field.type() + ", not " + expectedType);
  }
}
