package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import io.sealflow.store.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys of a table by a time, and then in canonical order. The newest entries are in a heap, and the
 * others in a temporary store, if the table belongs to a {@link StateCache}. Equal entries may be
 * merged. The queue is in no snapshot.
 */
public final class TimedKeyQueue {
  /** The heap of an entry apart from its bytes. */
  private static final int ENTRY_OVERHEAD_BYTES = 44;

  /** {@code key} has one row. */
  public record Entry(long timeMillis, Batch key) {}

  /** The keys of consecutive entries, and the time of the last. */
  public record Entries(long lastTimeMillis, Batch keys) {}

  private final PartitionTable table;
  private final KeyCodec keyCodec;
  private final WireWriter writer = new WireWriter();
  private EntryHeap heap = new EntryHeap();
  private long heapBytes;
  private long entryCount;

  /** Null while all entries are in the heap. */
  private @Nullable Overflow overflow;

  /** {@code cursor} is at the first entry of {@code store} that has not been polled. */
  private record Overflow(SortedStore store, StoreCursor cursor) {}

  public TimedKeyQueue(PartitionTable table) {
    this.table = table;
    keyCodec = new KeyCodec(table.getFields().stream().map(Field::type).toList(), new int[0]);
  }

  /** Returns at least the number of entries; merged ones may count repeatedly. */
  public long getEntryCount() {
    return entryCount;
  }

  public void addEntry(long timeMillis, Batch keys, int row) {
    keyCodec.encodeKey(keys, row, 0, writer);
    byte[] entry =
        ByteBuffer.allocate(Long.BYTES + writer.size())
            .putLong(timeMillis ^ Long.MIN_VALUE)
            .put(writer.getBuffer(), 0, writer.size())
            .array();
    heap.addEntry(entry);
    setHeapBytes(heapBytes + ENTRY_OVERHEAD_BYTES + entry.length);
    entryCount++;
    StoredPartitions stored = table.getStore().stored;
    if (stored != null
        && heapBytes > stored.cache.getQueueBytes()
        && stored.cache.hasDiskSpace(heapBytes)) {
      flushHeap(stored.cache);
    }
  }

  /** Removes and returns the first entry if it is before {@code timeMillis}. */
  public @Nullable Entry pollEntry(long timeMillis) {
    byte[] entry = pollBytes(timeMillis);
    return entry == null
        ? null
        : new Entry(readTime(entry), keyCodec.decodeKeys(List.of(readKey(entry))));
  }

  /** Removes and returns the first entries before {@code timeMillis}, up to {@code maxCount}. */
  public Entries pollEntries(long timeMillis, int maxCount) {
    List<byte[]> keys = new ArrayList<>();
    long lastTimeMillis = Long.MIN_VALUE;
    for (byte[] entry; keys.size() < maxCount && (entry = pollBytes(timeMillis)) != null; ) {
      keys.add(readKey(entry));
      lastTimeMillis = readTime(entry);
    }
    return new Entries(lastTimeMillis, keyCodec.decodeKeys(keys));
  }

  private byte @Nullable [] pollBytes(long timeMillis) {
    byte[] inHeap = heap.peekEntry();
    Overflow source =
        overflow != null
                && (inHeap == null || Arrays.compareUnsigned(overflow.cursor.getKey(), inHeap) < 0)
            ? overflow
            : null;
    byte[] first = source == null ? inHeap : source.cursor.getKey();
    if (first == null || readTime(first) >= timeMillis) {
      return null;
    }
    if (source == null) {
      setHeapBytes(heapBytes - ENTRY_OVERHEAD_BYTES - heap.removeEntry().length);
    } else if (!source.cursor.moveNext()) {
      closeOverflow();
    }
    entryCount--;
    return first;
  }

  public void clear() {
    heap = new EntryHeap();
    setHeapBytes(0);
    entryCount = 0;
    closeOverflow();
  }

  private void setHeapBytes(long byteCount) {
    StoredPartitions stored = table.getStore().stored;
    if (stored != null) {
      stored.queueBytes += byteCount - heapBytes;
    }
    heapBytes = byteCount;
  }

  private static byte[] readKey(byte[] entry) {
    return Arrays.copyOfRange(entry, Long.BYTES, entry.length);
  }

  private static long readTime(byte[] entry) {
    return ByteBuffer.wrap(entry).getLong() ^ Long.MIN_VALUE;
  }

  private void flushHeap(StateCache cache) {
    SortedStore store = overflow == null ? cache.openTemporaryStore(0) : overflow.store;
    if (overflow != null) {
      store.deleteRange(new byte[0], overflow.cursor.getKey());
    }
    WriteBatch batch = new WriteBatch();
    WireWriter emptyValue = new WireWriter();
    while (!heap.isEmpty()) {
      byte[] entry = heap.removeEntry();
      if (!Arrays.equals(entry, heap.peekEntry())) {
        writer.reset();
        writer.writeRaw(entry, 0, entry.length);
        batch.putValue(writer, emptyValue);
      }
    }
    setHeapBytes(0);
    store.writeBatch(batch);
    overflow = new Overflow(store, store.scanPrefix(new byte[0]));
    overflow.cursor.moveNext();
  }

  private void closeOverflow() {
    if (overflow != null) {
      table.getStoredPartitions().cache.closeStore(overflow.store);
      overflow = null;
    }
  }
}
