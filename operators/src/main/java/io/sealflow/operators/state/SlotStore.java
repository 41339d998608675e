package io.sealflow.operators.state;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.operators.expression.VectorBuilder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The slots of all windows of a table, in small pages. A slot's number stays the same while it is
 * live, and pages are filled densely. Pages are parts of large arrays, because every access also
 * reads its array's length (journal/operator-state.md).
 */
final class SlotStore {
  /** A slot that is always zero, and that stands for an absent key. */
  static final int NO_SLOT = 0;

  private static final int MAX_PAGE_WORD_COUNT = 1 << 13;
  private static final int MAX_PAGE_SLOT_COUNT = 1 << 9;
  private static final int INDEX_BYTES_PER_SLOT = 10;
  private static final long REFERENCE_BYTES = 4;
  static final int MAX_ARRAY_BYTES = 2 << 20;

  /** No estimate counts the end of a recycled array, which is too short for a page. */
  private static final int MIN_RECYCLED_PAGE_COUNT = 16;

  private static final long[] NO_PAGE = {};

  /** The words of a full page. */
  private record Extent(long[] array, int start) {}

  final SlotFormat format;
  final int stride;
  final int pageShift;
  final int slotMask;
  final KeyStrings keyStrings;
  final CacheFlags flags = new CacheFlags();
  final LargeObjects largeObjects = new LargeObjects(this);

  /** Null unless the table belongs to a {@link StateCache}. */
  @Nullable StoredPartitions stored;

  /** For each page, the array that holds it, and its first word there. */
  long[][] pages;

  int[] pageStarts = new int[1];

  /** The snapshot in progress, which must see each slot before it changes. */
  @Nullable TableSnapshot snapshot;

  /** The heap of the {@link DenseKeyCache}s of all windows. */
  long denseKeyBytes;

  /** The heap of the {@link KeyIndex}es of all windows. */
  long indexBytes;

  /** Whether {@link #estimateOverheadBytes} has to allow for {@link #evictedSlotCount}. */
  boolean evictsInPlace;

  /** The slots that {@link WindowTable#evictInPlace} has freed, and that have not been reused. */
  long evictedSlotCount;

  /**
   * Bounds the arrays that new pages share; with 0, each has its own. A shared array stays in the
   * heap while any of its pages is used.
   */
  int maxArrayBytes = MAX_ARRAY_BYTES;

  /**
   * Earlier values of {@link #pages}. They stay current, or old {@link Slots} would retain freed
   * pages.
   */
  private final List<long[][]> outgrownPageTables = new ArrayList<>();

  private int[] pageSlotCounts = {1};

  /** A page of objects is allocated when its first object is stored. */
  private @Nullable Object[] @Nullable [] objectPages = new Object[1][];

  private @Nullable WindowTable[] owners = new WindowTable[1];
  private final int objectStride;
  private final Deque<Integer> freePageNumbers = new ArrayDeque<>();

  /**
   * Unused parts of the newest array, and full pages of removed windows. Reusing them leaves no
   * garbage in the old generation.
   */
  private final Deque<Extent> sparePages = new ArrayDeque<>();

  /** The pages that have become spare since the last search for unused arrays. */
  private int newSpareCount;

  private int pageCount = 1;
  private long slotCount;

  // The heap of the objects of known size and of all references, and the number of other objects.
  final ObjectSizes objectSizes;
  private long[] pageObjectBytes = new long[1];
  private int[] pageOpaqueCounts = new int[1];
  private long objectBytes;
  private long opaqueCount;

  SlotStore(SlotFormat format, ObjectSizes objectSizes) {
    this.objectSizes = objectSizes;
    this.format = format;
    stride = format.stride();
    objectStride = format.objectCount();
    int maxSlotCount =
        Math.clamp(MAX_PAGE_WORD_COUNT / Math.max(stride, objectStride), 1, MAX_PAGE_SLOT_COUNT);
    pageShift = Integer.numberOfTrailingZeros(Integer.highestOneBit(maxSlotCount));
    slotMask = (1 << pageShift) - 1;
    pages = new long[][] {new long[stride]};
    keyStrings = new KeyStrings(this);
  }

  long[] getPage(int slot) {
    return pages[slot >>> pageShift];
  }

  /** Returns the index of the first word of {@code slot} in {@link #getPage}. */
  int getOffset(int slot) {
    return pageStarts[slot >>> pageShift] + (slot & slotMask) * stride;
  }

  /** Returns whether two slots agree in their first {@code wordCount} words. */
  boolean haveEqualPrefix(int leftSlot, int rightSlot, int wordCount) {
    int left = getOffset(leftSlot);
    int right = getOffset(rightSlot);
    return Arrays.equals(
        getPage(leftSlot), left, left + wordCount, getPage(rightSlot), right, right + wordCount);
  }

  /** Returns a number above that of every slot. */
  int getSlotNumberLimit() {
    return pageCount << pageShift;
  }

  /** Must be called before any of the first {@code count} of {@code slots} changes. */
  void preserveSlots(int[] slots, int count) {
    copyToSnapshot(slots, count);
    flags.recordAccess(slots, count);
  }

  /** Must be called before any of them becomes clean, moves or is evicted. */
  void copyToSnapshot(int[] slots, int count) {
    if (snapshot != null) {
      snapshot.preserveSlots(slots, count);
    }
  }

  boolean isLive(int slot) {
    return (getPage(slot)[getOffset(slot) + format.keyWordCount()] & StateLayout.LIVE) != 0;
  }

  boolean isPageEmpty(int page) {
    for (int index = 0; index < pageSlotCounts[page]; index++) {
      if (isLive((page << pageShift) + index)) {
        return false;
      }
    }
    return true;
  }

  /** Must be called before the pages of {@code window} are freed. */
  void preserveWindow(WindowTable window) {
    if (snapshot != null) {
      snapshot.preserveWindow(window);
    }
  }

  int getPageSlotCount(int page) {
    return pageSlotCounts[page];
  }

  WindowTable getOwner(int slot) {
    return Objects.requireNonNull(owners[slot >>> pageShift]);
  }

  /**
   * Returns the number of a new page. Unless {@code isFull}, it grows with {@link #reserveSlot}.
   */
  int addPage(WindowTable owner, boolean isFull) {
    int page = freePageNumbers.isEmpty() ? addPageNumber() : freePageNumbers.pop();
    owners[page] = owner;
    if (isFull) {
      if (sparePages.isEmpty()) {
        addArray();
      }
      Extent extent = sparePages.pop();
      Arrays.fill(extent.array, extent.start, extent.start + (stride << pageShift), 0);
      setPage(page, extent.array, extent.start, slotMask + 1);
    }
    return page;
  }

  /** Adds a quarter to the table's memory. */
  private void addArray() {
    int pageWordCount = stride << pageShift;
    int count =
        Math.clamp(
            (slotCount >> pageShift) / 4,
            1,
            Math.max(1, maxArrayBytes / Long.BYTES / pageWordCount));
    addSparePages(new long[count * pageWordCount]);
  }

  /**
   * Uses an outgrown {@code array} for later pages, unless a quarter of the table's size is spare.
   */
  void recycleArray(long[] array) {
    boolean isMostlyUsable = array.length >= MIN_RECYCLED_PAGE_COUNT * (stride << pageShift);
    if (maxArrayBytes > 0 && isMostlyUsable && sparePages.size() < (slotCount >> pageShift) / 4) {
      addSparePages(array);
    }
  }

  private void addSparePages(long[] array) {
    int pageWordCount = stride << pageShift;
    for (int start = 0; start + pageWordCount <= array.length; start += pageWordCount) {
      sparePages.addLast(new Extent(array, start));
      newSpareCount++;
    }
  }

  private void setPage(int page, long[] array, int start, int pageSlotCount) {
    slotCount += pageSlotCount - pageSlotCounts[page];
    pages[page] = array;
    for (long[][] table : outgrownPageTables) {
      if (page < table.length) {
        table[page] = array;
      }
    }
    pageStarts[page] = start;
    pageSlotCounts[page] = pageSlotCount;
  }

  /** Returns a sum of words of {@code page}, which loads all of it into the cache. */
  long loadPage(int page, int cacheLineWordCount) {
    long[] array = pages[page];
    long sum = 0;
    int end = pageStarts[page] + pageSlotCounts[page] * stride;
    for (int offset = pageStarts[page]; offset < end; offset += cacheLineWordCount) {
      sum += array[offset];
    }
    return sum;
  }

  private int addPageNumber() {
    if (pageCount == Integer.MAX_VALUE >>> pageShift) {
      throw new IllegalStateException(
          "the partitions of one component exceed the state limit of a shard; add shards");
    }
    if (pageCount == pages.length) {
      outgrownPageTables.add(pages);
      pages = Arrays.copyOf(pages, 2 * pageCount);
      objectPages = Arrays.copyOf(objectPages, 2 * pageCount);
      owners = Arrays.copyOf(owners, 2 * pageCount);
      pageStarts = Arrays.copyOf(pageStarts, 2 * pageCount);
      pageSlotCounts = Arrays.copyOf(pageSlotCounts, 2 * pageCount);
      pageObjectBytes = Arrays.copyOf(pageObjectBytes, 2 * pageCount);
      pageOpaqueCounts = Arrays.copyOf(pageOpaqueCounts, 2 * pageCount);
      keyStrings.setPageCapacity(2 * pageCount);
    }
    pages[pageCount] = NO_PAGE;
    return pageCount++;
  }

  /** Grows the page of {@code slot} if it ends just before that slot. */
  void reserveSlot(int slot) {
    int page = slot >>> pageShift;
    if ((slot & slotMask) == pageSlotCounts[page]) {
      int newCount = Math.min(slotMask + 1, Math.max(2, 2 * (slot & slotMask)));
      setPage(page, Arrays.copyOf(pages[page], newCount * stride), 0, newCount);
      @Nullable Object[] objects = objectPages[page];
      objectPages[page] = objects == null ? null : Arrays.copyOf(objects, newCount * objectStride);
      addObjectBytes(
          page,
          objects == null
              ? 0
              : REFERENCE_BYTES * ((long) newCount * objectStride - objects.length));
    }
  }

  void freePage(int page) {
    flags.clearFlags(page << pageShift, (page + 1) << pageShift);
    addObjectBytes(page, -pageObjectBytes[page]);
    opaqueCount -= pageOpaqueCounts[page];
    pageOpaqueCounts[page] = 0;
    if (pageSlotCounts[page] > slotMask) {
      sparePages.push(new Extent(pages[page], pageStarts[page]));
      newSpareCount++;
    }
    setPage(page, NO_PAGE, 0, 0);
    objectPages[page] = null;
    owners[page] = null;
    keyStrings.freePage(page);
    largeObjects.freePage(page);
    freePageNumbers.push(page);
  }

  /** Frees all pages, without the notification of a snapshot. */
  void discardPages() {
    for (int page = 1; page < pageCount; page++) {
      if (owners[page] != null) {
        freePage(page);
      }
    }
    sparePages.clear();
    denseKeyBytes = 0;
    indexBytes = 0;
    evictedSlotCount = 0;
  }

  long estimateBytes() {
    return estimateBytes(slotCount, opaqueCount)
        - estimateEvictedBytes(evictedSlotCount)
        + objectBytes
        + denseKeyBytes
        + keyStrings.getByteCount();
  }

  /**
   * Returns the heap beyond {@link #estimateBytes}. Slots that are evicted in place count at their
   * limit, so that such an eviction lowers the sum of both.
   */
  long estimateOverheadBytes() {
    return (long) Long.BYTES * sparePages.size() * (stride << pageShift)
        + Math.max(0, indexBytes - INDEX_BYTES_PER_SLOT * slotCount)
        + flags.getByteCount()
        + estimateEvictedBytes(
            evictsInPlace ? slotCount / (WindowTable.MAX_EVICTED_SLOT_DIVISOR + 1) : 0);
  }

  /** Returns the part of {@link #estimateBytes} that a snapshot would write. */
  long estimateDirtyBytes() {
    long usedCount = slotCount - evictedSlotCount;
    return (long) (estimateBytes() * (1 - (double) flags.cleanCount / Math.max(1, usedCount)));
  }

  /** Returns the heap that as many new partitions can reuse. */
  long estimateEvictedBytes(long evictedCount) {
    return evictedCount == 0
        ? 0
        : estimateBytes(evictedCount, 0) + keyStrings.getByteCount() * evictedCount / slotCount;
  }

  long estimateMeanSlotBytes() {
    return estimateBytes() / Math.max(1, slotCount);
  }

  long getSlotBytes() {
    return estimateBytes(1, 0) + REFERENCE_BYTES * objectStride;
  }

  private long estimateBytes(long slots, long opaqueObjects) {
    return slots * ((long) Long.BYTES * stride + INDEX_BYTES_PER_SLOT)
        + opaqueObjects * objectSizes.getMeanOpaqueBytes();
  }

  long estimatePageBytes(int page) {
    return estimateBytes(pageSlotCounts[page], pageOpaqueCounts[page])
        + pageObjectBytes[page]
        + keyStrings.getByteCount(page);
  }

  /** Keeps the estimate current while {@code rowCount} rows may change objects in place. */
  void sampleObjects(int rowCount) {
    if (opaqueCount > 0) {
      objectSizes.sampleObjects(this, rowCount);
    }
  }

  void addObjectBytes(int page, long deltaBytes) {
    pageObjectBytes[page] += deltaBytes;
    objectBytes += deltaBytes;
  }

  private void countObject(int page, @Nullable Object value, int sign) {
    long byteCount = ObjectSizes.estimateBytes(value);
    if (byteCount == ObjectSizes.OPAQUE) {
      pageOpaqueCounts[page] += sign;
      opaqueCount += sign;
    } else {
      addObjectBytes(page, sign * byteCount);
    }
  }

  /**
   * Drops the arrays without a used page. The others stay in the heap, so their pages stay spare.
   */
  void dropSparePages() {
    if (newSpareCount <= sparePages.size() / 8) {
      return;
    }
    newSpareCount = 0;
    IdentityHashMap<long[], Integer> spareCounts = new IdentityHashMap<>();
    sparePages.forEach(extent -> spareCounts.merge(extent.array, 1, Integer::sum));
    sparePages.removeIf(
        extent ->
            spareCounts.getOrDefault(extent.array, 0)
                == extent.array.length / (stride << pageShift));
  }

  /**
   * Drops all spare pages. The used pages of their arrays get arrays of their own, so no {@link
   * Slots} of the table may be in use.
   */
  void releaseSparePages() {
    IdentityHashMap<long[], List<Integer>> pagesByArray = new IdentityHashMap<>();
    sparePages.stream()
        .filter(extent -> extent.array.length > stride << pageShift)
        .forEach(extent -> pagesByArray.computeIfAbsent(extent.array, _ -> new ArrayList<>()));
    sparePages.clear();
    for (int page = 1; page < pageCount && !pagesByArray.isEmpty(); page++) {
      List<Integer> neighbors = pagesByArray.get(pages[page]);
      if (neighbors != null && Objects.requireNonNull(owners[page]).pinCount == 0) {
        neighbors.add(page);
      }
    }
    // Each array must become garbage before the next is copied.
    List<List<Integer>> groups = List.copyOf(pagesByArray.values());
    pagesByArray.clear();
    groups.forEach(group -> group.forEach(this::unsharePage));
  }

  private void unsharePage(int page) {
    int start = pageStarts[page];
    setPage(
        page,
        Arrays.copyOfRange(pages[page], start, start + (stride << pageShift)),
        0,
        slotMask + 1);
  }

  long estimateSlotBytes(int slot) {
    return estimateBytes(1, 0) + objectSizes.estimateObjectBytes(this, slot);
  }

  /** Returns false if all objects in the page of {@code slot} are null. */
  boolean mayHaveObjects(int slot) {
    return objectPages[slot >>> pageShift] != null;
  }

  @Nullable Object getObject(int slot, int index) {
    @Nullable Object[] objects = objectPages[slot >>> pageShift];
    return objects == null ? null : objects[(slot & slotMask) * objectStride + index];
  }

  void setObject(int slot, int index, @Nullable Object value) {
    int page = slot >>> pageShift;
    @Nullable Object[] objects = objectPages[page];
    if (objects == null) {
      if (value == null) {
        return;
      }
      objects = new Object[pageSlotCounts[page] * objectStride];
      objectPages[page] = objects;
      addObjectBytes(page, REFERENCE_BYTES * objects.length);
    }
    int position = (slot & slotMask) * objectStride + index;
    countObject(page, objects[position], -1);
    countObject(page, value, 1);
    objects[position] = value;
    largeObjects.onReplacement(slot, index, value);
  }

  void clearSlot(int slot) {
    flags.setFlags(slot, 0);
    Arrays.fill(getPage(slot), getOffset(slot), getOffset(slot) + stride, 0);
    for (int index = 0; index < objectStride && mayHaveObjects(slot); index++) {
      setObject(slot, index, null);
    }
  }

  void copySlot(int source, int target) {
    System.arraycopy(
        getPage(source),
        getOffset(source),
        getPage(target),
        getOffset(target),
        stride - format.keyStringCount());
    for (int index = 0; index < format.firstKeyObject() && mayHaveObjects(source); index++) {
      setObject(target, index, getObject(source, index));
      largeObjects.copySize(source, target, index);
    }
    keyStrings.copyStrings(source, target);
    flags.setFlags(target, flags.getFlags(source));
  }

  /** Returns the hash of the key in {@code slot}, as {@link EncodedKeys#computeHashes} does. */
  long computeHash(int slot) {
    long[] page = getPage(slot);
    int offset = getOffset(slot);
    long hash = 0;
    for (int word = 0; word < format.keyWordCount(); word++) {
      hash = EncodedKeys.mixHash(hash, page[offset + word]);
    }
    return EncodedKeys.scrambleHash(hash);
  }

  /** As {@link #computeHash}, in loops that overlap the cache misses. */
  long[] computeHashes(int[] slots) {
    Slots located = new Slots(this, slots);
    long[][] words = new long[format.keyWordCount()][slots.length];
    for (int word = 0; word < words.length; word++) {
      located.gatherWord(word - words.length, words[word]);
    }
    new EncodedKeys(words, new Utf8Column[0], words[0]).computeHashes(slots.length);
    return words[0];
  }

  boolean hasKey(int slot, EncodedKeys keys, int row) {
    long[] page = getPage(slot);
    int offset = getOffset(slot);
    for (long[] words : keys.words()) {
      if (page[offset++] != words[row]) {
        return false;
      }
    }
    return hasKeyStrings(slot, keys, row);
  }

  boolean hasKeyStrings(int slot, EncodedKeys keys, int row) {
    for (int field = 0; field < keys.strings().length; field++) {
      if (!keyStrings.hasString(slot, field, keys.strings()[field].getBytes(row))) {
        return false;
      }
    }
    return true;
  }

  /** Makes the zeroed {@code slot} live. */
  void setKey(int slot, EncodedKeys keys, int row) {
    long[] page = getPage(slot);
    int offset = getOffset(slot);
    for (long[] words : keys.words()) {
      page[offset++] = words[row];
    }
    page[offset] = StateLayout.LIVE;
    for (int field = 0; field < keys.strings().length; field++) {
      keyStrings.setString(slot, field, keys.strings()[field].getBytes(row));
    }
  }

  /**
   * Appends the live slots of {@code page}, at the positions {@code from} to {@code to - 1}, whose
   * header has none of {@code excludedFlags} to the {@code oldCount} of {@code slots}, which needs
   * room for one more. Returns the new count.
   */
  int findLiveSlots(int page, int from, int to, long excludedFlags, int[] slots, int oldCount) {
    long[] words = pages[page];
    int count = oldCount;
    int slot = (page << pageShift) + from;
    int end = pageStarts[page] + Math.min(pageSlotCounts[page], to) * stride;
    for (int offset = pageStarts[page] + from * stride + format.keyWordCount();
        offset < end;
        offset += stride) {
      slots[count] = slot++;
      long excluded = words[offset] & excludedFlags;
      count +=
          (int) (words[offset] & StateLayout.LIVE & ~((excluded | -excluded) >>> (Long.SIZE - 1)));
    }
    return count;
  }

  /** Returns the key columns of {@code slots}, without the window's. */
  Batch readKeys(int[] slots) {
    Slots located = new Slots(this, slots);
    List<Column> columns = new ArrayList<>();
    int word = 0;
    int stringField = 0;
    for (Field field : format.keyFields()) {
      VectorBuilder column = new VectorBuilder(field.type(), slots.length);
      boolean isString = field.type() == FieldType.STRING;
      if (!isString) {
        located.gatherWord(word - format.keyWordCount(), column.getValues());
      }
      for (int row = 0; (isString || field.optional()) && row < slots.length; row++) {
        if (field.optional() && getPage(slots[row])[getOffset(slots[row]) + word + 1] != 0) {
          column.setNull(row);
        } else if (isString) {
          column.setObject(row, keyStrings.getString(slots[row], stringField));
        }
      }
      columns.add(column.build().column());
      word += field.optional() ? 2 : 1;
      stringField += isString ? 1 : 0;
    }
    return new Batch(slots.length, columns);
  }
}
