package io.sealflow.worker.computed;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.EntrySizes;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.worker.shard.SegmentFiles;
import io.sealflow.worker.shard.SpillSpaceException;
import java.util.ArrayList;
import java.util.List;

/**
 * A queue of the entries that one call of the engine has emitted beyond what the journal accepts.
 * The replica takes no checkpoint until it is empty, so its files are scratch files.
 */
public final class SpilledEntries {
  static final long FILE_BYTES = 4 << 20;

  /** The heap that entries may take while the disk has no space for them. */
  private static final long MAX_TAIL_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final Disk directory;
  private final MemoryBudget budget;
  private final String prefix;

  /** The newest entries, which are in no file yet. */
  private final List<LogEntry> tail = new ArrayList<>();

  private long tailBytes;
  private long firstFileNumber;
  private long nextFileNumber;
  private long entryCount;

  /** The size of all entries since the queue was last empty. */
  private long addedBytes;

  public SpilledEntries(Disk directory, LogId log, MemoryBudget budget) {
    this.directory = directory;
    this.budget = budget;
    prefix = MemoryBudget.SCRATCH_PREFIX + "entries-" + log.group().index() + "-";
  }

  long getEntryCount() {
    return entryCount;
  }

  /** Throws, which stops only this shard, if {@code entry} fits neither the disk nor the heap. */
  void addEntry(LogEntry entry) {
    tail.add(entry);
    long entryBytes = EntrySizes.estimateBytes(entry);
    tailBytes += entryBytes;
    addedBytes = (entryCount == 0 ? 0 : addedBytes) + entryBytes;
    entryCount++;
    if (tailBytes < FILE_BYTES) {
      return;
    }
    if (budget.hasSpillSpace(tailBytes)) {
      SegmentFiles.writeFile(directory, prefix + nextFileNumber++, removeTail(), 0);
    } else if (tailBytes > MAX_TAIL_BYTES) {
      throw new SpillSpaceException(
          "the output of one batch of input exceeds the free disk space by more than %d bytes"
              .formatted(MAX_TAIL_BYTES),
          () -> budget.hasSpillSpace(addedBytes + FILE_BYTES));
    }
  }

  /** Removes the entries of the oldest file, or else the tail. */
  List<LogEntry> removeOldest() {
    List<LogEntry> entries;
    if (firstFileNumber == nextFileNumber) {
      entries = removeTail();
    } else {
      entries = SegmentFiles.readEntries(directory, prefix + firstFileNumber);
      directory.delete(prefix + firstFileNumber++);
    }
    entryCount -= entries.size();
    return entries;
  }

  /** Frees the disk space and the heap. Afterwards, only {@link #getEntryCount} may be called. */
  void close() {
    tail.clear();
    while (firstFileNumber < nextFileNumber) {
      directory.delete(prefix + firstFileNumber++);
    }
  }

  private List<LogEntry> removeTail() {
    List<LogEntry> entries = List.copyOf(tail);
    tail.clear();
    tailBytes = 0;
    return entries;
  }
}
