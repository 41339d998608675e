package io.sealflow.operators.state;

import io.sealflow.api.FieldType;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.operators.expression.CanonicalOrder;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Encodes keys as bytes whose unsigned order is the canonical order of their fields.
 *
 * <pre>
 * stored key: window... shardHash(4) value...
 * window:     isPresent(1) number(8)             of fixed size, so that the hash has one offset
 * value:      0(1) | tag(1) byte... | 1(1) (UTF-8 byte + 1)... 0(1)       null, number or string
 * </pre>
 *
 * <p>The tag of a number has its sign and the count of its significant bytes.
 */
final class KeyCodec {
  private static final int WINDOW_FIELD_BYTES = 1 + Long.BYTES;
  private static final int NULL_TAG = 0;
  private static final int PRESENT_TAG = 1;
  private static final int ZERO_TAG = 0x80;

  private final List<FieldType> types;
  private final int[] windowColumns;
  private final int[] valueColumns;

  KeyCodec(List<FieldType> types, int[] windowColumns) {
    this.types = types;
    this.windowColumns = windowColumns;
    valueColumns =
        IntStream.range(0, types.size())
            .filter(column -> Arrays.stream(windowColumns).noneMatch(each -> each == column))
            .toArray();
  }

  int getHashOffset() {
    return WINDOW_FIELD_BYTES * windowColumns.length;
  }

  /** Returns the leading 32 bits of the shard hash. */
  long readHash(byte[] key) {
    return Integer.toUnsignedLong(ByteBuffer.wrap(key).getInt(getHashOffset()));
  }

  /**
   * Returns the prefix of the keys of the window whose fields are the first row of {@code values}.
   */
  byte[] encodeWindow(Batch values) {
    WireWriter output = new WireWriter();
    values.columns().forEach(column -> writeWindowField(column, 0, output));
    return output.toByteArray();
  }

  /** Returns one row with the window fields of {@code key}, of which only that prefix is needed. */
  Batch decodeWindow(byte[] key) {
    WireReader input = new WireReader(key);
    List<Column> columns = new ArrayList<>();
    for (int column : windowColumns) {
      VectorBuilder builder = new VectorBuilder(types.get(column), 1);
      readWindowField(input, types.get(column), builder, 0);
      columns.add(builder.build().column());
    }
    return new Batch(1, columns);
  }

  /** Replaces the contents of {@code output} by the key at {@code row}. */
  void encodeKey(Batch keys, int row, long shardHash, WireWriter output) {
    output.reset();
    for (int column : windowColumns) {
      writeWindowField(keys.getColumn(column), row, output);
    }
    writeLowBytes(shardHash >>> Integer.SIZE, Integer.BYTES, output);
    for (int column : valueColumns) {
      writeValue(keys.getColumn(column), row, output);
    }
  }

  Batch decodeKeys(List<byte[]> keys) {
    List<VectorBuilder> builders =
        types.stream().map(type -> new VectorBuilder(type, keys.size())).toList();
    for (int row = 0; row < keys.size(); row++) {
      WireReader input = new WireReader(keys.get(row));
      for (int column : windowColumns) {
        readWindowField(input, types.get(column), builders.get(column), row);
      }
      input.skip(Integer.BYTES);
      for (int column : valueColumns) {
        readValue(input, types.get(column), builders.get(column), row);
      }
    }
    return new Batch(
        keys.size(), builders.stream().map(builder -> builder.build().column()).toList());
  }

  private static void writeWindowField(Column column, int row, WireWriter output) {
    output.writeByte(column.isNull(row) ? NULL_TAG : PRESENT_TAG);
    long value = column.isNull(row) ? 0 : toOrderedValue(column.type(), column.values()[row]);
    writeLowBytes(value ^ Long.MIN_VALUE, Long.BYTES, output);
  }

  private static void readWindowField(
      WireReader input, FieldType type, VectorBuilder target, int row) {
    boolean isNull = input.readByte() == NULL_TAG;
    target.getValues()[row] =
        toOrderedValue(type, readLowBytes(input, 0, Long.BYTES) ^ Long.MIN_VALUE);
    if (isNull) {
      target.setNull(row);
    }
  }

  private static void writeValue(Column column, int row, WireWriter output) {
    if (column.isNull(row)) {
      output.writeByte(NULL_TAG);
    } else if (column.type() == FieldType.STRING) {
      output.writeByte(PRESENT_TAG);
      for (byte next : column.getString(row).getBytes(StandardCharsets.UTF_8)) {
        output.writeByte(next + 1);
      }
      output.writeByte(0);
    } else {
      long value = toOrderedValue(column.type(), column.values()[row]);
      int byteCount =
          Long.BYTES - Long.numberOfLeadingZeros(value < 0 ? ~value : value) / Byte.SIZE;
      output.writeByte(value < 0 ? ZERO_TAG - 1 - byteCount : ZERO_TAG + byteCount);
      writeLowBytes(value, byteCount, output);
    }
  }

  private static void readValue(WireReader input, FieldType type, VectorBuilder target, int row) {
    int tag = input.readByte();
    if (tag == NULL_TAG) {
      target.setNull(row);
    } else if (type == FieldType.STRING) {
      WireWriter text = new WireWriter();
      for (int next = input.readByte(); next != 0; next = input.readByte()) {
        text.writeByte(next - 1);
      }
      target.setObject(row, new String(text.getBuffer(), 0, text.size(), StandardCharsets.UTF_8));
    } else {
      long value =
          tag < ZERO_TAG
              ? readLowBytes(input, -1, ZERO_TAG - 1 - tag)
              : readLowBytes(input, 0, tag - ZERO_TAG);
      target.getValues()[row] = toOrderedValue(type, value);
    }
  }

  /** The function is its own inverse. */
  private static long toOrderedValue(FieldType type, long value) {
    return type == FieldType.FLOAT64 ? CanonicalOrder.toOrderedBits(value) : value;
  }

  private static void writeLowBytes(long value, int byteCount, WireWriter output) {
    int position = output.reserve(byteCount);
    byte[] buffer = output.getBuffer();
    for (int index = 0; index < byteCount; index++) {
      buffer[position + index] = (byte) (value >>> (Byte.SIZE * (byteCount - 1 - index)));
    }
  }

  private static long readLowBytes(WireReader input, long highBits, int byteCount) {
    long value = highBits;
    for (int index = 0; index < byteCount; index++) {
      value = (value << Byte.SIZE) | input.readByte();
    }
    return value;
  }
}
