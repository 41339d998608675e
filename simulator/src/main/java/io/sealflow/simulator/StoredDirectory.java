package io.sealflow.simulator;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A directory whose name changes become durable in order, as in a journaling file system. */
final class StoredDirectory implements StoredEntry {
  private final Map<String, StoredEntry> entries = new TreeMap<>();
  private final Map<String, StoredEntry> durableEntries = new TreeMap<>();
  private final Deque<Consumer<Map<String, StoredEntry>>> unsyncedChanges = new ArrayDeque<>();
  private long changeCount;

  Map<String, StoredEntry> getEntries() {
    return Collections.unmodifiableMap(entries);
  }

  /** Applies an atomic change of names. */
  void changeNames(Consumer<Map<String, StoredEntry>> change) {
    change.accept(entries);
    unsyncedChanges.add(change);
    changeCount++;
  }

  long getChangeCount() {
    return changeCount;
  }

  /** Makes the first {@code syncedChangeCount} changes durable. */
  void completeSync(long syncedChangeCount) {
    while (changeCount - unsyncedChanges.size() < syncedChangeCount) {
      unsyncedChanges.remove().accept(durableEntries);
    }
  }

  @Override
  public long getSize() {
    long size = 0;
    for (StoredEntry entry : entries.values()) {
      size += entry.getSize();
    }
    return size;
  }

  @Override
  public void losePower(BooleanSupplier survives) {
    while (!unsyncedChanges.isEmpty() && survives.getAsBoolean()) {
      unsyncedChanges.remove().accept(durableEntries);
    }
    unsyncedChanges.clear();
    entries.clear();
    entries.putAll(durableEntries);
    entries.values().forEach(entry -> entry.losePower(survives));
  }

  @Override
  public StoredDirectory copy() {
    StoredDirectory copy = new StoredDirectory();
    entries.forEach((name, entry) -> copy.entries.put(name, entry.copy()));
    copy.durableEntries.putAll(copy.entries);
    return copy;
  }

  /** Deletes the file at the relative {@code path} durably. */
  void deleteFile(String path) {
    String[] names = path.split("/", 2);
    if (entries.get(names[0]) instanceof StoredDirectory directory) {
      directory.deleteFile(names[1]);
    } else {
      changeNames(changed -> changed.remove(path));
      completeSync(changeCount);
    }
  }

  /** Adds the size of every file below this directory to {@code sizesByInode}. */
  void collectSizes(Map<Object, Long> sizesByInode) {
    for (StoredEntry entry : entries.values()) {
      if (entry instanceof StoredDirectory directory) {
        directory.collectSizes(sizesByInode);
      } else {
        sizesByInode.merge(((StoredFile) entry).inode, entry.getSize(), Math::max);
      }
    }
  }

  /** Adds every file below this directory to {@code files}, by its path. */
  void collectFiles(String prefix, Map<String, StoredFile> files) {
    entries.forEach(
        (name, entry) -> {
          if (entry instanceof StoredDirectory directory) {
            directory.collectFiles(prefix + name + "/", files);
          } else {
            files.put(prefix + name, (StoredFile) entry);
          }
        });
  }
}
