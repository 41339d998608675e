package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import java.util.List;

/**
 * One record of the {@link MarkArchive} of a producer's log.
 *
 * @param number identifies the page among the present pages of {@code log}
 * @param endOffset a committed offset; the producer has sealed {@code region} below it
 */
public record ArchivedMarkPage(LogId log, long number, long endOffset, SealMap region)
    implements MetadataRecord {
  /** Returns the pages of all logs of {@code source}. */
  public static List<ArchivedMarkPage> getPages(ClusterMetadata metadata, int source) {
    return metadata.getRecords(RecordKey.Kind.ARCHIVED_MARK_PAGE, source, ArchivedMarkPage.class);
  }

  /**
   * Returns the heap bytes that the pages of all sources may still grow by; may be negative. A node
   * that is down counts unless it is drained, because it loads the pages when it returns.
   */
  public static long getFreeBytes(ClusterMetadata metadata) {
    long maxBytes =
        metadata.getNodes().stream()
            .filter(node -> node.maxHeapBytes() > 0 && (node.live() || !node.draining()))
            .mapToLong(node -> node.maxHeapBytes() / SealLimits.ARCHIVE_HEAP_DIVISOR)
            .reduce(SealLimits.MAX_ARCHIVED_BYTES, Math::min);
    return maxBytes
        - metadata.getRecords(RecordKey.Kind.ARCHIVED_MARK_PAGE, ArchivedMarkPage.class).stream()
            .mapToLong(ArchivedMarkPage::estimateHeapBytes)
            .sum();
  }

  /** Numeric keys take about three times their encoded size in the heap. */
  public long estimateHeapBytes() {
    return region.getEncodedBytes() + (long) Long.BYTES * region.getIntervalCount();
  }

  @Override
  public RecordKey getKey() {
    return new RecordKey(
        RecordKey.Kind.ARCHIVED_MARK_PAGE, log.group().index(), log.index(), Long.toString(number));
  }
}
