package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The partitions of one window: a linear-probing hash table whose slots hold the key words, the
 * header and the state words next to each other, so that a row costs one cache miss. Removal leaves
 * a tombstone; slots move only when the table is rebuilt.
 */
final class WindowTable {
  private static final int MIN_CAPACITY = 4;
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;

  final Batch windowValues;
  final SlotFormat format;
  SlotArray array;
  int rebuildCount;

  /** The lane whose slots were last loaded into the cache. */
  int loadedLane = -1;

  /** Whether every partition has the flag FINISHED. */
  boolean isFinished;

  final SlotHashing hashing;
  private final SlotArray.Allocator allocator;
  private final int keyWordCount;
  private final boolean isSimpleKey;
  private int capacity;
  private int liveCount;

  /** Creates a table whose pages the caller must allocate before the first probe. */
  WindowTable(
      Batch windowValues,
      SlotFormat format,
      SlotArray.Allocator allocator,
      SlotHashing hashing,
      long capacity) {
    this.hashing = hashing;
    this.windowValues = windowValues;
    this.format = format;
    this.allocator = allocator;
    keyWordCount = format.keyWordCount();
    isSimpleKey = format.hasSimpleKey();
    array = createArray(capacity);
  }

  int getLiveCount() {
    return liveCount;
  }

  long getWordCount() {
    return (long) capacity * array.stride;
  }

  /**
   * Returns the slot of the key at {@code row}, or -1 if it is absent and not to be inserted.
   *
   * @param firstSlot the key's home slot, or a later one if those before it hold other keys
   */
  int findSlot(EncodedKeys keys, int row, int firstSlot, boolean isInserting) {
    long firstWord = keys.words()[0][row];
    for (int slot = firstSlot; ; slot = getNextSlot(slot)) {
      long[] page = array.getPage(slot);
      int offset = array.getOffset(slot);
      long header = page[offset + keyWordCount];
      if (header == 0) {
        return isInserting ? insertKey(slot, keys, row) : -1;
      }
      if (page[offset] == firstWord
          && (header & StateLayout.LIVE) != 0
          && (isSimpleKey || matchesKey(slot, keys, row))) {
        return slot;
      }
    }
  }

  void removeSlot(int slot) {
    long[] page = array.getPage(slot);
    int headerOffset = array.getOffset(slot) + keyWordCount;
    if ((page[headerOffset] & StateLayout.LIVE) != 0) {
      page[headerOffset] = StateLayout.TOMBSTONE;
      for (int index = 0; index < array.objectStride; index++) {
        array.setObject(slot, index, null);
      }
      liveCount--;
    }
  }

  /** Releases memory if most partitions have been removed. */
  void shrinkIfSparse() {
    if (liveCount < hashing.getUsedCount() / 4) {
      rebuild(hashing.chooseCapacity(liveCount));
    }
  }

  /** Returns all pages to the allocator. The table must not be used afterwards. */
  void freePages() {
    for (int page = 0; page < array.pages.length; page++) {
      array.freePage(page);
    }
  }

  /** Returns the live slots whose header has none of {@code excludedFlags}. */
  int[] getLiveSlots(long excludedFlags) {
    int[] slots = new int[liveCount + 1];
    int count = 0;
    for (int from = 0, to; from < capacity; from = to) {
      to = array.findRangeEnd(from, capacity);
      count = findLiveSlots(array, from, to, excludedFlags, slots, count);
    }
    return Arrays.copyOf(slots, count);
  }

  /** Returns the live slots from {@code from} to {@code to - 1}, which are in one page. */
  int[] getLiveSlots(int from, int to) {
    int[] slots = new int[to - from + 1];
    return Arrays.copyOf(slots, findLiveSlots(array, from, to, 0, slots, 0));
  }

  /**
   * Appends the live slots of a range in one page to the {@code oldCount} of {@code slots}, which
   * needs room for one more. Returns the new count.
   */
  private int findLiveSlots(
      SlotArray source, int from, int to, long excludedFlags, int[] slots, int oldCount) {
    long[] page = source.getPage(from);
    int stride = source.stride;
    int count = oldCount;
    for (int slot = from, offset = source.getOffset(from) + keyWordCount;
        slot < to;
        slot++, offset += stride) {
      slots[count] = slot;
      long excluded = page[offset] & excludedFlags;
      count +=
          (int) (page[offset] & StateLayout.LIVE & ~((excluded | -excluded) >>> (Long.SIZE - 1)));
    }
    return count;
  }

  /** Returns the key columns of {@code slots}, without the window's. */
  Batch readKeys(int[] slots) {
    List<Column> columns = new ArrayList<>();
    int word = 0;
    int object = format.firstKeyObject();
    for (Field field : format.keyFields()) {
      VectorBuilder column = new VectorBuilder(field.type(), slots.length);
      for (int row = 0; row < slots.length; row++) {
        long[] page = array.getPage(slots[row]);
        int offset = array.getOffset(slots[row]) + word;
        if (field.optional() && page[offset + 1] != 0) {
          column.setNull(row);
        } else if (field.type() == FieldType.STRING) {
          column.setObject(row, array.getObject(slots[row], object));
        } else {
          column.getValues()[row] = page[offset];
        }
      }
      columns.add(column.build().column());
      word += field.optional() ? 2 : 1;
      object += field.type() == FieldType.STRING ? 1 : 0;
    }
    return new Batch(slots.length, columns);
  }

  /**
   * Copies the words of a slot whose key is absent, and returns its new slot. The table must have
   * room for it.
   */
  int addSlotWords(long[] source, int sourceOffset) {
    long hash = 0;
    for (int word = 0; word < keyWordCount; word++) {
      hash = EncodedKeys.mixHash(hash, source[sourceOffset + word]);
    }
    for (int slot = hashing.getHomeSlot(hash); ; slot = getNextSlot(slot)) {
      long[] page = array.getOrAllocatePage(slot);
      int offset = array.getOffset(slot);
      if (page[offset + keyWordCount] == 0) {
        System.arraycopy(source, sourceOffset, page, offset, array.stride);
        liveCount++;
        hashing.countKey(hash);
        return slot;
      }
    }
  }

  private int getNextSlot(int slot) {
    return slot + 1 == capacity ? 0 : slot + 1;
  }

  private boolean matchesKey(int slot, EncodedKeys keys, int row) {
    long[] page = array.getPage(slot);
    int offset = array.getOffset(slot);
    for (int word = 1; word < keyWordCount; word++) {
      if (page[offset + word] != keys.words()[word][row]) {
        return false;
      }
    }
    int object = format.firstKeyObject();
    for (Column column : keys.strings()) {
      if (!EncodedKeys.getStringKey(column, row).equals(array.getObject(slot, object++))) {
        return false;
      }
    }
    return true;
  }

  private int insertKey(int slot, EncodedKeys keys, int row) {
    if (!hashing.tryAddKey(keys.hashes()[row], slot)) {
      rebuild(hashing.chooseCapacity(liveCount));
      return findSlot(keys, row, hashing.getHomeSlot(keys.hashes()[row]), true);
    }
    long[] page = array.getPage(slot);
    int offset = array.getOffset(slot);
    for (int word = 0; word < keyWordCount; word++) {
      page[offset + word] = keys.words()[word][row];
    }
    page[offset + keyWordCount] = StateLayout.LIVE;
    int object = format.firstKeyObject();
    for (Column column : keys.strings()) {
      array.setObject(slot, object++, EncodedKeys.getStringKey(column, row));
    }
    liveCount++;
    isFinished = false;
    return slot;
  }

  /**
   * Home slots ascend with the hash, so both arrays are accessed almost sequentially, and each old
   * page is free in time to become a new one.
   */
  private void rebuild(long requestedCapacity) {

    SlotArray old = array;
    int oldCapacity = capacity;
    array = createArray(requestedCapacity);
    rebuildCount++;
    int[] oldSlots = new int[Math.min(oldCapacity, old.slotMask + 1) + 1];
    for (int page = 0; page < old.pages.length; page++) {
      int from = page << old.pageShift;
      int to = old.findRangeEnd(from, oldCapacity);
      moveSlots(old, oldSlots, findLiveSlots(old, from, to, 0, oldSlots, 0));
      old.freePage(page);
    }
    array.allocateRemainingPages();
  }

  /** Makes the table empty, and returns its new slots. */
  private SlotArray createArray(long requestedCapacity) {
    if (requestedCapacity >= MAX_CAPACITY) {
      throw new IllegalStateException(
          liveCount + " partitions of one window exceed the state limit of a shard; add shards");
    }
    capacity = (int) Math.max(MIN_CAPACITY, requestedCapacity);
    liveCount = 0;
    hashing.reset(capacity);
    return new SlotArray(allocator, capacity);
  }

  /** Moves {@code count} slots of one page. */
  private void moveSlots(SlotArray old, int[] oldSlots, int count) {
    int objectCount = count > 0 && old.mayHaveObjects(oldSlots[0]) ? old.objectStride : 0;
    for (int index = 0; index < count; index++) {
      int oldSlot = oldSlots[index];
      int slot = addSlotWords(old.getPage(oldSlot), old.getOffset(oldSlot));
      for (int object = 0; object < objectCount; object++) {
        array.setObject(slot, object, old.getObject(oldSlot, object));
      }
    }
  }
}
