package io.sealflow.protocol.metadata;

import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The committed marks of one log that the metadata stores in {@link ArchivedMarkPage}s. Producer
 * states may omit them, like the closed region. Only closed keys are ever removed from the pages.
 */
public final class MarkArchive {
  /** Shared by all logs without a page, and never modified. */
  static final MarkArchive EMPTY = new MarkArchive();

  private final NavigableMap<Long, SealMap> regionsByPageNumber = new TreeMap<>();

  /** Null until it is first read, because most nodes never read it. */
  private @Nullable SealMap cachedRegion;

  private long endOffset;
  private long version;

  MarkArchive() {}

  public boolean isEmpty() {
    return regionsByPageNumber.isEmpty();
  }

  /** Returns the union of the pages. It may include closed keys that they no longer hold. */
  public SealMap getRegion() {
    if (isEmpty()) {
      return SealMap.EMPTY;
    }
    if (cachedRegion == null) {
      cachedRegion = SealMap.unionRegions(regionsByPageNumber.values());
    }
    return cachedRegion;
  }

  /** Returns a committed offset below which the producer has sealed {@link #getRegion}, or 0. */
  public long getEndOffset() {
    return endOffset;
  }

  /** Returns the metadata version that last wrote a page, or 0 if the archive is empty. */
  public long getVersion() {
    return version;
  }

  public long getNextPageNumber() {
    return isEmpty() ? 0 : regionsByPageNumber.lastKey() + 1;
  }

  /** Returns {@link SealMap#omitKnown} of {@code marks} for this archive and {@code closed}. */
  public SealMap omitStoredMarks(SealMap marks, SealMap closed) {
    if (isEmpty() || marks.isUniform()) {
      return marks.omitKnown(closed);
    }
    // The intersections avoid a copy of both regions, which can be far larger than marks.
    return marks.omitKnown(marks.intersect(closed).union(marks.intersect(getRegion())));
  }

  /** Returns {@code state} for a log's record. Large marks omit this archive and {@code closed}. */
  public ProducerState pruneState(ProducerState state, SealMap closed) {
    return SealLimits.isLarge(state.marks())
        ? state.withMarks(omitStoredMarks(state.marks(), closed))
        : state;
  }

  void putPage(ArchivedMarkPage page, long pageVersion) {
    endOffset = Math.max(endOffset, page.endOffset());
    version = Math.max(version, pageVersion);
    if (regionsByPageNumber.put(page.number(), page.region()) != null) {
      evictOversizedCache();
    }
    cachedRegion = cachedRegion == null ? null : cachedRegion.union(page.region());
  }

  void removePage(ArchivedMarkPage page) {
    regionsByPageNumber.remove(page.number());
    evictOversizedCache();
  }

  private void evictOversizedCache() {
    long pageBytes =
        regionsByPageNumber.values().stream().mapToLong(SealMap::getEncodedBytes).sum();
    if (cachedRegion != null && cachedRegion.getEncodedBytes() > 2 * pageBytes) {
      cachedRegion = null;
    }
  }
}
