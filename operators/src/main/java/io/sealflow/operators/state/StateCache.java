package io.sealflow.operators.state;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import io.sealflow.store.RunDirectory;
import io.sealflow.store.SortedStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Keeps the tables of one engine within their share of the state pool, by moving partitions to
 * sorted runs on disk. A table loads a partition when it is next used, so that changes no result.
 */
public final class StateCache implements AutoCloseable {
  /** An eviction frees this share of the cache beyond the excess, so that its runs are large. */
  private static final int HEADROOM_DIVISOR = 8;

  /** Bounds the duration of an eviction. */
  private static final long MAX_HEADROOM_BYTES = 4 << 20;

  /** A table is large if it has this share of the size of the largest. */
  private static final int LARGE_TABLE_DIVISOR = 4;

  private static final long MAX_EVICTED_BYTES = 32 << 20;
  private static final int CONCURRENT_EVICTION_COUNT = 4;

  // Other engines evict only when they run. Once the pool is overcommitted by the first share of
  // its capacity, the running engine evicts in their place, down to the second share.
  private static final int OVERCOMMIT_DIVISOR = 4;
  private static final int MIN_SHARE_DIVISOR = 128;

  // The entries that are sorted or decoded together: a share of the pool, within these bounds.
  private static final int BATCH_DIVISOR = 32;
  private static final long MIN_BATCH_BYTES = 16 << 10;
  private static final long MAX_BATCH_BYTES = 2 << 20;

  /**
   * All engines can hold a batch between their slices, as in a close. Together these take this
   * share.
   */
  private static final int CONCURRENT_BATCH_DIVISOR = 8;

  /** Beyond this many tables, their queues become smaller than a batch. */
  private static final int QUEUES_PER_BATCH = 4;

  /** A smaller table is cheaper to copy into each checkpoint than to track and to keep in runs. */
  private static final long MIN_INCREMENTAL_TABLE_BYTES = 8 << 20;

  /** The largest share of the pool that a restore on another thread reserves at a time. */
  private static final int RESTORE_DIVISOR = 10;

  /** The heap of the partitions in one block of a snapshot. */
  private static final long MAX_RESTORED_SLICE_BYTES = 1 << 20;

  /** A table grows by at most this share of the pool at a time. */
  private static final int ARRAY_DIVISOR = 256;

  // What the tables may grow without an eviction: a share of the pool, within these bounds.
  private static final int GROWTH_DIVISOR = 8;
  private static final long MIN_GROWTH_BYTES = 256 << 10;
  private static final long MAX_GROWTH_BYTES = 4 << 20;

  private final Disk directory;
  private final MemoryBudget budget;
  private final MemoryReservation reservation;
  private final RunDirectory files;
  private final RunDirectory temporaryFiles;
  private final List<StoredPartitions> tables = new ArrayList<>();
  private final List<SortedStore> stores = new ArrayList<>();

  /** The instances of {@link KeySorter} that may still write keys. */
  int collectingSorterCount;

  private long sliceStartBytes;

  /** Whether the disk had no space for the last eviction. */
  private boolean isEvictionRefused;

  private boolean isHandoverPending;
  private boolean isFlushing;

  /** The rest of a pass that writes all dirty partitions before a handover. */
  private final Queue<BooleanSupplier> handoverWrites = new ArrayDeque<>();

  /** Beyond this, a further such pass starts. */
  private long maxDirtyBytes;

  /** The owner of {@code directory} has the duties that {@link RunDirectory} describes. */
  public StateCache(Disk directory, MemoryBudget budget, StateExecutors executors) {
    this.directory = directory;
    this.budget = budget;
    reservation = budget.getStatePool().openReservation();
    files = new RunDirectory(directory, budget::hasSpillSpace, executors);
    temporaryFiles = files.createTemporaryView();
  }

  /**
   * Adds the empty table of {@code sharers}, which are in the order in which snapshots list them.
   */
  public void addTable(List<NamedTable> sharers, ShardKey shardKey) {
    tables.add(new StoredPartitions(sharers, shardKey, this, files));
    for (NamedTable scratch : sharers.getFirst().table().getScratchTables()) {
      tables.add(new StoredPartitions(List.of(scratch), shardKey, this, temporaryFiles));
    }
  }

  /** Returns an estimate of the heap of all tables. It may be called during a detached restore. */
  public long estimateBytes() {
    long byteCount = 0;
    for (StoredPartitions stored : tables) {
      byteCount += stored.estimateHeapBytes();
    }
    return byteCount;
  }

  /** Tells the pool the present size. */
  public void updateReservation() {
    reservation.setBytes(estimateBytes());
  }

  /** Marks a point at which the engine's host may have paused it. */
  public void beginSlice() {
    sliceStartBytes = estimateBytes();
  }

  /** Returns whether the tables have grown so much since then that the engine must return. */
  boolean isSliceFull() {
    return estimateBytes() - sliceStartBytes >= getMaxGrowthBytes();
  }

  /** Returns whether further rows must wait for the next slice, because nothing can be evicted. */
  public boolean isGrowthBlocked() {
    return isEvictionRefused && isSliceFull();
  }

  boolean hasUnreservedGrowth() {
    return estimateBytes() - reservation.getBytes() >= getMaxGrowthBytes() / 2;
  }

  long getMaxGrowthBytes() {
    return Math.clamp(
        reservation.getPool().getCapacityBytes() / GROWTH_DIVISOR,
        MIN_GROWTH_BYTES,
        MAX_GROWTH_BYTES);
  }

  /**
   * Reserves memory for a restore on another thread, which cannot evict, until the next {@link
   * #updateReservation}. Returns the {@link #estimateBytes} up to which that may start a slice.
   */
  public long reserveRestoreBytes() {
    updateReservation();
    MemoryPool pool = reservation.getPool();
    reservation.addBytes(
        Math.clamp(pool.getFreeBytes() / 2, 0, pool.getCapacityBytes() / RESTORE_DIVISOR));
    return reservation.getBytes()
        - Math.min(MAX_RESTORED_SLICE_BYTES, pool.getCapacityBytes() / RESTORE_DIVISOR / 4);
  }

  /**
   * Coalesces the windows of the tables that have many. No close, visit or {@link Slots} may be in
   * use.
   */
  public void coalesceWindows() {
    tables.forEach(stored -> stored.table.limitWindowBytes(getBatchBytes()));
  }

  /** Calls {@link PartitionTable#splitOversizedRanges} for each table, with its precondition. */
  public void splitOversizedRanges() {
    tables.forEach(stored -> stored.table.splitOversizedRanges());
  }

  /**
   * Evicts what the pool asks for. No {@link Slots} may be in use. Returns whether that has freed
   * memory.
   */
  public boolean evictExcess() {
    return evictExcess(tables);
  }

  /** Evicts only from {@code stored}, and only if that is not one of the smaller tables. */
  void evictExcess(StoredPartitions stored) {
    if (stored.estimateHeapBytes() >= estimateBytes() / (2L * tables.size())) {
      evictExcess(List.of(stored));
    }
  }

  private boolean evictExcess(List<StoredPartitions> candidates) {
    updateReservation();
    return evictBytes(candidates, chooseEvictedBytes());
  }

  /** See {@link io.sealflow.protocol.engine.StageEngine#evictIntoReserve}. */
  public boolean evictIntoReserve() {
    if (maintainState()) {
      return true;
    }
    long byteCount = 2 * getBatchBytes();
    return isEvictionRefused
        && !matchesAnyStore(SortedStore::isMerging)
        && budget.hasSpillSpace(byteCount)
        && evictBytes(tables, byteCount);
  }

  private boolean evictBytes(List<StoredPartitions> candidates, long evictedBytes) {
    long startBytes = reservation.getBytes();
    if (evictedBytes == 0) {
      return false;
    }
    candidates.forEach(stored -> stored.table.getStore().releaseSparePages());
    for (StoredPartitions stored : orderForEviction(candidates)) {
      long remainingBytes = estimateBytes() - (startBytes - evictedBytes);
      if (remainingBytes > 0) {
        new TableEvictor(stored).evictBytes(remainingBytes);
        stored.table.getStore().releaseSparePages();
      }
    }
    updateReservation();
    return reservation.getBytes() < startBytes;
  }

  /**
   * Of the large tables, the one whose clock is behind comes first. So they act as one cache, and
   * each gets memory by its active keys. The small ones follow by size.
   */
  private static List<StoredPartitions> orderForEviction(List<StoredPartitions> candidates) {
    List<StoredPartitions> ordered = new ArrayList<>(candidates);
    ordered.sort(Comparator.comparingLong(stored -> -stored.table.estimateCacheBytes()));
    double maxRoundCount = 0;
    int largeCount = 0;
    for (StoredPartitions stored : ordered) {
      long byteCount = stored.table.estimateCacheBytes();
      if (byteCount >= ordered.getFirst().table.estimateCacheBytes() / LARGE_TABLE_DIVISOR) {
        maxRoundCount = Math.max(maxRoundCount, stored.clockRoundCount);
        largeCount++;
      }
    }
    for (StoredPartitions stored : ordered) {
      // A table earns no debt while it is small.
      stored.clockRoundCount = Math.max(stored.clockRoundCount, maxRoundCount - 1);
    }
    ordered
        .subList(0, largeCount)
        .sort(Comparator.comparingDouble(stored -> stored.clockRoundCount));
    return ordered;
  }

  /** Returns 0 if the disk has no space. Only an engine above its fair share waits for that. */
  private long chooseEvictedBytes() {
    MemoryPool pool = reservation.getPool();
    long excessBytes = reservation.getExcessBytes();
    long urgentBytes =
        Math.min(
            -pool.getFreeBytes() - pool.getCapacityBytes() / OVERCOMMIT_DIVISOR,
            reservation.getBytes() - pool.getCapacityBytes() / MIN_SHARE_DIVISOR);
    isEvictionRefused = false;
    if (excessBytes == 0) {
      budget.cancelSpillRequest(directory);
      if (pool.getFreeBytes() >= 0 || urgentBytes <= 0) {
        return 0;
      }
    }
    long headroomBytes = Math.min(MAX_HEADROOM_BYTES, reservation.getBytes() / HEADROOM_DIVISOR);
    long byteCount =
        Math.min(MAX_EVICTED_BYTES, Math.max(excessBytes, urgentBytes) + headroomBytes);
    // On a short disk, it evicts in parts. Other engines may be granted the same space at once.
    while (byteCount > 2 * getBatchBytes()
        && !hasDiskSpace(CONCURRENT_EVICTION_COUNT * byteCount)) {
      byteCount /= 2;
    }
    boolean hasSpace =
        excessBytes == 0
            ? hasDiskSpace(byteCount)
            : budget.requestSpillSpace(directory, byteCount + sumCompactionReserveBytes());
    isEvictionRefused = !hasSpace;
    return hasSpace ? byteCount : 0;
  }

  /** Returns whether recent lookups of some table have read from the device. */
  public boolean isCold() {
    return matchesAnyStore(SortedStore::isCold);
  }

  /** Starts to load the keys of {@link PartitionTable#requestKeys} into the page cache. */
  public void startPrefetch() {
    tables.forEach(StoredPartitions::startPrefetch);
  }

  /** See {@link io.sealflow.protocol.engine.StageEngine#isSortingOnDisk}. */
  public boolean isSortingOnDisk() {
    return collectingSorterCount > 0;
  }

  public boolean isPrefetching() {
    return matchesAnyStore(SortedStore::isPrefetching);
  }

  /** See {@link SortedStore#isBacklogged}. */
  public boolean isBacklogged() {
    return matchesAnyStore(SortedStore::isBacklogged);
  }

  private boolean matchesAnyStore(Predicate<SortedStore> predicate) {
    for (SortedStore store : stores) {
      if (predicate.test(store)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Calls {@link SortedStore#compactSlice}, first for the stores with the most runs. After a
   * refused eviction, it also reclaims space. Returns whether one has had work.
   */
  private boolean compactSlice() {
    return stores.stream()
        .filter(store -> store.getRunCount() > 0)
        .sorted(Comparator.comparingInt(store -> -store.getRunCount()))
        .anyMatch(store -> store.compactSlice() || (isEvictionRefused && store.reclaimSpace()));
  }

  /**
   * Returns the work that follows a snapshot's blocks; see {@link
   * TableEvictor#writeColdPartitions}.
   */
  public SlicedIo writeColdPartitions() {
    return SlicedIo.forEach(
        findIncrementalTables(), stored -> new TableEvictor(stored).writeColdPartitions());
  }

  private List<StoredPartitions> findIncrementalTables() {
    long minBytes =
        Math.min(
            MIN_INCREMENTAL_TABLE_BYTES, reservation.getPool().getCapacityBytes() / BATCH_DIVISOR);
    return tables.stream().filter(stored -> stored.table.estimateCacheBytes() > minBytes).toList();
  }

  /** See {@link io.sealflow.protocol.engine.StageEngine#setHandoverPending}. */
  public void setHandoverPending(boolean isPending) {
    if (isPending != isHandoverPending) {
      isHandoverPending = isPending;
      handoverWrites.clear();
      maxDirtyBytes = 0;
      isFlushing = isPending;
    }
  }

  /** See {@link io.sealflow.protocol.engine.StageEngine#isFlushing}. */
  public boolean isFlushing() {
    return isFlushing;
  }

  /** Returns the heap of the partitions that a snapshot would write. */
  public long estimateDirtyBytes() {
    long byteCount = 0;
    for (StoredPartitions stored : tables) {
      byteCount += stored.table.getStore().estimateDirtyBytes();
    }
    return byteCount;
  }

  /** Does a slice of work that changes no result, and returns false if none is due. */
  public boolean maintainState() {
    return evictExcess() || (isHandoverPending ? writeHandoverSlice() : compactSlice());
  }

  /** A pass leaves the active partitions dirty, so the next one waits until more than those are. */
  private boolean writeHandoverSlice() {
    stores.forEach(SortedStore::compactUrgentSlice);
    if (matchesAnyStore(SortedStore::defersOptionalWrites)) {
      return false;
    }
    if (handoverWrites.isEmpty() && estimateDirtyBytes() > maxDirtyBytes) {
      findIncrementalTables()
          .forEach(
              stored -> handoverWrites.add(new TableEvictor(stored).writePartitions(_ -> true)));
    }
    if (handoverWrites.isEmpty()) {
      isFlushing = false;
      return false;
    }
    if (handoverWrites.element().getAsBoolean()) {
      handoverWrites.remove();
      isFlushing &= !handoverWrites.isEmpty();
      maxDirtyBytes = 2 * estimateDirtyBytes() + MIN_INCREMENTAL_TABLE_BYTES;
    }
    return true;
  }

  /** Returns a reservation for tables that have been {@link DetachedTable detached}. */
  public MemoryReservation openReservation() {
    return reservation.getPool().openReservation();
  }

  /** Returns the names of the files that the tables refer to. */
  public List<String> getFileNames() {
    return files.getFileNames();
  }

  int getMaxArrayBytes() {
    return (int)
        Math.min(
            SlotStore.MAX_ARRAY_BYTES, reservation.getPool().getCapacityBytes() / ARRAY_DIVISOR);
  }

  long getBatchBytes() {
    MemoryPool pool = reservation.getPool();
    long divisor =
        Math.max(BATCH_DIVISOR, (long) CONCURRENT_BATCH_DIVISOR * pool.getReservationCount());
    return Math.clamp(pool.getCapacityBytes() / divisor, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
  }

  /** Returns the heap that each table's {@link TimedKeyQueue} may take. */
  long getQueueBytes() {
    return Math.max(
        MIN_BATCH_BYTES, getBatchBytes() / Math.ceilDiv(tables.size(), QUEUES_PER_BATCH));
  }

  boolean hasDiskSpace(long byteCount) {
    return budget.hasSpillSpace(byteCount + sumCompactionReserveBytes());
  }

  private long sumCompactionReserveBytes() {
    long byteCount = 0;
    for (SortedStore store : stores) {
      byteCount += store.getCompactionReserveBytes();
    }
    return Math.min(byteCount, SortedStore.MAX_COMPACTION_RESERVE_BYTES);
  }

  /** Returns an empty store, which ends with {@link #closeStore} or with this cache. */
  SortedStore openTemporaryStore(int hashOffset) {
    return openStore(temporaryFiles, hashOffset);
  }

  SortedStore openStore(RunDirectory storeDirectory, int hashOffset) {
    stores.add(new SortedStore(storeDirectory, hashOffset, getBatchBytes()));
    return stores.getLast();
  }

  void closeStore(SortedStore store) {
    stores.remove(store);
    store.close();
  }

  @Override
  public void close() {
    tables.forEach(stored -> stored.table.discardSlots());
    tables.clear();
    List.copyOf(stores).forEach(this::closeStore);
    budget.cancelSpillRequest(directory);
    reservation.close();
  }
}
