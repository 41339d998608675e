package io.sealflow.store.budget;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.SourceWaits;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Limits the rows that the engines of one node buffer while they wait for seals, and tells their
 * host when an engine must wait for disk space.
 */
public final class NodeBudget implements MemoryBudget {
  /** The capacity of the state pool, as a multiple of the limit. */
  private static final double STATE_POOL_FACTOR = 1.25;

  /** A lower limit would make spills small, and their merges wide. */
  private static final double MIN_LIMIT_SHARE = 0.25;

  /** Without disk space, all steps together may add one part in this many to the state pool. */
  private static final int STEP_GROWTH_DIVISOR = 16;

  /** Any heap holds this much, and only an operator may be able to end a wait for disk space. */
  private static final long MIN_STEP_GROWTH_BYTES = 1 << 20;

  /** A large buffer has at least one part in this many of the size of the largest. */
  private static final int LARGE_BUFFER_DIVISOR = 4;

  /** A buffer with a backlog loses its permission to add more before any other does. */
  private final class BufferAccount implements Account {
    private long accountBytes;

    @Override
    public void addUsage(long deltaBytes) {
      accountBytes += deltaBytes;
      unspillableBytes += deltaBytes;
      NodeBudget.this.addUsage(deltaBytes);
    }

    @Override
    public boolean allowsMoreRows() {
      boolean isSmall = accountBytes < unspillableBytes / 4;
      return !isExceeded() && unspillableBytes < getCurrentLimitBytes() / (isSmall ? 2 : 4);
    }

    /** Such rows must not displace those that no step can apply. */
    @Override
    public boolean allowsIdleRows() {
      return unspillableBytes < limitBytes / 8;
    }

    @Override
    public long getMaxBatchBytes() {
      return limitBytes / 16;
    }
  }

  private final long limitBytes;
  private final LongSupplier spillSpaceBytes;
  private final MemoryPool statePool;
  private final long maxStateBytes;
  private final MemoryReservation rowReservation;
  private final List<Spillable> buffers = new ArrayList<>();
  private long usedBytes;
  private long unspillableBytes;
  private long releasedBytes;
  private long diskLimitBytes = Long.MAX_VALUE;

  /** By spill directory, the disk space for which a window waits. */
  private final Map<Disk, Long> spillRequests = new HashMap<>();

  /** By spill directory, the least heap of its engine's state in the steps since that request. */
  private final Map<Disk, Long> minStateBytes = new HashMap<>();

  public NodeBudget(long limitBytes) {
    this(new MemoryPool(Long.MAX_VALUE), limitBytes, () -> Long.MAX_VALUE);
  }

  /**
   * Creates a budget within {@code pool} that spills only as much as {@code spillSpaceBytes} allows
   * at that time.
   */
  public NodeBudget(MemoryPool pool, long limitBytes, LongSupplier spillSpaceBytes) {
    this(pool, limitBytes, (long) (STATE_POOL_FACTOR * (double) limitBytes), spillSpaceBytes);
  }

  /** As above, with {@code stateBytes} for the {@link #getStatePool state pool}. */
  public NodeBudget(
      MemoryPool pool, long limitBytes, long stateBytes, LongSupplier spillSpaceBytes) {
    this.limitBytes = limitBytes;
    this.spillSpaceBytes = spillSpaceBytes;
    rowReservation = pool.openReservation();
    statePool = pool.createChild(stateBytes);
    maxStateBytes = statePool.getCapacityBytes();
  }

  @Override
  public MemoryPool getStatePool() {
    return statePool;
  }

  @Override
  public void register(Spillable buffer) {
    buffers.add(buffer);
  }

  @Override
  public void unregister(Spillable buffer) {
    buffers.remove(buffer);
  }

  @Override
  public void addUsage(long deltaBytes) {
    usedBytes += deltaBytes;
    rowReservation.addBytes(deltaBytes);
  }

  /** Takes the largest buffers first. */
  @Override
  public void spillExcess() {
    if (isExceeded()) {
      buffers.forEach(Spillable::releaseSpareMemory);
    }
    while (isExceeded() && !buffers.isEmpty()) {
      Spillable largest =
          Collections.max(buffers, Comparator.comparingLong(Spillable::getMemoryBytes));
      long spillBytes =
          Math.min(largest.getMemoryBytes(), Math.min(MAX_SPILL_BYTES, diskLimitBytes));
      if (spillBytes == 0 || spillBytes > spillSpaceBytes.getAsLong()) {
        return;
      }
      long previousBytes = usedBytes;
      largest.spill(spillBytes);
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

  /** All buffers may merge at once. */
  @Override
  public long getMergeBytesPerRun() {
    return limitBytes
        / 4
        / Math.max(1, buffers.stream().mapToInt(Spillable::getSpilledRunCount).sum());
  }

  @Override
  public Account openAccount() {
    return new BufferAccount();
  }

  /** Returns whether cached state has reached the last limit that the heap allows. */
  public boolean isStatePoolFull() {
    return (double) statePool.getReservedBytes() > 1.6 * (double) statePool.getCapacityBytes();
  }

  @Override
  public boolean requestSpillSpace(Disk spillDirectory, long byteCount) {
    if (!hasSpillSpace(byteCount)) {
      spillRequests.put(spillDirectory, byteCount);
      return false;
    }
    cancelSpillRequest(spillDirectory);
    return true;
  }

  @Override
  public boolean hasSpillSpace(long byteCount) {
    return byteCount <= spillSpaceBytes.getAsLong();
  }

  @Override
  public void cancelSpillRequest(Disk spillDirectory) {
    spillRequests.remove(spillDirectory);
    minStateBytes.remove(spillDirectory);
  }

  /**
   * Returns whether the engine with {@code spillDirectory} must take no rows until the disk has
   * space.
   */
  public boolean awaitsEvictionSpace(Disk spillDirectory) {
    // Some overcommitment lets a shard reach the step that frees its windows.
    boolean isPoolExhausted =
        statePool.getReservedBytes() - statePool.getCapacityBytes()
            > statePool.getCapacityBytes() / 4;
    Long requestedBytes = isPoolExhausted ? spillRequests.get(spillDirectory) : null;
    return requestedBytes != null && !requestSpillSpace(spillDirectory, requestedBytes);
  }

  /**
   * As {@link #awaitsEvictionSpace}, during a step. A step that closes windows frees memory and may
   * continue, but one that releases rows can add any amount of state.
   *
   * @param stateBytes returns the heap of the engine's state
   */
  public boolean awaitsEvictionSpaceInStep(Disk spillDirectory, LongSupplier stateBytes) {
    if (!awaitsEvictionSpace(spillDirectory)) {
      return false;
    }
    long currentBytes = stateBytes.getAsLong();
    long growthBytes = currentBytes - minStateBytes.merge(spillDirectory, currentBytes, Math::min);
    long shareBytes = maxStateBytes / STEP_GROWTH_DIVISOR / spillRequests.size();
    return growthBytes > Math.max(MIN_STEP_GROWTH_BYTES, shareBytes);
  }

  /**
   * As {@link #awaitsEvictionSpace}, during a restore. The limit is higher, so that what an engine
   * had in memory when it began to wait can be restored, and can reach the step that frees it.
   */
  public boolean awaitsEvictionSpaceInRestore(Disk spillDirectory) {
    return isStatePoolFull() && awaitsEvictionSpace(spillDirectory);
  }

  @Override
  public void addReleasedBytes(long deltaBytes) {
    releasedBytes += deltaBytes;
    rowReservation.addBytes(deltaBytes);
  }

  /** Released rows leave the buffers an eighth of the limit, so that spills stay large. */
  public boolean isExceeded() {
    long currentBytes = getCurrentLimitBytes();
    return usedBytes > currentBytes
        || (usedBytes + releasedBytes > currentBytes
            && usedBytes - unspillableBytes > currentBytes / 8);
  }

  /** Limits the rows in memory, and each spill, to this node's part of the free disk space. */
  public void setDiskLimitBytes(long byteCount) {
    diskLimitBytes = byteCount;
  }

  /** Returns the size of all engines' waiting rows on disk. */
  public long getSpilledBytes() {
    return buffers.stream().mapToLong(Spillable::getSpilledBytes).sum();
  }

  /**
   * Returns what the large buffers wait for, if any has spilled. The seals that only small ones
   * wait for would free no space.
   */
  public SourceWaits findWaits(ToLongFunction<String> sourceBits) {
    if (buffers.stream().allMatch(buffer -> buffer.getSpilledRunCount() == 0)) {
      return SourceWaits.NONE;
    }
    ToLongFunction<Spillable> size = buffer -> buffer.getMemoryBytes() + buffer.getSpilledBytes();
    long minBytes = buffers.stream().mapToLong(size).max().orElseThrow() / LARGE_BUFFER_DIVISOR;
    return buffers.stream()
        .filter(buffer -> size.applyAsLong(buffer) >= minBytes)
        .map(buffer -> buffer.findWaits(sourceBits))
        .reduce(SourceWaits.NONE, SourceWaits::addWaits);
  }

  /** Returns whether the engine with {@code spillDirectory} has waiting rows on disk. */
  public boolean hasSpilledRows(Disk spillDirectory) {
    return buffers.stream()
        .anyMatch(
            buffer ->
                buffer.getSpilledRunCount() > 0
                    && buffer.getSpillDirectory().equals(spillDirectory));
  }

  public long getCurrentLimitBytes() {
    return Math.min(diskLimitBytes, getHeapLimitBytes());
  }

  /** A nearly full heap lowers the capacity of the state pool, and the rows' limit with it. */
  private long getHeapLimitBytes() {
    long capacityBytes = statePool.getCapacityBytes();
    return capacityBytes >= maxStateBytes
        ? limitBytes
        : (long)
            (Math.max(MIN_LIMIT_SHARE, (double) capacityBytes / (double) maxStateBytes)
                * (double) limitBytes);
  }

  public long getUsedBytes() {
    return usedBytes;
  }
}
