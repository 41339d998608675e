package io.sealflow.store;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Extents with disjoint keys, in key order. Each holds one reference to its file. */
final class Run {
  private final List<Extent> extents = new ArrayList<>();
  private long sizeBytes;
  private long entryCount;

  List<Extent> getExtents() {
    return extents;
  }

  /** Counts whole files, as {@link #getEntryCount} does. */
  long getSizeBytes() {
    return sizeBytes;
  }

  long getEntryCount() {
    return entryCount;
  }

  /** The keys of {@code extent} must follow all others. */
  void addExtent(Extent extent) {
    extents.add(extent);
    extent.file().referenceCount++;
    sizeBytes += extent.file().sizeBytes;
    entryCount += extent.file().entryCount;
  }

  /**
   * Returns the index of the first extent that ends after {@code key}, or the number of extents.
   */
  int findExtent(Entry key) {
    int low = 0;
    for (int high = extents.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (key.compareKeys(extents.get(middle).to()) < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Returns the only extent that can have {@code key}. The run must not be empty. */
  Extent findCandidate(Entry key) {
    return extents.get(extents.size() == 1 ? 0 : Math.min(extents.size() - 1, findExtent(key)));
  }

  /** Removes the keys from {@code fromKey} to before {@code toKey}, without rewriting a file. */
  void deleteRange(byte[] fromKey, byte @Nullable [] toKey, RunDirectory directory) {
    List<Extent> previous = List.copyOf(extents);
    extents.clear();
    sizeBytes = 0;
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
