package io.sealflow.storage.feed;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Recomputable records in files that are never synced, so the page cache holds them while memory
 * lasts. A file is deleted with its last record. The owner deletes the directory at a start.
 */
public final class ScratchFiles {
  /** Where a record is stored. */
  public record Location(ScratchFile file, int position, int sizeBytes, int checksum) {}

  /** A file and the number of its records that have not been released. */
  public static final class ScratchFile {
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
  private final String directoryName;
  private final int fileBytes;
  private @Nullable Disk directory;
  private @Nullable ScratchFile lastFile;
  private long fileCount;
  private long usedBytes;

  /** Creates an empty set of files, each of which is full at {@code fileBytes}. */
  public ScratchFiles(Disk disk, String directoryName, int fileBytes) {
    this.disk = disk;
    this.directoryName = directoryName;
    this.fileBytes = fileBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public Location append(byte[] record) {
    if (directory == null) {
      directory = disk.openDirectory(directoryName);
    }
    if (lastFile == null || lastFile.recordCount == 0 || lastFile.sizeBytes >= fileBytes) {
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
  public byte @Nullable [] read(Location location) {
    byte[] record = new byte[location.sizeBytes];
    int readBytes = location.file.content.read(location.position, ByteBuffer.wrap(record));
    return readBytes == record.length && Checksums.computeCrc32c(record) == location.checksum
        ? record
        : null;
  }

  public void release(Location location) {
    ScratchFile file = location.file;
    if (--file.recordCount == 0) {
      usedBytes -= file.sizeBytes;
      file.directory.delete(file.name);
      file.content.close();
    }
  }
}
