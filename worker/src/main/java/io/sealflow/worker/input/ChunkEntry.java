package io.sealflow.worker.input;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.feed.FeedChunk;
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
record ChunkEntry(FeedChunk.Range range, @Nullable Batch rows, long sizeBytes) {
  /** Splits {@code chunk} into entries that share no values, so each can be freed by itself. */
  static List<ChunkEntry> splitChunk(FeedChunk chunk) {
    Batch batch = chunk.batch().length == 0 ? Batch.of(0) : BatchCodec.decode(chunk.batch());
    int[] rowIndexes = IntStream.range(0, batch.rowCount()).toArray();
    List<ChunkEntry> entries = new ArrayList<>(chunk.ranges().size());
    int from = 0;
    for (FeedChunk.Range range : chunk.ranges()) {
      int to = from + range.rowCount();
      entries.add(
          to == from
              ? new ChunkEntry(range, null, 0)
              : ofRows(range, batch.gather(rowIndexes, from, to)));
      from = to;
    }
    return entries;
  }

  private static ChunkEntry ofRows(FeedChunk.Range range, Batch gathered) {
    Batch rows = BatchSizes.trimDictionaries(gathered);
    long overheadBytes = 64L * (rows.columns().size() + 1) + 8L * rows.rowCount();
    return new ChunkEntry(range, rows, overheadBytes + BatchSizes.getRetainedBytes(rows));
  }
}
