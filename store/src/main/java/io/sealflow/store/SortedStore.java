package io.sealflow.store;

import io.sealflow.protocol.env.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map of byte strings, as a write buffer over immutable sorted runs. It is used by one
 * thread, and syncs nothing: its owner makes a {@link StoreManifest} and its files durable. A read
 * of damaged bytes throws {@link io.sealflow.protocol.engine.CorruptFileException}.
 */
public final class SortedStore implements AutoCloseable {
  public static final long NO_EXPIRY = Long.MAX_VALUE;

  /** The entries that one slice of compaction merges; about 2 ms. */
  private static final int COMPACTION_SLICE_BYTES = 256 << 10;

  private static final int BUFFERED_ENTRY_OVERHEAD_BYTES = 80;

  private final RunDirectory directory;
  private final int hashOffset;
  private final long maxBufferBytes;

  /** Encoded entries by key. */
  private final NavigableMap<byte[], byte[]> buffer = new TreeMap<>(Arrays::compareUnsigned);

  /** The oldest first. */
  private final List<Run> runs = new ArrayList<>();

  /** Each merges newer runs than the one before it. The last one runs first. */
  private final List<Compaction> compactions = new ArrayList<>();

  private long bufferBytes;
  private long expiredTime = Entry.DELETED;
  private long modificationCount;

  /**
   * Creates an empty store.
   *
   * @param hashOffset where each key has the leading four bytes of its shard hash, for {@link
   *     #inheritFiles}
   * @param maxBufferBytes the heap at which single writes become a run
   */
  public SortedStore(RunDirectory directory, int hashOffset, long maxBufferBytes) {
    this.directory = directory;
    this.hashOffset = hashOffset;
    this.maxBufferBytes = maxBufferBytes;
  }

  public byte @Nullable [] getValue(byte[] key) {
    List<byte[]> values = new ArrayList<>(1);
    readValues(List.of(key), (value, _) -> values.add(value));
    return values.isEmpty() ? null : values.getFirst();
  }

  /**
   * Passes the value and the index of each of {@code keys} that is present to {@code receiver}, in
   * any order. The receiver must not change the store.
   */
  public void readValues(List<byte[]> keys, ObjIntConsumer<byte[]> receiver) {
    ObjIntConsumer<Entry> entryReceiver =
        (entry, index) -> {
          if (isVisible(entry)) {
            receiver.accept(entry.copyValue(), index);
          }
        };
    BatchLookup lookup = new BatchLookup(keys.size(), hashOffset, entryReceiver);
    Entry buffered = new Entry();
    for (int index = 0; index < keys.size(); index++) {
      byte[] encoded = buffer.get(keys.get(index));
      if (encoded == null) {
        lookup.addKey(index, keys.get(index));
      } else {
        buffered.readEntry(encoded, 0);
        entryReceiver.accept(buffered, index);
      }
    }
    runs.reversed().forEach(lookup::searchRun);
  }

  /**
   * Returns the entries from {@code fromKey} to before {@code toKey}, or to the end if that is
   * null.
   */
  public StoreCursor scanRange(byte[] fromKey, byte @Nullable [] toKey) {
    return new StoreCursor(this, fromKey, toKey);
  }

  public StoreCursor scanPrefix(byte[] prefix) {
    return scanRange(prefix, Keys.getPrefixEnd(prefix));
  }

  /** Sets a value that is absent once {@link #advanceExpiry} has reached {@code expiryTime}. */
  public void putValue(byte[] key, byte[] value, long expiryTime) {
    byte[] encoded = Entry.encodeEntry(key, value, expiryTime);
    byte[] previous = buffer.put(key.clone(), encoded);
    bufferBytes +=
        encoded.length
            + (previous == null
                ? (long) BUFFERED_ENTRY_OVERHEAD_BYTES + key.length
                : -previous.length);
    modificationCount++;
    if (bufferBytes > maxBufferBytes) {
      flushBuffer();
    }
  }

  public void deleteKey(byte[] key) {
    putValue(key, Keys.FIRST, Entry.DELETED);
  }

  /**
   * Deletes the entries of {@link #scanRange}. That changes only the manifest, by up to one extent
   * for each run, so it suits large ranges.
   */
  public void deleteRange(byte[] fromKey, byte @Nullable [] toKey) {
    Map<byte[], byte[]> deleted =
        toKey == null ? buffer.tailMap(fromKey) : buffer.subMap(fromKey, toKey);
    deleted.forEach(
        (key, encoded) ->
            bufferBytes -= (long) BUFFERED_ENTRY_OVERHEAD_BYTES + key.length + encoded.length);
    deleted.clear();
    compactions.forEach(Compaction::commitOutput);
    runs.forEach(run -> run.deleteRange(fromKey, toKey, directory));
    removeEmptyRuns();
    modificationCount++;
  }

  /** Stores {@code batch} without the cost of the write buffer. */
  public void writeBatch(WriteBatch batch) {
    flushBuffer();
    writeRun(batch.getEntryCount(), batch::visitEntries);
  }

  /** Hides the entries whose expiry time is at most {@code time}. Compaction frees their space. */
  public void advanceExpiry(long time) {
    expiredTime = Math.clamp(time, expiredTime, NO_EXPIRY - 1);
    // A file of the oldest run hides no other entry, so it can go without a merge.
    while (compactions.isEmpty()
        && !runs.isEmpty()
        && runs.getFirst().getExtents().getFirst().file().maxExpiryTime <= expiredTime) {
      Run oldest = runs.getFirst();
      oldest.deleteRange(Keys.FIRST, oldest.getExtents().getFirst().to().bytes, directory);
      removeEmptyRuns();
      modificationCount++;
    }
  }

  /**
   * Does one slice of compaction. Returns false if none is due, or the disk has no space for it.
   */
  public boolean compactSlice() {
    int firstInput =
        CompactionPolicy.findFirstInput(
            runs, compactions.isEmpty() ? 0 : runs.indexOf(compactions.getLast().getOutput()) + 1);
    if (firstInput < runs.size()) {
      List<Run> inputs = List.copyOf(runs.subList(firstInput, runs.size()));
      compactions.add(new Compaction(directory, inputs, hashOffset, firstInput == 0));
      runs.add(compactions.getLast().getOutput());
    }
    if (compactions.isEmpty()
        || !compactions.getLast().mergeSlice(COMPACTION_SLICE_BYTES, expiredTime)) {
      return false;
    }
    modificationCount++;
    if (compactions.getLast().isComplete()) {
      compactions.removeLast();
      removeEmptyRuns();
    }
    return true;
  }

  /**
   * Writes the buffer, and describes the contents. Only the directory's owner deletes their files.
   */
  public StoreManifest createManifest() {
    flushBuffer();
    List<List<StoreManifest.FileExtent>> described = new ArrayList<>();
    for (Run run : runs) {
      run.getExtents().forEach(extent -> extent.file().isPublished = true);
      described.add(
          run.getExtents().stream()
              .map(
                  extent ->
                      new StoreManifest.FileExtent(
                          extent.file().name,
                          extent.from().bytes,
                          extent.to().bytes,
                          extent.hashes()))
              .toList());
    }
    return new StoreManifest(described, expiredTime);
  }

  /** Adds the entries of {@code manifest}, whose files are in this store's directory. */
  public void openFiles(StoreManifest manifest) {
    addRuns(
        manifest,
        HashRange.ALL,
        name -> {
          RunFile file = directory.openFile(name);
          file.isPublished = true;
          return file;
        });
  }

  /**
   * Adds the entries of {@code manifest} that have one of {@code hashes}, by linking to its files
   * in {@code source}. A split calls this once for each child, and a merge once for each parent.
   */
  public void inheritFiles(StoreManifest manifest, Disk source, HashRange hashes) {
    Map<String, String> newNames = new HashMap<>();
    addRuns(
        manifest,
        hashes,
        name ->
            directory.openFile(
                newNames.computeIfAbsent(name, _ -> directory.linkFile(source, name))));
  }

  private void addRuns(StoreManifest manifest, HashRange hashes, Function<String, RunFile> opener) {
    flushBuffer();
    for (List<StoreManifest.FileExtent> extents : manifest.runs()) {
      runs.add(new Run());
      for (StoreManifest.FileExtent extent : extents) {
        HashRange ownHashes = extent.hashes().intersectRange(hashes);
        if (!ownHashes.isEmpty()) {
          runs.getLast()
              .addExtent(
                  new Extent(
                      opener.apply(extent.fileName()),
                      extent.fromKey(),
                      extent.toKey(),
                      ownHashes));
        }
      }
    }
    removeEmptyRuns();
    expiredTime = Math.max(expiredTime, manifest.expiredTime());
    modificationCount++;
  }

  public long getDiskBytes() {
    return runs.stream().mapToLong(Run::getSizeBytes).sum();
  }

  public long getBufferBytes() {
    return bufferBytes;
  }

  /** Returns the number of filters that the search for an absent key tests. */
  public int getRunCount() {
    return runs.size();
  }

  @Override
  public void close() {
    compactions.forEach(Compaction::discardOutput);
    compactions.clear();
    deleteRange(Keys.FIRST, null);
  }

  long getModificationCount() {
    return modificationCount;
  }

  boolean isVisible(Entry entry) {
    return entry.expiryTime > expiredTime;
  }

  EntryCursor openCursor(byte[] fromKey) {
    List<EntryCursor> sources = new ArrayList<>();
    runs.forEach(run -> sources.add(new RunCursor(run, fromKey, hashOffset)));
    sources.add(openBufferCursor(fromKey));
    return new MergingCursor(sources);
  }

  private EntryCursor openBufferCursor(byte[] fromKey) {
    Iterator<byte[]> remaining = buffer.tailMap(fromKey).values().iterator();
    Entry entry = new Entry();
    return () -> {
      if (!remaining.hasNext()) {
        return null;
      }
      entry.readEntry(remaining.next(), 0);
      return entry;
    };
  }

  private void flushBuffer() {
    writeRun(
        buffer.size(),
        visitor -> {
          EntryCursor entries = openBufferCursor(Keys.FIRST);
          for (Entry entry = entries.readNextEntry();
              entry != null;
              entry = entries.readNextEntry()) {
            visitor.accept(entry);
          }
        });
    buffer.clear();
    bufferBytes = 0;
  }

  private void writeRun(int entryCount, Consumer<Consumer<Entry>> sortedEntries) {
    if (entryCount == 0) {
      return;
    }
    RunFileWriter writer = new RunFileWriter(directory, entryCount);
    sortedEntries.accept(writer::addEntry);
    Run run = new Run();
    run.addExtent(writer.finishFile());
    runs.add(run);
    modificationCount++;
    long remainingBytes = CompactionPolicy.FORCED_BYTES_PER_WRITTEN_BYTE * run.getSizeBytes();
    while (remainingBytes > 0 && runs.size() > CompactionPolicy.MAX_RUN_COUNT && compactSlice()) {
      remainingBytes -= COMPACTION_SLICE_BYTES;
    }
  }

  private void removeEmptyRuns() {
    runs.removeIf(
        run ->
            run.getExtents().isEmpty()
                && compactions.stream()
                    .noneMatch(compaction -> compaction.getOutput().equals(run)));
  }
}
