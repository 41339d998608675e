package io.sealflow.store;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The files of the stores in one directory. It deletes an unused file that no manifest has listed.
 * The owner of the directory syncs the others for a checkpoint, and deletes them once neither a
 * checkpoint nor {@link #getFileNames} has them.
 */
public final class RunDirectory {
  private final Disk disk;
  private final LongPredicate hasDiskSpace;
  private final Map<String, RunFile> openFiles = new TreeMap<>();
  private long nextFileNumber = -1;

  /** {@code hasDiskSpace} tests whether a compaction may write a number of bytes. */
  public RunDirectory(Disk disk, LongPredicate hasDiskSpace) {
    this.disk = disk;
    this.hasDiskSpace = hasDiskSpace;
  }

  /** Returns the names of the files that the stores use. */
  public List<String> getFileNames() {
    return List.copyOf(openFiles.keySet());
  }

  /** Returns the disk space that new entries must leave free for compaction. */
  public long getCompactionReserveBytes() {
    long storedBytes = openFiles.values().stream().mapToLong(file -> file.sizeBytes).sum();
    // A compaction releases its inputs file by file, so it needs one file for each input run.
    return Math.min(
        storedBytes / 2, (long) CompactionPolicy.MERGED_RUN_COUNT * RunFileWriter.MAX_FILE_BYTES);
  }

  boolean hasSpaceForCompaction(long byteCount) {
    return hasDiskSpace.test(byteCount);
  }

  Disk getDisk() {
    return disk;
  }

  long allocateFileNumber() {
    if (nextFileNumber < 0) {
      nextFileNumber =
          1
              + disk.listNames().stream()
                  .flatMap(name -> Stream.ofNullable(RunFileName.parseName(name)))
                  .mapToLong(RunFileName::number)
                  .max()
                  .orElse(0);
    }
    return nextFileNumber++;
  }

  static String getScratchName(long fileNumber) {
    return MemoryBudget.SCRATCH_PREFIX + "sorted-" + fileNumber;
  }

  RunFile openFile(String name) {
    return openFiles.computeIfAbsent(name, _ -> new RunFile(name, disk.mapFile(name)));
  }

  /**
   * Makes the file {@code name} of {@code source} one of this directory, and returns its new name.
   */
  String linkFile(Disk source, String name) {
    RunFileName original = Objects.requireNonNull(RunFileName.parseName(name));
    String newName =
        new RunFileName(allocateFileNumber(), original.contentHash(), original.checksum())
            .toString();
    disk.linkFile(source, name, newName);
    return newName;
  }

  void releaseFile(RunFile file) {
    if (--file.referenceCount == 0) {
      openFiles.remove(file.name);
      file.getMapping().close();
      if (!file.isPublished) {
        disk.delete(file.name);
      }
    }
  }
}
