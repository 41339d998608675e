package io.sealflow.verifier;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.Decimals;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Draws the field values of one test case. The case fixes a magnitude, a time span and a style for
 * each field name, so that its records collide on keys and their sums stay near a threshold.
 */
final class ValueGenerator {
  /** 2026-01-01T00:00:00Z. */
  static final long START_MILLIS = 1_767_225_600_000L;

  private static final long MAX_MAGNITUDE = 1_000_000_000_000L;
  private static final long[] SPANS_MILLIS = {1, 50, 3_000, 100_000, 5_000_000, 200_000_000};
  private static final List<String> DEFAULT_STRINGS = List.of("a", "b", "c", "");

  private final Random random;
  private final List<Long> integers;
  private final List<Double> floats;
  private final List<String> strings;
  private final long magnitude;
  private final long spanMillis;
  private final int negativePercent;
  private final Map<String, List<@Nullable Object>> pools = new HashMap<>();

  ValueGenerator(Random random, List<Object> constants) {
    this.random = random;
    integers = selectValues(constants, Long.class);
    integers.removeIf(value -> value < -MAX_MAGNITUDE || value > MAX_MAGNITUDE);
    floats = selectValues(constants, Double.class);
    floats.removeIf(value -> !Double.isFinite(value));
    strings = selectValues(constants, String.class);
    magnitude =
        integers.isEmpty() || random.nextBoolean()
            ? (long) Math.pow(10, random.nextInt(13))
            : Math.max(1, Math.abs(pickElement(integers)));
    spanMillis = SPANS_MILLIS[random.nextInt(SPANS_MILLIS.length)];
    negativePercent = 20 * random.nextInt(3);
  }

  long drawTime() {
    return START_MILLIS + random.nextLong(spanMillis);
  }

  /** Draws from at most {@code poolSize} values, which all fields of the same name share. */
  @Nullable Object drawFromPool(Field field, List<Object> tableKeys, int poolSize) {
    List<@Nullable Object> pool =
        pools.computeIfAbsent(field.name() + ":" + field.type(), _ -> new ArrayList<>());
    int index = random.nextInt(poolSize);
    while (pool.size() <= index) {
      pool.add(drawValue(field, tableKeys));
    }
    Object value = pool.get(index);
    return value == null && !field.optional()
        ? drawValue(field, tableKeys)
        : clampValue(field, value);
  }

  @Nullable Object drawValue(Field field, List<Object> tableKeys) {
    if (field.optional() && random.nextInt(8) == 0) {
      return null;
    }
    if (!tableKeys.isEmpty() && random.nextInt(10) > 0) {
      Object key = pickElement(tableKeys);
      if (key.getClass() == drawOfType(field.type()).getClass()
          && (!field.type().isDecimal() || Decimals.findViolation(field.type(), key) == null)) {
        return clampValue(field, key);
      }
    }
    return clampValue(field, drawOfType(field.type()));
  }

  private Object drawOfType(FieldType type) {
    return switch (type) {
      case INT64 -> Long.valueOf(drawInteger());
      case FLOAT64 -> Double.valueOf(drawFloat());
      case BOOL -> Boolean.valueOf(random.nextBoolean());
      case TIMESTAMP, TIMESTAMP_MICROS -> Long.valueOf(drawTime());
      case STRING ->
          pickElement(strings.isEmpty() || random.nextInt(8) == 0 ? DEFAULT_STRINGS : strings);
      default -> Decimals.toObject(type, drawUnscaled(type));
    };
  }

  /** The constants of a component may count whole units or the smallest ones. */
  private long drawUnscaled(FieldType type) {
    double unit = random.nextBoolean() ? 1 : Math.pow(10, type.getScale());
    return Math.clamp(
        (long) (drawFloat() * unit),
        -FieldType.MAX_UNSCALED_DECIMAL,
        FieldType.MAX_UNSCALED_DECIMAL);
  }

  private long drawInteger() {
    long value =
        switch (random.nextInt(6)) {
          case 0 -> integers.isEmpty() ? 0 : pickElement(integers) + random.nextInt(3) - 1;
          case 1 -> magnitude;
          default -> random.nextLong(magnitude + magnitude / 2 + 1);
        };
    return random.nextInt(100) < negativePercent ? -value : value;
  }

  /** Decimal fractions of mixed sizes, whose sum depends on the order. */
  private double drawFloat() {
    if (!floats.isEmpty() && random.nextInt(3) == 0) {
      return pickElement(floats) * (random.nextInt(31) - 10) / 10;
    }
    return drawInteger() + random.nextInt(10) / 10.0;
  }

  private static @Nullable Object clampValue(Field field, @Nullable Object value) {
    Number min = field.min();
    Number max = field.max();
    return switch (value) {
      case Long number ->
          Long.valueOf(
              Math.clamp(
                  number,
                  min == null ? Long.MIN_VALUE : min.longValue(),
                  max == null ? Long.MAX_VALUE : max.longValue()));
      case BigDecimal number when field.type().isDecimal() ->
          Decimals.toObject(
              field.type(),
              (Long)
                  Objects.requireNonNull(
                      clampValue(field, Decimals.fromObject(field.type(), number))));
      case Double number ->
          Double.valueOf(
              Math.clamp(
                  number,
                  min == null ? -Double.MAX_VALUE : min.doubleValue(),
                  max == null ? Double.MAX_VALUE : max.doubleValue()));
      case null, default -> value;
    };
  }

  private <T> T pickElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private static <T> List<T> selectValues(List<Object> constants, Class<T> type) {
    return constants.stream()
        .filter(type::isInstance)
        .map(type::cast)
        .distinct()
        .collect(Collectors.toCollection(ArrayList::new));
  }
}
