package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches in the format of {@link BatchCodec}, column by column, and reuses its buffers. Not
 * thread-safe.
 */
public final class BatchEncoder {
  private static final long[] NO_VALUES = {};
  private static final int[] NO_INDEXES = {};

  private final WireWriter writer;
  private long[] scratch = NO_VALUES;

  /** By the index in a column's dictionary; all 0 between calls. */
  private int[] newIndexesPlusOne = NO_INDEXES;

  private int rowCount;

  public BatchEncoder(int initialCapacityBytes) {
    writer = new WireWriter(initialCapacityBytes);
  }

  public byte[] encode(Batch batch) {
    beginBatch(batch.rowCount(), batch.columns().size());
    for (Column column : batch.columns()) {
      writeColumn(column, null, 0);
    }
    return endBatch();
  }

  public void beginBatch(int batchRowCount, int columnCount) {
    if (batchRowCount > BatchCodec.MAX_ROW_COUNT) {
      throw new IllegalArgumentException(
          "a batch has " + batchRowCount + " rows, but the limit is " + BatchCodec.MAX_ROW_COUNT);
    }
    rowCount = batchRowCount;
    writer.reset();
    writer.writeUnsigned(rowCount);
    writer.writeUnsigned(columnCount);
  }

  /**
   * Writes the next column, whose row {@code i} is the row {@code rows[from + i]} of {@code
   * source}, or its row {@code i} if {@code rows} is null.
   */
  public void writeColumn(Column source, int @Nullable [] rows, int from) {
    BitSet nullRows = findNullRows(source.nulls(), rows, from);
    writer.writeByte(source.type().ordinal() * 2 + (nullRows == null ? 0 : 1));
    if (nullRows != null) {
      writer.writeBytes(nullRows.toByteArray());
    }
    boolean isString = source.type() == FieldType.STRING;
    if (rowCount == 0 || (nullRows != null && nullRows.cardinality() == rowCount)) {
      writeConstant(isString ? "" : null, 0);
    } else if (source.isConstant()) {
      writeConstant(isString ? source.getString(0) : null, source.values()[0]);
    } else {
      long[] values = source.values();
      if (rows != null) {
        Column.gatherValues(values, rows, from, getScratch(), rowCount);
        values = scratch;
      }
      if (nullRows != null) {
        values = replaceNulls(values, nullRows);
      }
      if (isString) {
        writeStrings(values, source.dictionary());
      } else {
        writeNumbers(values);
      }
    }
  }

  public byte[] endBatch() {
    int padding = writer.reserve(BitPacking.PADDING_BYTES);
    Arrays.fill(writer.getBuffer(), padding, writer.size(), (byte) 0);
    return writer.toByteArray();
  }

  /** Returns null if no row is null. */
  private @Nullable BitSet findNullRows(
      boolean @Nullable [] nulls, int @Nullable [] rows, int from) {
    if (nulls == null) {
      return null;
    }
    BitSet nullRows = new BitSet(0);
    for (int row = 0; row < rowCount; row++) {
      if (nulls[rows == null ? row : rows[from + row]]) {
        nullRows.set(row);
      }
    }
    return nullRows.isEmpty() ? null : nullRows;
  }

  /** Gives null rows the first other value, so that they do not widen the packed range. */
  private long[] replaceNulls(long[] values, BitSet nullRows) {
    long replacement = values[nullRows.nextClearBit(0)];
    long[] replaced = getScratch();
    System.arraycopy(values, 0, replaced, 0, rowCount);
    for (int row = nullRows.nextSetBit(0); row >= 0; row = nullRows.nextSetBit(row + 1)) {
      replaced[row] = replacement;
    }
    return replaced;
  }

  /** Writes {@code string} for all rows, or {@code number} if it is null. */
  private void writeConstant(@Nullable String string, long number) {
    if (string != null) {
      writer.writeUnsigned(1);
      writer.writeString(string);
    }
    writePacked(NO_VALUES, string != null ? 0 : number, 0);
  }

  /** Writes the used strings in the order of first use, and the rows' indexes among them. */
  private void writeStrings(long[] indexes, String[] dictionary) {
    if (newIndexesPlusOne.length < dictionary.length) {
      newIndexesPlusOne = new int[dictionary.length];
    }
    StringDictionary used = new StringDictionary();
    long[] newIndexes = getScratch();
    for (int row = translateKnownIndexes(indexes, newIndexes, 0);
        row < rowCount;
        row = translateKnownIndexes(indexes, newIndexes, row)) {
      int index = (int) indexes[row];
      newIndexesPlusOne[index] = used.getOrAddIndex(dictionary[index]) + 1;
    }
    Arrays.fill(newIndexesPlusOne, 0, dictionary.length, 0);
    String[] strings = used.toArray();
    writer.writeUnsigned(strings.length);
    for (String string : strings) {
      writer.writeString(string);
    }
    writePacked(newIndexes, 0, BitPacking.getWidth(strings.length - 1L));
  }

  /** Returns the first row from {@code from} on whose string has no new index yet. */
  private int translateKnownIndexes(long[] indexes, long[] newIndexes, int from) {
    int[] table = newIndexesPlusOne;
    for (int row = from; row < rowCount; row++) {
      int newIndex = table[(int) indexes[row]] - 1;
      if (newIndex < 0) {
        return row;
      }
      newIndexes[row] = newIndex;
    }
    return rowCount;
  }

  private void writeNumbers(long[] values) {
    ValueRange range = ValueRange.of(values, rowCount);
    writePacked(values, range.min(), BitPacking.getWidth(range.max() - range.min()));
  }

  private void writePacked(long[] values, long base, int width) {
    writer.writeSigned(base);
    writer.writeByte(width);
    int position = writer.reserve(BitPacking.getByteCount(rowCount, width));
    BitPacking.pack(values, rowCount, base, width, writer.getBuffer(), position);
  }

  private long[] getScratch() {
    if (scratch.length < rowCount) {
      scratch = new long[rowCount];
    }
    return scratch;
  }
}
