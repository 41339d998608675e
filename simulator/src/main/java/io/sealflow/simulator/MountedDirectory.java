package io.sealflow.simulator;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaims;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.env.FileMapping;
import io.sealflow.protocol.env.MachineMemory;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** The {@link Disk} through which one start of a node uses a {@link StoredDirectory}. */
final class MountedDirectory implements Disk {
  private final class OpenFile implements DiskFile {
    private final String name;
    private final StoredFile file;
    private boolean isClosed;

    OpenFile(String name, StoredFile file) {
      this.name = name;
      this.file = file;
    }

    @Override
    public void write(long position, ByteBuffer source) {
      long growthBytes = position + source.remaining() - getSize();
      if (growthBytes > 0 && growthBytes > disk.getFreeBytes()) {
        throw new SimulatedDisk.InjectedFault(name + ": No space left on device");
      }
      getFile().write(position, source);
    }

    @Override
    public int read(long position, ByteBuffer target) {
      return getFile().read(position, target);
    }

    @Override
    public long getSize() {
      return getFile().getSize();
    }

    @Override
    public void truncate(long size) {
      getFile().truncate(size);
    }

    @Override
    public void sync(Runnable onDurable) {
      StoredFile.SyncPoint point = getFile().beginSync();
      scheduleSync(file, () -> file.completeSync(point), onDurable);
    }

    @Override
    public void close() {
      isClosed = true;
    }

    private StoredFile getFile() {
      checkRunning();
      if (isClosed) {
        throw new IllegalStateException("The file " + name + " is closed");
      }
      return file;
    }
  }

  private final SimulatedDisk disk;
  private final StoredDirectory directory;
  private final SimulatedLoop loop;

  /** The syncs of one file or directory complete in order; those of different ones need not. */
  private final Map<StoredEntry, Long> lastSyncNanos;

  MountedDirectory(SimulatedDisk disk, StoredDirectory directory, SimulatedLoop loop) {
    this(disk, directory, loop, new HashMap<>());
  }

  private MountedDirectory(
      SimulatedDisk disk,
      StoredDirectory directory,
      SimulatedLoop loop,
      Map<StoredEntry, Long> lastSyncNanos) {
    this.disk = disk;
    this.directory = directory;
    this.loop = loop;
    this.lastSyncNanos = lastSyncNanos;
  }

  @Override
  public DiskFile openFile(String name) {
    if (!directory.getEntries().containsKey(name)) {
      StoredFile file = new StoredFile();
      changeNames(entries -> entries.put(name, file));
    }
    return new OpenFile(name, (StoredFile) getEntry(name));
  }

  @Override
  public FileMapping mapFile(String name) {
    FileMapping copy = Disk.super.mapFile(name);
    return new FileMapping() {
      @Override
      public ByteBuffer getBytes() {
        return copy.getBytes();
      }

      @Override
      public boolean isCached(int position) {
        return disk.isPageCached();
      }
    };
  }

  /** The link is a copy, so that damage affects one name, but it takes no space. */
  @Override
  public void linkFile(Disk source, String name, String newName) {
    if (!(source instanceof MountedDirectory other)
        || !(other.directory.getEntries().get(name) instanceof StoredFile original)) {
      Disk.super.linkFile(source, name, newName);
      return;
    }
    ByteBuffer contents = ByteBuffer.allocate(Math.toIntExact(original.getSize()));
    original.read(0, contents);
    StoredFile link = new StoredFile();
    link.write(0, contents.flip());
    link.inode = original.inode;
    changeNames(entries -> entries.put(newName, link));
    disk.recordLink();
  }

  @Override
  public Disk openDirectory(String name) {
    if (!directory.getEntries().containsKey(name)) {
      StoredDirectory child = new StoredDirectory();
      changeNames(entries -> entries.put(name, child));
      directory.completeSync(directory.getChangeCount());
    }
    return new MountedDirectory(disk, (StoredDirectory) getEntry(name), loop, lastSyncNanos);
  }

  @Override
  public List<String> listNames() {
    return List.copyOf(directory.getEntries().keySet());
  }

  @Override
  public void rename(String oldName, String newName) {
    StoredEntry entry = getEntry(oldName);
    changeNames(
        entries -> {
          entries.remove(oldName);
          entries.put(newName, entry);
        });
  }

  @Override
  public void delete(String name) {
    changeNames(entries -> entries.remove(name));
  }

  @Override
  public void syncDirectory(Runnable onDurable) {
    long changeCount = directory.getChangeCount();
    scheduleSync(directory, () -> directory.completeSync(changeCount), onDurable);
  }

  @Override
  public int getFeatureLevel() {
    return SoftwareRelease.CURRENT.maxLevel();
  }

  @Override
  public long getFreeBytes() {
    return disk.getFreeBytes();
  }

  @Override
  public DiskClaims getClaims() {
    return disk.getClaims();
  }

  @Override
  public MachineMemory openMachineMemory() {
    return disk.openMachineMemory();
  }

  @Override
  public long measureUsedBytes() {
    return directory.getSize();
  }

  private void scheduleSync(StoredEntry entry, Runnable commit, Runnable onDurable) {
    long minNanos = lastSyncNanos.getOrDefault(entry, 0L);
    lastSyncNanos.put(entry, disk.scheduleSync(loop, minNanos, commit, onDurable));
  }

  private void changeNames(Consumer<Map<String, StoredEntry>> change) {
    checkRunning();
    directory.changeNames(change);
  }

  private StoredEntry getEntry(String name) {
    StoredEntry entry = directory.getEntries().get(name);
    if (entry == null) {
      throw new UncheckedIOException(new NoSuchFileException(name));
    }
    return entry;
  }

  /** Ends the task of a node that was killed while the task ran. */
  private void checkRunning() {
    if (loop.isStopped()) {
      throw new SimulatedDisk.InjectedFault("The node has stopped");
    }
  }
}
