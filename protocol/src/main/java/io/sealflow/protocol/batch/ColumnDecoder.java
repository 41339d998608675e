package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.wire.WireReader;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Concatenates one column of several encoded batches. */
final class ColumnDecoder {
  private static final int[] NO_INDEXES = {};

  private final ArrayArena arena;
  private final FieldType type;
  private final int totalRowCount;
  private final @Nullable StringDictionary dictionary;
  private int[] newIndexes = NO_INDEXES;
  private int size;

  /** Null as long as all rows equal {@link #constant}. */
  private long @Nullable [] values;

  private long constant;
  private boolean @Nullable [] nulls;

  ColumnDecoder(FieldType type, int totalRowCount, ArrayArena arena) {
    this.type = type;
    this.totalRowCount = totalRowCount;
    this.arena = arena;
    dictionary = type == FieldType.STRING ? new StringDictionary() : null;
  }

  void append(byte[] bytes, ColumnHeader header, int rowCount) {
    boolean hasOtherIndexes = dictionary != null && readDictionary(bytes, header, dictionary);
    if (values == null && header.width == 0 && !header.hasNulls()) {
      long value = hasOtherIndexes ? newIndexes[(int) header.base] : header.base;
      if (size == 0 || value == constant) {
        constant = value;
        size += rowCount;
        return;
      }
    }
    long[] target = values != null ? values : allocateValues();
    BitPacking.unpack(
        bytes, header.valuesPosition, header.base, header.width, target, size, rowCount);
    if (hasOtherIndexes) {
      translateIndexes(newIndexes, target, size, size + rowCount);
    }
    if (header.hasNulls()) {
      applyNulls(createReader(bytes, header.nullsPosition), target, rowCount);
    }
    size += rowCount;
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

  /** Fills {@link #newIndexes}, and returns whether they differ from the encoded indexes. */
  private boolean readDictionary(byte[] bytes, ColumnHeader header, StringDictionary strings) {
    WireReader reader = createReader(bytes, header.dictionaryPosition);
    int stringCount = reader.readCount();
    // Covers every value that the width can express; those without a string map to the index 0.
    int indexCount = Math.max(stringCount, (int) header.base + (1 << header.width));
    if (newIndexes.length < indexCount) {
      newIndexes = new int[indexCount];
    }
    Arrays.fill(newIndexes, stringCount, indexCount, 0);
    boolean differs = indexCount > stringCount;
    for (int index = 0; index < stringCount; index++) {
      int length = reader.readCount();
      newIndexes[index] = strings.getOrAddIndex(bytes, reader.skip(length), length);
      differs |= newIndexes[index] != index;
    }
    return differs;
  }

  private static void translateIndexes(int[] newIndexes, long[] values, int from, int to) {
    for (int row = from; row < to; row++) {
      values[row] = newIndexes[(int) values[row]];
    }
  }

  private void applyNulls(WireReader reader, long[] target, int rowCount) {
    if (nulls == null) {
      nulls = new boolean[totalRowCount];
    }
    BitSet nullRows = BitSet.valueOf(reader.readBytes());
    for (int row = nullRows.nextSetBit(0);
        row >= 0 && row < rowCount;
        row = nullRows.nextSetBit(row + 1)) {
      nulls[size + row] = true;
      target[size + row] = 0;
    }
  }

  private static WireReader createReader(byte[] bytes, int position) {
    return new WireReader(bytes, position, bytes.length - position);
  }
}
