package io.sealflow.controller.archive;

import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.archive.SourceHistory.Increment;
import io.sealflow.protocol.archive.SourceHistory.Page;
import io.sealflow.protocol.archive.SourceHistory.PageRef;
import io.sealflow.protocol.archive.TimeRange;
import io.sealflow.protocol.archive.UploadId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Continues a {@link SourceHistory}: adds increments, closes pages and expires them. */
final class HistoryWriter {
  /** A page of a source without a retention lasts about a minute. */
  private static final int MIN_PAGE_INCREMENT_COUNT = 15;

  /** Each manifest has the open page and a reference to each other; this balances their sizes. */
  private static final int REFERENCES_PER_INCREMENT = 16;

  private HistoryWriter() {}

  /** Returns {@code history} with the events in {@code times} recorded as missing. */
  static SourceHistory addMissingEvents(SourceHistory history, List<TimeRange> times) {
    return new SourceHistory(
        history.source(),
        history.pages(),
        history.pageNumber(),
        history.recent(),
        times.stream()
            .mapToLong(TimeRange::maxMillis)
            .reduce(history.maxMissingTimeMillis(), Math::max),
        TimeRange.mergeRanges(Stream.concat(history.getMissingTimes().stream(), times.stream())),
        history.replacements());
  }

  /** Returns {@code history} with {@code copies} instead of the object {@code missingKey}. */
  static SourceHistory addReplacement(
      SourceHistory history, String missingKey, List<EntryObject> copies) {
    Map<String, List<EntryObject>> replacements = new TreeMap<>(history.replacements());
    replacements.put(missingKey, copies);
    return new SourceHistory(
        history.source(),
        history.pages(),
        history.pageNumber(),
        history.recent(),
        history.maxMissingTimeMillis(),
        history.missingTimes(),
        replacements);
  }

  /** Returns {@code history} with other pages, and without the replacements of dropped ones. */
  private static SourceHistory replacePages(
      SourceHistory history, List<PageRef> pages, long pageNumber, List<Increment> recent) {
    Map<String, List<EntryObject>> replacements = new TreeMap<>(history.replacements());
    replacements
        .keySet()
        .removeIf(
            key ->
                !key.startsWith(history.getOpenPrefix())
                    && pages.stream()
                        .noneMatch(
                            page -> key.startsWith(ArchiveKeys.getEventsPrefix(page.key()))));
    return new SourceHistory(
        history.source(),
        pages,
        pageNumber,
        recent,
        history.maxMissingTimeMillis(),
        history.missingTimes(),
        replacements);
  }

  /** Writes the page that {@code increment} fills, if it does, under {@code id}. */
  static CompletableFuture<SourceHistory> addIncrement(
      Archive archive,
      UploadId id,
      SourceHistory history,
      Increment increment,
      long retentionMillis) {
    List<PageRef> pages = new ArrayList<>(history.pages());
    SourceHistory expired = history;
    while (!pages.isEmpty()
        && increment.clockMillis() - pages.getFirst().clockMillis() > retentionMillis) {
      PageRef page = pages.removeFirst();
      expired =
          addMissingEvents(expired, TimeRange.expandCover(page.times(), page.maxTimeMillis()));
    }
    List<Increment> recent = new ArrayList<>(history.recent());
    if (!increment.objects().isEmpty()
        || recent.isEmpty()
        || !recent.getLast().closed().equals(increment.closed())) {
      recent.add(increment);
    }
    if (!isPageFull(recent, pages.size(), increment.clockMillis(), retentionMillis)) {
      return CompletableFuture.completedFuture(
          replacePages(expired, pages, history.pageNumber(), recent));
    }
    String key = ArchiveKeys.getPageKey(history.source(), history.pageNumber(), id);
    List<EntryObject> objects = recent.stream().flatMap(it -> it.objects().stream()).toList();
    pages.add(
        new PageRef(
            key,
            recent.getLast().clockMillis(),
            objects.stream().mapToLong(EntryObject::minTimeMillis).min().orElse(Long.MAX_VALUE),
            objects.stream().mapToLong(EntryObject::maxTimeMillis).max().orElse(Long.MIN_VALUE),
            TimeRange.mergeRanges(
                objects.stream().flatMap(object -> object.getTimeCover().stream()))));
    var next = replacePages(expired, pages, history.pageNumber() + 1, List.of());
    return archive.writeRecord(key, Page.class, new Page(recent)).thenApply(_ -> next);
  }

  /** The last events of a source that has become idle must expire too. */
  private static boolean isPageFull(
      List<Increment> recent, int pageCount, long clockMillis, long retentionMillis) {
    long ageMillis = clockMillis - recent.getFirst().clockMillis();
    return recent.size() >= Math.max(MIN_PAGE_INCREMENT_COUNT, pageCount / REFERENCES_PER_INCREMENT)
        || (ageMillis > Math.max(retentionMillis / 16, Duration.ofMinutes(1).toMillis())
            && recent.stream().anyMatch(increment -> !increment.objects().isEmpty()));
  }
}
