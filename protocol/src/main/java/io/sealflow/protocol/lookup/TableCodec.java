package io.sealflow.protocol.lookup;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.ColumnBuilder;
import io.sealflow.protocol.batch.Timestamps;
import io.sealflow.protocol.engine.Hashes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The keys and records of a table, as they are stored and sent. Numbers are varints.
 *
 * <pre>
 * key:    hash (4 bytes)  value...
 * record: pipelineVersion  value...
 * value:  0 (null) | 1 number | 1 length UTF-8 | 1 milliseconds microsecondsOfMillisecond
 * </pre>
 *
 * A timestamp has the same bytes in either precision, so a key survives a change of that.
 */
public final class TableCodec {
  private static final int HASH_BYTES = Integer.BYTES;

  private TableCodec() {}

  /** Returns the key in {@code row} of {@code columns}. Overwrites {@code buffer}. */
  public static byte[] encodeKey(List<Column> columns, int row, WireWriter buffer) {
    buffer.reset();
    buffer.reserve(HASH_BYTES);
    writeValues(columns, row, buffer);
    byte[] key = buffer.toByteArray();
    CRC32C checksum = new CRC32C();
    checksum.update(key, HASH_BYTES, key.length - HASH_BYTES);
    ByteBuffer.wrap(key).putInt((int) (Hashes.combine(0, checksum.getValue()) >>> Integer.SIZE));
    return key;
  }

  public static boolean hasHash(byte[] key) {
    return key.length >= HASH_BYTES;
  }

  /** Returns the hash that selects the shard of {@code key}. */
  public static long getHash(byte[] key) {
    return (long) ByteBuffer.wrap(key).getInt() << Integer.SIZE;
  }

  /** Returns {@code keys} as rows of {@code schema}, or throws {@link WireFormatException}. */
  public static Batch decodeKeys(Schema schema, List<byte[]> keys) {
    BatchBuilder builder = new BatchBuilder(schema);
    for (byte[] key : keys) {
      WireReader reader = new WireReader(key);
      reader.skip(HASH_BYTES);
      readValues(reader, schema.size(), builder);
    }
    return builder.build();
  }

  /**
   * Returns {@code row} of {@code batch} as a record of {@code version}. Overwrites {@code buffer}.
   */
  public static byte[] encodeRecord(int version, Batch batch, int row, WireWriter buffer) {
    buffer.reset();
    buffer.writeUnsigned(version);
    writeValues(batch.columns(), row, buffer);
    return buffer.toByteArray();
  }

  /** Returns the pipeline version whose sink has the schema of {@code record}. */
  public static int getVersion(byte[] record) {
    return (int) new WireReader(record).readUnsigned();
  }

  /** Returns {@code record} as a batch of one row. */
  public static Batch decodeRecord(Schema schema, byte[] record) {
    WireReader reader = new WireReader(record);
    reader.readUnsigned();
    BatchBuilder builder = new BatchBuilder(schema);
    readValues(reader, schema.size(), builder);
    return builder.build();
  }

  /** Compares two records of {@code schema} field by field: nulls first, strings by code point. */
  public static int compareRecords(Schema schema, byte[] first, byte[] second) {
    WireReader left = new WireReader(first);
    WireReader right = new WireReader(second);
    left.readUnsigned();
    right.readUnsigned();
    int order = 0;
    for (int index = 0; order == 0 && index < schema.size(); index++) {
      int isPresent = left.readByte();
      order = Integer.compare(isPresent, right.readByte());
      if (order == 0 && isPresent != 0) {
        order = compareValues(schema.getField(index).type(), left, right);
      }
    }
    return order;
  }

  private static int compareValues(FieldType type, WireReader left, WireReader right) {
    if (type == FieldType.STRING) {
      return Arrays.compareUnsigned(left.readBytes(), right.readBytes());
    }
    long first = readNumber(type, left);
    long second = readNumber(type, right);
    return type == FieldType.FLOAT64
        ? Double.compare(Double.longBitsToDouble(first), Double.longBitsToDouble(second))
        : Long.compare(first, second);
  }

  private static void writeValues(List<Column> columns, int row, WireWriter writer) {
    for (Column column : columns) {
      writer.writeByte(column.isNull(row) ? 0 : 1);
      if (!column.isNull(row)) {
        writeValue(column, row, writer);
      }
    }
  }

  private static void writeValue(Column column, int row, WireWriter writer) {
    if (column.type() == FieldType.STRING) {
      writer.writeString(column.getString(row));
    } else if (column.type().isTimestamp()) {
      writer.writeSigned(column.getMillis(row));
      writer.writeUnsigned(getMicrosOfMilli(column, row));
    } else {
      writer.writeSigned(column.values()[row]);
    }
  }

  /** Returns what {@link Column#getMillis} has rounded off. */
  public static int getMicrosOfMilli(Column column, int row) {
    return column.type() == FieldType.TIMESTAMP_MICROS
        ? Math.floorMod(column.values()[row], Timestamps.MICROS_PER_MILLI)
        : 0;
  }

  private static void readValues(WireReader reader, int fieldCount, BatchBuilder builder) {
    for (int index = 0; index < fieldCount; index++) {
      ColumnBuilder column = builder.getColumn(index);
      if (reader.readByte() == 0) {
        column.addNull();
      } else if (column.getType() == FieldType.STRING) {
        column.addString(reader.readString());
      } else {
        column.addLong(readNumber(column.getType(), reader));
      }
    }
    builder.endRow();
  }

  private static long readNumber(FieldType type, WireReader reader) {
    long value = reader.readSigned();
    long micros = type.isTimestamp() ? reader.readUnsigned() : 0;
    return type == FieldType.TIMESTAMP_MICROS
        ? value * Timestamps.MICROS_PER_MILLI + micros
        : value;
  }
}
