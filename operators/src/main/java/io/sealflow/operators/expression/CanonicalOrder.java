package io.sealflow.operators.expression;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.stream.IntStream;

/** The canonical order of values: nulls first, strings by UTF-8 bytes, IEEE total order. */
public final class CanonicalOrder {
  private CanonicalOrder() {}

  /** Compares by code point, which is the order of the UTF-8 bytes. */
  public static int compareStrings(String left, String right) {
    int length = Math.min(left.length(), right.length());
    for (int index = 0; index < length; index++) {
      if (left.charAt(index) != right.charAt(index)) {
        return Integer.compare(left.codePointAt(index), right.codePointAt(index));
      }
    }
    return Integer.compare(left.length(), right.length());
  }

  /** Maps float64 bits to a long in canonical order. The function is its own inverse. */
  public static long toOrderedBits(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  /** Compares two raw values of any type except string. */
  public static int compareValues(FieldType type, long left, long right) {
    return type == FieldType.FLOAT64
        ? Long.compare(toOrderedBits(left), toOrderedBits(right))
        : Long.compare(left, right);
  }

  /** Compares values of two columns of the same type, and timestamps at the coarser precision. */
  public static int compareCells(Column left, int leftRow, Column right, int rightRow) {
    if (left.isNull(leftRow) || right.isNull(rightRow)) {
      return Boolean.compare(right.isNull(rightRow), left.isNull(leftRow));
    }
    if (left.type() != right.type()) {
      return Long.compare(left.getMillis(leftRow), right.getMillis(rightRow));
    }
    return left.type() == FieldType.STRING
        ? compareStrings(left.getString(leftRow), right.getString(rightRow))
        : compareValues(left.type(), left.values()[leftRow], right.values()[rightRow]);
  }

  /** Compares the first rows of two batches with the same column types. */
  public static int compareFirstRows(Batch left, Batch right) {
    return compareRows(left, 0, right, 0);
  }

  /** Compares rows of two batches with the same column types. */
  public static int compareRows(Batch left, int leftRow, Batch right, int rightRow) {
    int result = 0;
    for (int index = 0; result == 0 && index < left.columns().size(); index++) {
      result = compareCells(left.getColumn(index), leftRow, right.getColumn(index), rightRow);
    }
    return result;
  }

  /** Returns the row indexes of {@code batch} in ascending order of all columns. */
  public static int[] sortRows(Batch batch) {
    int[] rows = IntStream.range(0, batch.rowCount()).toArray();
    IntStream columns = IntStream.range(0, batch.columns().size());
    RowOrder order =
        new RowOrder(columns.mapToObj(index -> new RowOrder.Key(index, false)).toList());
    RadixSorter.sortRows(batch, rows, order);
    return rows;
  }
}
