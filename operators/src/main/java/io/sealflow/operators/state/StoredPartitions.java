package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.store.HashRange;
import io.sealflow.store.Keys;
import io.sealflow.store.RunDirectory;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import io.sealflow.store.StoreManifest;
import io.sealflow.store.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a table that is on disk, for which its slots are a write-back cache. A partition in a
 * slot overrides its stored version (journal/state-store.md).
 */
final class StoredPartitions {
  /** A split into two scans about one of this many keys; see {@link PartitionCounter}. */
  private static final int HASH_BUCKET_COUNT = 1024;

  private static final long HASHES_PER_BUCKET = HashRange.ALL.end() / HASH_BUCKET_COUNT;

  /** Bounds the heap of the counts by hash. Further windows are presumably small. */
  private static final int MAX_BUCKETED_WINDOW_COUNT = 32;

  final PartitionTable table;
  final List<NamedTable> sharers;
  final StateCache cache;
  final ShardKey shardKey;
  final KeyCodec keyCodec;
  SlotCodec slotCodec;
  final SortedStore entries;

  /** The mean heap of the recently evicted partitions. */
  long partitionBytes;

  /** How often the clock of {@link TableEvictor} has passed all slots. */
  double clockRoundCount;

  /** The rows whose key had to be searched on disk. */
  long missCount;

  /**
   * No stored key has a greater first word, so new ascending identifiers need no search on disk.
   */
  long maxFirstWord = Long.MIN_VALUE;

  /** The size of the entries that scans have deleted since the last purge of a sweep. */
  long deletedBytes;

  /** The heap of the table's {@link TimedKeyQueue}s. */
  long queueBytes;

  private CacheFlags flags;
  private final int[] hashColumns;
  private final WireWriter key = new WireWriter();
  private final Map<WindowTable, Map<SealKeyIndex.Owner, StoredSealIndex>> sealIndexes =
      new LinkedHashMap<>();
  private final List<byte[]> requestedKeys = new ArrayList<>();

  /** Is empty between the calls to {@link StateCache}. */
  private WriteBatch pendingWrites = new WriteBatch();

  @SuppressWarnings("NullAway.Init") // attachSlots initializes the rest.
  StoredPartitions(
      List<NamedTable> sharers, ShardKey shardKey, StateCache cache, RunDirectory files) {
    this.sharers = sharers;
    this.shardKey = shardKey;
    this.cache = cache;
    table = sharers.getFirst().table();

    List<String> fieldNames = table.getFields().stream().map(Field::name).toList();
    hashColumns = shardKey.fields().stream().mapToInt(fieldNames::indexOf).toArray();
    keyCodec =
        new KeyCodec(
            table.getFields().stream().map(Field::type).toList(), table.getWindowColumns());

    entries = cache.openStore(files, keyCodec.getHashOffset());
    attachSlots();
  }

  /** Makes the table's new slots the cache. */
  void attachSlots() {
    flags = table.getStore().flags;
    slotCodec = new SlotCodec(sharers);
    table.getStore().stored = this;
    table.getStore().maxArrayBytes = cache.getMaxArrayBytes();
    // The keys of the new slots may start with another field.
    maxFirstWord = entries.getRunCount() > 0 ? Long.MAX_VALUE : maxFirstWord;
  }

  /**
   * Counts {@code partitionCount} partitions that the window {@code windowValues} has only on disk.
   */
  void addPartitions(Batch windowValues, long partitionCount) {
    if (partitionCount > 0) {
      WindowTable window = table.getWindow(windowValues, 0, true);
      window.storedCount += partitionCount;
      window.storedCountsByHash = new int[0];
      table.countUncached(window, partitionCount);
    }
  }

  /** Returns all of the table's heap, also the part that holds no partition. */
  long estimateHeapBytes() {
    return table.estimateCacheBytes() + table.getStore().estimateOverheadBytes() + queueBytes;
  }

  /** Returns the most heap that the load of one partition can take. */
  long getMaxLoadedBytes() {
    return table.getStore().getSlotBytes()
        + (table.hasUncachedPartitions()
            ? (long) ObjectSizes.HEAP_BYTES_PER_ENCODED_BYTE * entries.getMaxValueBytes()
            : 0);
  }

  static int getBucket(long hash) {
    return (int) (hash / HASHES_PER_BUCKET);
  }

  static HashRange getBucketRange(int bucket) {
    return new HashRange(bucket * HASHES_PER_BUCKET, (bucket + 1) * HASHES_PER_BUCKET);
  }

  /** Adds to the stored partitions of {@code window} whose shard hash starts with {@code hash}. */
  void countStored(WindowTable window, long hash, int deltaCount) {
    if (window.storedCount == 0
        && window.storedCountsByHash.length == 0
        && !table.isCoalescing()
        && table.getWindowCount() <= MAX_BUCKETED_WINDOW_COUNT) {
      window.storedCountsByHash = new int[HASH_BUCKET_COUNT];
    }
    window.storedCount += deltaCount;
    if (window.storedCountsByHash.length > 0) {
      window.storedCountsByHash[getBucket(hash)] += deltaCount;
    }
  }

  /** Makes all slots of {@code windows} clean. */
  void writeWindows(List<WindowTable> windows) {
    windows.forEach(window -> writeSlots(window, window.getLiveSlots(0)));
    flushWrites();
  }

  /**
   * Reads the stored versions of {@code keys} together.
   *
   * @param insertRow returns the slot for a row of {@code keys}, which it creates if necessary
   */
  void loadPartitions(Batch keys, IntUnaryOperator insertRow) {
    missCount += keys.rowCount();
    Map<String, String> sharedStrings = new HashMap<>();
    entries.readValues(
        encodeKeys(keys),
        (value, row) -> {
          int slot = insertRow.applyAsInt(row);
          if (!flags.hasFlag(slot, CacheFlags.STORED)) {
            slotCodec.decodeSlot(value, slot, sharedStrings);
            flags.addFlags(slot, CacheFlags.STORED | CacheFlags.CLEAN);
            table.countUncached(table.getStore().getOwner(slot), -1);
          }
        });
  }

  void requestKeys(Batch keys) {
    requestedKeys.addAll(encodeKeys(keys));
  }

  void startPrefetch() {
    if (!requestedKeys.isEmpty()) {
      entries.prefetchKeys(requestedKeys);
      requestedKeys.clear();
    }
  }

  /** Deletes the stored version of {@code slot}, which must still have its key. */
  void deletePartition(WindowTable window, int slot) {
    deleteEntry(window, encodeKeys(table.readKeys(window, new int[] {slot})).getFirst());
  }

  void deleteEntry(WindowTable window, byte[] storedKey) {
    entries.deleteKey(storedKey);
    countStored(window, keyCodec.readHash(storedKey), -1);
  }

  /** Deletes all entries between two windows, of which null stands for an end of the table. */
  void deleteBetween(@Nullable WindowTable previous, @Nullable WindowTable next) {
    entries.deleteRange(
        previous == null ? new byte[0] : Objects.requireNonNull(getEndKey(previous)),
        next == null ? null : getFirstKey(next));
  }

  byte[] getFirstKey(WindowTable window) {
    return keyCodec.encodeWindow(window.getRange().first());
  }

  byte @Nullable [] getEndKey(WindowTable window) {
    return Keys.getPrefixEnd(keyCodec.encodeWindow(window.getRange().last()));
  }

  StoreCursor scanWindow(WindowTable window) {
    return entries.scanRange(getFirstKey(window), getEndKey(window));
  }

  /**
   * Makes {@code slots} clean. {@link #flushWrites} must follow before any other use of the table.
   */
  void writeSlots(WindowTable window, int[] slots) {
    int[] dirtySlots =
        Arrays.stream(slots).filter(slot -> !flags.hasFlag(slot, CacheFlags.CLEAN)).toArray();
    table.getStore().copyToSnapshot(dirtySlots, dirtySlots.length);
    WireWriter value = new WireWriter();
    long batchBytes = cache.getBatchBytes();
    for (int from = 0; from < dirtySlots.length; from += Slots.CHUNK_ROW_COUNT) {
      int[] chunk =
          Arrays.copyOfRange(
              dirtySlots, from, Math.min(dirtySlots.length, from + Slots.CHUNK_ROW_COUNT));
      Batch keys = table.readKeys(window, chunk);
      long[] hashes = shardKey.hasher().apply(keys.project(hashColumns));
      indexNewKeys(window, chunk, keys);
      long[] firstWords = table.encodeKeys(keys).words()[0];
      for (int row = 0; row < chunk.length; row++) {
        maxFirstWord = Math.max(maxFirstWord, firstWords[row]);
        keyCodec.encodeKey(keys, row, hashes[row], key);
        slotCodec.encodeSlot(chunk[row], value);
        pendingWrites.putValue(key, value);
        if (!flags.hasFlag(chunk[row], CacheFlags.STORED)) {
          countStored(window, hashes[row] >>> Integer.SIZE, 1);
        }
        flags.addFlags(chunk[row], CacheFlags.STORED | CacheFlags.CLEAN);
        if (pendingWrites.getByteCount() > batchBytes) {
          flushWrites();
        }
      }
    }
  }

  private void indexNewKeys(WindowTable window, int[] slots, Batch keys) {
    for (StoredSealIndex index : sealIndexes.getOrDefault(window, Map.of()).values()) {
      int[] rows =
          IntStream.range(0, slots.length)
              .filter(row -> !flags.hasFlag(slots[row], CacheFlags.STORED))
              .toArray();
      if (index.isBuilt() && rows.length > 0) {
        Batch newKeys = keys.gather(rows, 0, rows.length);
        index.addKeys(newKeys, encodeKeys(newKeys));
      }
    }
  }

  StoredSealIndex getSealIndex(WindowTable window, SealKeyIndex.Owner owner, int[] gateColumns) {
    return sealIndexes
        .computeIfAbsent(window, _ -> new LinkedHashMap<>())
        .computeIfAbsent(owner, _ -> new StoredSealIndex(this, owner, gateColumns));
  }

  void deleteSealIndexes(WindowTable window) {
    sealIndexes.getOrDefault(window, Map.of()).values().forEach(StoredSealIndex::deleteEntries);
    sealIndexes.remove(window);
  }

  void flushWrites() {
    sealIndexes.values().forEach(indexes -> indexes.values().forEach(StoredSealIndex::flushWrites));
    if (pendingWrites.getEntryCount() > 0) {
      entries.writeBatch(pendingWrites);
      pendingWrites = new WriteBatch();
    }
  }

  List<String> getWindowFields() {
    return table.getWindowFields().stream().map(Field::name).toList();
  }

  /** Returns null if no partition is on disk. */
  @Nullable TableFiles describeFiles() {
    List<TableFiles.WindowSize> windows =
        table.getWindows().stream()
            .filter(window -> window.storedCount > 0)
            .map(
                window ->
                    new TableFiles.WindowSize(
                        getFirstKey(window), window.storedCount, window.storedCountsByHash.clone()))
            .toList();
    // The checkpoint lists all files, also those that have only tombstones.
    StoreManifest manifest = entries.createManifest();
    return windows.isEmpty()
        ? null
        : new TableFiles(
            manifest,
            getWindowFields(),
            shardKey.fields(),
            shardKey.hashes(),
            slotCodec.getWordCount(),
            table.isCoalescing() ? List.of() : windows,
            partitionBytes,
            table.isCoalescing() ? Long.MAX_VALUE : maxFirstWord);
  }

  private List<byte[]> encodeKeys(Batch keys) {
    long[] hashes = shardKey.hasher().apply(keys.project(hashColumns));
    List<byte[]> encoded = new ArrayList<>(keys.rowCount());
    for (int row = 0; row < keys.rowCount(); row++) {
      keyCodec.encodeKey(keys, row, hashes[row], key);
      encoded.add(key.toByteArray());
    }
    return encoded;
  }
}
