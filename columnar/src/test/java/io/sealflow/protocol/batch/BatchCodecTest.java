package io.sealflow.protocol.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.bytes.WireFormatException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
      assertBoundsHold(bytes);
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
    for (int length = 0; length < 50; length++) {
      for (int position = -1; position < length; position++) {
        char[] text = new char[length];
        if (position >= 0) {
          text[position] = 1;
        }
        builder.addRow(List.of(new String(text)));
      }
    }
    Batch batch = builder.build();
    for (int rowCount : new int[] {200, batch.rowCount()}) {
      Batch part = batch.slice(0, rowCount);
      byte[] bytes = BatchCodec.encode(part);
      Batch twice =
          BatchDecoder.decodeAll(
              List.of(bytes, bytes), BitSet.valueOf(new long[] {1}), ArrayArena.HEAP);
      Batch expected = BatchBuilder.concatenate(List.of(part, part));

      assertThat(getRows(twice)).isEqualTo(getRows(expected));
      assertThat(BatchCodec.encode(twice)).isEqualTo(BatchCodec.encode(expected));
    }
  }

  @Test
  void wholeMillisecondsTakeEqualSpaceInBothPrecisions() {
    Random random = new Random(7);
    for (int round = 0; round < 500; round++) {
      long[] millis =
          Arrays.stream(createNumbers(random, round % 65)).map(time -> time >> 11).toArray();
      long[] micros = Arrays.stream(millis).map(time -> time * 1000).toArray();
      assertThat(
              BatchCodec.encode(
                  Batch.of(micros.length, Column.of(FieldType.TIMESTAMP_MICROS, micros))))
          .hasSameSizeAs(
              BatchCodec.encode(Batch.of(millis.length, Column.of(FieldType.TIMESTAMP, millis))));
    }
  }

  @Test
  void decodesEveryMutationThatParses() {
    Random random = new Random(4);
    int parsedCount = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = BatchCodec.encode(createBatch(random, round % 65));
      bytes[random.nextInt(round % 2 == 0 ? bytes.length : Math.min(20, bytes.length))] =
          (byte) random.nextInt();
      EncodedBatch encoded;
      try {
        encoded = EncodedBatch.parse(bytes);
      } catch (WireFormatException expected) {
        continue;
      }
      assertThat(getRows(BatchCodec.decode(bytes))).hasSize(encoded.getRowCount());
      assertBoundsHold(bytes);
      parsedCount++;
    }
    assertThat(parsedCount).isBetween(1000, 19_000);
  }

  @Test
  void packsEveryWidthAndCountWithoutDependingOnTheTarget() {
    Random random = new Random(6);
    for (int round = 0; round < 6500; round++) {
      int width = BitPacking.getWidth(round % 65 == 0 ? 0 : -1L >>> -(round % 65));
      long base = random.nextLong();
      long[] values = new long[random.nextInt(1 << random.nextInt(13))];
      Arrays.setAll(values, index -> width == 0 ? base : base + (random.nextLong() >>> -width));
      int byteCount = BitPacking.getByteCount(values.length, width);
      byte[] cleared = new byte[3 + byteCount + BitPacking.PADDING_BYTES];
      byte[] used = cleared.clone();
      Arrays.fill(used, 3, used.length, (byte) -1);
      BitPacking.pack(values, values.length, base, width, cleared, 3);
      BitPacking.pack(values, values.length, base, width, used, 3);
      long[] unpacked = new long[1 + values.length];
      BitPacking.unpack(used, 3, base, width, unpacked, 1, values.length);

      assertThat(Arrays.mismatch(unpacked, 1, unpacked.length, values, 0, values.length))
          .isNegative();
      assertThat(Arrays.mismatch(used, 0, 3 + byteCount, cleared, 0, 3 + byteCount)).isNegative();
      assertThat(8.0 * byteCount).isLessThan(values.length * (width + 0.5) + 8);
    }
  }

  @Test
  void compressesAscendingAndRepeatedNumbers() {
    long[] ascending = LongStream.range(0, 800).map(row -> (1L << 50) + 1000 * row).toArray();
    long[] repeated = LongStream.range(0, 800).map(row -> (row * 7 % 4) << 40).toArray();

    assertThat(BatchCodec.encode(Batch.of(800, Column.of(FieldType.INT64, ascending))))
        .hasSizeLessThan(40);
    assertThat(BatchCodec.encode(Batch.of(800, Column.of(FieldType.INT64, repeated))))
        .hasSizeLessThan(250);
  }

  @Test
  void indexWithoutEntryHasOneValueWhateverPrecedesItsBatch() {
    String[] strings = {"a", "b", "c"};
    byte[] faulty = BatchCodec.encode(Batch.of(3, Column.ofStrings(new long[] {0, 1, 2}, strings)));
    faulty[faulty.length - BitPacking.PADDING_BYTES - 1] = (byte) 0xff;
    byte[] other = BatchCodec.encode(Batch.of(1, Column.ofStrings(new long[] {2}, strings)));

    Batch rows =
        BatchDecoder.decodeAll(
            List.of(other, faulty), BitSet.valueOf(new long[] {1}), ArrayArena.HEAP);
    assertThat(getRows(rows.slice(1, 4))).isEqualTo(getRows(BatchCodec.decode(faulty)));
  }

  /** A replica relies on the bounds instead of decoding, also for the bytes of a faulty writer. */
  private static void assertBoundsHold(byte[] bytes) {
    EncodedBatch encoded = EncodedBatch.parse(bytes);
    for (int index = 0; index < encoded.getColumnCount(); index++) {
      Column column = encoded.decodeColumn(index);
      boolean hasBounds = column.type() != FieldType.STRING && column.type() != FieldType.FLOAT64;
      long min = encoded.getLowerBound(index);
      long max = encoded.getUpperBound(index);
      assertThat(IntStream.range(0, hasBounds ? encoded.getRowCount() : 0))
          .allMatch(
              row ->
                  column.isNull(row)
                      || (min <= column.getMillis(row) && column.getMillis(row) <= max));
      if (hasBounds && encoded.getRowCount() > 0 && !encoded.hasNulls(index)) {
        assertThat(encoded.findMaximum(index))
            .isEqualTo(
                IntStream.range(0, encoded.getRowCount())
                    .mapToLong(column::getMillis)
                    .max()
                    .getAsLong());
      }
    }
  }

  /** Returns numbers that are random, ascending (perhaps across the int64 limit), or repeated. */
  private static long[] createNumbers(Random random, int width) {
    long[] numbers = new long[random.nextInt(random.nextBoolean() ? 40 : 150)];
    long base = random.nextInt(8) == 0 ? Long.MAX_VALUE - 1000 : random.nextLong();
    int shape = random.nextInt(3);
    int distinctCount = 1 + random.nextInt(20);
    for (int row = 0; row < numbers.length; row++) {
      long offset = width == 0 ? 0 : random.nextLong() >>> -width;
      if (shape == 1 && row > 0) {
        numbers[row] = numbers[row - 1] + offset + distinctCount - 1;
      } else if (shape == 2 && row >= distinctCount && random.nextInt(8) > 0) {
        numbers[row] = numbers[random.nextInt(row)];
      } else {
        numbers[row] = base + offset;
      }
    }
    return numbers;
  }

  private static Batch createBatch(Random random, int width) {
    BatchBuilder builder = new BatchBuilder(TYPES);
    double nullShare = new double[] {0, 0, 0.3, 1}[random.nextInt(4)];
    long stepMicros = new long[] {1, 8, 125, 500, 1000, 1000}[random.nextInt(6)];
    for (long number : createNumbers(random, width)) {
      List<Object> row =
          new ArrayList<>(
              List.of(
                  number,
                  random.nextGaussian(),
                  random.nextBoolean(),
                  "é" + number % 7,
                  number,
                  Timestamps.toObject(
                      FieldType.TIMESTAMP_MICROS, number / 2 / stepMicros * stepMicros)));
      TYPES.stream()
          .filter(FieldType::isDecimal)
          .forEach(type -> row.add(Decimals.toObject(type, number / 10)));
      row.replaceAll(value -> random.nextDouble() < nullShare ? null : value);
      builder.addRow(row);
    }
    return builder.build();
  }

  private static List<List<Object>> getRows(Batch batch) {
    return IntStream.range(0, batch.rowCount()).mapToObj(batch::getRow).toList();
  }
}
