package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.wire.WireFormatException;
import io.sealflow.protocol.wire.WireReader;

/** The positions and the packing of one encoded column. Mutable, so that a decoder needs one. */
final class ColumnHeader {
  private static final FieldType[] TYPES = FieldType.values();
  private static final int ABSENT = -1;

  FieldType type = FieldType.INT64;
  int nullsPosition;
  int dictionaryPosition;
  long base;
  int width;
  int valuesPosition;

  /** Reads and validates the next column, without touching its values. */
  void read(WireReader reader, int rowCount) {
    int tag = reader.readBounded(2 * TYPES.length - 1);
    type = TYPES[tag / 2];
    nullsPosition = ABSENT;
    if (tag % 2 == 1) {
      nullsPosition = reader.getPosition();
      reader.skip(reader.readCount());
    }
    long maxBase = 1;
    if (type == FieldType.STRING) {
      dictionaryPosition = reader.getPosition();
      int size = reader.readCount();
      for (int index = 0; index < size; index++) {
        reader.skip(reader.readCount());
      }
      maxBase = size - 1L;
    }
    base = reader.readSigned();
    width = reader.readBounded(Long.SIZE);
    boolean isIndex = type == FieldType.STRING || type == FieldType.BOOL;
    if (!BitPacking.isValidWidth(width)
        || (isIndex
            && (base < 0 || base > maxBase || width > BitPacking.getWidth(maxBase - base)))) {
      throw new WireFormatException(
          "a " + type + " column has the invalid base " + base + " and width " + width);
    }
    valuesPosition = reader.skip(BitPacking.getByteCount(rowCount, width));
    if (reader.getRemaining() < BitPacking.PADDING_BYTES) {
      requireEnd(reader);
    }
  }

  /** Throws {@link WireFormatException} unless only the padding follows the last column. */
  static void requireEnd(WireReader reader) {
    if (reader.getRemaining() != BitPacking.PADDING_BYTES) {
      throw new WireFormatException(reader.getRemaining() + " bytes follow a batch's last column");
    }
  }

  boolean hasNulls() {
    return nullsPosition != ABSENT;
  }

  long getLowerBound() {
    return canWrap() ? Long.MIN_VALUE : base;
  }

  long getUpperBound() {
    return canWrap() ? Long.MAX_VALUE : base + (1L << width) - 1;
  }

  private boolean canWrap() {
    return width == Long.SIZE || base + (1L << width) - 1 < base;
  }
}
