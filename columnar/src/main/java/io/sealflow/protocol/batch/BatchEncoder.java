package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.bytes.WireWriter;
import java.nio.charset.StandardCharsets;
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
  private static final byte[] PADDING = new byte[BitPacking.PADDING_BYTES];

  /** Shorter columns do not repay the search for another encoding than the plain one. */
  private static final int MIN_COMPRESSED_ROW_COUNT = 32;

  /** Another encoding costs each reader about as much time as sending this many bits. */
  private static final int MIN_SAVED_BITS = 4;

  private final WireWriter writer;
  private final NumberDictionary numberDictionary = new NumberDictionary();

  /** A column's gathered values. */
  private long[] scratch = NO_VALUES;

  /** A column's deltas or dictionary indexes. */
  private long[] codes = NO_VALUES;

  /** A column's microseconds, divided by 1000. */
  private long[] millis = NO_VALUES;

  private int tagPosition;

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
    tagPosition = writer.size();
    int typeTag = Math.min(source.type().ordinal(), ColumnHeader.DECIMAL_TAG);
    writer.writeByte(typeTag + (nullRows == null ? 0 : ColumnHeader.NULLS_FLAG));
    if (typeTag == ColumnHeader.DECIMAL_TAG) {
      writer.writeByte(source.type().getScale());
    }
    if (nullRows != null) {
      writeRaw(Arrays.copyOf(nullRows.toByteArray(), ColumnHeader.getBitmapByteCount(rowCount)));
    }
    boolean isString = source.type() == FieldType.STRING;
    if (rowCount == 0 || (nullRows != null && nullRows.cardinality() == rowCount)) {
      writeConstant(isString ? "" : null, 0);
    } else if (source.isConstant()) {
      writeConstant(
          isString ? source.getString(0) : null, scaleValues(source.type(), source.values(), 1)[0]);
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
        writeNumbers(scaleValues(source.type(), values, rowCount));
      }
    }
  }

  public byte[] endBatch() {
    writeRaw(PADDING);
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
    if (string == null) {
      writeBlock(NO_VALUES, rowCount, number, 0);
    } else {
      writeDictionary(new String[] {string});
      writeBlock(NO_VALUES, rowCount, 0, 0);
    }
  }

  /** Writes the used strings in the order of first use, and the rows' indexes among them. */
  private void writeStrings(long[] indexes, String[] dictionary) {
    if (newIndexesPlusOne.length < dictionary.length) {
      newIndexesPlusOne = new int[dictionary.length];
    }
    StringDictionary used = new StringDictionary(Math.min(dictionary.length, rowCount));
    long[] newIndexes = getCodes();
    for (int row = translateKnownIndexes(indexes, newIndexes, 0);
        row < rowCount;
        row = translateKnownIndexes(indexes, newIndexes, row)) {
      int index = (int) indexes[row];
      newIndexesPlusOne[index] = used.getOrAddIndex(dictionary[index]) + 1;
    }
    clearNewIndexes(indexes, dictionary.length);
    String[] strings = used.toArray();
    writeDictionary(strings);
    writeBlock(newIndexes, rowCount, 0, BitPacking.getWidth(strings.length - 1L));
  }

  /** One shard's rows may use a small part of a dictionary. */
  private void clearNewIndexes(long[] indexes, int dictionarySize) {
    if (dictionarySize <= rowCount) {
      Arrays.fill(newIndexesPlusOne, 0, dictionarySize, 0);
      return;
    }
    for (int row = 0; row < rowCount; row++) {
      newIndexesPlusOne[(int) indexes[row]] = 0;
    }
  }

  private void writeDictionary(String[] strings) {
    byte[][] texts = new byte[strings.length][];
    long size = strings.length;
    for (int index = 0; index < texts.length; index++) {
      texts[index] = strings[index].getBytes(StandardCharsets.UTF_8);
      size += texts[index].length;
    }
    setEncoding(ColumnEncoding.DICTIONARY);
    writeNumber(size);
    for (byte[] text : texts) {
      writeRaw(text);
      writer.writeByte(ColumnHeader.STRING_TERMINATOR);
    }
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

  /** Returns {@code values}, or marks the column as scaled and returns their milliseconds. */
  private long[] scaleValues(FieldType type, long[] values, int count) {
    if (type != FieldType.TIMESTAMP_MICROS || values[0] % Timestamps.MICROS_PER_MILLI != 0) {
      return values;
    }
    if (millis.length < count) {
      millis = new long[count];
    }
    if (!Timestamps.tryDivideToMillis(values, millis, 0, count)) {
      return values;
    }
    writer.getBuffer()[tagPosition] |= (byte) ColumnHeader.SCALED_FLAG;
    return millis;
  }

  private void writeNumbers(long[] values) {
    ValueRange range = ValueRange.of(values, rowCount);
    boolean canShrink = rowCount >= MIN_COMPRESSED_ROW_COUNT && range.getWidth() >= MIN_SAVED_BITS;
    if (!canShrink || !(tryWriteDeltas(values, range) || tryWriteIndexes(values, range))) {
      writeBlock(values, rowCount, range.min(), range.getWidth());
    }
  }

  /** For ascending values, such as ids, timestamps and sorted keys. */
  private boolean tryWriteDeltas(long[] values, ValueRange range) {
    if (values[0] != range.min() || values[rowCount - 1] != range.max()) {
      return false;
    }
    long[] deltas = getCodes();
    for (int row = 1; row < rowCount; row++) {
      deltas[row - 1] = values[row] - values[row - 1];
    }
    ValueRange deltaRange = ValueRange.of(deltas, rowCount - 1);
    if (deltaRange.min() < 0 || deltaRange.getWidth() + MIN_SAVED_BITS > range.getWidth()) {
      return false;
    }
    setEncoding(ColumnEncoding.DELTA);
    writeNumber(values[0]);
    writeBlock(deltas, rowCount - 1, deltaRange.min(), deltaRange.getWidth());
    return true;
  }

  /** For a few values that lie far apart, such as codes, windows and the columns of a lookup. */
  private boolean tryWriteIndexes(long[] values, ValueRange range) {
    long[] indexes = getCodes();
    if (!numberDictionary.tryIndexValues(values, rowCount, indexes)) {
      return false;
    }
    int size = numberDictionary.size();
    int indexWidth = BitPacking.getWidth(size - 1L);
    if (indexWidth + size * range.getWidth() / rowCount + MIN_SAVED_BITS > range.getWidth()) {
      return false;
    }
    setEncoding(ColumnEncoding.DICTIONARY);
    writeNumber(size);
    writeBlock(numberDictionary.getEntries(), size, range.min(), range.getWidth());
    writeBlock(indexes, rowCount, 0, indexWidth);
    return true;
  }

  private void setEncoding(ColumnEncoding encoding) {
    writer.getBuffer()[tagPosition] |= (byte) (encoding.ordinal() << ColumnHeader.ENCODING_SHIFT);
  }

  private void writeBlock(long[] values, int count, long base, int width) {
    writer.writeByte(width);
    writeNumber(base);
    int position = writer.reserve(BitPacking.getByteCount(count, width));
    BitPacking.pack(values, count, base, width, writer.getBuffer(), position);
  }

  private void writeNumber(long number) {
    long zigzag = (number << 1) ^ (number >> 63);
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(zigzag) / Byte.SIZE;
    writer.writeByte(byteCount);
    int position = writer.reserve(byteCount);
    BitPacking.writeLong(writer.getBuffer(), position, zigzag);
  }

  private void writeRaw(byte[] bytes) {
    int position = writer.reserve(bytes.length);
    System.arraycopy(bytes, 0, writer.getBuffer(), position, bytes.length);
  }

  private long[] getCodes() {
    if (codes.length < rowCount) {
      codes = new long[rowCount];
    }
    return codes;
  }

  private long[] getScratch() {
    if (scratch.length < rowCount) {
      scratch = new long[rowCount];
    }
    return scratch;
  }
}
