package io.sealflow.protocol.seal;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.batch.CanonicalValues;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.Decimals;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of a source's seal key fields, in an order-preserving and prefix-free encoding.
 *
 * @param head the first eight bytes as a signed number; a single int64 key is its own head
 * @param tail the remaining bytes
 * @param types those of the values, which the bytes do not tell; empty if they are unknown. They
 *     take no part in comparisons.
 */
public record SealKey(long head, byte[] tail, List<FieldType> types)
    implements Comparable<SealKey> {
  static final byte[] NO_TAIL = {};
  private static final List<FieldType> SINGLE_NUMBER = List.of(FieldType.INT64);
  private static final List<FieldType> SINGLE_STRING = List.of(FieldType.STRING);

  public SealKey(long head, byte[] tail) {
    this(head, tail, List.of());
  }

  /** Returns the key of a source with one int64 key field. */
  public static SealKey of(long value) {
    return new SealKey(value, NO_TAIL, SINGLE_NUMBER);
  }

  /**
   * Returns the key of {@code values}, each a Long, Integer, BigDecimal, Double, Boolean or String.
   */
  public static SealKey ofValues(List<?> values) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    List<FieldType> types = new ArrayList<>(values.size());
    for (Object value : values) {
      types.add(writeValue(value, bytes));
    }
    return ofBytes(bytes.toByteArray(), types);
  }

  private static SealKey ofBytes(byte[] bytes, List<FieldType> types) {
    byte[] padded = bytes.length < Long.BYTES ? Arrays.copyOf(bytes, Long.BYTES) : bytes;
    return new SealKey(
        ByteBuffer.wrap(padded).getLong() ^ Long.MIN_VALUE,
        Arrays.copyOfRange(padded, Long.BYTES, padded.length),
        types);
  }

  /** Returns the key of {@code row}. */
  public static SealKey ofRow(List<Column> keyColumns, int row) {
    if (keyColumns.size() == 1
        && keyColumns.get(0).type() == FieldType.STRING
        && !keyColumns.get(0).isNull(row)) {
      return ofBytes(encodeString(keyColumns.get(0).getString(row)), SINGLE_STRING);
    }
    return ofValues(keyColumns.stream().map(column -> column.getObject(row)).toList());
  }

  /** As {@link #ofRow}, but returns null if a value of {@code row} is null. */
  public static @Nullable SealKey ofNullableRow(List<Column> keyColumns, int row) {
    for (Column column : keyColumns) {
      if (column.isNull(row)) {
        return null;
      }
    }
    return isSingleNumber(keyColumns)
        ? of(keyColumns.get(0).values()[row])
        : ofRow(keyColumns, row);
  }

  /** Returns whether each row's key is the value of the only column in {@code keyColumns}. */
  static boolean isSingleNumber(List<Column> keyColumns) {
    return keyColumns.size() == 1
        && (keyColumns.get(0).type() == FieldType.INT64
            || keyColumns.get(0).type() == FieldType.TIMESTAMP);
  }

  /**
   * Returns the least bound above all keys that start with the values of this key, or null if there
   * is none. A key whose types are unknown counts as complete.
   */
  @Nullable SealKey getPrefixSuccessor() {
    if (types.isEmpty()) {
      return getSuccessor();
    }
    byte[] bytes =
        ByteBuffer.allocate(Long.BYTES + tail.length)
            .putLong(head ^ Long.MIN_VALUE)
            .put(tail)
            .array();
    for (int index = getUnpaddedLength(bytes) - 1; index >= 0; index--) {
      if (++bytes[index] != 0) {
        return ofBytes(Arrays.copyOf(bytes, index + 1), List.of());
      }
    }
    return null;
  }

  /** Returns the length of the values of {@code types} at the start of {@code bytes}. */
  private int getUnpaddedLength(byte[] bytes) {
    int length = 0;
    for (FieldType type : types) {
      while (type == FieldType.STRING && bytes[length] != 0) {
        length++;
      }
      length += (type == FieldType.STRING || type == FieldType.BOOL) ? 1 : Long.BYTES;
      length += type.isDecimal() ? Long.BYTES : 0;
    }
    return length;
  }

  /** Returns the least bound above this key, or null if this is the greatest possible key. */
  @Nullable SealKey getSuccessor() {
    if (tail.length > 0) {
      return new SealKey(head, Arrays.copyOf(tail, tail.length + 1));
    }
    return head == Long.MAX_VALUE ? null : of(head + 1);
  }

  /** Returns the type as which {@code value} is encoded. */
  private static FieldType writeValue(@Nullable Object value, ByteArrayOutputStream bytes) {
    if (value instanceof String text) {
      bytes.writeBytes(encodeString(text));
      return FieldType.STRING;
    } else if (value instanceof Boolean flag) {
      bytes.write(flag ? 1 : 0);
      return FieldType.BOOL;
    } else if (value instanceof Double number) {
      long bits = CanonicalValues.encodeFloat(number);
      writeLong(bits ^ ((bits >> 63) >>> 1), bytes);
      return FieldType.FLOAT64;
    } else if (value instanceof BigDecimal number) {
      // The integer and the fraction apart, so that the key does not depend on the scale.
      FieldType fractionType = FieldType.DECIMAL_18;
      BigDecimal integer = number.setScale(0, RoundingMode.FLOOR);
      writeLong(integer.longValueExact(), bytes);
      writeLong(Decimals.fromObject(fractionType, number.subtract(integer)), bytes);
      return fractionType;
    } else if (value instanceof Long || value instanceof Integer) {
      writeLong(((Number) value).longValue(), bytes);
      return FieldType.INT64;
    } else {
      throw new IllegalArgumentException(
          "a seal key value must be a Long, Integer, BigDecimal, Double, Boolean or String, but is "
              + value);
    }
  }

  private static byte[] encodeString(String text) {
    if (CanonicalValues.hasUnpairedSurrogate(text)) {
      throw new IllegalArgumentException("a seal key has an unpaired surrogate");
    }
    // Valid UTF-8 has no byte 0xff, so adding 1 frees 0 as the terminator.
    byte[] textBytes = text.getBytes(StandardCharsets.UTF_8);
    byte[] encoded = new byte[textBytes.length + 1];
    for (int index = 0; index < textBytes.length; index++) {
      encoded[index] = (byte) (textBytes[index] + 1);
    }
    return encoded;
  }

  private static void writeLong(long value, ByteArrayOutputStream bytes) {
    bytes.writeBytes(ByteBuffer.allocate(Long.BYTES).putLong(value ^ Long.MIN_VALUE).array());
  }

  @Override
  public int compareTo(SealKey other) {
    return head != other.head
        ? Long.compare(head, other.head)
        : Arrays.compareUnsigned(tail, other.tail);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SealKey key && compareTo(key) == 0;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(head) * 31 + Arrays.hashCode(tail);
  }

  @Override
  public String toString() {
    return tail.length == 0 ? Long.toString(head) : head + "+" + HexFormat.of().formatHex(tail);
  }
}
