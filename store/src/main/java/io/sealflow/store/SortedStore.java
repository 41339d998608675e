package io.sealflow.store;

import io.sealflow.protocol.engine.StateExecutors;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An ordered map of byte strings, as a write buffer over immutable sorted runs. It is used by one
 * thread, which hands the writing and merging of files to the executors of its directory. It syncs
 * nothing: its owner makes a {@link StoreManifest} and its files durable. A read of damaged bytes
 * throws {@link io.sealflow.protocol.engine.CorruptFileException}.
 */
public final class SortedStore implements AutoCloseable {
  /** The most that the stores of one directory keep free for their compactions. */
  public static final long MAX_COMPACTION_RESERVE_BYTES =
      (long) CompactionPolicy.MERGED_RUN_COUNT * RunFileWriter.MAX_FILE_BYTES;

  public static final long NO_EXPIRY = Long.MAX_VALUE;

  private static final int BUFFERED_ENTRY_OVERHEAD_BYTES = 80;

  private final RunDirectory directory;
  private final int hashOffset;
  private long maxBufferBytes;

  /** Encoded entries by key. */
  private final NavigableMap<byte[], byte[]> buffer = new TreeMap<>(Arrays::compareUnsigned);

  /** The oldest first. All are newer than the runs. */
  private final List<PendingWrite> pendingWrites = new ArrayList<>();

  private final List<Prefetch> prefetches = new ArrayList<>();
  private final PageLoader loader = new PageLoader();

  /** The oldest first. */
  private final List<Run> runs = new ArrayList<>();

  /** Each merges newer runs than the one before it. The last one runs first. */
  private final List<Compaction> compactions = new ArrayList<>();

  /** A long compaction keeps its input runs to its end, so only an owner that adds runs pauses. */
  private boolean hasWrittenDuringMerge;

  // A purge writes the buffer, and then merges all runs.
  private boolean isPurgeFlushDue;
  private boolean isPurgeMergeDue;

  private long bufferBytes;
  private int maxBufferedValueBytes;
  private long expiredTime = Entry.DELETED;
  private long modificationCount;

  // The last result of getMaxValueBytes, and its modificationCount.
  private int maxValueBytes;
  private long measuredModificationCount;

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
    createLookup(keys, entryReceiver).searchRuns(runs);
  }

  /** Returns whether recent lookups have read from the device, so that prefetching would pay. */
  public boolean isCold() {
    return loader.isCold();
  }

  /**
   * Starts to load what {@link #readValues} needs for {@code keys} into the page cache, on another
   * thread; see {@link #isPrefetching}.
   */
  public void prefetchKeys(List<byte[]> keys) {
    prefetches.add(new Prefetch(directory, runs, createLookup(keys, (_, _) -> {})));
  }

  public boolean isPrefetching() {
    while (!prefetches.isEmpty() && prefetches.getFirst().isDone()) {
      prefetches.removeFirst().releaseFiles();
    }
    return !prefetches.isEmpty();
  }

  /**
   * Returns whether the owner should pause until a task of the executors has ended, because further
   * writes would soon block its thread.
   */
  public boolean isBacklogged() {
    MemoryPool pool = directory.getExecutors().writeBuffers();
    return (pendingWrites.size() > 1
            && !pendingWrites.get(pendingWrites.size() - 2).isDone()
            && pool.getOwnFreeBytes() < pool.getCapacityBytes() / 2)
        || (runs.size() > CompactionPolicy.BACKLOG_RUN_COUNT
            && isMerging()
            && hasWrittenDuringMerge);
  }

  /**
   * Returns whether a write that can wait should do so, until a task of the executors has ended.
   */
  public boolean defersOptionalWrites() {
    return isBacklogged()
        || pendingWrites.size() > 2
        || (runs.size() > CompactionPolicy.OPTIONAL_WRITE_RUN_COUNT && isMerging());
  }

  /** Passes the entries that are in the heap to {@code receiver}, and adds the other keys. */
  private BatchLookup createLookup(List<byte[]> keys, ObjIntConsumer<Entry> receiver) {
    BatchLookup lookup = new BatchLookup(keys.size(), hashOffset, loader, receiver);
    Entry found = new Entry();
    for (int index = 0; index < keys.size(); index++) {
      Entry key = Entry.ofKey(keys.get(index));
      long hash = key.computeKeyHash();
      if (findUnwrittenEntry(key, hash, found)) {
        receiver.accept(found, index);
      } else {
        lookup.addKey(index, key, hash);
      }
    }
    return lookup;
  }

  private boolean findUnwrittenEntry(Entry key, long hash, Entry target) {
    byte[] encoded = buffer.isEmpty() ? null : buffer.get(key.bytes);
    if (encoded != null) {
      target.readEntry(encoded, 0);
      return true;
    }
    for (int index = pendingWrites.size() - 1; index >= 0; index--) {
      if (pendingWrites.get(index).batch.findEntry(key, hash, target)) {
        return true;
      }
    }
    return false;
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
    maxBufferedValueBytes = Math.max(maxBufferedValueBytes, value.length);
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
    installWrites(true);
    Consumer<Run> deletion = run -> run.deleteRange(fromKey, toKey, directory);
    runs.forEach(deletion);
    compactions.forEach(compaction -> compaction.recordDeletion(deletion));
    removeEmptyRuns();
    modificationCount++;
  }

  /** Stores {@code batch} without the cost of the write buffer. It must not change afterwards. */
  public void writeBatch(WriteBatch batch) {
    flushBuffer();
    startWrite(batch);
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
   * Makes {@link #compactSlice} merge all runs, so that the entries that are deleted by now leave
   * the disk. Tombstones are small, so they would cause no merge by their size.
   */
  public void requestPurge() {
    isPurgeFlushDue = true;
  }

  /**
   * Takes over the files that the executors have finished, and starts to merge the next one.
   * Returns false if it has done neither: no merge is due, one runs, or the disk has no space.
   */
  public boolean compactSlice() {
    long startCount = modificationCount;
    if (isPurgeFlushDue && directory.hasSpaceForCompaction(bufferBytes)) {
      isPurgeFlushDue = false;
      flushBuffer();
      isPurgeMergeDue = true;
    }
    installWrites(false);
    if (isMerging()) {
      return modificationCount != startCount;
    }
    finishMerge();
    hasWrittenDuringMerge = false;
    int firstIdleIndex =
        compactions.isEmpty() ? 0 : runs.indexOf(compactions.getLast().getOutput()) + 1;
    boolean mergesAllRuns =
        tryStartPurge()
            || (compactions.isEmpty()
                && CompactionPolicy.requiresFullMerge(runs, directory::hasSpaceForCompaction));
    int firstInput = mergesAllRuns ? 0 : CompactionPolicy.findFirstInput(runs, firstIdleIndex);
    if (firstInput < runs.size()) {
      List<Run> inputs = List.copyOf(runs.subList(firstInput, runs.size()));
      compactions.add(new Compaction(directory, inputs, hashOffset, firstInput == 0));
      runs.add(compactions.getLast().getOutput());
    }
    return (!compactions.isEmpty() && compactions.getLast().startFile(expiredTime))
        || modificationCount != startCount;
  }

  /**
   * Starts a merge that is not due, but may free space: of a sparse run, or else of all runs.
   * Returns whether it has done so.
   */
  public boolean reclaimSpace() {
    if (rewriteSparseRun()) {
      return true;
    }
    if (runs.size() < 2 || !compactions.isEmpty()) {
      return false;
    }
    isPurgeMergeDue = true;
    return compactSlice();
  }

  /**
   * Starts to rewrite one run without its deleted key ranges, which needs less disk space than a
   * merge. {@link #compactSlice} continues it. Returns false if a file is being merged, or no run
   * is sparse and fits the disk.
   */
  boolean rewriteSparseRun() {
    if (compactions.stream().anyMatch(Compaction::hasStartedFile)) {
      return false;
    }
    for (int index = 0; index < runs.size(); index++) {
      Compaction rewrite =
          new Compaction(directory, List.of(runs.get(index)), hashOffset, index == 0);
      if (CompactionPolicy.isSparse(runs.get(index)) && rewrite.startFile(expiredTime)) {
        // The merges that wait for space keep their finished files, as after a restart.
        isPurgeMergeDue |= compactions.stream().anyMatch(Compaction::includesOldestRun);
        compactions.clear();
        compactions.add(rewrite);
        runs.add(index + 1, rewrite.getOutput());
        removeEmptyRuns();
        modificationCount++;
        return true;
      }
    }
    return false;
  }

  /** Returns whether all runs are to be merged now, which needs every tombstone in one of them. */
  private boolean tryStartPurge() {
    if (!isPurgeMergeDue || !compactions.isEmpty() || !pendingWrites.isEmpty()) {
      return false;
    }
    isPurgeMergeDue = false;
    return runs.size() > 1;
  }

  /** As {@link #compactSlice}, but replaces files only while there are many runs. */
  public boolean compactUrgentSlice() {
    installWrites(false);
    return runs.size() > CompactionPolicy.URGENT_RUN_COUNT && compactSlice();
  }

  /** Returns whether a file is being merged on another thread. */
  public boolean isMerging() {
    return !compactions.isEmpty() && compactions.getLast().isMerging();
  }

  /** Waits for the file that is being merged, if there is one. */
  private void finishMerge() {
    if (!compactions.isEmpty() && compactions.getLast().hasStartedFile()) {
      compactions.getLast().finishFile();
      if (compactions.getLast().isComplete()) {
        compactions.removeLast();
        removeEmptyRuns();
      }
      modificationCount++;
    }
  }

  /**
   * Writes the buffer, and describes the contents. Only the directory's owner deletes their files.
   */
  public StoreManifest createManifest() {
    flushBuffer();
    installWrites(true);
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
    installWrites(true);
    for (List<StoreManifest.FileExtent> extents : manifest.runs()) {
      runs.add(new Run());
      for (StoreManifest.FileExtent extent : extents) {
        StoreManifest.FileExtent own = extent.restrictHashes(hashes, hashOffset);
        if (own != null) {
          runs.getLast()
              .addExtent(
                  new Extent(
                      opener.apply(own.fileName()), own.fromKey(), own.toKey(), own.hashes()));
        }
      }
    }
    removeEmptyRuns();
    expiredTime = Math.max(expiredTime, manifest.expiredTime());
    modificationCount++;
  }

  /** Returns a bound of the size of each value. It falls when compaction drops large ones. */
  public int getMaxValueBytes() {
    if (measuredModificationCount != modificationCount) {
      measuredModificationCount = modificationCount;
      maxValueBytes =
          IntStream.concat(
                  streamFiles().mapToInt(RunFile::getMaxBlockBytes),
                  pendingWrites.stream().mapToInt(write -> write.batch.getMaxValueBytes()))
              .reduce(maxBufferedValueBytes, Math::max);
    }
    return maxValueBytes;
  }

  /**
   * Reads the index of one file, which {@link #getMaxValueBytes} would otherwise do for all.
   * Returns true if none was left.
   */
  public boolean measureNextFile() {
    Optional<RunFile> next = streamFiles().filter(file -> !file.isMeasured()).findFirst();
    return next.isEmpty() || next.get().getMaxBlockBytes() == 0;
  }

  private Stream<RunFile> streamFiles() {
    return runs.stream().flatMap(run -> run.getExtents().stream()).map(Extent::file);
  }

  /** Returns the disk space that new entries must leave free for compaction. */
  public long getCompactionReserveBytes() {
    return CompactionPolicy.computeReserveBytes(runs);
  }

  public long getDiskBytes() {
    return runs.stream().mapToLong(Run::getSizeBytes).sum();
  }

  /** Changes the heap at which single writes become a run. A larger buffer becomes one now. */
  public void setMaxBufferBytes(long byteCount) {
    maxBufferBytes = byteCount;
    if (bufferBytes > byteCount && directory.hasSpaceForCompaction(bufferBytes)) {
      flushBuffer();
    }
  }

  public long getBufferBytes() {
    return bufferBytes;
  }

  /** Returns the number of filters that the search for an absent key tests. */
  public int getRunCount() {
    return runs.size() + pendingWrites.size();
  }

  @Override
  public void close() {
    prefetches.forEach(Prefetch::releaseFiles);
    prefetches.clear();
    pendingWrites.forEach(PendingWrite::discardFile);
    pendingWrites.clear();
    compactions.forEach(Compaction::discardFile);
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
    installWrites(true);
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
    if (buffer.isEmpty()) {
      return;
    }
    WriteBatch batch = new WriteBatch();
    EntryCursor entries = openBufferCursor(Keys.FIRST);
    for (Entry entry = entries.readNextEntry(); entry != null; entry = entries.readNextEntry()) {
      batch.addEntry(entry);
    }
    buffer.clear();
    bufferBytes = 0;
    maxBufferedValueBytes = 0;
    startWrite(batch);
  }

  private void startWrite(WriteBatch batch) {
    if (batch.getEntryCount() == 0) {
      return;
    }
    installWrites(false);
    StateExecutors executors = directory.getExecutors();
    MemoryReservation memory = executors.writeBuffers().openReservation();
    boolean isAdmitted = batch.estimateHeapBytes() <= executors.writeBuffers().getOwnFreeBytes();
    memory.setBytes(isAdmitted ? batch.estimateHeapBytes() : 0);
    pendingWrites.add(
        new PendingWrite(
            batch, directory, isAdmitted ? executors.writes() : Runnable::run, memory));
    modificationCount++;
    installWrites(!isAdmitted);
    if (runs.size() > CompactionPolicy.MAX_RUN_COUNT) {
      finishMerge();
    }
    if (runs.size() > CompactionPolicy.URGENT_RUN_COUNT) {
      compactSlice();
    }
    hasWrittenDuringMerge = true;
  }

  /** Makes runs of the finished batches, or with {@code isWaiting} of all. */
  private void installWrites(boolean isWaiting) {
    while (!pendingWrites.isEmpty() && (isWaiting || pendingWrites.getFirst().isDone())) {
      runs.add(pendingWrites.getFirst().awaitRun());
      pendingWrites.removeFirst();
      modificationCount++;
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
