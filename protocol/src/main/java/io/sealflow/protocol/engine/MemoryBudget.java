package io.sealflow.protocol.engine;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the bytes of rows that the engines of one node buffer while they wait for seals, and tells
 * them when the state of their open windows has reached half as much.
 */
public final class MemoryBudget {
  /** The most memory that one spill moves to disk, which bounds the size of its file. */
  public static final long MAX_SPILL_BYTES = 64 << 20;

  /** Starts the names of the files in a spill directory that the engine deletes by itself. */
  public static final String SCRATCH_PREFIX = "scratch-";

  /** The capacity of the state pool, as a multiple of the limit. */
  private static final double STATE_POOL_FACTOR = 1.25;

  /** A buffer that can move rows to disk. */
  public interface Spillable {
    long getMemoryBytes();

    Disk getSpillDirectory();

    /** Returns the number of files that a merge of its rows reads side by side. */
    default int getSpilledRunCount() {
      return 0;
    }

    /** Releases the bytes that hold no rows. */
    void releaseSpareMemory();

    /** Moves some rows to disk and releases their bytes with {@link #addUsage}. */
    void spill();
  }

  /**
   * The rows of one buffer that cannot spill. A buffer with a backlog loses its permission to add
   * more before any other does.
   */
  public final class Account {
    private long accountBytes;

    private Account() {}

    /** Adds {@code deltaBytes}, which is negative for a release. */
    public void addUsage(long deltaBytes) {
      accountBytes += deltaBytes;
      unspillableBytes += deltaBytes;
      MemoryBudget.this.addUsage(deltaBytes);
    }

    public boolean allowsMoreRows() {
      boolean isSmall = accountBytes < unspillableBytes / 4;
      return !isExceeded() && unspillableBytes < limitBytes / (isSmall ? 2 : 4);
    }

    /**
     * Returns whether rows that a step could apply may stay, without displacing those that it
     * cannot.
     */
    public boolean allowsIdleRows() {
      return unspillableBytes < limitBytes / 8;
    }
  }

  private final long limitBytes;
  private final LongSupplier spillSpaceBytes;
  private final MemoryPool statePool;
  private final MemoryReservation rowReservation;
  private final List<Spillable> buffers = new ArrayList<>();
  private long usedBytes;
  private long unspillableBytes;
  private long releasedBytes;

  /** By spill directory, the disk space for which a window waits. */
  private final Map<Disk, Long> spillRequests = new HashMap<>();

  // The state of open windows, and the part of it that is on disk.
  private long windowStateBytes;
  private long spilledWindowBytes;

  public MemoryBudget(long limitBytes) {
    this(new MemoryPool(Long.MAX_VALUE), limitBytes, () -> Long.MAX_VALUE);
  }

  /**
   * Creates a budget within {@code pool} that spills only as much as {@code spillSpaceBytes} allows
   * at that time.
   */
  public MemoryBudget(MemoryPool pool, long limitBytes, LongSupplier spillSpaceBytes) {
    this(pool, limitBytes, (long) (STATE_POOL_FACTOR * (double) limitBytes), spillSpaceBytes);
  }

  /** As above, with {@code stateBytes} for the {@link #getStatePool state pool}. */
  public MemoryBudget(
      MemoryPool pool, long limitBytes, long stateBytes, LongSupplier spillSpaceBytes) {
    this.limitBytes = limitBytes;
    this.spillSpaceBytes = spillSpaceBytes;
    rowReservation = pool.openReservation();
    statePool = pool.createChild(stateBytes);
  }

  /** Returns the pool of the state that engines cache, and of its filters and indexes. */
  public MemoryPool getStatePool() {
    return statePool;
  }

  public void register(Spillable buffer) {
    buffers.add(buffer);
  }

  public void unregister(Spillable buffer) {
    buffers.remove(buffer);
  }

  /** Adds {@code deltaBytes}, which is negative for a release. */
  public void addUsage(long deltaBytes) {
    usedBytes += deltaBytes;
    rowReservation.addBytes(deltaBytes);
  }

  /**
   * Spills the largest buffers of any engine until the usage is within the limit or the disk has no
   * space.
   */
  public void spillExcess() {
    if (isExceeded()) {
      buffers.forEach(Spillable::releaseSpareMemory);
    }
    while (isExceeded() && !buffers.isEmpty()) {
      Spillable largest =
          Collections.max(buffers, Comparator.comparingLong(Spillable::getMemoryBytes));
      long spillBytes = Math.min(largest.getMemoryBytes(), MAX_SPILL_BYTES);
      if (spillBytes == 0 || spillBytes > spillSpaceBytes.getAsLong()) {
        return;
      }
      long previousBytes = usedBytes;
      largest.spill();
      if (usedBytes >= previousBytes) {
        // A buffer whose engine has thrown may count rows that it cannot spill, until it is closed.
        return;
      }
    }
  }

  /**
   * Spills what it can, and returns whether the engine with {@code spillDirectory} must stop taking
   * rows: the usage is above {@code limitFactor} times the limit, and the engine has a large share.
   * The engines that continue hold at most half the limit together.
   */
  public boolean isExhausted(Disk spillDirectory, double limitFactor) {
    spillExcess();

    return (double) usedBytes > limitFactor * (double) limitBytes
        && buffers.stream()
            .filter(buffer -> buffer.getSpillDirectory().equals(spillDirectory))
            .anyMatch(buffer -> buffer.getMemoryBytes() > limitBytes / (2L * buffers.size()));
  }

  /** Returns the bytes that a merge may hold of each file. All buffers may merge at once. */
  public long getMergeBytesPerRun() {
    return limitBytes
        / 4
        / Math.max(1, buffers.stream().mapToInt(Spillable::getSpilledRunCount).sum());
  }

  public Account openAccount() {
    return new Account();
  }

  /** Adds to the state of open windows, which does not count as usage. */
  public void addWindowState(long deltaBytes) {
    windowStateBytes += deltaBytes;
  }

  /** Adds to the part of {@link #addWindowState} that is on disk. */
  public void addSpilledWindowState(long deltaBytes) {
    spilledWindowBytes += deltaBytes;
  }

  /** Returns whether the window state in memory has reached the last limit that the heap allows. */
  public boolean isWindowHeapFull() {
    return (double) (windowStateBytes - spilledWindowBytes)
        > 1.6 * (double) statePool.getCapacityBytes();
  }

  /**
   * Returns whether the disk has space for evicted state. A refusal counts in {@link
   * #awaitsWindowSpill}.
   */
  public boolean requestSpillSpace(Disk spillDirectory, long byteCount) {
    if (!hasSpillSpace(byteCount)) {
      spillRequests.put(spillDirectory, byteCount);
      return false;
    }
    cancelSpillRequest(spillDirectory);
    return true;
  }

  public boolean hasSpillSpace(long byteCount) {
    return byteCount <= spillSpaceBytes.getAsLong();
  }

  public void cancelSpillRequest(Disk spillDirectory) {
    spillRequests.remove(spillDirectory);
  }

  /**
   * Returns whether the engine with {@code spillDirectory} must take no rows until the disk has
   * space.
   */
  public boolean awaitsWindowSpill(Disk spillDirectory) {
    // Some overcommitment lets a shard reach the step that frees its windows.
    boolean isPoolExhausted =
        statePool.getReservedBytes() - statePool.getCapacityBytes()
            > statePool.getCapacityBytes() / 4;
    Long requestedBytes = isPoolExhausted ? spillRequests.get(spillDirectory) : null;
    return requestedBytes != null && !requestSpillSpace(spillDirectory, requestedBytes);
  }

  /**
   * Returns whether a shard with {@code shardStateBytes} in open windows must take no row that its
   * next step does not need. State that cannot be postponed would otherwise exhaust the heap.
   */
  public boolean isWindowStateExhausted(long shardStateBytes) {
    return windowStateBytes > limitBytes + limitBytes / 4
        && shardStateBytes > Math.min(windowStateBytes / 32, limitBytes / 16);
  }

  /**
   * Adds to the rows that have left their buffer, but stay in the heap until their release ends.
   */
  public void addReleasedBytes(long deltaBytes) {
    releasedBytes += deltaBytes;
    rowReservation.addBytes(deltaBytes);
  }

  /** Released rows leave the buffers an eighth of the limit, so that spills stay large. */
  public boolean isExceeded() {
    return usedBytes > limitBytes
        || (usedBytes + releasedBytes > limitBytes
            && usedBytes - unspillableBytes > limitBytes / 8);
  }

  public long getUsedBytes() {
    return usedBytes;
  }
}
