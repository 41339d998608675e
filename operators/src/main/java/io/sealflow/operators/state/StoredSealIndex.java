package io.sealflow.operators.state;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.store.Keys;
import io.sealflow.store.SortedStore;
import io.sealflow.store.StoreCursor;
import io.sealflow.store.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Does for the stored partitions of one window what {@link SealKeyIndex} does for its slots. Runs
 * are in the order of a hash, so a seal of a key range would otherwise scan them all. The index is
 * a temporary store, which a restart builds again. It may list removed partitions. On a short disk
 * there is none, and steps scan.
 *
 * <pre>
 * key:   UNORDERED storedKey | ORDERED sealKey storedKey
 * value: the length of storedKey
 * </pre>
 */
final class StoredSealIndex {
  /** Each step tests these keys, because they have a null or were closed when they were added. */
  private static final byte UNORDERED = 0;

  private static final byte ORDERED = 1;

  /** An index costs about this many scans. */
  private static final int INITIAL_SCAN_COUNT = 3;

  @SuppressWarnings("ArrayRecordComponent")
  private record Range(byte[] fromKey, byte[] toKey) {}

  private final StoredPartitions stored;
  private final PartitionSelector selector;
  private final int[] sealColumns;
  private final int[] gateColumns;
  private final WireWriter key = new WireWriter();
  private final WireWriter value = new WireWriter();
  private WriteBatch pendingWrites = new WriteBatch();
  private int stepCount;

  /** Null during the first steps, and during those after an abandoned build. */
  private @Nullable SortedStore entries;

  StoredSealIndex(StoredPartitions stored, SealKeyIndex.Owner owner, int[] gateColumns) {
    this.stored = stored;
    this.gateColumns = gateColumns;
    selector = owner.selector();
    sealColumns = owner.keyColumns().stream().mapToInt(Integer::intValue).toArray();
  }

  boolean isBuilt() {
    return entries != null;
  }

  /** Counts a step, and returns the slices that build the index once that pays. */
  BooleanSupplier beginStep(WindowTable window) {
    if (isBuilt() || ++stepCount <= INITIAL_SCAN_COUNT) {
      return () -> true;
    }
    entries = stored.cache.openTemporaryStore(0);
    StoreCursor cursor = stored.scanWindow(window);
    WriteBatch[] batch = {new WriteBatch()};
    long[] byteCount = {0};
    return () -> {
      EntryChunk chunk = EntryChunk.readChunk(cursor, stored.cache.getBatchBytes());
      addEntries(stored.keyCodec.decodeKeys(chunk.keys()), chunk.keys(), batch[0]);
      if (chunk.isLast() || batch[0].getByteCount() > stored.cache.getBatchBytes()) {
        byteCount[0] += batch[0].getByteCount();
        // The index leaves as much space as it takes, for evictions and for its own merges.
        if (!stored.cache.hasDiskSpace(byteCount[0] + batch[0].getByteCount())) {
          abandonBuild();
          return true;
        }
        getEntries().writeBatch(batch[0]);
        batch[0] = new WriteBatch();
      }
      return chunk.isLast();
    };
  }

  private void abandonBuild() {
    deleteEntries();
    entries = null;
    pendingWrites = new WriteBatch();
    stepCount = 0;
  }

  /** Adds partitions that have not been on disk. {@link #flushWrites} must follow. */
  void addKeys(Batch keys, List<byte[]> storedKeys) {
    addEntries(keys, storedKeys, pendingWrites);
    if (pendingWrites.getByteCount() > stored.cache.getBatchBytes()) {
      flushWrites();
    }
  }

  void flushWrites() {
    if (pendingWrites.getEntryCount() > 0) {
      getEntries().writeBatch(pendingWrites);
      pendingWrites = new WriteBatch();
    }
  }

  private void addEntries(Batch keys, List<byte[]> storedKeys, WriteBatch batch) {
    boolean[] isMatch = matchKeys(keys);
    List<Column> sealValues = keys.project(sealColumns).columns();
    for (int row = 0; row < keys.rowCount(); row++) {
      SealKey sealKey = SealKey.ofNullableRow(sealValues, row);
      value.reset();
      value.writeUnsigned(storedKeys.get(row).length);
      if (sealKey != null && !isMatch[row]) {
        batch.putValue(encodeKey(encodeBound(sealKey), storedKeys.get(row)), value);
        continue;
      }
      batch.putValue(encodeKey(new byte[] {UNORDERED}, storedKeys.get(row)), value);
      if (sealKey != null) {
        // An earlier partition with this key must not make a step visit it twice.
        batch.deleteKey(encodeKey(encodeBound(sealKey), storedKeys.get(row)));
      }
    }
  }

  /**
   * Returns the chunks of the stored partitions that match, given that {@code advancedKeys} seals
   * all that the step has closed.
   *
   * @param isLastVisit whether no later close needs them
   */
  Supplier<EntryChunk> readMatches(SealMap advancedKeys, boolean isLastVisit) {
    Queue<Range> ranges = findRanges(advancedKeys);
    return new Supplier<>() {
      private StoreCursor cursor = scanRange(ranges.element());

      @Override
      public EntryChunk get() {
        List<byte[]> indexKeys = new ArrayList<>();
        List<byte[]> storedKeys = new ArrayList<>();
        long maxCount = stored.cache.getBatchBytes() / stored.getMaxLoadedBytes();
        for (int count = Math.clamp(maxCount, 1, Slots.CHUNK_ROW_COUNT);
            count > 0 && !ranges.isEmpty();
            count--) {
          if (cursor.moveNext()) {
            byte[] indexKey = cursor.getKey();
            int start = indexKey.length - (int) new WireReader(cursor.getValue()).readUnsigned();
            indexKeys.add(indexKey);
            storedKeys.add(Arrays.copyOfRange(indexKey, start, indexKey.length));
          } else {
            ranges.remove();
            cursor = ranges.isEmpty() ? cursor : scanRange(ranges.element());
          }
        }
        return readPartitions(selectMatches(indexKeys, storedKeys, isLastVisit), ranges.isEmpty());
      }
    };
  }

  private StoreCursor scanRange(Range range) {
    return getEntries().scanRange(range.fromKey, range.toKey);
  }

  private List<byte[]> selectMatches(
      List<byte[]> indexKeys, List<byte[]> storedKeys, boolean isLastVisit) {
    boolean[] isMatch = matchKeys(stored.keyCodec.decodeKeys(storedKeys));
    List<byte[]> matches = new ArrayList<>();
    for (int row = 0; row < isMatch.length; row++) {
      if (isMatch[row]) {
        matches.add(storedKeys.get(row));
      }
      if (isMatch[row] && isLastVisit) {
        getEntries().deleteKey(indexKeys.get(row));
      }
    }
    return matches;
  }

  private EntryChunk readPartitions(List<byte[]> storedKeys, boolean isLast) {
    EntryChunk chunk = new EntryChunk(new ArrayList<>(), new ArrayList<>(), isLast);
    stored.entries.readValues(
        storedKeys,
        (storedValue, index) -> {
          chunk.keys().add(storedKeys.get(index));
          chunk.values().add(storedValue);
        });
    return chunk;
  }

  private boolean[] matchKeys(Batch keys) {
    boolean[] isMatch = new boolean[keys.rowCount()];
    if (isMatch.length > 0) {
      selector.matchPartitions(keys.project(gateColumns), isMatch);
    }
    return isMatch;
  }

  /** Returns disjoint ranges that include the entries of {@code advancedKeys}. */
  private static Queue<Range> findRanges(SealMap advancedKeys) {
    ArrayDeque<Range> ranges = new ArrayDeque<>();
    ranges.add(new Range(new byte[] {UNORDERED}, new byte[] {ORDERED}));
    advancedKeys.visitSealedIntervals(
        (first, end) -> {
          byte[] previousEnd = ranges.getLast().toKey;
          byte[] fromKey = encodeBound(first);
          byte[] toKey = end == null ? new byte[] {ORDERED + 1} : encodeEnd(end);
          if (Arrays.compareUnsigned(toKey, previousEnd) > 0) {
            ranges.add(
                new Range(
                    Arrays.compareUnsigned(fromKey, previousEnd) < 0 ? previousEnd : fromKey,
                    toKey));
          }
        });
    return ranges;
  }

  /** The successor of a key is that key and a zero, which would precede the key's entries. */
  private static byte[] encodeEnd(SealKey end) {
    byte[] bound = encodeBound(end);
    return end.tail().length > 0 && bound[bound.length - 1] == 0
        ? Objects.requireNonNull(Keys.getPrefixEnd(Arrays.copyOf(bound, bound.length - 1)))
        : bound;
  }

  private static byte[] encodeBound(SealKey sealKey) {
    return ByteBuffer.allocate(1 + Long.BYTES + sealKey.tail().length)
        .put(ORDERED)
        .putLong(sealKey.head() ^ Long.MIN_VALUE)
        .put(sealKey.tail())
        .array();
  }

  private WireWriter encodeKey(byte[] prefix, byte[] storedKey) {
    key.reset();
    key.writeRaw(prefix, 0, prefix.length);
    key.writeRaw(storedKey, 0, storedKey.length);
    return key;
  }

  private SortedStore getEntries() {
    return Objects.requireNonNull(entries);
  }

  void deleteEntries() {
    if (entries != null) {
      stored.cache.closeStore(entries);
    }
  }
}
