package io.sealflow.protocol.archive;

import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The archived entries of one source, for backtests: the increments of {@code pages}, and then
 * {@code recent}. Each log's entries occur once, in the order of their offsets.
 *
 * @param pageNumber that of the page which {@code recent} will become
 * @param maxMissingTimeMillis no event that has expired, or that was deleted before it could be
 *     archived, is later. {@link #NO_MISSING_EVENT} if all are present, and {@link Long#MAX_VALUE}
 *     if the source has no timed seal
 * @param missingTimes a stored cover of the times of those events; see {@link
 *     TimeRange#expandCover}
 * @param replacements by the key of an object that went missing, the copies of its entries. They
 *     have its prefix, so they expire with it
 */
public record SourceHistory(
    int source,
    List<PageRef> pages,
    long pageNumber,
    List<Increment> recent,
    long maxMissingTimeMillis,
    @SinceRevision(value = 5, isOptional = true) List<TimeRange> missingTimes,
    @SinceRevision(SourceHistory.REPLACEMENT_LEVEL) Map<String, List<EntryObject>> replacements) {
  public static final int REPLACEMENT_LEVEL = 5;

  public static final long NO_MISSING_EVENT = Long.MIN_VALUE;

  /**
   * The entries that one restore point has added.
   *
   * @param clockMillis the {@link RestorePoint#clockMillis} of that point
   * @param closed a region that steps had closed. No later increment has an event in it. Of a large
   *     region, only the times that are closed for all keys
   */
  public record Increment(long clockMillis, SealMap closed, List<EntryObject> objects) {}

  /** The contents of a page's object. */
  public record Page(List<Increment> increments) {}

  /** A stored page, with the clock of its last increment and the bounds of its objects. */
  public record PageRef(
      String key,
      long clockMillis,
      long minTimeMillis,
      long maxTimeMillis,
      @SinceRevision(value = 5, isOptional = true) List<TimeRange> times) {}

  public static SourceHistory createEmpty(int source) {
    return new SourceHistory(
        source, List.of(), 0, List.of(), NO_MISSING_EVENT, List.of(), Map.of());
  }

  /** Returns ranges, in order, that cover the times of all missing events. */
  public List<TimeRange> getMissingTimes() {
    return TimeRange.expandCover(missingTimes, maxMissingTimeMillis);
  }

  /** Returns {@code increment} with the copies of its missing objects in their positions. */
  public Increment replaceMissingObjects(Increment increment) {
    return new Increment(
        increment.clockMillis,
        increment.closed,
        increment.objects.stream().flatMap(this::streamCopies).toList());
  }

  private Stream<EntryObject> streamCopies(EntryObject object) {
    List<EntryObject> copies = replacements.get(object.key());
    return copies == null ? Stream.of(object) : copies.stream().flatMap(this::streamCopies);
  }

  /** Returns the prefix of the objects of {@link #recent}, and of the next ones. */
  public String getOpenPrefix() {
    return ArchiveKeys.getEventsPrefix(source, pageNumber);
  }
}
