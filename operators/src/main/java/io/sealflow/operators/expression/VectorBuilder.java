package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Decimals;
import io.sealflow.protocol.batch.Timestamps;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills a {@link ValueVector} of a fixed size in any row order. */
public final class VectorBuilder {
  private static final int WIDE_BIT_COUNT = 128;

  private final FieldType type;
  private final int rowCount;
  private final long[] values;
  private final Failures failures;
  private final List<String> dictionary = new ArrayList<>();
  private boolean @Nullable [] nulls;
  private @Nullable BigInteger @Nullable [] wideValues;

  public VectorBuilder(FieldType type, int rowCount) {
    this(type, rowCount, new long[rowCount]);
  }

  /** Creates a builder for the rows of {@code scope}, with an array of its arena. */
  public VectorBuilder(FieldType type, Scope scope) {
    this(type, scope.getRowCount(), scope.getArena().allocateZeros(scope.getRowCount()));
  }

  private VectorBuilder(FieldType type, int rowCount, long[] values) {
    this.type = type;
    this.rowCount = rowCount;
    this.values = values;
    this.failures = new Failures(rowCount);
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the array of raw values, for direct writes. An arena's may exceed the row count. */
  public long[] getValues() {
    return values;
  }

  /** Returns the array of null flags, for direct writes. A null row must have the value 0. */
  public boolean[] getNulls() {
    if (nulls == null) {
      nulls = new boolean[rowCount];
    }
    return nulls;
  }

  public Failures getFailures() {
    return failures;
  }

  public void setNull(int row) {
    getNulls()[row] = true;
    values[row] = 0;
  }

  /** Returns true if {@code row} is neither null nor failed. */
  boolean isDefined(int row) {
    return (nulls == null || !nulls[row]) && failures.getCode(row) == null;
  }

  /** Sets a value as {@link Column#getObject} returns it. */
  public void setObject(int row, @Nullable Object value) {
    switch (value) {
      case null -> setNull(row);
      case String text -> values[row] = addStrings(text);
      case Double number -> values[row] = Double.doubleToLongBits(number);
      case Boolean flag -> values[row] = flag ? 1 : 0;
      case BigDecimal number -> values[row] = Decimals.fromObject(type, number);
      default ->
          values[row] = type.isTimestamp() ? Timestamps.fromObject(type, value) : (Long) value;
    }
  }

  /** Sets an integer of any size; see {@link ValueVector#wideValues}. */
  public void setExactValue(int row, BigInteger value) {
    if (value.bitLength() < Long.SIZE
        && (!type.isDecimal() || Decimals.isInRange(value.longValue()))) {
      values[row] = value.longValue();
      return;
    }
    failures.add(row, ErrorCode.OVERFLOW);
    if (value.bitLength() < WIDE_BIT_COUNT) {
      if (wideValues == null) {
        wideValues = new BigInteger[rowCount];
      }
      wideValues[row] = value;
    }
  }

  /** Makes each row null in which {@code operand} is null. Call after writing the values. */
  void addNulls(Column operand) {
    boolean[] operandNulls = operand.nulls();
    for (int row = 0; operandNulls != null && row < rowCount; row++) {
      if (operandNulls[row]) {
        setNull(row);
      }
    }
  }

  /** Copies the rows of {@code source} that are in the bitmap {@code rows}. */
  void copyRows(ValueVector source, long[] rows) {
    if (Bitmaps.countRows(rows, rowCount) == 0) {
      return;
    }
    Column column = source.column();
    copyValues(column.values(), addStrings(column.dictionary()), rows);
    if (column.nulls() == null && source.failures().isEmpty()) {
      return;
    }
    long[] specialRows =
        source.failures().isEmpty()
            ? Bitmaps.intersect(rows, Bitmaps.fromFlags(column.nulls(), rowCount))
            : rows;
    for (int row : Bitmaps.toIndexes(specialRows, rowCount)) {
      if (column.isNull(row)) {
        setNull(row);
      }
      if (source.getWideValue(row) != null && failures.getCode(row) == null) {
        setExactValue(row, source.getExactValue(row));
      }
      failures.add(row, source.failures().getCode(row));
    }
  }

  private void copyValues(long[] source, long addend, long[] rows) {
    for (int word = 0; word < rows.length; word++) {
      long bits = Bitmaps.getDefinedBits(rows, word, rowCount);
      if (bits == -1 && addend == 0) {
        System.arraycopy(source, word << 6, values, word << 6, Long.SIZE);
        continue;
      }
      for (; bits != 0; bits &= bits - 1) {
        int row = (word << 6) + Long.numberOfTrailingZeros(bits);
        values[row] = source[row] + addend;
      }
    }
  }

  /** Marks each decimal that fits 64 bits, but not 18 digits, as a wide value. */
  private void widenDecimals() {
    for (int row = 0; row < rowCount; row++) {
      if (!Decimals.isInRange(values[row]) && isDefined(row)) {
        setExactValue(row, BigInteger.valueOf(values[row]));
      }
    }
  }

  public ValueVector build() {
    if (type.isDecimal()) {
      widenDecimals();
    }
    if (type == FieldType.STRING && dictionary.isEmpty()) {
      dictionary.add("");
    }
    Column column = new Column(type, values, nulls, dictionary.toArray(Column.NO_DICTIONARY));
    return new ValueVector(column, failures, wideValues);
  }

  /** Appends dictionary entries and returns the index of the first. */
  private int addStrings(String... strings) {
    int firstIndex = dictionary.size();
    Collections.addAll(dictionary, strings);
    return firstIndex;
  }
}
