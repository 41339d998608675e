package io.sealflow.simulator;

import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskClaim;
import io.sealflow.protocol.env.DiskClaims;
import io.sealflow.protocol.env.MachineMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** The disk of a {@link SimulatedNode}, with the controls for its faults. */
public final class SimulatedDisk {
  /** The content of a disk at one time. */
  public static final class Snapshot {
    private final StoredDirectory root;

    private Snapshot(StoredDirectory root) {
      this.root = root;
    }
  }

  /** An I/O error that stops the node and not the simulation. */
  static final class InjectedFault extends UncheckedIOException {
    InjectedFault(String message) {
      super(new IOException(message));
    }
  }

  /** The space that the directories of several nodes can share. */
  private static final class FileSystem {
    final List<SimulatedDisk> disks = new ArrayList<>();
    long capacityBytes = 1L << 40;
  }

  private final Simulation simulation;
  private final SimulatedNode node;
  private final SplittableRandom random;
  private final TreeMap<Integer, long[]> memorySlots = new TreeMap<>();
  private StoredDirectory root = new StoredDirectory();
  private FileSystem fileSystem = new FileSystem();
  private DiskClaim claim = DiskClaim.NONE;
  private long minSyncNanos = 100_000;
  private long maxSyncNanos = 2_000_000;
  private double cacheMissProbability;
  private boolean failsNextSync;
  private boolean hasLinks;
  private long syncCount;

  SimulatedDisk(Simulation simulation, SimulatedNode node) {
    this.simulation = simulation;
    this.node = node;
    random = simulation.splitRandom();
    fileSystem.disks.add(this);
  }

  /** Moves this node's directory to the file system of {@code other}, with its capacity. */
  public void shareFileSystem(SimulatedDisk other) {
    fileSystem.disks.remove(this);
    fileSystem = other.fileSystem;
    fileSystem.disks.add(this);
  }

  /** Sets the range of a sync's duration; the default is 0.1 to 2 ms. */
  public void setSyncLatency(Duration min, Duration max) {
    minSyncNanos = min.toNanos();
    maxSyncNanos = max.toNanos();
  }

  /** Sets the total size of the files beyond which a write fails and stops the node. */
  public void setCapacityBytes(long capacityBytes) {
    fileSystem.capacityBytes = capacityBytes;
  }

  /** Sets the probability with which a mapped file reports a page as absent from the page cache. */
  public void setCacheMissProbability(double probability) {
    cacheMissProbability = probability;
  }

  boolean isPageCached() {
    return cacheMissProbability == 0 || random.nextDouble() >= cacheMissProbability;
  }

  /** Makes the next sync fail, which stops the node and loses unsynced writes. */
  public void failNextSync() {
    failsNextSync = true;
  }

  /** Kills the node and empties the disk. */
  public void wipe() {
    restore(new Snapshot(new StoredDirectory()));
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(root.copy());
  }

  /** Kills the node and returns the disk to {@code snapshot}. */
  public void restore(Snapshot snapshot) {
    node.crash();
    root = snapshot.root.copy();
    claim = DiskClaim.NONE;
  }

  /** Returns the size of every file by its path, such as {@code journal/1.segment}. */
  public Map<String, Long> getFileSizes() {
    Map<String, Long> sizes = new TreeMap<>();
    getFiles().forEach((path, file) -> sizes.put(path, file.getSize()));
    return sizes;
  }

  /** Inverts one bit of the written byte at {@code position} in the file {@code path}. */
  public void corrupt(String path, long position) {
    Objects.requireNonNull(getFiles().get(path), () -> "No file " + path).corrupt(position);
  }

  /** Corrupts a random byte of a random file, if the disk has data. */
  public void corruptRandomByte() {
    List<StoredFile> files = new ArrayList<>(getFiles().values());
    files.removeIf(file -> file.getSize() == 0);
    if (!files.isEmpty()) {
      StoredFile file = files.get(random.nextInt(files.size()));
      file.corrupt(random.nextLong(file.getSize()));
    }
  }

  /**
   * Corrupts a byte of, shortens or deletes a random file whose name starts with {@code prefix}, if
   * there is one. That is durable at once.
   */
  public void damageRandomFile(String prefix) {
    List<String> paths =
        getFileSizes().entrySet().stream()
            .filter(file -> file.getValue() > 0 && file.getKey().contains("/" + prefix))
            .map(Map.Entry::getKey)
            .toList();
    if (paths.isEmpty()) {
      return;
    }
    String path = paths.get(random.nextInt(paths.size()));
    StoredFile file = Objects.requireNonNull(getFiles().get(path));
    switch (random.nextInt(3)) {
      case 0 -> file.corrupt(random.nextLong(file.getSize()));
      case 1 -> {
        file.truncate(random.nextLong(file.getSize()));
        file.completeSync(file.beginSync());
      }
      default -> root.deleteFile(path);
    }
  }

  public void deleteFile(String path) {
    root.deleteFile(path);
  }

  public long getUsedBytes() {
    if (!hasLinks) {
      return root.getSize();
    }
    Map<Object, Long> sizesByInode = new HashMap<>();
    root.collectSizes(sizesByInode);
    return sizesByInode.values().stream().mapToLong(Long::longValue).sum();
  }

  void recordLink() {
    hasLinks = true;
  }

  public long getSyncCount() {
    return syncCount;
  }

  Disk mount(SimulatedLoop loop) {
    return new MountedDirectory(this, root, loop);
  }

  public long getFreeBytes() {
    long freeBytes = fileSystem.capacityBytes;
    for (SimulatedDisk disk : fileSystem.disks) {
      freeBytes -= disk.getUsedBytes();
    }
    return Math.max(0, freeBytes);
  }

  public DiskClaims getClaims() {
    return new DiskClaims() {
      @Override
      public void setOwnClaim(DiskClaim newClaim) {
        claim = newClaim;
      }

      @Override
      public DiskClaim getTotalClaim() {
        DiskClaim total = DiskClaim.NONE;
        for (SimulatedDisk disk : fileSystem.disks) {
          total = total.addClaim(disk.claim);
        }
        return total;
      }
    };
  }

  MachineMemory openMachineMemory() {
    return new MachineMemory() {
      @Override
      public List<long[]> readSlots() {
        return List.copyOf(memorySlots.values());
      }

      @Override
      public void writeSlot(int index, long[] values) {
        memorySlots.put(index, values.clone());
      }
    };
  }

  void losePower(boolean keepsSomeWrites) {
    memorySlots.clear();
    double survivalProbability = keepsSomeWrites ? random.nextInt(5) / 4.0 : 0;
    root.losePower(() -> random.nextDouble() < survivalProbability);
  }

  /** Schedules a sync that completes no earlier than {@code minNanos}, and returns its time. */
  long scheduleSync(SimulatedLoop loop, long minNanos, Runnable commit, Runnable onDurable) {
    syncCount++;
    long durationNanos = random.nextLong(minSyncNanos, maxSyncNanos + 1);
    long completionNanos = Math.max(minNanos, simulation.getElapsedNanos() + durationNanos);
    simulation.scheduleAt(
        completionNanos,
        () -> {
          if (loop.isStopped()) {
            return;
          }
          if (failsNextSync) {
            failsNextSync = false;
            node.losePower();
          } else {
            commit.run();
            loop.deliver(onDurable);
          }
        });
    return completionNanos;
  }

  private Map<String, StoredFile> getFiles() {
    Map<String, StoredFile> files = new TreeMap<>();
    root.collectFiles("", files);
    return files;
  }
}
