package io.sealflow.engine.buffer;

import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Rows with ties, nulls and extreme values, and a reference order for them. */
final class RandomBatches {
  static final List<FieldType> TYPES =
      List.of(FieldType.TIMESTAMP, FieldType.INT64, FieldType.FLOAT64, FieldType.STRING);

  // By UTF-16 code units, U+FFFD would follow U+1F600.
  private static final List<String> STRINGS = List.of("", "a", "ab", "b", "\uFFFD", "\uD83D\uDE00");
  private static final List<Double> FLOATS =
      List.of(Double.NEGATIVE_INFINITY, -1.5, -0.0, 0.0, 2.5, Double.POSITIVE_INFINITY, Double.NaN);

  private RandomBatches() {}

  /** Returns rows whose first column is from {@code minTime} to {@code maxTime - 1}. */
  static Batch createBatch(Random random, int rowCount, long minTime, long maxTime) {
    BatchBuilder builder = new BatchBuilder(TYPES);
    for (int row = 0; row < rowCount; row++) {
      builder.addRow(
          Arrays.asList(
              random.nextLong(minTime, maxTime),
              random.nextInt(10) == 0 ? null : random.nextLong() >> 8 * random.nextInt(8) + 3,
              random.nextInt(10) == 0 ? null : FLOATS.get(random.nextInt(FLOATS.size())),
              random.nextInt(10) == 0 ? null : STRINGS.get(random.nextInt(STRINGS.size()))));
    }
    return builder.build();
  }

  static List<List<Object>> getRows(Batch batch) {
    return new ArrayList<>(IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).toList());
  }

  static Comparator<List<Object>> createComparator(RowOrder order) {
    Comparator<List<Object>> comparator = (_, _) -> 0;
    for (RowOrder.Key key : order.keys()) {
      Comparator<Object> ascending = Comparator.nullsFirst(RandomBatches::compareValues);
      comparator =
          comparator.thenComparing(
              row -> row.get(key.column()), key.descending() ? ascending.reversed() : ascending);
    }
    return comparator;
  }

  private static int compareValues(Object left, Object right) {
    return switch (left) {
      case String text ->
          Arrays.compareUnsigned(
              text.getBytes(StandardCharsets.UTF_8),
              ((String) right).getBytes(StandardCharsets.UTF_8));
      case Double number -> number.compareTo((Double) right);
      default -> ((Long) left).compareTo((Long) right);
    };
  }
}
