package io.sealflow.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.wire.WireFormatException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchCodecTest {
  private static final List<FieldType> TYPES = List.of(FieldType.values());

  @Test
  void decodesWhatItEncodedForEveryWidth() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      Batch batch = createBatch(random, round % 65);
      byte[] bytes = BatchCodec.encode(batch);
      assertThat(getRows(BatchCodec.decode(bytes))).isEqualTo(getRows(batch));
      EncodedBatch encoded = EncodedBatch.parse(bytes);
      for (List<Object> row : getRows(batch)) {
        if (row.get(0) instanceof Long value) {
          assertThat(value).isBetween(encoded.getLowerBound(0), encoded.getUpperBound(0));
        }
      }
    }
  }

  @Test
  void encodesEqualRowsAsEqualBytes() {
    Random random = new Random(2);
    for (int round = 0; round < 500; round++) {
      Batch batch = createBatch(random, round % 65);
      Batch suffix = batch.slice(batch.rowCount() / 2, batch.rowCount());
      BatchBuilder rebuilt = new BatchBuilder(TYPES);
      getRows(suffix).forEach(rebuilt::addRow);
      assertThat(BatchCodec.encode(suffix)).isEqualTo(BatchCodec.encode(rebuilt.build()));
    }
  }

  @Test
  void concatenatesSelectedColumnsInRecycledArrays() {
    Random random = new Random(3);
    ArrayArena arena = new ArrayArena();
    for (int round = 0; round < 1000; round++) {
      List<Batch> batches = new ArrayList<>();
      for (int remaining = 1 + random.nextInt(4); remaining > 0; remaining--) {
        Batch batch = createBatch(random, random.nextBoolean() ? 0 : random.nextInt(65));
        batches.addAll(Collections.nCopies(1 + random.nextInt(2), batch));
      }
      BitSet columns = BitSet.valueOf(new long[] {random.nextInt(1 << TYPES.size())});
      arena.reset();
      Batch decoded =
          BatchDecoder.decodeAll(batches.stream().map(BatchCodec::encode).toList(), columns, arena);
      assertThat(getRows(decoded))
          .isEqualTo(
              getRows(BatchBuilder.concatenate(batches).project(columns.stream().toArray())));
      assertThat(decoded.columns())
          .filteredOn(Column::isConstant)
          .allMatch(column -> Arrays.stream(column.values()).distinct().count() == 1);
    }
  }

  @Test
  void encodesSelectedRowsLikeGatheredRows() {
    Random random = new Random(5);
    BatchEncoder encoder = new BatchEncoder(0);
    for (int round = 0; round < 2000; round++) {
      Batch batch = createBatch(random, random.nextBoolean() ? 0 : round % 65);
      int[] rows = new int[batch.rowCount() == 0 ? 0 : random.nextInt(100)];
      Arrays.setAll(rows, index -> random.nextInt(batch.rowCount()));
      int from = random.nextInt(rows.length + 1);
      encoder.beginBatch(rows.length - from, TYPES.size());
      for (Column column : BatchCodec.decode(BatchCodec.encode(batch)).columns()) {
        encoder.writeColumn(column, rows, from);
      }
      assertThat(encoder.endBatch())
          .isEqualTo(BatchCodec.encode(batch.gather(rows, from, rows.length)));
    }
  }

  @Test
  void distinguishesStringsThatDifferInOneByteOrInLength() {
    BatchBuilder builder = new BatchBuilder(List.of(FieldType.STRING));
    for (int length = 0; length < 20; length++) {
      for (int position = -1; position < length; position++) {
        char[] text = new char[length];
        if (position >= 0) {
          text[position] = 1;
        }
        builder.addRow(List.of(new String(text)));
      }
    }
    Batch batch = builder.build();
    assertThat(getRows(BatchCodec.decode(BatchCodec.encode(batch)))).isEqualTo(getRows(batch));
  }

  @Test
  void decodesEveryMutationThatParses() {
    Random random = new Random(4);
    int parsedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = BatchCodec.encode(createBatch(random, round % 65));
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      EncodedBatch encoded;
      try {
        encoded = EncodedBatch.parse(bytes);
      } catch (WireFormatException expected) {
        continue;
      }
      assertThat(getRows(BatchCodec.decode(bytes))).hasSize(encoded.getRowCount());
      parsedCount++;
    }
    assertThat(parsedCount).isBetween(1000, 19_000);
  }

  private static Batch createBatch(Random random, int width) {
    BatchBuilder builder = new BatchBuilder(TYPES);
    double nullShare = new double[] {0, 0, 0.3, 1}[random.nextInt(4)];
    long base = random.nextLong();
    for (int remaining = random.nextInt(40); remaining > 0; remaining--) {
      long number = width == 0 ? base : base + (random.nextLong() >>> -width);
      List<Object> row =
          new ArrayList<>(
              List.of(
                  number, random.nextGaussian(), random.nextBoolean(), "é" + number % 7, number));
      row.replaceAll(value -> random.nextDouble() < nullShare ? null : value);
      builder.addRow(row);
    }
    return builder.build();
  }

  private static List<List<Object>> getRows(Batch batch) {
    return IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).toList();
  }
}
