package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaims;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.FileMapping;
import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * A directory that computes the checksum of each file while it is written, from start to end. A
 * checksum from a later read would include damage that the file has suffered since, and peers would
 * copy it.
 */
final class SpillDirectory implements Disk {
  private static final class WrittenContents {
    final CRC32C checksum = new CRC32C();
    long sizeBytes;
  }

  private final Disk directory;
  private final Map<String, WrittenContents> contentsByName = new HashMap<>();

  SpillDirectory(Disk directory) {
    this.directory = directory;
  }

  /**
   * Describes what was written to the file, or returns {@code scanned} if it was not written here.
   */
  StoredFile describeFile(StoredFile scanned) {
    WrittenContents contents = contentsByName.get(scanned.name());
    return contents == null
        ? scanned
        : new StoredFile(scanned.name(), contents.sizeBytes, (int) contents.checksum.getValue());
  }

  @Override
  public DiskFile openFile(String name) {
    DiskFile file = directory.openFile(name);
    // No checkpoint lists a scratch file.
    return name.startsWith(MemoryBudget.SCRATCH_PREFIX) ? file : new RecordingFile(name, file);
  }

  @Override
  public FileMapping mapFile(String name) {
    return directory.mapFile(name);
  }

  @Override
  public void linkFile(Disk source, String name, String newName) {
    directory.linkFile(source, name, newName);
  }

  @Override
  public Disk openDirectory(String name) {
    return directory.openDirectory(name);
  }

  @Override
  public List<String> listNames() {
    return directory.listNames();
  }

  @Override
  public void rename(String oldName, String newName) {
    contentsByName.remove(oldName);
    contentsByName.remove(newName);
    directory.rename(oldName, newName);
  }

  @Override
  public void delete(String name) {
    contentsByName.remove(name);
    directory.delete(name);
  }

  @Override
  public void syncDirectory(Runnable onDurable) {
    directory.syncDirectory(onDurable);
  }

  @Override
  public int getFeatureLevel() {
    return directory.getFeatureLevel();
  }

  @Override
  public long getFreeBytes() {
    return directory.getFreeBytes();
  }

  @Override
  public DiskClaims getClaims() {
    return directory.getClaims();
  }

  @Override
  public long measureUsedBytes() {
    return directory.measureUsedBytes();
  }

  private final class RecordingFile implements DiskFile {
    private final String name;
    private final DiskFile file;

    RecordingFile(String name, DiskFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void write(long position, ByteBuffer source) {
      if (position == 0) {
        contentsByName.put(name, new WrittenContents());
      }
      WrittenContents contents = contentsByName.get(name);
      if (contents == null || position != contents.sizeBytes) {
        throw new IllegalStateException(
            "position " + position + " is not the end of the spill file " + name);
      }
      contents.sizeBytes += source.remaining();
      contents.checksum.update(source.duplicate());
      file.write(position, source);
    }

    @Override
    public int read(long position, ByteBuffer target) {
      return file.read(position, target);
    }

    @Override
    public long getSize() {
      return file.getSize();
    }

    @Override
    public void truncate(long size) {
      contentsByName.remove(name);
      file.truncate(size);
    }

    @Override
    public void sync(Runnable onDurable) {
      file.sync(onDurable);
    }

    @Override
    public void close() {
      file.close();
    }
  }
}
