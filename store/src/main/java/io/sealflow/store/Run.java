package io.sealflow.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extents with disjoint keys, in key order. Each holds one reference to its file. */
final class Run {
  private final List<Extent> extents = new ArrayList<>();
  private long sizeBytes;
  private long maxFileBytes;
  private long entryCount;

  List<Extent> getExtents() {
    return extents;
  }

  /** Counts whole files, as {@link #getEntryCount} does. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** As {@link #getSizeBytes}, without the deleted key ranges. It searches the files' indexes. */
  long estimateLiveBytes() {
    return extents.stream()
        .mapToLong(extent -> extent.file().estimateRangeBytes(extent.from(), extent.to()))
        .sum();
  }

  long getMaxFileBytes() {
    return maxFileBytes;
  }

  long getEntryCount() {
    return entryCount;
  }

  /** The keys of {@code extent} must follow all others. */
  void addExtent(Extent extent) {
    extents.add(extent);
    extent.file().referenceCount++;
    sizeBytes += extent.file().sizeBytes;
    maxFileBytes = Math.max(maxFileBytes, extent.file().sizeBytes);
    entryCount += extent.file().entryCount;
  }

  /** Returns the same extents with references of their own, for a reader on another thread. */
  Run copyRun() {
    Run copy = new Run();
    extents.forEach(copy::addExtent);
    return copy;
  }

  void releaseFiles(RunDirectory directory) {
    deleteRange(Keys.FIRST, null, directory);
  }

  /** Returns the index of the first extent that ends after {@code key}, or their number. */
  int findExtent(Entry key) {
    int index = extents.size() <= 1 ? 0 : findLastStart(key);
    return index < extents.size() && key.compareKeys(extents.get(index).to()) >= 0
        ? index + 1
        : index;
  }

  /** Returns the only extent that can have {@code key}, or null. The run must not be empty. */
  @Nullable Extent findCandidate(Entry key) {
    Entry first = extents.getFirst().from();
    if (key.compareWords(first.firstWord, first.secondWord) < 0) {
      return null;
    }
    Entry end = extents.getLast().to();
    if (key.compareWords(end.firstWord, end.secondWord) > 0) {
      return null;
    }
    return extents.get(extents.size() == 1 ? 0 : findLastStart(key));
  }

  /** Returns the index of the last extent that does not start after {@code key}, or else 0. */
  private int findLastStart(Entry key) {
    Entry first = extents.getFirst().from();
    double share = first.computeDistance(key) / first.computeDistance(extents.getLast().to());
    return Keys.searchFrom(
        (int) (share * extents.size()),
        extents.size(),
        index -> key.compareKeys(extents.get(index).from()) >= 0);
  }

  /** Removes the keys from {@code fromKey} to before {@code toKey}, without rewriting a file. */
  void deleteRange(byte[] fromKey, byte @Nullable [] toKey, RunDirectory directory) {
    List<Extent> previous = List.copyOf(extents);
    extents.clear();
    sizeBytes = 0;
    maxFileBytes = 0;
    entryCount = 0;
    for (Extent extent : previous) {
      byte[] first = extent.from().bytes;
      byte[] end = extent.to().bytes;
      if (Keys.isBefore(first, fromKey)) {
        addExtent(
            new Extent(
                extent.file(),
                first,
                Keys.isBefore(end, fromKey) ? end : fromKey,
                extent.hashes()));
      }
      if (toKey != null && Keys.isBefore(toKey, end)) {
        addExtent(
            new Extent(
                extent.file(), Keys.isBefore(first, toKey) ? toKey : first, end, extent.hashes()));
      }
    }
    previous.forEach(extent -> directory.releaseFile(extent.file()));
  }
}
