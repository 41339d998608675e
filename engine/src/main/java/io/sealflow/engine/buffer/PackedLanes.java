package io.sealflow.engine.buffer;

import io.sealflow.api.FieldType;
import io.sealflow.operators.state.Lanes;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ValueRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Rows of integers in {@link LaneRows}, each integer in the bits that the range of its column
 * needs. When a value is outside that range, all rows are packed again, and its column gets more
 * spare bits (journal/lanes.md).
 */
final class PackedLanes {
  /**
   * With these, a column that grows steadily is packed again after about 200 times the span of the
   * buffered rows.
   */
  private static final int MAX_SPARE_BITS = 8;

  /** All operators of a thread use the same few arrays, which therefore stay in the cache. */
  private static final ThreadLocal<ArrayArena> WRITE_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  private final LaneRows rows;
  private final int[] spareBits;
  private List<PackedField> fields;

  PackedLanes(LaneRows rows, int columnCount) {
    this.rows = rows;
    spareBits = new int[columnCount];
    fields = Collections.nCopies(columnCount, PackedField.ofRange(0, 0, 0));
  }

  /** Appends the rows of {@code batch}, whose columns have no nulls, each to {@code lanes[row]}. */
  void appendRows(Batch batch, long[] lanes) {
    ArrayArena arena = WRITE_ARENA.get();
    arena.reset();
    BitSet misfits = new BitSet();
    long[][] words = pack(fields, rows.getStride(), batch, arena, misfits);
    if (!misfits.isEmpty()) {
      misfits.stream()
          .forEach(column -> spareBits[column] = Math.min(MAX_SPARE_BITS, spareBits[column] + 1));
      repackRows(chooseFields(batch, arena), arena);
      words = pack(fields, rows.getStride(), batch, arena, misfits);
    }
    rows.appendRows(lanes, batch.rowCount(), words);
  }

  /** Returns the rows of a lane that is not empty, as int64 columns in arrays of {@code arena}. */
  Batch readLane(int lane, ArrayArena arena) {
    int rowCount = rows.getRowCount(lane);
    long[][] words = rows.readColumns(lane, arena);
    List<Column> columns = new ArrayList<>(fields.size());
    for (PackedField field : fields) {
      columns.add(
          new Column(
              FieldType.INT64,
              field.unpack(words, rowCount, arena),
              null,
              Column.NO_DICTIONARY,
              field.width() == 0));
    }
    return new Batch(rowCount, columns);
  }

  /** Returns the words of each row, and adds the columns that do not fit to {@code misfits}. */
  private static long[][] pack(
      List<PackedField> format, int wordCount, Batch batch, ArrayArena arena, BitSet misfits) {
    long[][] words = new long[wordCount][];
    Arrays.setAll(words, _ -> arena.allocateZeros(batch.rowCount()));
    for (int index = 0; index < format.size(); index++) {
      Column column = batch.getColumn(index);
      boolean fits =
          column.isConstant()
              ? format.get(index).tryPackConstant(column.values()[0], batch.rowCount(), words)
              : format.get(index).tryPack(column.values(), batch.rowCount(), words);
      misfits.set(index, !fits);
    }
    return words;
  }

  /** Returns fields for the values of {@code batch} and of the stored rows. */
  private List<PackedField> chooseFields(Batch batch, ArrayArena arena) {
    List<LongSummaryStatistics> ranges =
        Stream.generate(LongSummaryStatistics::new).limit(fields.size()).toList();
    extendRanges(ranges, batch);
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      if (rows.getRowCount(lane) > 0) {
        arena.reset();
        extendRanges(ranges, readLane(lane, arena));
      }
    }
    return PackedField.placeFields(
        IntStream.range(0, fields.size())
            .mapToObj(
                column ->
                    PackedField.ofRange(
                        ranges.get(column).getMin(),
                        ranges.get(column).getMax(),
                        spareBits[column]))
            .toList());
  }

  private static void extendRanges(List<LongSummaryStatistics> ranges, Batch batch) {
    for (int index = 0; index < ranges.size(); index++) {
      Column column = batch.getColumn(index);
      ValueRange range = ValueRange.of(column.values(), column.isConstant() ? 1 : batch.rowCount());
      ranges.get(index).accept(range.min());
      ranges.get(index).accept(range.max());
    }
  }

  private void repackRows(List<PackedField> newFields, ArrayArena arena) {
    int wordCount = PackedField.countWords(newFields);
    for (int lane = 0; lane < Lanes.COUNT; lane++) {
      if (rows.getRowCount(lane) > 0) {
        arena.reset();
        rows.writeColumns(
            lane, pack(newFields, wordCount, readLane(lane, arena), arena, new BitSet()));
      }
    }
    fields = newFields;
    rows.setStride(wordCount);
  }
}
