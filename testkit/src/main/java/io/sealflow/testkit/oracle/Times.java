package io.sealflow.testkit.oracle;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import java.time.Instant;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Operations on timestamps: Longs of milliseconds, or Instants if they have a fraction of one. */
final class Times {
  private static final long MAX_MILLIS_WITH_MICROS = Long.MAX_VALUE / 1000 - 1;

  private Times() {}

  static long getMillis(Object time) {
    return time instanceof Instant instant ? instant.toEpochMilli() : (Long) time;
  }

  static Instant convertToInstant(Object time) {
    return time instanceof Instant instant ? instant : Instant.ofEpochMilli((Long) time);
  }

  static long getMicros(Object time) {
    return Math.multiplyExact(getMillis(time), 1000)
        + convertToInstant(time).get(ChronoField.MICRO_OF_SECOND) % 1000;
  }

  static Object createFromInstant(Instant time) {
    return time.get(ChronoField.MICRO_OF_SECOND) % 1000 == 0 ? (Object) time.toEpochMilli() : time;
  }

  static Object createFromMicros(long micros) {
    return micros % 1000 == 0
        ? (Object) (micros / 1000)
        : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  /** Rounds a timestamp down to its millisecond, and returns any other value as it is. */
  static @Nullable Object roundDown(@Nullable Object value) {
    return value instanceof Instant ? (Object) getMillis(value) : value;
  }

  /** Returns {@code time}, or throws if {@code type} cannot hold it. */
  static Object checkRange(FieldType type, Object time) {
    if (type == FieldType.TIMESTAMP_MICROS
        && Math.absExact(getMillis(time)) > MAX_MILLIS_WITH_MICROS) {
      throw new ArithmeticException("the microseconds of " + time + " exceed 64 bits");
    }
    return time;
  }

  /** Returns whether one of {@code schemas} has {@code field} as a timestamp in milliseconds. */
  static boolean isComparedInMillis(List<Schema> schemas, String field) {
    return schemas.stream()
        .flatMap(schema -> schema.fields().stream())
        .anyMatch(each -> each.name().equals(field) && each.type() == FieldType.TIMESTAMP);
  }

  /**
   * Returns the function from a row of {@code schemas.get(input)} to its compared {@code fields}.
   */
  static UnaryOperator<Tuple> createKeyReader(
      List<Schema> schemas, int input, List<String> fields) {
    int[] indexes = Processor.findIndexes(schemas.get(input), fields);
    List<Boolean> isRounded =
        fields.stream().map(field -> isComparedInMillis(schemas, field)).toList();
    return row -> {
      @Nullable Object[] key = new Object[indexes.length];
      for (int position = 0; position < key.length; position++) {
        Object value = row.get(indexes[position]);
        key[position] = isRounded.get(position) ? roundDown(value) : value;
      }
      return Tuple.of(key);
    };
  }
}
