package io.sealflow.testkit.oracle;

import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The order in which a sealed component applies its records. */
final class CanonicalOrder {
  private CanonicalOrder() {}

  /** Orders nulls first, strings by UTF-8 bytes, and float64 by IEEE total order with one NaN. */
  static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    if (left instanceof Instant || right instanceof Instant) {
      return Times.convertToInstant(left).compareTo(Times.convertToInstant(right));
    }
    return switch (left) {
      case Long number -> number.compareTo((Long) right);
      case BigInteger number -> number.compareTo((BigInteger) right);
      case BigDecimal number -> number.compareTo((BigDecimal) right);
      case Double number -> number.compareTo((Double) right);
      case Boolean flag -> flag.compareTo((Boolean) right);
      default ->
          Arrays.compareUnsigned(
              left.toString().getBytes(StandardCharsets.UTF_8),
              right.toString().getBytes(StandardCharsets.UTF_8));
    };
  }

  /**
   * Orders by {@code orderBy} at the inputs' coarsest precision, then by the input's index in
   * {@code tieOrder}, then by {@code orderBy} exactly, then by all fields in schema order.
   */
  static Comparator<InputRecord> createComparator(
      Signature signature, List<SortKey> orderBy, List<String> tieOrder) {
    int[] ranks =
        signature.inputs().stream()
            .map(Signature.Input::name)
            .mapToInt(tieOrder::indexOf)
            .toArray();
    return createKeyComparator(signature.getInputSchemas(), orderBy, false)
        .thenComparingInt(record -> ranks[record.input()])
        .thenComparing(createKeyComparator(signature.getInputSchemas(), orderBy, true))
        .thenComparing(record -> record.values().toList(), CanonicalOrder::compareFields);
  }

  private static Comparator<InputRecord> createKeyComparator(
      List<Schema> schemas, List<SortKey> orderBy, boolean isExact) {
    Comparator<InputRecord> order = (_, _) -> 0;
    for (SortKey key : orderBy) {
      int[] indexes = schemas.stream().mapToInt(schema -> schema.indexOf(key.field())).toArray();
      boolean isRounded = !isExact && Times.isComparedInMillis(schemas, key.field());
      Comparator<InputRecord> ascending =
          (left, right) ->
              compareValues(
                  getKeyValue(left, indexes, isRounded), getKeyValue(right, indexes, isRounded));
      order = order.thenComparing(key.descending() ? ascending.reversed() : ascending);
    }
    return order;
  }

  /** A reader may lack the default sort key, which only the writers must have. */
  private static @Nullable Object getKeyValue(
      InputRecord record, int[] indexes, boolean isRounded) {
    int index = indexes[record.input()];
    Object value = index < 0 ? null : record.values().get(index);
    return isRounded ? Times.roundDown(value) : value;
  }

  static int compareFields(List<@Nullable Object> left, List<@Nullable Object> right) {
    int order = 0;
    for (int index = 0; order == 0 && index < left.size(); index++) {
      order = compareValues(left.get(index), right.get(index));
    }
    return order;
  }
}
