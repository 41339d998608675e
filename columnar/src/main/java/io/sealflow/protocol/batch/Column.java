package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of one field. Arrays may be longer than the batch's row count. They are never modified
 * after construction, so batches share columns freely.
 *
 * @param values int64 and timestamp as they are, a decimal unscaled, bool as 0 or 1, float64 as
 *     {@link CanonicalValues#encodeFloat}, string as an index into {@code dictionary}; 0 for a null
 * @param nulls null if no value is null
 * @param dictionary not empty for a string column, and empty otherwise. It may hold unused and
 *     equal strings, so different indexes do not imply different values.
 * @param isConstant true only if {@code nulls} is null, and {@code values} is not empty and has one
 *     value in all its elements. Any column may have false.
 */
public record Column(
    FieldType type,
    long[] values,
    boolean @Nullable [] nulls,
    String[] dictionary,
    boolean isConstant) {
  public static final String[] NO_DICTIONARY = {};

  public Column(FieldType type, long[] values, boolean @Nullable [] nulls, String[] dictionary) {
    this(type, values, nulls, dictionary, false);
  }

  /** Returns a column without nulls, of any type except string. */
  public static Column of(FieldType type, long[] values) {
    return new Column(type, values, null, NO_DICTIONARY);
  }

  /** Returns a string column without nulls. */
  public static Column ofStrings(long[] indexes, String[] dictionary) {
    return new Column(FieldType.STRING, indexes, null, dictionary);
  }

  /** Returns a column whose {@code rowCount} values are all null. */
  public static Column ofNulls(FieldType type, int rowCount) {
    boolean[] nulls = new boolean[rowCount];
    Arrays.fill(nulls, true);
    return new Column(
        type,
        new long[rowCount],
        nulls,
        type == FieldType.STRING ? new String[] {""} : NO_DICTIONARY);
  }

  public boolean isNull(int row) {
    return nulls != null && nulls[row];
  }

  public String getString(int row) {
    return dictionary[(int) values[row]];
  }

  /** Returns a timestamp of either precision in epoch milliseconds, rounded down. */
  public long getMillis(int row) {
    return Timestamps.toMillis(type, values[row]);
  }

  /** Returns a timestamp of either precision. */
  public Instant getInstant(int row) {
    return Timestamps.toInstant(type, values[row]);
  }

  /**
   * Returns a Long, BigDecimal, Double, Boolean, String or null, and a timestamp as by {@link
   * Timestamps#toObject}. Allocates; not for the data path.
   */
  public @Nullable Object getObject(int row) {
    if (isNull(row)) {
      return null;
    }
    return switch (type) {
      case INT64 -> Long.valueOf(values[row]);
      case TIMESTAMP, TIMESTAMP_MICROS -> Timestamps.toObject(type, values[row]);
      case FLOAT64 -> Double.valueOf(Double.longBitsToDouble(values[row]));
      case BOOL -> Boolean.valueOf(values[row] != 0);
      case STRING -> getString(row);
      default -> Decimals.toObject(type, values[row]);
    };
  }

  /** Returns the values at {@code rows[from]} to {@code rows[to - 1]}. */
  public Column gather(int[] rows, int from, int to) {
    return gather(rows, from, to, ArrayArena.HEAP);
  }

  /** As {@link #gather(int[], int, int)}, into an array of {@code arena}. */
  public Column gather(int[] rows, int from, int to, ArrayArena arena) {
    int count = to - from;
    if (isConstant) {
      // A few rows get their own array, so that they do not keep a long one in memory.
      return count <= values.length && count > values.length / 8 && arena == ArrayArena.HEAP
          ? this
          : new Column(type, arena.getConstant(values[0], count), null, dictionary, count > 0);
    }
    long[] gatheredValues = arena.allocateLongs(count);
    gatherValues(values, rows, from, gatheredValues, count);
    return new Column(
        type,
        gatheredValues,
        nulls == null ? null : gatherFlags(nulls, rows, from, to),
        dictionary);
  }

  static void gatherValues(long[] source, int[] rows, int from, long[] target, int count) {
    for (int index = 0; index < count; index++) {
      target[index] = source[rows[from + index]];
    }
  }

  private static boolean[] gatherFlags(boolean[] source, int[] rows, int from, int to) {
    boolean[] target = new boolean[to - from];
    for (int index = 0; index < target.length; index++) {
      target[index] = source[rows[from + index]];
    }
    return target;
  }
}
