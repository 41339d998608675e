package io.sealflow.storage.journal;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The files of a journal. They are filled and recycled in FIFO order, so a record that drops
 * entries outlives all of them. An fsync is cheaper in blocks that were written before, so files
 * are reused.
 */
final class JournalFiles {
  private static final String NAME_PREFIX = "segment-";
  private static final int MAX_FREE_FILES = 128;
  private static final int PREALLOCATION_STEP_COUNT = 64;
  private static final int MIN_GROUPS_PER_STEP = 8;

  private final EventLoop loop;
  private final Disk directory;
  private final int fileBytes;
  private final long reserveBytes;
  private final ByteBuffer zeros;
  private final ArrayDeque<JournalFile> usedFiles = new ArrayDeque<>();
  private final ArrayDeque<JournalFile> freeFiles = new ArrayDeque<>();
  private final Map<Long, JournalFile> filesByGeneration = new HashMap<>();
  private @Nullable JournalFile activeFile;
  private @Nullable JournalFile recentFile;

  private boolean directoryDirty;
  private boolean isSyncingExistingFiles;
  private long lastGeneration;
  private long nextNameNumber;
  private final long lastInheritedGeneration;

  /**
   * Reads the headers of the files. Writes nothing unless all of them have a known format version.
   */
  JournalFiles(EventLoop loop, Disk directory, JournalSettings settings) {
    this.loop = loop;
    this.directory = directory;
    fileBytes = settings.fileBytes();
    reserveBytes = settings.reserveBytes();
    zeros = ByteBuffer.allocateDirect(fileBytes / PREALLOCATION_STEP_COUNT);
    List<JournalFile> files = new ArrayList<>();
    for (String name : directory.listNames()) {
      if (name.matches(NAME_PREFIX + "\\d+")) {
        JournalFile file = new JournalFile(name, directory.openFile(name));
        file.readHeader();
        files.add(file);
        long number = Long.parseLong(name.substring(NAME_PREFIX.length()));
        nextNameNumber = Math.max(nextNameNumber, number + 1);
        lastGeneration = Math.max(lastGeneration, file.generation);
      }
    }
    lastInheritedGeneration = lastGeneration;
    files.sort(Comparator.comparingLong(file -> file.generation));
    for (JournalFile file : files) {
      if (file.generation == JournalFile.FREE) {
        file.reset(JournalFile.FREE, 0);
        freeFiles.add(file);
      } else {
        addUsedFile(file);
      }
    }
  }

  /** Passes the records of the existing files to {@code onRecord}, oldest first. */
  void scanRecords(Consumer<JournalRecord> onRecord) {
    usedFiles.forEach(file -> file.scanRecords(file.generation == lastGeneration, onRecord));
  }

  /** Returns the file of a live record. */
  JournalFile getFile(long location) {
    long generation = Locations.getGeneration(location);
    if (recentFile == null || recentFile.generation != generation) {
      recentFile = requireNonNull(filesByGeneration.get(generation));
    }
    return recentFile;
  }

  /** Adds {@code byteCount} to the live bytes of the file at {@code location}, if it is in one. */
  void addLiveBytes(long location, int byteCount) {
    if (Locations.isInFile(location)) {
      getFile(location).liveBytes += byteCount;
    }
  }

  /** Makes the state that {@link #scanRecords} has read durable. */
  void syncExistingFiles(Runnable onDurable) {
    List<JournalFile> files = new ArrayList<>(freeFiles);
    if (!usedFiles.isEmpty()) {
      files.add(usedFiles.getLast());
    }
    isSyncingExistingFiles = true;
    syncFiles(
        files.iterator(),
        () -> {
          isSyncingExistingFiles = false;
          List<JournalFile> oversized = freeFiles.stream().filter(this::isOversized).toList();
          freeFiles.removeAll(oversized);
          oversized.forEach(this::deleteFile);
          onDurable.run();
        });
  }

  /** Returns the files that hold records, oldest first. */
  Collection<JournalFile> getUsedFiles() {
    return usedFiles;
  }

  /** Returns the oldest file unless it is the newest one too. */
  @Nullable JournalFile getOldestFullFile() {
    return usedFiles.size() > 1 ? usedFiles.getFirst() : null;
  }

  /**
   * Returns the bytes of {@code file} that take no further record. A file from before a restart is
   * never continued. The headers, and the rest of a file that a large record did not fit, are
   * omitted, since a copy would not free them.
   */
  long getOccupiedBytes(JournalFile file) {
    boolean isInherited = file.generation <= lastInheritedGeneration;
    long endPosition = isInherited ? Math.max(fileBytes, file.writePosition) : file.writePosition;
    return endPosition - JournalFile.FIRST_RECORD_POSITION;
  }

  /** The files of an earlier start may be larger, and count with their records. */
  long getUsedBytes() {
    long byteCount = 0;
    for (JournalFile file : usedFiles) {
      boolean isInherited = file.generation <= lastInheritedGeneration;
      byteCount += isInherited ? Math.max(fileBytes, file.writePosition) : fileBytes;
    }
    return byteCount;
  }

  /** Returns the space that further records can take: free files and free disk space. */
  long getAvailableBytes() {
    return directory.getFreeBytes() + (long) freeFiles.size() * fileBytes;
  }

  /** Returns the file for a group commit that starts with a record of {@code recordBytes}. */
  JournalFile getFileFor(int recordBytes) {
    JournalFile file = activeFile;
    if (file == null || !hasCapacity(file, recordBytes)) {
      // Compaction reuses files, each of which would otherwise grow to its largest contents.
      if (file != null && directory.getFreeBytes() < reserveBytes) {
        file.truncateUnusedBlocks();
      }
      file = freeFiles.isEmpty() ? createFile() : freeFiles.removeFirst();
      file.reset(++lastGeneration, loop.getRandom().nextLong());
      addUsedFile(file);
      activeFile = file;
    }
    return file;
  }

  /** A record that is larger than a file gets a file of its own. */
  boolean hasCapacity(JournalFile file, int recordBytes) {
    return file.getRecordCount() == 0 || (long) file.writePosition + recordBytes <= fileBytes;
  }

  /** Makes the contents and the name of {@code file} durable. */
  void syncFile(JournalFile file, Runnable onDurable) {
    if (directoryDirty) {
      directoryDirty = false;
      file.file.sync(() -> directory.syncDirectory(onDurable));
    } else {
      file.file.sync(onDurable);
    }
  }

  /** Frees the oldest file, whose records must be durably dropped or copied. */
  void recycleOldestFile(Runnable onRecycled) {
    JournalFile file = usedFiles.removeFirst();
    filesByGeneration.remove(file.generation);
    file.reset(JournalFile.FREE, 0);
    file.file.sync(
        () -> {
          if (freeFiles.size() < getMaxFreeFileCount() && !isOversized(file)) {
            freeFiles.add(file);
          } else {
            deleteFile(file);
          }
          onRecycled.run();
        });
  }

  /**
   * Follows a small group commit of {@code length} bytes that has grown the file with zeros, so
   * that the next ones allocate no blocks. Ahead of large ones, zeros would only double the disk
   * traffic.
   */
  void preallocateBlocks(JournalFile file, int length) {
    long endPosition = file.writePosition;
    if (endPosition > file.allocatedBytes && length <= zeros.capacity() / MIN_GROUPS_PER_STEP) {
      zeros.clear().limit(Math.clamp(fileBytes - endPosition, 0, zeros.capacity()));
      file.allocatedBytes = endPosition + zeros.remaining();
      file.file.write(endPosition, zeros);
    }
  }

  /** Deletes one free file if the disk has filled since it was recycled. */
  void deleteExcessFile() {
    if (freeFiles.size() > 1
        && freeFiles.size() > getMaxFreeFileCount()
        && !isSyncingExistingFiles) {
      deleteFile(freeFiles.removeLast());
    }
  }

  /**
   * Spill files and checkpoints share the disk, so a nearly full one gets the space back. As in the
   * {@link CreditPolicy}, the workers' growth counts only as far as this journal's entries could
   * cause it: their unused caches may exceed the whole disk (journal/disk-writes.md).
   */
  private int getMaxFreeFileCount() {
    DiskClaim claim = directory.getClaims().getTotalClaim();
    long growthBytes = Math.min(claim.growthBytes(), getUsedBytes() / 2);
    long workerBytes = claim.checkpointBytes() + growthBytes + claim.shardBytes();
    return directory.getFreeBytes() - workerBytes > 2 * reserveBytes ? MAX_FREE_FILES : 1;
  }

  /** A start with another {@code fileBytes}, or a large record, leaves such a free file. */
  private boolean isOversized(JournalFile file) {
    return file.allocatedBytes > fileBytes;
  }

  private void deleteFile(JournalFile file) {
    file.file.close();
    directory.delete(file.name);
  }

  private void addUsedFile(JournalFile file) {
    usedFiles.add(file);
    filesByGeneration.put(file.generation, file);
  }

  private JournalFile createFile() {
    String name = NAME_PREFIX + nextNameNumber++;
    directoryDirty = true;
    return new JournalFile(name, directory.openFile(name));
  }

  private void syncFiles(Iterator<JournalFile> files, Runnable onDurable) {
    if (files.hasNext()) {
      files.next().file.sync(() -> syncFiles(files, onDurable));
    } else {
      directory.syncDirectory(onDurable);
    }
  }
}
