package io.sealflow.protocol.batch;

/**
 * Encodes and decodes single batches. The bytes depend only on the column types and the rows'
 * values, so replicas that compute equal rows write equal bytes.
 *
 * <pre>
 * batch:  rowCount columnCount column... padding(8)
 * column: (type * 2 + hasNulls) [nullBitmap] [dictionarySize string...] base width packedValues
 * </pre>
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
