package io.sealflow.operators.state;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import io.sealflow.store.WriteBatch;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sorts any number of distinct keys of a table into canonical order, in a temporary store. */
final class KeySorter {
  private final StoredPartitions stored;
  private final SortedStore sortedKeys;
  private final WireWriter key = new WireWriter();
  private final WireWriter value = new WireWriter();
  private WriteBatch batch = new WriteBatch();
  private @Nullable StoreCursor cursor;

  KeySorter(StoredPartitions stored) {
    this.stored = stored;
    sortedKeys = stored.cache.openTemporaryStore(0);
    stored.cache.collectingSorterCount++;
  }

  /** Adds the key at {@code row}, whose partition takes {@code partitionBytes} of heap. */
  void addKey(Batch keys, int row, long partitionBytes) {
    stored.keyCodec.encodeKey(keys, row, 0, key);
    value.reset();
    value.writeUnsigned(partitionBytes);
    batch.putValue(key, value);
    if (batch.getByteCount() > stored.cache.getBatchBytes()) {
      flushBatch();
    }
  }

  /**
   * Passes the next keys to {@code visitor}, as many as have partitions of bounded size. Returns
   * true after the last ones.
   */
  boolean visitNextKeys(Consumer<Batch> visitor) {
    if (cursor == null) {
      flushBatch();
      stored.cache.collectingSorterCount--;
      cursor = sortedKeys.scanPrefix(new byte[0]);
    }
    EntryChunk chunk =
        EntryChunk.readChunk(
            cursor, stored.cache.getBatchBytes(), bytes -> new WireReader(bytes).readUnsigned());
    if (!chunk.keys().isEmpty()) {
      visitor.accept(stored.keyCodec.decodeKeys(chunk.keys()));
    }
    if (chunk.isLast()) {
      stored.cache.closeStore(sortedKeys);
    }
    return chunk.isLast();
  }

  private void flushBatch() {
    sortedKeys.writeBatch(batch);
    batch = new WriteBatch();
  }
}
