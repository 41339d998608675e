package io.sealflow.worker.arrival;

import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The multiset of the hashes of log rows that a replica has not matched with its own output. Those
 * beyond a limit are on disk.
 *
 * <p>Message handlers use it, and must not throw. Once the file is found corrupt, every row counts
 * as present and none can be removed, so the replica appends no row until {@link #throwIfCorrupt}
 * ends its run.
 */
public final class UnmatchedLogRows implements AutoCloseable {
  /** The additions after which the free disk space is read again. */
  private static final int DISK_CHECK_PERIOD = 1 << 12;

  private final Long2LongCounterMap heapCounts = new Long2LongCounterMap(0);
  private final Disk directory;
  private final String fileName;
  private final long maxHeapSize;
  private final BooleanSupplier hasSpillSpace;
  private @Nullable DiskCounterMap diskCounts;
  private @Nullable CorruptFileException corruption;
  private long hashSum;
  private long overflowCount;
  private boolean hasDiskSpace;
  private boolean isLimitLifted;

  /** More than {@code maxHeapSize} distinct hashes stay in the heap only without spill space. */
  public UnmatchedLogRows(
      Disk directory, int outputIndex, long maxHeapSize, BooleanSupplier hasSpillSpace) {
    this.directory = directory;
    this.maxHeapSize = maxHeapSize;
    this.hasSpillSpace = hasSpillSpace;
    fileName = MemoryBudget.SCRATCH_PREFIX + "unmatched-" + outputIndex;
  }

  /** Returns the number of distinct hashes; one that is in the heap and on disk counts twice. */
  long getSize() {
    return heapCounts.size() + (diskCounts == null ? 0 : diskCounts.getSize());
  }

  long getHeapSize() {
    return heapCounts.size();
  }

  long getMaxHeapSize() {
    return maxHeapSize;
  }

  /**
   * Lets a standby with at least {@code maxHeapSize} hashes go on reading the log instead of
   * waiting for a checkpoint, until it has half as many.
   */
  public void liftLimit() {
    isLimitLifted |= getSize() >= maxHeapSize;
  }

  boolean isLimitLifted() {
    return isLimitLifted;
  }

  boolean isSpilled() {
    return diskCounts != null;
  }

  boolean isCorrupt() {
    return corruption != null;
  }

  long getHashSum() {
    return hashSum;
  }

  long getCount(long hash) {
    long count = heapCounts.isEmpty() ? 0 : heapCounts.get(hash);
    if (diskCounts != null && corruption == null) {
      try {
        count += diskCounts.getCount(hash);
      } catch (CorruptFileException exception) {
        corruption = exception;
      }
    }
    return corruption == null ? count : Integer.MAX_VALUE;
  }

  /** Returns all counts, or only those of {@code outputs} if {@link #isSpilled}; read-only. */
  Long2LongCounterMap selectCounts(List<PendingOutput> outputs) {
    if (!isSpilled()) {
      return heapCounts;
    }
    Long2LongCounterMap counts = new Long2LongCounterMap(0);
    for (PendingOutput output : outputs) {
      for (int row = output.from(); row < output.to(); row++) {
        long count = getCount(output.hashes()[row]);
        if (count > 0) {
          counts.put(output.hashes()[row], count);
        }
      }
    }
    return counts;
  }

  void addRows(long hash, long count) {
    hashSum += hash * count;
    if (heapCounts.size() < maxHeapSize || heapCounts.containsKey(hash) || !checkDiskSpace()) {
      heapCounts.addAndGet(hash, count);
    } else if (corruption == null) {
      if (diskCounts == null) {
        diskCounts = new DiskCounterMap(directory, fileName);
      }
      try {
        diskCounts.addCount(hash, count);
      } catch (CorruptFileException exception) {
        corruption = exception;
      }
    }
  }

  /** Removes one copy of a row; returns false if there is none. */
  boolean removeRow(long hash) {
    if (corruption != null) {
      return false;
    }
    if (heapCounts.containsKey(hash)) {
      heapCounts.decrementAndGet(hash);
    } else if (!removeDiskRow(hash)) {
      return false;
    }
    hashSum -= hash;
    isLimitLifted = isLimitLifted && getSize() > maxHeapSize / 2;
    return true;
  }

  /** A hash may be visited twice; its counts add up. Throws if the file is corrupt. */
  void visitCounts(DiskCounterMap.CountVisitor visitor) throws IOException {
    throwIfCorrupt();
    LongArrayList hashes = new LongArrayList();
    heapCounts.forEach((hash, _) -> hashes.addLong(hash));
    for (int index = 0; index < hashes.size(); index++) {
      visitor.visitCount(hashes.getLong(index), heapCounts.get(hashes.getLong(index)));
    }
    if (diskCounts != null) {
      diskCounts.visitCounts(visitor);
    }
  }

  public void throwIfCorrupt() {
    if (corruption != null) {
      throw corruption;
    }
  }

  @Override
  public void close() {
    if (diskCounts != null) {
      diskCounts.close();
      diskCounts = null;
    }
  }

  private boolean removeDiskRow(long hash) {
    try {
      if (diskCounts == null || !diskCounts.decrementCount(hash)) {
        return false;
      }
      if (diskCounts.getSize() == 0) {
        close();
      }
      return true;
    } catch (CorruptFileException exception) {
      corruption = exception;
      return false;
    }
  }

  private boolean checkDiskSpace() {
    if (overflowCount++ % DISK_CHECK_PERIOD == 0) {
      hasDiskSpace = hasSpillSpace.getAsBoolean();
    }
    return hasDiskSpace;
  }
}
