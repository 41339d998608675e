package io.sealflow.cli.backtest;

import io.sealflow.api.Field;
import io.sealflow.node.pipeline.SourceLayout;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.archive.TimeRange;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.SourceEvolution;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Presents the archived events and seals of one source as the backtest's pipeline declares it. */
final class ArchivedSource {
  private final Source stored;
  private final Source declared;
  private final SourceHistory history;
  private final SealMap closed;
  private final EventSelection selection;
  private final boolean omitsEarlierEvents;
  private final SourceLayout layout;
  private final Queue<SourceHistory.PageRef> unreadPages = new ArrayDeque<>();
  private final Queue<SourceHistory.Increment> increments = new ArrayDeque<>();
  private boolean hasQueuedRecent;

  /**
   * Throws an {@link ArchiveException} unless the archive has the selected events, and they are
   * valid under {@code declared}.
   *
   * @param closed the region that the cluster had closed at the restore point
   */
  ArchivedSource(
      Source stored,
      Source declared,
      SourceHistory history,
      SealMap closed,
      EventSelection selection) {
    this.stored = stored;
    this.declared = declared;
    this.history = history;
    this.closed = closed;
    this.selection = hasEventTime() ? selection : selection.omitTimeRange();
    omitsEarlierEvents = hasEventsBefore(history, this.selection.fromMillis());
    declared.schema().fields().forEach(this::checkField);
    checkCompleteness();
    layout = new SourceLayout(stored.schema(), declared.schema());
    for (SourceHistory.PageRef page : history.pages()) {
      if (this.selection.overlapsTimes(page.minTimeMillis(), page.maxTimeMillis())) {
        unreadPages.add(page);
      }
    }
  }

  String getName() {
    return stored.name();
  }

  /** Returns whether a time range applies to this source. */
  boolean hasEventTime() {
    return findTimeField(stored) != null;
  }

  /**
   * Returns the time up to which the selection omits events, in the time of the declared seal; null
   * if it omits none before its start, or if that seal is on another time.
   */
  @Nullable Long findLastOmittedTime() {
    return omitsEarlierEvents && Objects.equals(findTimeField(stored), findTimeField(declared))
        ? selection.fromMillis() - 1
        : null;
  }

  private static boolean hasEventsBefore(SourceHistory history, long fromMillis) {
    return fromMillis != SealMap.OPEN
        && (history.maxMissingTimeMillis() != SourceHistory.NO_MISSING_EVENT
            || history.pages().stream().anyMatch(page -> page.minTimeMillis() < fromMillis)
            || history.recent().stream()
                .flatMap(increment -> increment.objects().stream())
                .anyMatch(object -> object.minTimeMillis() < fromMillis));
  }

  /** Returns the next increment, or null after the last. May wait for a page of {@code archive}. */
  SourceHistory.@Nullable Increment peekIncrement(Archive archive) {
    while (increments.isEmpty() && !unreadPages.isEmpty()) {
      String key = unreadPages.remove().key();
      increments.addAll(archive.readRecord(key, SourceHistory.Page.class).join().increments());
    }
    if (increments.isEmpty() && !hasQueuedRecent) {
      hasQueuedRecent = true;
      increments.addAll(history.recent());
    }
    return increments.peek();
  }

  /** Removes the result of {@link #peekIncrement}. */
  SourceHistory.Increment removeIncrement() {
    return history.replaceMissingObjects(increments.remove());
  }

  boolean needsObject(EntryObject object) {
    return selection.overlapsTimes(object.minTimeMillis(), object.maxTimeMillis());
  }

  /** Returns the selected events of {@code entries}, in the declared schema. Thread-safe. */
  List<byte[]> selectEvents(EntryObject object, List<EntryObject.Entry> entries) {
    boolean isContained = selection.containsTimes(object.minTimeMillis(), object.maxTimeMillis());
    List<byte[]> batches = new ArrayList<>();
    for (EntryObject.Entry entry : entries) {
      if (entry.entry() instanceof LogEntry.Events events
          && EncodedBatch.readRowCount(events.batch()) > 0) {
        byte[] batch = isContained ? events.batch() : selectTimeRange(events.batch());
        if (batch != null) {
          batches.add(layout.convertBatch(batch));
        }
      }
    }
    return batches;
  }

  /** Returns what closes after the last event, or null if the declared source has no seal. */
  @Nullable SealMap getFinalRegion() {
    return selection.sealsAll() && declared.seal() != null ? SealMap.FULL : convertRegion(closed);
  }

  /**
   * Returns a region of the declared seal whose events are all selected from the archived {@code
   * region}, or precede the time range. Returns null if the declared source has no seal.
   */
  @Nullable SealMap convertRegion(SealMap region) {
    SealSpec seal = declared.seal();
    if (seal == null) {
      return null;
    }
    SealMap converted = region.intersect(SealMap.ofAllKeys(selection.toMillis()));
    if (!Objects.equals(findTimeField(stored), findTimeField(declared))) {
      // An omitted event may belong to any window of the other time.
      boolean isIncomplete = omitsEarlierEvents && seal.isTimed();
      converted =
          converted.mapTimes(time -> time == SealMap.CLOSED && !isIncomplete ? time : SealMap.OPEN);
    }
    if (!getKeyNames(stored).equals(getKeyNames(declared))) {
      converted = SealMap.ofAllKeys(converted.getMinTime());
    }
    return seal.roundDown(converted);
  }

  private byte @Nullable [] selectTimeRange(byte[] bytes) {
    int timeField = Objects.requireNonNull(stored.seal()).timeField();
    EncodedBatch batch = EncodedBatch.parse(bytes);
    if (selection.containsTimes(batch.getLowerBound(timeField), batch.getUpperBound(timeField))) {
      return bytes;
    }
    Column times = batch.decodeColumn(timeField);
    int[] rows =
        IntStream.range(0, batch.getRowCount())
            .filter(row -> selection.containsTimes(times.getMillis(row), times.getMillis(row)))
            .toArray();
    return rows.length == 0
        ? null
        : BatchCodec.encode(BatchCodec.decode(bytes).gather(rows, 0, rows.length));
  }

  private void checkField(Field field) {
    int index = stored.schema().indexOf(field.name());
    if (index < 0 && field.optional()) {
      return;
    }
    String conflict =
        index < 0
            ? "is neither archived nor optional; the archived fields are "
                + stored.schema().getNames()
            : SourceEvolution.findFieldConflict(stored.schema().getField(index), field);
    if (conflict != null) {
      throw new ArchiveException(
          "the source '%s' cannot read its archived events, because its field '%s' %s"
              .formatted(getName(), field.name(), conflict));
    }
  }

  private void checkCompleteness() {
    long missingMillis =
        history.getMissingTimes().stream()
            .filter(range -> selection.overlapsTimes(range.minMillis(), range.maxMillis()))
            .mapToLong(TimeRange::maxMillis)
            .max()
            .orElse(SourceHistory.NO_MISSING_EVENT);
    if (missingMillis == SourceHistory.NO_MISSING_EVENT || selection.allowsMissingEvents()) {
      return;
    }
    boolean hasBound = missingMillis != Long.MAX_VALUE;
    throw new ArchiveException(
        "events of source '%s'%s have expired or were never archived; %s. Pass %s--allow-missing to read those that remain"
            .formatted(
                getName(),
                hasBound ? " up to " + Instant.ofEpochMilli(missingMillis) : "",
                stored.retentionMillis() == 0
                    ? "the deployed source has no 'retention'"
                    : "its 'retention' decides how long they are kept",
                hasBound ? "a --from after that time, " + describeEarlierEnd() + "or " : ""));
  }

  /** Names a {@code --to} that excludes all missing events, if they lie after the start. */
  private String describeEarlierEnd() {
    return history.getMissingTimes().stream()
        .filter(range -> range.maxMillis() >= selection.fromMillis())
        .findFirst()
        .filter(range -> range.minMillis() > selection.fromMillis())
        .map(range -> "a --to of at most " + Instant.ofEpochMilli(range.minMillis()) + ", ")
        .orElse("");
  }

  private static @Nullable String findTimeField(Source source) {
    SealSpec seal = source.seal();
    return seal == null || !seal.isTimed()
        ? null
        : source.schema().getField(seal.timeField()).name();
  }

  private static List<String> getKeyNames(Source source) {
    SealSpec seal = source.seal();
    return seal == null
        ? List.of()
        : seal.keyFields().stream().map(source.schema().getNames()::get).toList();
  }
}
