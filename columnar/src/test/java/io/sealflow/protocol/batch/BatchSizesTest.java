package io.sealflow.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchSizesTest {
  @Test
  void boundariesDependOnlyOnValuesAndBoundTheEncoding() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      Batch source = createBatch(random);
      int[] rows = random.ints(random.nextInt(1, 60), 0, source.rowCount()).toArray();
      Batch gathered = source.gather(rows, 0, rows.length);
      Batch trimmed = BatchSizes.trimDictionaries(gathered);
      byte[] encoded = BatchCodec.encode(gathered);
      long maxBytes = random.nextInt(1, 5000);
      int end = BatchSizes.findEnd(gathered, 0, rows.length, maxBytes);

      assertThat(BatchCodec.encode(trimmed)).as("seed %d", seed).isEqualTo(encoded);
      assertThat(trimmed.getColumn(1).dictionary().length).isLessThanOrEqualTo(rows.length);
      assertThat(List.of(trimmed, BatchCodec.decode(encoded)))
          .allMatch(batch -> BatchSizes.findEnd(batch, 0, rows.length, maxBytes) == end);
      assertThat(BatchSizes.getBytes(gathered, 0, end - 1)).isLessThan(maxBytes);
      assertThat(end == rows.length || BatchSizes.getBytes(gathered, 0, end) >= maxBytes).isTrue();
      assertThat((long) encoded.length)
          .isLessThan(64 + 3 * BatchSizes.getBytes(gathered, 0, rows.length));
    }
  }

  private static Batch createBatch(Random random) {
    BatchBuilder builder = new BatchBuilder(List.of(FieldType.INT64, FieldType.STRING));
    for (int row = random.nextInt(100); row >= 0; row--) {
      String text = (random.nextBoolean() ? "x" : "€").repeat(random.nextInt(300));
      builder.addRow(Arrays.asList(random.nextLong(), random.nextInt(4) == 0 ? null : text));
    }
    return builder.build();
  }
}
