package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Concatenates one column of several encoded batches. */
final class ColumnDecoder {
  private static final long[] NO_ENTRIES = {};
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final ArrayArena arena;
  private final FieldType type;
  private final int totalRowCount;
  private final @Nullable StringDecoder dictionary;

  /** The value for each index of the current batch; for a string, its index in the dictionary. */
  private long[] entries = NO_ENTRIES;

  private int size;

  /** Null as long as all rows equal {@link #constant}. */
  private long @Nullable [] values;

  private long constant;
  private boolean @Nullable [] nulls;

  ColumnDecoder(FieldType type, int totalRowCount, boolean isSingleBatch, ArrayArena arena) {
    this.type = type;
    this.totalRowCount = totalRowCount;
    this.arena = arena;
    dictionary = type == FieldType.STRING ? new StringDecoder(isSingleBatch) : null;
  }

  void append(byte[] bytes, ColumnHeader header, int rowCount) {
    boolean isIndexed = header.encoding == ColumnEncoding.DICTIONARY;
    boolean needsTranslation = isIndexed && !readEntries(bytes, header);
    boolean isDelta = header.encoding == ColumnEncoding.DELTA;
    if (values == null && header.width == 0 && !isDelta && !header.hasNulls()) {
      long value =
          (isIndexed ? entries[0] : header.base)
              * (header.isScaled ? Timestamps.MICROS_PER_MILLI : 1);
      if (size == 0 || value == constant) {
        constant = value;
        size += rowCount;
        return;
      }
    }
    long[] target = values != null ? values : allocateValues();
    int to = size + rowCount;
    if (isDelta) {
      decodeDeltas(bytes, header, target, size, to);
    } else {
      BitPacking.unpack(
          bytes, header.valuesPosition, header.base, header.width, target, size, rowCount);
    }
    if (needsTranslation) {
      translateIndexes(entries, target, size, to);
    }
    if (header.isScaled) {
      scaleToMicros(target, size, to);
    }
    if (header.hasNulls()) {
      applyNulls(bytes, header.nullsPosition, target, rowCount);
    }
    size = to;
  }

  Column build() {
    String[] strings = dictionary == null ? Column.NO_DICTIONARY : dictionary.toArray();
    return values == null
        ? new Column(type, arena.getConstant(constant, size), null, strings, size > 0)
        : new Column(type, values, nulls, strings);
  }

  private long[] allocateValues() {
    values = arena.allocateLongs(totalRowCount);
    Arrays.fill(values, 0, size, constant);
    return values;
  }

  /** Fills {@link #entries}, and returns whether each one equals its index. */
  private boolean readEntries(byte[] bytes, ColumnHeader header) {
    int indexCount = 1 << header.width;
    int entryCount = dictionary == null ? header.dictionarySize : indexCount;
    if (entries.length < Math.max(indexCount, entryCount)) {
      entries = new long[Math.max(indexCount, entryCount)];
    }
    if (dictionary == null) {
      int position = header.dictionaryPosition;
      BitPacking.unpack(
          bytes, position, header.dictionaryBase, header.dictionaryWidth, entries, 0, entryCount);
    } else {
      entryCount = readStrings(bytes, header, dictionary, indexCount);
    }
    boolean isIdentity = true;
    for (int index = 0; index < indexCount; index++) {
      // Only a faulty writer uses an index without an entry. All readers agree on its value.
      entries[index] = entries[index < entryCount ? index : 0];
      isIdentity &= entries[index] == index;
    }
    return isIdentity;
  }

  private int readStrings(byte[] bytes, ColumnHeader header, StringDecoder strings, int maxCount) {
    int position = header.dictionaryPosition;
    int count = 0;
    while (count < maxCount && position < header.dictionaryPosition + header.dictionarySize) {
      int end = findTerminator(bytes, position);
      entries[count++] = strings.getOrAddIndex(bytes, position, end - position);
      position = end + 1;
    }
    return count;
  }

  /** Tests eight bytes at a time; the lowest flagged byte of a word is its first 0xff. */
  private static int findTerminator(byte[] bytes, int start) {
    for (int position = start; ; position += Long.BYTES) {
      long word = BitPacking.readLong(bytes, position);
      long flags = (~word - LOW_BITS) & word & HIGH_BITS;
      if (flags != 0) {
        return position + Long.numberOfTrailingZeros(flags) / Byte.SIZE;
      }
    }
  }

  private static void decodeDeltas(
      byte[] bytes, ColumnHeader header, long[] target, int from, int to) {
    long value = header.firstValue;
    long base = header.base;
    if (header.width == 0) {
      for (int row = from; row < to; row++, value += base) {
        target[row] = value;
      }
      return;
    }
    target[from] = value;
    BitPacking.unpack(
        bytes, header.valuesPosition, base, header.width, target, from + 1, to - from - 1);
    for (int row = from + 1; row < to; row++) {
      value += target[row];
      target[row] = value;
    }
  }

  private static void scaleToMicros(long[] values, int from, int to) {
    for (int row = from; row < to; row++) {
      values[row] *= Timestamps.MICROS_PER_MILLI;
    }
  }

  private static void translateIndexes(long[] entries, long[] values, int from, int to) {
    for (int row = from; row < to; row++) {
      values[row] = entries[(int) values[row]];
    }
  }

  private void applyNulls(byte[] bytes, int position, long[] target, int rowCount) {
    if (nulls == null) {
      nulls = new boolean[totalRowCount];
    }
    for (int first = 0; first < rowCount; first += Long.SIZE) {
      long bits = BitPacking.readLong(bytes, position + first / Byte.SIZE);
      for (bits &= -1L >>> Math.max(0, first + Long.SIZE - rowCount); bits != 0; bits &= bits - 1) {
        int row = size + first + Long.numberOfTrailingZeros(bits);
        nulls[row] = true;
        target[row] = 0;
      }
    }
  }
}
