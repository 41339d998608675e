package io.sealflow.store;

import java.util.List;

/**
 * The contents of a {@link SortedStore} at one moment.
 *
 * @param runs the oldest first; each has extents in key order
 * @param expiredTime see {@link SortedStore#advanceExpiry}
 */
public record StoreManifest(List<List<FileExtent>> runs, long expiredTime) {
  /** The entries of a file with {@code fromKey <= key < toKey} and one of {@code hashes}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record FileExtent(String fileName, byte[] fromKey, byte[] toKey, HashRange hashes) {}
}
