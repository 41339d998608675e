package io.sealflow.storage.feed;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Recomputable records in files that are never synced, so the page cache holds them while memory
 * lasts. A file is deleted with its last record, and all are deleted at a start.
 */
final class ScratchFiles {
  private static final String DIRECTORY_NAME = "feed-cache";
  private static final int FILE_BYTES = 16 << 20;

  /** Where a record is stored. */
  record Location(ScratchFile file, int position, int sizeBytes, int checksum) {}

  /** A file and the number of its records that have not been released. */
  static final class ScratchFile {
    private final Disk directory;
    private final String name;
    private final DiskFile content;
    private int sizeBytes;
    private int recordCount;

    private ScratchFile(Disk directory, String name) {
      this.directory = directory;
      this.name = name;
      content = directory.openFile(name);
    }
  }

  private final Disk disk;
  private @Nullable Disk directory;
  private @Nullable ScratchFile lastFile;
  private long fileCount;
  private long usedBytes;

  ScratchFiles(Disk disk) {
    this.disk = disk;
    disk.delete(DIRECTORY_NAME);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  Location append(byte[] record) {
    if (directory == null) {
      directory = disk.openDirectory(DIRECTORY_NAME);
    }
    if (lastFile == null || lastFile.recordCount == 0 || lastFile.sizeBytes >= FILE_BYTES) {
      lastFile = new ScratchFile(directory, String.valueOf(fileCount++));
    }
    Location location =
        new Location(lastFile, lastFile.sizeBytes, record.length, Checksums.computeCrc32c(record));
    lastFile.content.write(lastFile.sizeBytes, ByteBuffer.wrap(record));
    lastFile.sizeBytes += record.length;
    lastFile.recordCount++;
    usedBytes += record.length;
    return location;
  }

  /** Returns null if the record is corrupt. */
  byte @Nullable [] read(Location location) {
    byte[] record = new byte[location.sizeBytes];
    int readBytes = location.file.content.read(location.position, ByteBuffer.wrap(record));
    return readBytes == record.length && Checksums.computeCrc32c(record) == location.checksum
        ? record
        : null;
  }

  void release(Location location) {
    ScratchFile file = location.file;
    if (--file.recordCount == 0) {
      usedBytes -= file.sizeBytes;
      file.directory.delete(file.name);
      file.content.close();
    }
  }
}
