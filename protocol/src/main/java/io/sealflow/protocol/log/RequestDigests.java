package io.sealflow.protocol.log;

import io.sealflow.columnar.bytes.WireReader;
import io.sealflow.columnar.bytes.WireWriter;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * The points of {@link EventDigests} that precede the latest requests, so that each of those
 * requests consists of whole ranges. A point takes about 7 bytes. Any page may be dropped, which
 * only makes retries uncomparable.
 *
 * @param pages ascending; only the last one still changes
 * @param maxBytes the oldest pages are dropped beyond this size when a page begins, down to {@link
 *     #MIN_PAGE_COUNT}
 */
public record RequestDigests(List<Page> pages, int maxBytes) {
  public static final RequestDigests EMPTY = new RequestDigests(List.of(), 0);
  private static final int MIN_PAGE_COUNT = 2;
  private static final int POINTS_PER_PAGE = 256;
  private static final int MAX_LOG_BYTES = 256 << 10;
  private static final int SOURCE_BYTES = 16 << 20;

  /**
   * Consecutive points.
   *
   * @param deltas for each point, the increase of the sequence number, the event count and the hash
   */
  public record Page(long lastSequence, long lastSum, int pointCount, byte[] deltas) {
    private static final Page EMPTY = new Page(ProducerState.NO_SEQUENCE, 0, 0, new byte[0]);

    public Page {
      if (pointCount < 0) {
        throw new IllegalArgumentException("pointCount is negative: " + pointCount);
      }
    }

    /** Appends the points {@code fromIndex} to {@code toIndex - 1}. */
    private Page appendPoints(EventDigests points, int fromIndex, int toIndex) {
      WireWriter writer = new WireWriter();
      writer.writeRaw(deltas, 0, deltas.length);
      long sequence = lastSequence;
      long sum = lastSum;
      for (int index = fromIndex; index < toIndex; index++) {
        long digest = points.getSum(index) - sum;
        writer.writeUnsigned(points.getSequence(index) - sequence);
        writer.writeUnsigned(Integer.toUnsignedLong((int) digest));
        writer.writeUnsigned(digest >>> Integer.SIZE);
        sequence = points.getSequence(index);
        sum = points.getSum(index);
      }
      return new Page(sequence, sum, pointCount + toIndex - fromIndex, writer.toByteArray());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Page page && Arrays.equals(deltas, page.deltas);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(deltas);
    }
  }

  /** Returns these digests with the size limit of one of a source's {@code logCount} logs. */
  public RequestDigests limitToShare(int logCount) {
    return createBounded(pages, Math.min(MAX_LOG_BYTES, SOURCE_BYTES / Math.max(1, logCount)));
  }

  /** Returns the pages that are kept at any size limit. */
  public RequestDigests retainLatestPages() {
    return new RequestDigests(
        List.copyOf(pages.subList(getEarlierPages().size(), pages.size())), maxBytes);
  }

  /** Returns the pages before those of {@link #retainLatestPages}. */
  public List<Page> getEarlierPages() {
    return List.copyOf(pages.subList(0, Math.max(0, pages.size() - MIN_PAGE_COUNT)));
  }

  /** Returns {@code earlierPages}, followed by those of these pages that end after them. */
  public RequestDigests prependPages(List<Page> earlierPages) {
    long earlierSequence = getLastPage(earlierPages).lastSequence;
    List<Page> joined = new ArrayList<>(earlierPages);
    pages.stream().filter(page -> page.lastSequence > earlierSequence).forEach(joined::add);
    return createBounded(joined, maxBytes);
  }

  /**
   * Adds {@code entries} to {@code merger}, and returns these with the point before each request.
   */
  RequestDigests addRequests(List<EntryDigests> entries, DigestMerger merger) {
    int maxCount = 0;
    for (EntryDigests entry : entries) {
      maxCount += entry.requestStarts().length;
    }
    LongBuffer sequences = LongBuffer.allocate(maxCount);
    LongBuffer sums = LongBuffer.allocate(maxCount);
    long knownSequence = getLastPage(pages).lastSequence;
    Runnable addPoint =
        () -> {
          int index = sequences.position() - 1;
          if (merger.getSequence() > (index < 0 ? knownSequence : sequences.get(index))) {
            sequences.put(merger.getSequence());
            sums.put(merger.getSum());
          }
        };
    entries.forEach(entry -> entry.addEvents(merger, addPoint));
    int count = sequences.position();
    return count == 0
        ? this
        : appendPoints(
            new EventDigests(
                Arrays.copyOf(sequences.array(), count), Arrays.copyOf(sums.array(), count)));
  }

  EventDigests decodePoints() {
    LongStream.Builder sequences = LongStream.builder();
    LongStream.Builder sums = LongStream.builder();
    for (Page page : pages) {
      long sequence = ProducerState.NO_SEQUENCE;
      long sum = 0;
      WireReader reader = new WireReader(page.deltas);
      while (reader.hasRemaining()) {
        sequence += reader.readUnsigned();
        sum += reader.readUnsigned();
        sum += reader.readUnsigned() << Integer.SIZE;
        sequences.add(sequence);
        sums.add(sum);
      }
    }
    return new EventDigests(sequences.build().toArray(), sums.build().toArray());
  }

  public static long countBytes(List<Page> pages) {
    return pages.stream().mapToLong(page -> page.deltas.length).sum();
  }

  /** Appends {@code points}, which must follow the present ones. */
  RequestDigests appendPoints(EventDigests points) {
    List<Page> joined = new ArrayList<>(pages);
    int index = 0;
    while (index < points.size()) {
      if (joined.isEmpty() || getLastPage(joined).pointCount >= POINTS_PER_PAGE) {
        joined.add(Page.EMPTY);
      }
      Page last = getLastPage(joined);
      int endIndex = Math.min(points.size(), index + POINTS_PER_PAGE - last.pointCount);
      joined.set(joined.size() - 1, last.appendPoints(points, index, endIndex));
      index = endIndex;
    }
    // Counting the bytes reads every page, so that waits for a new one.
    return joined.size() == pages.size()
        ? new RequestDigests(List.copyOf(joined), maxBytes)
        : createBounded(joined, maxBytes);
  }

  private static Page getLastPage(List<Page> pages) {
    return pages.isEmpty() ? Page.EMPTY : pages.get(pages.size() - 1);
  }

  private static RequestDigests createBounded(List<Page> pages, int maxBytes) {
    long byteCount = countBytes(pages);
    int firstIndex = 0;
    while (byteCount > maxBytes && pages.size() - firstIndex > MIN_PAGE_COUNT) {
      byteCount -= pages.get(firstIndex++).deltas.length;
    }
    return new RequestDigests(List.copyOf(pages.subList(firstIndex, pages.size())), maxBytes);
  }
}
