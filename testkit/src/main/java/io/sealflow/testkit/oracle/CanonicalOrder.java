package io.sealflow.testkit.oracle;

import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The order in which a sealed component applies its records. */
final class CanonicalOrder {
  private CanonicalOrder() {}

  /** Orders nulls first, strings by UTF-8 bytes, and float64 by IEEE total order with one NaN. */
  static int compareValues(@Nullable Object left, @Nullable Object right) {
    if (left == null || right == null) {
      return Boolean.compare(left != null, right != null);
    }
    return switch (left) {
      case Long number -> number.compareTo((Long) right);
      case BigInteger number -> number.compareTo((BigInteger) right);
      case Double number -> number.compareTo((Double) right);
      case Boolean flag -> flag.compareTo((Boolean) right);
      default ->
          Arrays.compareUnsigned(
              left.toString().getBytes(StandardCharsets.UTF_8),
              right.toString().getBytes(StandardCharsets.UTF_8));
    };
  }

  /**
   * Orders by {@code orderBy}, then the input's index in {@code tieOrder}, then the fields in
   * schema order for which {@code isFieldUsed} holds.
   */
  static Comparator<InputRecord> createComparator(
      Signature signature,
      List<SortKey> orderBy,
      List<String> tieOrder,
      BiPredicate<Integer, String> isFieldUsed) {
    List<int[]> keyIndexes = new ArrayList<>();
    List<int[]> usedIndexes = new ArrayList<>();
    for (Signature.Input input : signature.inputs()) {
      int position = keyIndexes.size();
      Schema schema = input.schema();
      keyIndexes.add(orderBy.stream().map(SortKey::field).mapToInt(schema::indexOf).toArray());
      usedIndexes.add(
          schema.getNames().stream()
              .filter(name -> isFieldUsed.test(position, name))
              .mapToInt(schema::indexOf)
              .toArray());
    }
    int[] ranks =
        signature.inputs().stream()
            .map(Signature.Input::name)
            .mapToInt(tieOrder::indexOf)
            .toArray();
    return (left, right) -> {
      for (int key = 0; key < orderBy.size(); key++) {
        int order =
            compareValues(
                getKeyValue(left, keyIndexes.get(left.input())[key]),
                getKeyValue(right, keyIndexes.get(right.input())[key]));
        if (order != 0) {
          return orderBy.get(key).descending() ? -order : order;
        }
      }
      return left.input() != right.input()
          ? Integer.compare(ranks[left.input()], ranks[right.input()])
          : compareFields(left.values(), right.values(), usedIndexes.get(left.input()));
    };
  }

  /** A reader may lack the default sort key, which only the writers must have. */
  private static @Nullable Object getKeyValue(InputRecord record, int index) {
    return index < 0 ? null : record.values().get(index);
  }

  private static int compareFields(Tuple left, Tuple right, int[] indexes) {
    for (int index : indexes) {
      int order = compareValues(left.get(index), right.get(index));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }
}
