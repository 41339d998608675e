package io.sealflow.worker.input;

import io.sealflow.logclient.feed.ChunkBuffer;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.worker.shard.InputBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One entry of an ordered feed.
 *
 * @param rows null if the entry has no row for the shard
 * @param sizeBytes the memory of {@code rows}
 */
record ChunkEntry(FeedChunk.Range range, ChunkBuffer.@Nullable Entry<Batch> rows, long sizeBytes) {
  /** Splits {@code chunk} into entries that share no values, so each can be freed by itself. */
  static List<ChunkEntry> splitChunk(FeedChunk chunk, InputBuffer buffer) {
    Batch batch = chunk.batch().length == 0 ? Batch.of(0) : BatchCodec.decode(chunk.batch());
    int[] rowIndexes = IntStream.range(0, batch.rowCount()).toArray();
    List<ChunkEntry> entries = new ArrayList<>(chunk.ranges().size());
    int from = 0;
    for (FeedChunk.Range range : chunk.ranges()) {
      int to = from + range.rowCount();
      entries.add(
          to == from
              ? new ChunkEntry(range, null, 0)
              : ofRows(range, batch.gather(rowIndexes, from, to), buffer));
      from = to;
    }
    return entries;
  }

  /** Returns the size of {@code rows} on the heap. */
  static long estimateBytes(Batch rows) {
    long overheadBytes = 64L * (rows.columns().size() + 1) + 8L * rows.rowCount();
    return overheadBytes + BatchSizes.getRetainedBytes(rows);
  }

  void discardRows() {
    if (rows != null) {
      rows.discard();
    }
  }

  private static ChunkEntry ofRows(FeedChunk.Range range, Batch gathered, InputBuffer buffer) {
    Batch rows = BatchSizes.trimDictionaries(gathered);
    long sizeBytes = estimateBytes(rows);
    return new ChunkEntry(range, buffer.addRows(rows, sizeBytes), sizeBytes);
  }
}
