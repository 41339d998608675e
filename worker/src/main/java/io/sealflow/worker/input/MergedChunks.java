package io.sealflow.worker.input;

import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.feed.FeedChunk;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive chunks of an unordered feed that the engine gets as one batch. A span yields a chunk
 * for every feed, however selective, and a call of the engine costs as much as hundreds of rows.
 */
final class MergedChunks {
  /** No chunk is added to this many rows, or to this size as credit counts it. */
  private static final int FULL_ROW_COUNT = 1 << 11;

  private static final int FULL_BYTES = 128 << 10;

  private static final ThreadLocal<ArrayArena> DECODING_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  private final List<FeedChunk> chunks = new ArrayList<>();
  private final List<byte[]> batches = new ArrayList<>();
  private long rowCount;
  private long sizeBytes;

  MergedChunks(FeedChunk first) {
    add(first);
  }

  boolean hasSpace() {
    return rowCount < FULL_ROW_COUNT && sizeBytes < FULL_BYTES;
  }

  /**
   * Returns false if {@code chunk} is full by itself, or has another layout. Records and partial
   * results differ in their column count.
   */
  boolean tryAdd(FeedChunk chunk) {
    byte[] batch = chunk.batch();
    if (batch.length > 0
        && !batches.isEmpty()
        && (EncodedBatch.readRowCount(batch) >= FULL_ROW_COUNT
            || EncodedBatch.readColumnCount(batch)
                != EncodedBatch.readColumnCount(batches.getFirst()))) {
      return false;
    }
    add(chunk);
    return true;
  }

  List<FeedChunk> getChunks() {
    return chunks;
  }

  /** Returns null if there is no row. The rows are valid until this thread's next call. */
  @Nullable Batch decodeRows() {
    ArrayArena arena = DECODING_ARENA.get();
    arena.reset();
    return decodeRows(arena);
  }

  @Nullable Batch decodeRows(ArrayArena arena) {
    return batches.isEmpty() ? null : BatchDecoder.decodeAll(batches, arena);
  }

  private void add(FeedChunk chunk) {
    chunks.add(chunk);
    sizeBytes += chunk.getSizeBytes();
    if (chunk.batch().length > 0) {
      batches.add(chunk.batch());
      rowCount += EncodedBatch.readRowCount(chunk.batch());
    }
  }
}
