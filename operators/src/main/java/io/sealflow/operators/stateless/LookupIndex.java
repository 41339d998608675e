package io.sealflow.operators.stateless;

import io.sealflow.api.FieldType;
import io.sealflow.model.LookupTable;
import io.sealflow.model.table.TableIndex;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Maps keys to the rows of a lookup table, and keys without a match to the table's row count. */
final class LookupIndex {
  private static final int MAX_DENSE_RANGE = 1 << 16;

  private final int missingRow;
  private final TableIndex index;
  private long denseMinimum;

  /** For a single numeric key in a small range: the row of each value, then {@code missingRow}. */
  private int @Nullable [] denseRows;

  LookupIndex(LookupTable table, List<String> keyFields) {
    missingRow = table.rowCount();
    index = table.index();
    int column = keyFields.size() == 1 ? table.schema().requireIndex(keyFields.getFirst()) : -1;
    if (column >= 0
        && table.schema().getField(column).type() != FieldType.STRING
        && missingRow > 0
        && missingRow <= MAX_DENSE_RANGE) {
      int[] rows = IntStream.range(0, missingRow).toArray();
      buildDenseIndex(
          Arrays.copyOf(
              table.columns().get(column).gather(rows, missingRow, false, ArrayArena.HEAP).values(),
              missingRow));
    }
  }

  /** Returns the table row of each key, in an array that may be longer. */
  int[] findRows(Batch keys, ArrayArena arena) {
    Column key = keys.columns().size() == 1 ? keys.getColumn(0) : null;
    if (key == null) {
      return index.findRows(keys);
    }
    int[] rows;
    if (denseRows != null) {
      rows = readDenseIndex(denseRows, denseMinimum, key.values(), keys.rowCount(), arena);
    } else if (key.type() == FieldType.STRING && key.dictionary().length < keys.rowCount()) {
      int entryCount = key.dictionary().length;
      Column entries =
          Column.ofStrings(LongStream.range(0, entryCount).toArray(), key.dictionary());
      rows =
          readDenseIndex(
              index.findRows(Batch.of(entryCount, entries)),
              0,
              key.values(),
              keys.rowCount(),
              arena);
    } else {
      return index.findRows(keys);
    }
    for (int row = 0; key.nulls() != null && row < keys.rowCount(); row++) {
      rows[row] = key.isNull(row) ? missingRow : rows[row];
    }
    return rows;
  }

  /** Returns whether any of the first {@code count} results of {@link #findRows} is no match. */
  boolean hasMissingRow(int[] rows, int count) {
    int lastRow = missingRow - 1;
    int signs = 0;
    for (int index = 0; index < count; index++) {
      signs |= lastRow - rows[index];
    }
    return signs < 0;
  }

  private void buildDenseIndex(long[] keys) {
    denseMinimum = Arrays.stream(keys).min().orElseThrow();
    long range = Arrays.stream(keys).max().orElseThrow() - denseMinimum;
    if (range >= 0 && range < MAX_DENSE_RANGE) {
      denseRows = new int[(int) range + 2];
      Arrays.fill(denseRows, missingRow);
      for (int row = 0; row < keys.length; row++) {
        denseRows[(int) (keys[row] - denseMinimum)] = row;
      }
    }
  }

  /** A key outside the index reads its last entry. */
  private static int[] readDenseIndex(
      int[] index, long minimum, long[] keys, int rowCount, ArrayArena arena) {
    int[] rows = arena.allocateInts(rowCount);
    int last = index.length - 1;
    for (int row = 0; row < rowCount; row++) {
      long position = keys[row] - minimum;
      rows[row] = index[Long.compareUnsigned(position, last) <= 0 ? (int) position : last];
    }
    return rows;
  }
}
