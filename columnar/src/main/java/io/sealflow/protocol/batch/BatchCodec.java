package io.sealflow.protocol.batch;

/**
 * Encodes and decodes single batches. The bytes depend only on the column types and the rows'
 * values, so replicas that compute equal rows write equal bytes.
 *
 * <pre>
 * batch:      rowCount columnCount column... padding(8)
 * column:     tag(1) [nullBitmap] (plain | delta | dictionary)
 * tag:        type + 8 * hasNulls + 16 * encoding + 64 * isScaled
 * plain:      block of the values
 * delta:      firstValue(number), block of the differences between neighbors
 * dictionary: size(number), (block of the entries | strings), block of the rows' indexes
 * strings:    size bytes: each string in UTF-8, followed by 0xff
 * block:      width(1), base(number), the differences from the base as by {@link BitPacking}
 * number:     byteCount(1), that many little-endian bytes of the zigzag encoding
 * </pre>
 *
 * <p>Microsecond timestamps that are all whole milliseconds are scaled: stored as milliseconds, so
 * that the finer precision costs them no byte.
 */
public final class BatchCodec {
  public static final int MAX_ROW_COUNT = 1 << 22;

  private BatchCodec() {}

  public static byte[] encode(Batch batch) {
    int capacity = 64 + batch.columns().size() * (32 + 2 * batch.rowCount());
    return new BatchEncoder(capacity).encode(batch);
  }

  public static Batch decode(byte[] bytes) {
    return BatchDecoder.decode(bytes, ArrayArena.HEAP);
  }
}
