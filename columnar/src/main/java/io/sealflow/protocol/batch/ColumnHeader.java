package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.bytes.WireFormatException;

/**
 * The positions and the packing of one encoded column. Mutable, so that a decoder needs only one.
 * Reading takes constant time, and every column that it accepts can be decoded.
 */
final class ColumnHeader {
  /** The type in the tag of every decimal column. The next byte is the scale. */
  static final int DECIMAL_TAG = 6;

  static final int NULLS_FLAG = 8;
  static final int ENCODING_SHIFT = 4;
  static final int SCALED_FLAG = 64;
  static final byte STRING_TERMINATOR = (byte) 0xff;

  private static final FieldType[] TYPES = FieldType.values();
  private static final ColumnEncoding[] ENCODINGS = ColumnEncoding.values();
  private static final int ABSENT = -1;

  FieldType type = FieldType.INT64;
  ColumnEncoding encoding = ColumnEncoding.PLAIN;

  /** Whether the column has microseconds, and its blocks hold milliseconds. */
  boolean isScaled;

  int nullsPosition;
  long firstValue;

  /** In bytes for strings, and otherwise in entries. */
  int dictionarySize;

  int dictionaryPosition;
  long dictionaryBase;
  int dictionaryWidth;

  /** With {@link #width} and {@link #valuesPosition}, the column's last block. */
  long base;

  int width;
  int valuesPosition;
  private int rowCount;

  /** Reads the column at {@code start}, and returns the position after it. */
  int read(byte[] bytes, int start, int batchRowCount) {
    rowCount = batchRowCount;
    int position = skip(bytes, start, 1);
    int tag = bytes[start] & 0xff;
    int encodingIndex = (tag & ~SCALED_FLAG) >>> ENCODING_SHIFT;
    isScaled = (tag & SCALED_FLAG) != 0;
    if (tag % NULLS_FLAG > DECIMAL_TAG
        || encodingIndex >= ENCODINGS.length
        || (isScaled && TYPES[tag % NULLS_FLAG] != FieldType.TIMESTAMP_MICROS)) {
      throw new WireFormatException("the column at position " + start + " has the tag " + tag);
    }
    type = TYPES[tag % NULLS_FLAG];
    if (type.isDecimal()) {
      int scale = bytes[position] & 0xff;
      if (scale > FieldType.DECIMAL_DIGITS) {
        throw new WireFormatException(
            "the column at position " + start + " has the scale " + scale);
      }
      type = TYPES[DECIMAL_TAG + scale];
      position = skip(bytes, position, 1);
    }
    encoding = ENCODINGS[encodingIndex];
    nullsPosition = ABSENT;
    if ((tag & NULLS_FLAG) != 0) {
      nullsPosition = position;
      position = skip(bytes, position, getBitmapByteCount(rowCount));
    }
    int valueCount = rowCount;
    if (encoding == ColumnEncoding.DELTA) {
      int numberPosition = position;
      position = skipNumber(bytes, position);
      firstValue = getNumber(bytes, numberPosition);
      valueCount = Math.max(0, rowCount - 1);
    } else if (encoding == ColumnEncoding.DICTIONARY) {
      position = readDictionary(bytes, position);
    }
    position = readBlock(bytes, position, valueCount);
    if (!isValid()) {
      throw new WireFormatException(
          "a %s column of %d rows in %s encoding has the invalid base %d and width %d"
              .formatted(type, rowCount, encoding, base, width));
    }
    return position;
  }

  /** Throws {@link WireFormatException} unless only the padding follows {@code position}. */
  static void requireEnd(byte[] bytes, int position) {
    if (bytes.length - position != BitPacking.PADDING_BYTES) {
      throw new WireFormatException(
          (bytes.length - position) + " bytes follow a batch's last column");
    }
  }

  static int getBitmapByteCount(int rowCount) {
    return (rowCount + Byte.SIZE - 1) / Byte.SIZE;
  }

  boolean hasNulls() {
    return nullsPosition != ABSENT;
  }

  /** Converts a stored value: a timestamp to milliseconds, and any other to itself. */
  long roundToMillis(long storedValue) {
    return isScaled ? storedValue : Timestamps.toMillis(type, storedValue);
  }

  /** Returns a range that contains every stored value. Not for float64 or string. */
  ValueRange getBounds() {
    ValueRange bounds = getStoredBounds();
    // The milliseconds of a faulty writer may overflow when they are decoded.
    return isScaled && !(Timestamps.fitsMicros(bounds.min()) && Timestamps.fitsMicros(bounds.max()))
        ? ValueRange.ALL
        : bounds;
  }

  private ValueRange getStoredBounds() {
    return switch (encoding) {
      case PLAIN -> getBlockBounds(base, width);
      case DICTIONARY -> getBlockBounds(dictionaryBase, dictionaryWidth);
      case DELTA -> {
        ValueRange deltas = getBlockBounds(base, width);
        long last = firstValue + deltas.max() * (rowCount - 1);
        yield deltas.min() < 0 || deltas.max() > Long.MAX_VALUE / rowCount || last < firstValue
            ? ValueRange.ALL
            : new ValueRange(firstValue, last);
      }
    };
  }

  private static ValueRange getBlockBounds(long base, int width) {
    long max = base + (1L << width) - 1;
    return width == Long.SIZE || max < base ? ValueRange.ALL : new ValueRange(base, max);
  }

  private boolean isValid() {
    return switch (encoding) {
      case PLAIN ->
          type == FieldType.BOOL ? base >= 0 && base <= 1 - width : type != FieldType.STRING;
      case DELTA -> type != FieldType.BOOL && type != FieldType.STRING && rowCount > 0;
      case DICTIONARY ->
          type != FieldType.BOOL
              && base == 0
              && width <= BitPacking.getWidth(Math.min(dictionarySize - 1, rowCount));
    };
  }

  private int readDictionary(byte[] bytes, int start) {
    int position = skipNumber(bytes, start);
    long size = getNumber(bytes, start);
    boolean isString = type == FieldType.STRING;
    if (size < 1
        || size > (isString ? bytes.length - position : NumberDictionary.MAX_SIZE)
        || (isString && bytes[position + (int) size - 1] != STRING_TERMINATOR)) {
      throw new WireFormatException(
          "the dictionary at position " + start + " has the invalid size " + size);
    }
    dictionarySize = (int) size;
    if (isString) {
      dictionaryPosition = position;
      return skip(bytes, position, dictionarySize);
    }
    position = readBlock(bytes, position, dictionarySize);
    dictionaryBase = base;
    dictionaryWidth = width;
    dictionaryPosition = valuesPosition;
    return position;
  }

  private int readBlock(byte[] bytes, int start, int valueCount) {
    width = bytes[start] & 0xff;
    if (!BitPacking.isValidWidth(width)) {
      throw new WireFormatException("the block at position " + start + " has the width " + width);
    }
    valuesPosition = skipNumber(bytes, start + 1);
    base = getNumber(bytes, start + 1);
    return skip(bytes, valuesPosition, BitPacking.getByteCount(valueCount, width));
  }

  private static int skipNumber(byte[] bytes, int position) {
    int byteCount = bytes[position] & 0xff;
    if (byteCount > Long.BYTES) {
      throw new WireFormatException(
          "the number at position " + position + " has " + byteCount + " bytes");
    }
    return skip(bytes, position, 1 + byteCount);
  }

  /** Returns a number that {@link #skipNumber} has accepted. */
  private static long getNumber(byte[] bytes, int position) {
    long zigzag = BitPacking.readBytes(bytes, position + 1, bytes[position]);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** The padding follows every returned position, so the next few bytes can be read unchecked. */
  private static int skip(byte[] bytes, int position, int byteCount) {
    if (byteCount > bytes.length - BitPacking.PADDING_BYTES - position) {
      throw new WireFormatException(
          byteCount + " bytes are expected at position " + position + " of " + bytes.length);
    }
    return position + byteCount;
  }
}
