package io.sealflow.store;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of the stores in one directory. It deletes an unused file that no manifest has listed.
 * The owner of the directory syncs the others for a checkpoint, and deletes them once neither a
 * checkpoint nor {@link #getFileNames} has them.
 */
public final class RunDirectory {
  private final Disk disk;
  private final LongPredicate hasDiskSpace;
  private final StateExecutors executors;
  private final Map<String, RunFile> openFiles = new TreeMap<>();

  /** The sizes of the unused files that the owner has yet to delete, or has deleted recently. */
  private final Map<String, Long> obsoleteBytesByName = new HashMap<>();

  private long nextFileNumber = -1;

  /** Null unless this is a {@link #createTemporaryView temporary view} of that directory. */
  private @Nullable RunDirectory parent;

  /** {@code hasDiskSpace} tests whether a compaction may write a number of bytes. */
  public RunDirectory(Disk disk, LongPredicate hasDiskSpace) {
    this(disk, hasDiskSpace, StateExecutors.INLINE);
  }

  /** The listener of {@code executors} must cause a {@link SortedStore#compactSlice}. */
  public RunDirectory(Disk disk, LongPredicate hasDiskSpace, StateExecutors executors) {
    this.executors = executors;
    this.disk = disk;
    this.hasDiskSpace = hasDiskSpace;
  }

  /**
   * Returns a directory for stores that no checkpoint needs. Their files keep scratch names, so the
   * owner neither lists nor deletes them.
   */
  public RunDirectory createTemporaryView() {
    RunDirectory view = new RunDirectory(disk, hasDiskSpace, executors);
    view.parent = this;
    return view;
  }

  /**
   * Returns the names of the files that the stores use. Only the owner deletes these from now on,
   * because its checkpoint may list them.
   */
  public List<String> getFileNames() {
    openFiles.values().forEach(file -> file.isPublished = true);
    forgetDeletedFiles();
    return List.copyOf(openFiles.keySet());
  }

  /**
   * Returns whether a merge may write {@code byteCount} that it frees only with the next
   * checkpoint. Such merges take half of the space, because the evictions that precede that
   * checkpoint need the rest.
   */
  boolean hasSpaceUntilCheckpoint(long byteCount) {
    if (hasDiskSpace.test(byteCount + sumObsoleteBytes())) {
      return true;
    }
    forgetDeletedFiles();
    return hasDiskSpace.test(byteCount + sumObsoleteBytes());
  }

  private long sumObsoleteBytes() {
    return obsoleteBytesByName.values().stream().mapToLong(Long::longValue).sum();
  }

  private void forgetDeletedFiles() {
    if (!obsoleteBytesByName.isEmpty()) {
      obsoleteBytesByName.keySet().retainAll(new HashSet<>(disk.listNames()));
    }
  }

  boolean hasSpaceForCompaction(long byteCount) {
    return hasDiskSpace.test(byteCount);
  }

  Disk getDisk() {
    return disk;
  }

  StateExecutors getExecutors() {
    return executors;
  }

  long allocateFileNumber() {
    if (parent != null) {
      return parent.allocateFileNumber();
    }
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

  void deleteScratchFile(long fileNumber) {
    disk.delete(getScratchName(fileNumber));
  }

  /** Gives a finished scratch file its name, and returns its whole extent. */
  Extent installFile(RunFileWriter.Result written) {
    String name = getScratchName(written.name().number());
    if (parent == null) {
      disk.rename(name, written.name().toString());
      name = written.name().toString();
    }
    return new Extent(openFile(name), written.firstKey(), written.endKey(), HashRange.ALL);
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
      if (file.isPublished) {
        obsoleteBytesByName.put(file.name, (long) file.sizeBytes);
      } else {
        disk.delete(file.name);
      }
    }
  }
}
