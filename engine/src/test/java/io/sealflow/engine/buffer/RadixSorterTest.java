package io.sealflow.engine.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.engine.batch.Batches;
import io.sealflow.operators.expression.RadixSorter;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RadixSorterTest {

  @Test
  void sortsLikeReferenceComparator() {
    for (int seed = 0; seed < 400; seed++) {
      Random random = new Random(seed);
      List<RowOrder.Key> keys = new ArrayList<>();
      for (int column = 0; column < RandomBatches.TYPES.size(); column++) {
        keys.add(new RowOrder.Key(column, random.nextBoolean()));
      }
      Collections.shuffle(keys, random);
      RowOrder order = new RowOrder(keys);
      int rowCount = random.nextInt(1 << random.nextInt(14));
      Batch batch = RandomBatches.createBatch(random, rowCount, -5, 1L << random.nextInt(40));
      List<List<Object>> expected = RandomBatches.getRows(batch);
      expected.sort(RandomBatches.createComparator(order));

      int[] rows = Batches.getRange(0, rowCount);
      boolean hasTies = RadixSorter.sortRows(batch, rows, order);

      Batch actual = batch.gather(rows, 0, rowCount);
      assertThat(RandomBatches.getRows(actual)).as("seed %d", seed).isEqualTo(expected);
      assertThat(hasTies).isEqualTo(new HashSet<>(expected).size() < rowCount);
      for (int row = 1; row < rowCount; row++) {
        assertThat(order.compare(actual, row - 1, actual, row)).isNotPositive();
      }
    }
  }

  @Test
  void sortsValuesWhoseRangeOverflows() {
    long[] values = new Random(1).longs(100).toArray();
    values[17] = Long.MAX_VALUE;
    values[42] = Long.MIN_VALUE;
    Batch batch = Batch.of(values.length, Column.of(FieldType.INT64, values));

    int[] rows = Batches.getRange(0, values.length);
    RadixSorter.sortRows(batch, rows, new RowOrder(List.of(new RowOrder.Key(0, false))));

    assertThat(batch.gather(rows, 0, rows.length).getColumn(0).values())
        .isSorted()
        .containsExactlyInAnyOrder(values);
  }
}
