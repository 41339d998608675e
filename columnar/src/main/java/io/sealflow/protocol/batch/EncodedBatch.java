package io.sealflow.protocol.batch;

import io.sealflow.api.FieldType;
import io.sealflow.protocol.bytes.WireFormatException;
import io.sealflow.protocol.bytes.WireReader;

/**
 * The parsed headers of a batch that {@link BatchCodec} encoded. Parsing does not touch the values.
 * Bytes that parse always decode, so a replica that parses a batch cannot store one that makes its
 * readers fail.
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
    return headers[column].getBounds().min();
  }

  /** Returns a bound that no value is above. Not for float64 or string. */
  public long getUpperBound(int column) {
    return headers[column].getBounds().max();
  }

  public Column decodeColumn(int column) {
    ColumnDecoder decoder = new ColumnDecoder(getType(column), rowCount, true, ArrayArena.HEAP);
    decoder.append(bytes, headers[column], rowCount);
    return decoder.build();
  }
}
