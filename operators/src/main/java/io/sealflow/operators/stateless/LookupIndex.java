package io.sealflow.operators.stateless;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Maps keys to the rows of a lookup table, and keys without a match to the table's row count. */
final class LookupIndex {
  private static final int MAX_DENSE_RANGE = 1 << 16;

  private final int missingRow;
  private final int rowWord;
  private final PartitionTable table;
  private long denseMinimum;

  /** For a single numeric key in a small range: the row of each value, then {@code missingRow}. */
  private int @Nullable [] denseRows;

  /** Indexes {@code keys}, to be probed with columns of {@code fields}. */
  LookupIndex(List<Field> fields, Batch keys) {
    missingRow = keys.rowCount();
    StateLayout layout = new StateLayout();
    rowWord = layout.addWord();
    table = new PartitionTable(fields, new int[0], layout);
    if (keys.rowCount() == 0) {
      return;
    }
    Slots slots = table.findOrInsert(keys);
    for (int row = 0; row < keys.rowCount(); row++) {
      slots.getWords(row)[slots.getOffset(row) + rowWord] = row;
    }
    if (fields.size() == 1 && fields.getFirst().type() != FieldType.STRING) {
      buildDenseIndex(Arrays.copyOf(keys.getColumn(0).values(), keys.rowCount()));
    }
  }

  /** Returns the table row of each key, in an array that may be longer. */
  int[] findRows(Batch keys, ArrayArena arena) {
    Column key = keys.columns().size() == 1 ? keys.getColumn(0) : null;
    if (key == null) {
      return probeTable(keys);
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
              probeTable(Batch.of(entryCount, entries)), 0, key.values(), keys.rowCount(), arena);
    } else {
      return probeTable(keys);
    }
    for (int row = 0; key.nulls() != null && row < keys.rowCount(); row++) {
      rows[row] = key.isNull(row) ? missingRow : rows[row];
    }
    return rows;
  }

  /** Returns whether any of the first {@code count} results of {@link #findRows} is no match. */
  boolean hasMissingRow(int[] rows, int count) {
    int maxRow = -1;
    for (int index = 0; index < count; index++) {
      maxRow = Math.max(maxRow, rows[index]);
    }
    return maxRow == missingRow;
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

  private int[] probeTable(Batch keys) {
    int[] rows = new int[keys.rowCount()];
    if (rows.length > 0) {
      Slots slots = table.find(keys);
      for (int row = 0; row < rows.length; row++) {
        rows[row] =
            slots.isPresent(row)
                ? (int) slots.getWords(row)[slots.getOffset(row) + rowWord]
                : missingRow;
      }
    }
    return rows;
  }
}
