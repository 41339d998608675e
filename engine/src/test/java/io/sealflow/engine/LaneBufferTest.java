package io.sealflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.engine.buffer.LaneBuffer;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.store.budget.NodeBudget;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a buffer with lists, while columns change between constant, null, narrow and wide. */
class LaneBufferTest {
  private static final List<FieldType> TYPES =
      List.of(FieldType.INT64, FieldType.TIMESTAMP, FieldType.STRING);

  private final NodeBudget budget = new NodeBudget(Long.MAX_VALUE);
  private final LaneBuffer buffer =
      new LaneBuffer(
          TYPES, List.of(Field.of("key", FieldType.INT64)), new int[] {0}, budget.openAccount());
  private final List<List<List<Object>>> expectedLanes =
      Stream.<List<List<Object>>>generate(ArrayList::new).limit(Lanes.COUNT).toList();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void lanesHoldExactlyTheRetainedRows(long seed) {
    Random random = new Random(seed);
    for (int round = 0; round < 100; round++) {
      Batch batch = generateBatch(random);
      int[] rows =
          IntStream.range(0, batch.rowCount()).filter(_ -> random.nextInt(9) > 0).toArray();
      long[] lanes = buffer.computeLanes(batch, ArrayArena.HEAP);
      Arrays.stream(rows)
          .forEach(row -> expectedLanes.get((int) lanes[row]).add(batch.getRow(row)));
      buffer.addRows(batch.gather(rows, 0, rows.length));
      if (random.nextBoolean()) {
        checkAndRemoveRows(random, new double[] {0, 0.02, 0.6, 1}[random.nextInt(4)]);
      }
    }
    buffer.close();
    assertThat(budget.getUsedBytes()).isZero();
  }

  private void checkAndRemoveRows(Random random, double keptFraction) {
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      List<List<Object>> expected = expectedLanes.get(lane);
      assertThat(buffer.getRowCount(lane)).isEqualTo(expected.size());
      if (!expected.isEmpty()) {
        Batch rows = buffer.getLane(lane);
        assertThat(IntStream.range(0, rows.rowCount()).mapToObj(rows::getRow))
            .containsExactlyInAnyOrderElementsOf(expected);
        int[] kept =
            IntStream.range(0, rows.rowCount())
                .filter(_ -> random.nextDouble() < keptFraction)
                .toArray();
        expected.clear();
        Arrays.stream(kept).mapToObj(rows::getRow).forEach(expected::add);
        long[] removed = Bitmaps.createFull(rows.rowCount());
        Arrays.stream(kept).forEach(row -> Bitmaps.clearBit(removed, row));
        buffer.removeRows(lane, removed);
      }
    }
    buffer.trimMemory();
  }

  /** Decoding marks the constant columns. */
  private static Batch generateBatch(Random random) {
    BatchBuilder builder = new BatchBuilder(TYPES);
    int least = random.nextInt(-1, 2);
    int timeCount = random.nextInt(1, 3);
    int stringCount = random.nextInt(3) == 0 ? 100_000 : random.nextInt(1, 3);
    int keyShift = random.nextInt(Long.SIZE);
    for (int count = random.nextInt(1, 500); count > 0; count--) {
      long time = least + random.nextInt(timeCount);
      int string = least + random.nextInt(stringCount);
      builder.addRow(
          Arrays.asList(
              random.nextLong() >> keyShift,
              time < 0 ? null : time,
              string < 0 ? null : "s" + string));
    }
    return BatchCodec.decode(BatchCodec.encode(builder.build()));
  }
}
