package io.sealflow.protocol.batch;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.columnar.bytes.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decodes what {@link BatchEncoder} wrote into the arrays of an arena. Throws {@link
 * WireFormatException} for other bytes.
 */
public final class BatchDecoder {
  private static final int CACHE_LINE_BYTES = 64;

  /** Consumes the loads of {@link #prefetchBatches}, so that the compiler keeps them. */
  @SuppressWarnings("unused")
  private static int prefetchSink;

  private BatchDecoder() {}

  public static Batch decode(byte[] bytes, ArrayArena arena) {
    return concatenateBatches(List.of(bytes), null, arena);
  }

  /** Concatenates at least one batch; all have the same column types. */
  public static Batch decodeAll(List<byte[]> batches, ArrayArena arena) {
    return concatenateBatches(batches, null, arena);
  }

  /** Concatenates {@code columns} of at least one batch; all have the same column types. */
  public static Batch decodeAll(List<byte[]> batches, BitSet columns, ArrayArena arena) {
    prefetchBatches(batches);
    return concatenateBatches(batches, columns, arena);
  }

  /**
   * Stored batches are no longer in the processor cache. Parsing follows a chain of headers, one
   * cache miss after another, so independent loads first fetch all lines at once.
   */
  private static void prefetchBatches(List<byte[]> batches) {
    int sum = 0;
    for (byte[] bytes : batches) {
      for (int position = 0; position < bytes.length; position += CACHE_LINE_BYTES) {
        sum += bytes[position];
      }
    }
    prefetchSink = sum;
  }

  private static Batch concatenateBatches(
      List<byte[]> batches, @Nullable BitSet columns, ArrayArena arena) {
    int totalRowCount = 0;
    for (byte[] bytes : batches) {
      totalRowCount += EncodedBatch.readRowCount(bytes);
    }
    List<ColumnDecoder> decoders = new ArrayList<>();
    ColumnHeader header = new ColumnHeader();
    for (byte[] bytes : batches) {
      appendBatch(bytes, columns, header, decoders, totalRowCount, arena);
    }
    List<Column> decoded = new ArrayList<>(decoders.size());
    for (ColumnDecoder decoder : decoders) {
      decoded.add(decoder.build());
    }
    return new Batch(totalRowCount, decoded);
  }

  private static void appendBatch(
      byte[] bytes,
      @Nullable BitSet columns,
      ColumnHeader header,
      List<ColumnDecoder> decoders,
      int totalRowCount,
      ArrayArena arena) {
    WireReader reader = new WireReader(bytes);
    int rowCount = reader.readBounded(BatchCodec.MAX_ROW_COUNT);
    int columnCount = reader.readCount();
    int position = reader.getPosition();
    int decoderIndex = 0;
    for (int column = 0; column < columnCount; column++) {
      position = header.read(bytes, position, rowCount);
      if (columns == null || columns.get(column)) {
        if (decoderIndex == decoders.size()) {
          decoders.add(
              new ColumnDecoder(header.type, totalRowCount, rowCount == totalRowCount, arena));
        }
        decoders.get(decoderIndex++).append(bytes, header, rowCount);
      }
    }
    ColumnHeader.requireEnd(bytes, position);
  }
}
