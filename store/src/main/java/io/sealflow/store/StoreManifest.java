package io.sealflow.store;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a {@link SortedStore} at one moment.
 *
 * @param runs the oldest first; each has extents in key order
 * @param expiredTime see {@link SortedStore#advanceExpiry}
 */
public record StoreManifest(List<List<FileExtent>> runs, long expiredTime) {
  /** The entries of a file with {@code fromKey <= key < toKey} and one of {@code hashes}. */
  @SuppressWarnings("ArrayRecordComponent")
  public record FileExtent(String fileName, byte[] fromKey, byte[] toKey, HashRange hashes) {
    /**
     * Returns the entries that have one of {@code otherHashes}, or null if there can be none. If
     * all keys agree before {@code hashOffset}, that narrows the key range, so that no scan skips
     * any.
     */
    public @Nullable FileExtent restrictHashes(HashRange otherHashes, int hashOffset) {
      HashRange own = hashes.intersectRange(otherHashes);
      byte[] first = fromKey;
      byte[] end = toKey;
      if (!own.equals(hashes)
          && Math.min(first.length, end.length) >= hashOffset
          && Arrays.equals(first, 0, hashOffset, end, 0, hashOffset)) {
        byte[] prefix = Arrays.copyOf(first, hashOffset);
        byte[] ownFirst = own.start() == 0 ? first : own.getFirstKey(prefix);
        byte[] ownEnd = own.getEndKey(prefix);
        first = Keys.isBefore(first, ownFirst) ? ownFirst : first;
        end = ownEnd == null || Keys.isBefore(end, ownEnd) ? end : ownEnd;
      }
      return own.isEmpty() || !Keys.isBefore(first, end)
          ? null
          : new FileExtent(fileName, first, end, own);
    }
  }
}
