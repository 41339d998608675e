package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;

/**
 * The parsed headers of a batch that {@link BatchCodec} encoded. Parsing does not touch the values.
 * Bytes that parse always decode, so a replica that parses a batch cannot store one that makes its
 * readers fail. Bounds and maximums of timestamps are in milliseconds, as seals are.
 */
public final class EncodedBatch {
  private final byte[] bytes;
  private final int rowCount;
  private final ColumnHeader[] headers;

  private EncodedBatch(byte[] bytes, int rowCount, ColumnHeader[] headers) {
    this.bytes = bytes;
    this.rowCount = rowCount;
    this.headers = headers;
  }

  /** Parses {@code bytes}; throws {@link WireFormatException} if they are not a batch. */
  public static EncodedBatch parse(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    int rowCount = reader.readBounded(BatchCodec.MAX_ROW_COUNT);
    ColumnHeader[] headers = new ColumnHeader[reader.readCount()];
    int position = reader.getPosition();
    for (int column = 0; column < headers.length; column++) {
      headers[column] = new ColumnHeader();
      position = headers[column].read(bytes, position, rowCount);
    }
    ColumnHeader.requireEnd(bytes, position);
    return new EncodedBatch(bytes, rowCount, headers);
  }

  /** Returns the row count of a batch without parsing its columns. */
  public static int readRowCount(byte[] bytes) {
    return new WireReader(bytes).readBounded(BatchCodec.MAX_ROW_COUNT);
  }

  /** Returns the column count of a batch without parsing its columns. */
  public static int readColumnCount(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    var unused = reader.readBounded(BatchCodec.MAX_ROW_COUNT);
    return reader.readCount();
  }

  /**
   * Returns the encoding of {@code columns} of a batch, without decoding them. An index beyond the
   * batch's columns gives a column of nulls, with the type of that field of {@code resultSchema}.
   */
  public static byte[] selectColumns(byte[] bytes, int[] columns, Schema resultSchema) {
    WireReader reader = new WireReader(bytes);
    int rowCount = reader.readBounded(BatchCodec.MAX_ROW_COUNT);
    int[] positions = new int[reader.readCount() + 1];
    positions[0] = reader.getPosition();
    ColumnHeader header = new ColumnHeader();
    for (int column = 1; column < positions.length; column++) {
      positions[column] = header.read(bytes, positions[column - 1], rowCount);
    }
    WireWriter writer = new WireWriter(bytes.length + rowCount / Byte.SIZE);
    writer.writeUnsigned(rowCount);
    writer.writeUnsigned(columns.length);
    for (int index = 0; index < columns.length; index++) {
      int column = columns[index];
      if (column + 1 < positions.length) {
        writer.writeRaw(bytes, positions[column], positions[column + 1] - positions[column]);
      } else {
        writeNullColumn(resultSchema.getField(index).type(), rowCount, writer);
      }
    }
    writer.writeRaw(bytes, bytes.length - BitPacking.PADDING_BYTES, BitPacking.PADDING_BYTES);
    return writer.toByteArray();
  }

  private static void writeNullColumn(FieldType type, int rowCount, WireWriter writer) {
    byte[] encoded = BatchCodec.encode(Batch.of(rowCount, Column.ofNulls(type, rowCount)));
    WireReader reader = new WireReader(encoded);
    var unusedRowCount = reader.readUnsigned();
    var unusedColumnCount = reader.readUnsigned();
    writer.writeRaw(
        encoded, reader.getPosition(), reader.getRemaining() - BitPacking.PADDING_BYTES);
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return headers.length;
  }

  public FieldType getType(int column) {
    return headers[column].type;
  }

  public boolean hasNulls(int column) {
    return headers[column].hasNulls();
  }

  /** Returns a bound that no value is below; usually the minimum. Not for float64 or string. */
  public long getLowerBound(int column) {
    return headers[column].roundToMillis(headers[column].getBounds().min());
  }

  /** Returns a bound that no value is above. Not for float64 or string. */
  public long getUpperBound(int column) {
    return headers[column].roundToMillis(headers[column].getBounds().max());
  }

  /** Returns the greatest value of a column with rows and no nulls. Not for float64 or string. */
  public long findMaximum(int column) {
    ColumnHeader header = headers[column];
    if (header.encoding == ColumnEncoding.PLAIN
        && header.width > 0
        && !header.getBounds().equals(ValueRange.ALL)
        && StripedPacking.getLaneCount(rowCount, header.width) == 0) {
      // For a short column, allocating its array costs more than unpacking it.
      return header.roundToMillis(
          header.base
              + SequentialPacking.findMaxDifference(
                  bytes, header.valuesPosition, header.width, rowCount));
    }
    return Timestamps.toMillis(
        header.type, ValueRange.of(decodeColumn(column).values(), rowCount).max());
  }

  public Column decodeColumn(int column) {
    ColumnDecoder decoder = new ColumnDecoder(getType(column), rowCount, true, ArrayArena.HEAP);
    decoder.append(bytes, headers[column], rowCount);
    return decoder.build();
  }
}
