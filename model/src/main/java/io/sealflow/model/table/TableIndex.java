package io.sealflow.model.table;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** A hash table from the keys of a lookup table to its rows. It stores only row numbers. */
public final class TableIndex {
  private static final long MULTIPLIER = 0xd6e8feb86659fd93L;
  private static final int BATCH_ROW_COUNT = 4096;

  /** Two rows have the same key. */
  public static final class DuplicateKeyException extends RuntimeException {
    public final int firstRow;
    public final int secondRow;

    DuplicateKeyException(int firstRow, int secondRow) {
      super("the rows " + firstRow + " and " + secondRow + " have the same key");
      this.firstRow = firstRow;
      this.secondRow = secondRow;
    }
  }

  private final TableColumn[] keyColumns;
  private final int rowCount;

  /** Open addressing; an empty slot holds {@code rowCount}. */
  private final int[] slots;

  /** Indexes {@code keyColumns}, which have no null, or throws {@link DuplicateKeyException}. */
  public TableIndex(List<TableColumn> keyColumns, int rowCount) {
    this.keyColumns = keyColumns.toArray(TableColumn[]::new);
    this.rowCount = rowCount;
    slots = new int[2 * rowCount + 1];
    Arrays.fill(slots, rowCount);
    for (int start = 0; start < rowCount; start += BATCH_ROW_COUNT) {
      int[] rows = IntStream.range(start, Math.min(rowCount, start + BATCH_ROW_COUNT)).toArray();
      Column[] keys =
          keyColumns.stream()
              .map(column -> column.gather(rows, rows.length, false, ArrayArena.HEAP))
              .toArray(Column[]::new);
      for (int index = 0; index < rows.length; index++) {
        int slot = findSlot(keys, index);
        if (slots[slot] != rowCount) {
          throw new DuplicateKeyException(slots[slot], rows[index]);
        }
        slots[slot] = rows[index];
      }
    }
  }

  /** Returns the table row of each key, or the table's row count for a key without a match. */
  public int[] findRows(Batch keys) {
    Column[] columns = keys.columns().toArray(Column[]::new);
    int[] rows = new int[keys.rowCount()];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = hasNull(columns, row) ? rowCount : slots[findSlot(columns, row)];
    }
    return rows;
  }

  public long getHeapBytes() {
    return (long) Integer.BYTES * slots.length;
  }

  private int findSlot(Column[] keys, int row) {
    long hash = 0;
    for (Column key : keys) {
      hash += key.type() == FieldType.STRING ? key.getString(row).hashCode() : key.values()[row];
      hash = (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
      hash = (hash ^ (hash >>> Integer.SIZE)) * MULTIPLIER;
    }
    int slot = (int) (((hash >>> Integer.SIZE) * slots.length) >>> Integer.SIZE);
    while (slots[slot] != rowCount && !hasKey(slots[slot], keys, row)) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  private boolean hasKey(int tableRow, Column[] keys, int row) {
    for (int index = 0; index < keys.length; index++) {
      if (!keyColumns[index].hasValue(tableRow, keys[index], row)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasNull(Column[] keys, int row) {
    for (Column key : keys) {
      if (key.isNull(row)) {
        return true;
      }
    }
    return false;
  }
}
