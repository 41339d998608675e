package io.sealflow.worker.shard;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.store.budget.NodeBudget;
import java.util.function.Supplier;

/**
 * Claims the disk space that a worker's checkpoints need, and decides from the claims of all nodes
 * what its replicas may add to the disk and to their memory. See docs/internals/disk.md.
 */
public final class WorkerDiskSpace {
  /**
   * Claims are rounded down to one part in this many of the reserve, so that they seldom change.
   */
  private static final int CLAIM_UNIT_DIVISOR = 64;

  /** Between two ticks, the memory may change by one part in this many of the reserve. */
  private static final int UPDATE_DIVISOR = 16;

  /** With more than this many reserves free, the manifests' sizes are exact enough. */
  private static final int MEASURED_RESERVE_COUNT = 16;

  private final Disk shardsDirectory;
  private final int ingestNodeCount;
  private final long reserveBytes;
  private final Supplier<DiskClaim> replicaClaims;
  private long updatedMemoryBytes;
  private long unclaimedBytes = Long.MAX_VALUE;
  private int nodeCount = 1;
  private boolean hasSpillSpace = true;
  private boolean hasMinReadAheadSpace = true;
  private long spareBytes = Long.MAX_VALUE;

  /**
   * Creates the space of the worker whose replicas are in {@code shardsDirectory}.
   *
   * @param reserveBytes the free space that spill files leave
   * @param replicaClaims returns the sum of the replicas' claims
   */
  public WorkerDiskSpace(
      Disk shardsDirectory,
      boolean isIngestNode,
      long reserveBytes,
      Supplier<DiskClaim> replicaClaims) {
    ingestNodeCount = isIngestNode ? 1 : 0;
    this.shardsDirectory = shardsDirectory;
    this.reserveBytes = reserveBytes;
    this.replicaClaims = replicaClaims;
  }

  /** Publishes the present claim, and limits the rows of {@code budget} to what it covers. */
  public void updateClaim(NodeBudget budget) {
    MemoryPool statePool = budget.getStatePool();
    long rowBytes = budget.getUsedBytes();
    updatedMemoryBytes = rowBytes + statePool.getReservedBytes();
    long freeBytes = shardsDirectory.getFreeBytes();
    DiskClaim replicas = replicaClaims.get();
    long shardBytes =
        freeBytes / MEASURED_RESERVE_COUNT < reserveBytes
            ? shardsDirectory.measureUsedBytes()
            : replicas.shardBytes();
    shardsDirectory
        .getClaims()
        .setOwnClaim(
            new DiskClaim(
                1,
                ingestNodeCount,
                roundDown(replicas.checkpointBytes() + rowBytes),
                replicas.maxStateFileBytes(),
                roundDown(Math.max(0, statePool.getFreeBytes()) + shardBytes / 2),
                roundDown(shardBytes),
                roundDown(rowBytes + budget.getSpilledBytes()),
                replicas.waits()));
    DiskClaim total = shardsDirectory.getClaims().getTotalClaim();
    nodeCount = total.nodeCount();
    unclaimedBytes = freeBytes - reserveBytes - total.checkpointBytes();
    long readAheadBytes = freeBytes - reserveBytes - total.maxStateFileBytes() - rowBytes;
    hasSpillSpace = readAheadBytes > reserveBytes / 2;
    hasMinReadAheadSpace = readAheadBytes > reserveBytes / 8;
    spareBytes = unclaimedBytes - reserveBytes / 2 - total.shardBytes() - rowBytes;
    // A row in memory is in two checkpoints at a time, but a spilled one is on the disk once.
    budget.setDiskLimitBytes(
        Math.max(
            Math.max(1, reserveBytes / 4),
            (unclaimedBytes + rowBytes) / (2L * Math.max(2, nodeCount))));
  }

  /** Calls {@link #updateClaim} if the memory in use has changed much since its last call. */
  public void refreshClaim(NodeBudget budget) {
    long memoryBytes = budget.getUsedBytes() + budget.getStatePool().getReservedBytes();
    if (reserveBytes > 0
        && Math.abs(memoryBytes - updatedMemoryBytes) > reserveBytes / UPDATE_DIVISOR) {
      updateClaim(budget);
    }
  }

  /**
   * Returns how much may move from memory to files now. That lowers the claim, so it only has to
   * leave space for one checkpoint at a time.
   */
  public long getSpillSpaceBytes() {
    return shardsDirectory.getFreeBytes()
        - reserveBytes
        - shardsDirectory.getClaims().getTotalClaim().maxStateFileBytes();
  }

  /**
   * Returns whether a step may sort the keys of a window on the disk. The step frees these files
   * and the window, so it leaves only a third of {@code reserveBytes}.
   */
  public boolean hasSortSpace() {
    return shardsDirectory.getFreeBytes() > reserveBytes / 3;
  }

  /** Returns how much may be written that frees neither memory nor disk space. */
  public long getBufferSpaceBytes() {
    return Math.min(getSpillSpaceBytes(), spareBytes / (2L * nodeCount));
  }

  /** Returns whether the disk has space for rows that no step needs yet. */
  public boolean hasSpillSpace() {
    return hasSpillSpace;
  }

  /** As {@link #hasSpillSpace}, if only reading them lets a producer reach its seal. */
  public boolean hasMinReadAheadSpace() {
    return hasMinReadAheadSpace;
  }

  /** Returns whether the shards have taken less than half of the space that they could take. */
  public boolean hasSpareSpace() {
    return spareBytes > 0;
  }

  /**
   * Returns how much a replica's state may grow before a checkpoint of it is installed. The other
   * replicas may grow at the same time, so this shrinks with the space that is left.
   */
  public long getMaxGrowthBytes() {
    return Math.max(reserveBytes / UPDATE_DIVISOR, unclaimedBytes);
  }

  private long roundDown(long byteCount) {
    return Math.max(0, byteCount - byteCount % Math.max(1, reserveBytes / CLAIM_UNIT_DIVISOR));
  }
}
