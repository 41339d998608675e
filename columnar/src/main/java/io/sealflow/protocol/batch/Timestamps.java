package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.stream.IntStream;

/**
 * Conversions between the two precisions of timestamps. Seals, windows and timers are always in
 * milliseconds, and apply to a finer time as to the millisecond that contains it.
 */
public final class Timestamps {
  public static final int MICROS_PER_MILLI = 1000;

  /** Completes a message about a time for which {@link #fitsMicros} is false. */
  public static final String RANGE_VIOLATION =
      "is more than 292,000 years from 1970, which needs 'precision: ms'";

  private static final int NANOS_PER_MICRO = 1000;
  private static final long MAX_MILLIS = Long.MAX_VALUE / MICROS_PER_MILLI - 1;

  /** The inverse of 125 modulo 2^64. A multiplication by it divides a multiple of 125. */
  private static final long INVERSE_OF_125 = 0x1cac083126e978d5L;

  /** A signed number of this many bits can be multiplied by 1000 without overflow. */
  private static final int MILLIS_BITS = 54;

  private Timestamps() {}

  /** Returns the millisecond that contains {@code value}, a timestamp of {@code type}. */
  public static long toMillis(FieldType type, long value) {
    return type == FieldType.TIMESTAMP_MICROS ? Math.floorDiv(value, MICROS_PER_MILLI) : value;
  }

  /**
   * Returns the first value of {@code type} in {@code millis}, or the nearest int64 on overflow.
   */
  public static long fromMillisSaturated(FieldType type, long millis) {
    if (type != FieldType.TIMESTAMP_MICROS) {
      return millis;
    }
    if (fitsMicros(millis)) {
      return millis * MICROS_PER_MILLI;
    }
    return millis < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
  }

  /**
   * Returns the first value of {@code type} in {@code millis}.
   *
   * @throws IllegalArgumentException on overflow
   */
  public static long fromMillis(FieldType type, long millis) {
    if (type == FieldType.TIMESTAMP_MICROS && !fitsMicros(millis)) {
      throw new IllegalArgumentException("the time " + millis + " ms " + RANGE_VIOLATION);
    }
    return fromMillisSaturated(type, millis);
  }

  /** Returns whether every microsecond of {@code millis} is a valid value. */
  public static boolean fitsMicros(long millis) {
    return millis >= -MAX_MILLIS && millis <= MAX_MILLIS;
  }

  /** Returns false for the results of an overflow in {@link #fromMillisSaturated}. */
  public static boolean isValidMicros(long micros) {
    return micros >= -MAX_MILLIS * MICROS_PER_MILLI && micros < (MAX_MILLIS + 1) * MICROS_PER_MILLI;
  }

  public static Instant toInstant(FieldType type, long value) {
    Instant start = Instant.ofEpochMilli(toMillis(type, value));
    return type == FieldType.TIMESTAMP_MICROS
        ? start.plusNanos((long) Math.floorMod(value, MICROS_PER_MILLI) * NANOS_PER_MICRO)
        : start;
  }

  /** Returns {@code time} as a value of {@code type}, rounded down. */
  public static long fromInstant(FieldType type, Instant time) {
    long start = fromMillis(type, time.toEpochMilli());
    return type == FieldType.TIMESTAMP_MICROS
        ? start + time.get(ChronoField.MICRO_OF_SECOND) % MICROS_PER_MILLI
        : start;
  }

  /**
   * Returns a Long of epoch milliseconds, or an Instant if {@code value} has a fraction of a
   * millisecond. Equal times thus give equal objects, whatever their {@code type}.
   */
  public static Object toObject(FieldType type, long value) {
    return type == FieldType.TIMESTAMP_MICROS && value % MICROS_PER_MILLI != 0
        ? toInstant(type, value)
        : Long.valueOf(toMillis(type, value));
  }

  /** Returns an Instant, or a Number of epoch milliseconds, as a value of {@code type}. */
  public static long fromObject(FieldType type, Object time) {
    return time instanceof Instant instant
        ? fromInstant(type, instant)
        : fromMillis(type, ((Number) time).longValue());
  }

  /** Returns {@code schema} with every timestamp in milliseconds. */
  public static Schema roundToMillis(Schema schema) {
    return new Schema(
        schema.fields().stream().map(field -> field.withType(field.type().getBaseType())).toList());
  }

  /** Returns {@code batch} with every timestamp rounded down to milliseconds. */
  public static Batch roundToMillis(Batch batch) {
    return new Batch(
        batch.rowCount(),
        batch.columns().stream()
            .map(column -> roundToMillis(column, batch.rowCount(), ArrayArena.HEAP))
            .toList());
  }

  /** Returns {@code batch} with the precisions of {@code schema}, whose leading fields it has. */
  public static Batch convertPrecisions(Schema schema, Batch batch) {
    return new Batch(
        batch.rowCount(),
        IntStream.range(0, batch.columns().size())
            .mapToObj(
                index ->
                    schema.getField(index).type() == FieldType.TIMESTAMP_MICROS
                        ? extendToMicros(batch.getColumn(index), batch.rowCount())
                        : roundToMillis(batch.getColumn(index), batch.rowCount(), ArrayArena.HEAP))
            .toList());
  }

  /** A time that overflows saturates, so that only its own row fails {@link #isValidMicros}. */
  private static Column extendToMicros(Column column, int rowCount) {
    if (column.type() != FieldType.TIMESTAMP) {
      return column;
    }
    long[] millis = column.values();
    long[] micros = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      micros[row] = fromMillisSaturated(FieldType.TIMESTAMP_MICROS, millis[row]);
    }
    return new Column(FieldType.TIMESTAMP_MICROS, micros, column.nulls(), Column.NO_DICTIONARY);
  }

  /** Rounds a column of microseconds down to milliseconds, and returns any other as it is. */
  public static Column roundToMillis(Column column, int rowCount, ArrayArena arena) {
    if (column.type() != FieldType.TIMESTAMP_MICROS) {
      return column;
    }
    long[] micros = column.values();
    long[] millis = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      millis[row] = Math.floorDiv(micros[row], MICROS_PER_MILLI);
    }
    return new Column(FieldType.TIMESTAMP, millis, column.nulls(), Column.NO_DICTIONARY);
  }

  /**
   * Divides the elements {@code from} to {@code to - 1} by 1000, and returns whether all were
   * multiples of it. It vectorizes, unlike a division: the product with the inverse is small only
   * for a multiple of 125.
   */
  public static boolean tryDivideToMillis(long[] micros, long[] quotients, int from, int to) {
    long excessBits = 0;
    for (int row = from; row < to; row++) {
      long value = micros[row];
      long quotient = (value >> 3) * INVERSE_OF_125;
      quotients[row] = quotient;
      excessBits |= (value & 7) | ((quotient + (1L << (MILLIS_BITS - 1))) >>> MILLIS_BITS);
    }
    return excessBits == 0;
  }
}
