package io.sealflow.operators.state;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.store.HashRange;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Visits the partitions of a window that are only on disk. Each chunk gets temporary slots, and
 * only what the visitor changes is written, so a scan displaces nothing from the cache.
 */
final class StoredScan {
  private final StoredPartitions stored;
  private final PartitionTable table;
  private final WindowTable window;
  private final Supplier<EntryChunk> chunks;
  private final BiConsumer<Slots, Supplier<Batch>> visitor;

  /** Starts a scan of {@code cursor}, which reads keys of {@code window}. */
  StoredScan(
      StoredPartitions stored,
      WindowTable window,
      StoreCursor cursor,
      BiConsumer<Slots, Supplier<Batch>> visitor) {
    this(stored, window, () -> EntryChunk.readChunk(cursor, stored.cache.getBatchBytes()), visitor);
  }

  StoredScan(
      StoredPartitions stored,
      WindowTable window,
      Supplier<EntryChunk> chunks,
      BiConsumer<Slots, Supplier<Batch>> visitor) {
    this.stored = stored;
    this.window = window;
    this.chunks = chunks;
    this.visitor = visitor;
    table = stored.table;
  }

  /**
   * Visits a range of the shard's hashes, given as fractions from 0 to 1. Coalesced windows are
   * visited as a whole, in the range that ends at 1.
   */
  static void visitRange(
      StoredPartitions stored,
      WindowTable window,
      double fromFraction,
      double toFraction,
      BiConsumer<Slots, Supplier<Batch>> visitor) {
    boolean isSingleWindow = window.getRange().isSingleWindow();
    if (!isSingleWindow && toFraction < 1) {
      return;
    }
    byte[] fromKey =
        isSingleWindow && fromFraction > 0
            ? getKeyAt(stored, window, fromFraction)
            : stored.getFirstKey(window);
    byte[] toKey = toFraction < 1 ? getKeyAt(stored, window, toFraction) : stored.getEndKey(window);
    StoredScan scan =
        new StoredScan(stored, window, stored.entries.scanRange(fromKey, toKey), visitor);
    for (boolean isComplete = false; !isComplete; ) {
      isComplete = scan.visitNextChunk();
    }
  }

  private static byte[] getKeyAt(StoredPartitions stored, WindowTable window, double fraction) {
    HashRange hashes = stored.shardKey.hashes();
    long hash =
        Math.min(
            hashes.end() - 1,
            hashes.start() + (long) (fraction * (double) (hashes.end() - hashes.start())));
    return new HashRange(hash, hashes.end()).getFirstKey(stored.getFirstKey(window));
  }

  /** Returns true after the last chunk. */
  boolean visitNextChunk() {
    EntryChunk chunk = chunks.get();
    Batch keys = stored.keyCodec.decodeKeys(chunk.keys());
    EncodedKeys encoded = table.encodeKeys(keys);
    long[] hashes = new long[keys.rowCount()];
    Arrays.setAll(hashes, encoded::computeHash);
    window.prefetchBuckets(hashes, hashes.length);
    int[] rows =
        IntStream.range(0, keys.rowCount())
            .filter(row -> window.findSlot(encoded, row, hashes[row], false) == SlotStore.NO_SLOT)
            .toArray();
    if (rows.length > 0) {
      WindowTable buffer = new WindowTable(window.windowValues, table.getStore());
      buffer.reservePartitions(rows.length);
      Map<String, String> sharedStrings = new HashMap<>();
      int[] slots = new int[rows.length];
      for (int index = 0; index < rows.length; index++) {
        slots[index] = buffer.findSlot(encoded, rows[index], true);
        stored.slotCodec.decodeSlot(chunk.values().get(rows[index]), slots[index], sharedStrings);
      }
      visitor.accept(new Slots(table.getStore(), slots), () -> keys.gather(rows, 0, rows.length));
      writeChanges(chunk, rows, slots);
      buffer.freePages();
    }
    return chunk.isLast();
  }

  private void writeChanges(EntryChunk chunk, int[] rows, int[] slots) {
    WireWriter value = new WireWriter();
    for (int index = 0; index < rows.length; index++) {
      byte[] key = chunk.keys().get(rows[index]);
      if (table.getStore().isLive(slots[index])) {
        stored.slotCodec.encodeSlot(slots[index], value);
        byte[] previous = chunk.values().get(rows[index]);
        if (!Arrays.equals(previous, 0, previous.length, value.getBuffer(), 0, value.size())) {
          stored.entries.putValue(key, value.toByteArray(), SortedStore.NO_EXPIRY);
        }
      } else {
        stored.deleteEntry(window, key);
        stored.deletedBytes += key.length + chunk.values().get(rows[index]).length;
        table.countUncached(window, -1);
      }
    }
  }
}
