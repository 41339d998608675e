package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveKeys;
import io.sealflow.protocol.archive.Blob;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.archive.SourceHistory;
import io.sealflow.protocol.archive.SourceHistory.Increment;
import io.sealflow.protocol.archive.TimeRange;
import io.sealflow.protocol.archive.UploadId;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.EventTimeBound;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.MetadataSnapshot;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the objects of one restore point, apart from its manifest. */
final class PointWriter {

  private final LeaderContext context;
  private final Archive archive;
  private final UploadClient uploads;
  private final PointCapture.State state;
  private final @Nullable RestorePoint previous;
  private final Set<String> missingKeys;
  private final Consumer<String> onFailure;
  private final Map<LogGroup, List<EntryObject>> objectsByGroup = new LinkedHashMap<>();
  private final List<SourceHistory> histories = new ArrayList<>();

  /** By log, the first offset of the entries of the previous point that are being copied again. */
  private final Map<LogId, Long> repeatedOffsets = new HashMap<>();

  /**
   * Creates a writer that continues {@code previous}, whose {@code missingKeys} it replaces.
   *
   * @param onFailure is told of each failed attempt, which is then repeated
   */
  PointWriter(
      LeaderContext context,
      Archive archive,
      UploadClient uploads,
      PointCapture.State state,
      @Nullable RestorePoint previous,
      Set<String> missingKeys,
      Consumer<String> onFailure) {
    this.context = context;
    this.archive = archive;
    this.uploads = uploads;
    this.state = state;
    this.previous = previous;
    this.missingKeys = missingKeys;
    this.onFailure = onFailure;
  }

  /** Returns a text that changes whenever the chunks of bundles do. */
  static String describeBundles(ClusterMetadata metadata) {
    return metadata.getRecords(RecordKey.Kind.BUNDLE_CHUNK, MetadataRecord.class).stream()
        .map(chunk -> chunk.getKey() + "@" + metadata.getRecordVersion(chunk.getKey()))
        .collect(Collectors.joining());
  }

  /** Returns the history of {@code source} in {@code point}, which is empty if that lacks it. */
  static SourceHistory getHistory(@Nullable RestorePoint point, int source) {
    return point != null && source < point.sources().size()
        ? point.sources().get(source)
        : SourceHistory.createEmpty(source);
  }

  /** Returns the offset from which this writer still reads archived entries of {@code log}. */
  long getOffsetLimit(LogId log) {
    return repeatedOffsets.getOrDefault(log, Long.MAX_VALUE);
  }

  /**
   * Returns the manifest, once every upload has reported success.
   *
   * @param bundles the blob that already holds the bundles, or null
   */
  CompletableFuture<RestorePoint> writeObjects(long clockMillis, @Nullable Blob bundles) {
    UploadId id = uploads.createId();
    MetadataSnapshot snapshot = state.metadata().createSnapshot(MetadataScope.NODE);
    Map<Boolean, List<MetadataSnapshot.Entry>> entriesByKind =
        snapshot.entries().stream()
            .collect(Collectors.partitioningBy(entry -> entry.record() instanceof BundleChunk));
    CompletableFuture<Blob> mainBlob =
        writeSnapshot(snapshot.withEntries(requireNonNull(entriesByKind.get(false))));
    CompletableFuture<Blob> bundleBlob =
        bundles != null
            ? CompletableFuture.completedFuture(bundles)
            : writeSnapshot(
                new MetadataSnapshot(
                    0, requireNonNull(entriesByKind.get(true)), 0, List.of(), List.of()));
    return Futures.awaitAll(List.of(mainBlob, bundleBlob, copyLogs(id, clockMillis)))
        .thenApply(_ -> createPoint(id, clockMillis, mainBlob.resultNow(), bundleBlob.resultNow()));
  }

  private RestorePoint createPoint(UploadId id, long clockMillis, Blob metadata, Blob bundles) {
    return new RestorePoint(
        id,
        state.timeMillis(),
        clockMillis,
        HistoryPosition.getLatest(state.metadata()),
        metadata,
        bundles,
        state.logEnds().entrySet().stream()
            .map(end -> new LogPosition(end.getKey(), end.getValue()))
            .toList(),
        state.deliveredEnds(),
        state.producerStates(),
        objectsByGroup.values().stream().flatMap(List::stream).toList(),
        state.checkpoints(),
        histories,
        state.unboundedLogs());
  }

  private CompletableFuture<Blob> writeSnapshot(MetadataSnapshot snapshot) {

    String keyPrefix = ArchiveKeys.METADATA + uploads.createId();
    return Archive.encodeSnapshot(
            snapshot, () -> Futures.awaitDelay(context.getLoop(), Duration.ZERO))
        .thenCompose(contents -> retryWrite(() -> archive.writeBlob(keyPrefix, contents)));
  }

  private CompletableFuture<Void> copyLogs(UploadId id, long clockMillis) {
    Map<LogGroup, Map<Integer, Long>> ends = new LinkedHashMap<>();
    List<Source> sources = state.metadata().getVersions().topology().sources();
    for (int source = 0; source < sources.size(); source++) {
      ends.put(new LogGroup(LogGroup.Kind.SOURCE, source), new TreeMap<>());
      histories.add(getHistory(previous, source));
    }
    state.logEnds().forEach((log, offset) -> addEnd(ends, log, offset));
    Map<LogGroup, Map<Integer, Long>> previousEnds = new HashMap<>();
    Map<LogGroup, List<EntryObject>> previousObjects = new HashMap<>();
    if (previous != null) {
      previous.logEnds().forEach(end -> addEnd(previousEnds, end.log(), end.offset()));
      previousObjects.putAll(
          previous.entries().stream()
              .filter(object -> !missingKeys.contains(object.key()))
              .collect(Collectors.groupingBy(EntryObject::group)));
    }
    List<CompletableFuture<Void>> copies = new ArrayList<>();
    ends.forEach(
        (group, groupEnds) -> {
          EntryPlan plan =
              EntryPlan.create(
                  state.metadata().getTruncation(group),
                  previousObjects.getOrDefault(group, List.of()),
                  previousEnds.getOrDefault(group, Map.of()),
                  groupEnds);
          copies.add(copyGroup(group, plan, id, clockMillis));
        });
    return Futures.awaitAll(copies);
  }

  private static void addEnd(Map<LogGroup, Map<Integer, Long>> ends, LogId log, long offset) {
    ends.computeIfAbsent(log.group(), _ -> new TreeMap<>()).put(log.index(), offset);
  }

  private CompletableFuture<Void> copyGroup(
      LogGroup group, EntryPlan plan, UploadId id, long clockMillis) {
    boolean isSource = group.kind() == LogGroup.Kind.SOURCE;
    List<EntryObject> objects = new ArrayList<>(plan.keptObjects());
    objectsByGroup.put(group, objects);
    String keyPrefix = isSource ? histories.get(group.index()).getOpenPrefix() : ArchiveKeys.LOGS;
    List<EntryObject> missingEvents = isSource ? findMissingEvents(group) : List.of();
    Stream.concat(
            plan.repeatedRanges().stream(),
            missingEvents.stream().flatMap(object -> getRetainedRanges(object).stream()))
        .forEach(
            range ->
                repeatedOffsets.merge(
                    group.getLog(range.logIndex()), range.fromOffset(), Math::min));
    return Futures.runForEach(missingEvents.iterator(), 1, this::replaceEvents)
        .thenCompose(_ -> copyRanges(group, ArchiveKeys.LOGS, plan.repeatedRanges()))
        .whenComplete((_, _) -> repeatedOffsets.keySet().removeIf(log -> log.group().equals(group)))
        .thenAccept(objects::addAll)
        .thenCompose(_ -> copyRanges(group, keyPrefix, plan.newRanges()))
        .thenCompose(
            added -> {
              objects.addAll(added);
              SealMap closed = state.metadata().getClosure(group.getLog(0)).getCopiedRegion();
              return isSource
                  ? extendHistory(
                      group.index(), plan, id, new Increment(clockMillis, closed, added))
                  : CompletableFuture.completedFuture(null);
            });
  }

  /** Returns the missing objects of the previous point that the source's history names. */
  private List<EntryObject> findMissingEvents(LogGroup group) {
    return previous == null || archive.getFeatureLevel() < SourceHistory.REPLACEMENT_LEVEL
        ? List.of()
        : previous.entries().stream()
            .filter(object -> object.group().equals(group) && missingKeys.contains(object.key()))
            .filter(object -> !object.key().startsWith(ArchiveKeys.LOGS))
            .toList();
  }

  /** A backtest needs each entry once, whereas the copies for a restore may overlap others. */
  private CompletableFuture<Void> replaceEvents(EntryObject missing) {
    int source = missing.group().index();
    List<EntryObject.Range> ranges = getRetainedRanges(missing);
    return copyRanges(missing.group(), ArchiveKeys.getPrefix(missing.key()), ranges)
        .thenAccept(
            copies -> {
              SourceHistory history =
                  HistoryWriter.addReplacement(histories.get(source), missing.key(), copies);
              histories.set(
                  source,
                  ranges.equals(missing.ranges())
                      ? history
                      : HistoryWriter.addMissingEvents(history, missing.getTimeCover()));
            });
  }

  private List<EntryObject.Range> getRetainedRanges(EntryObject object) {
    Truncation truncation = state.metadata().getTruncation(object.group());
    return object.ranges().stream()
        .map(
            range ->
                new EntryObject.Range(
                    range.logIndex(),
                    Math.max(range.fromOffset(), truncation.getOffset(range.logIndex())),
                    range.toOffset()))
        .filter(range -> range.fromOffset() < range.toOffset())
        .toList();
  }

  private CompletableFuture<List<EntryObject>> copyRanges(
      LogGroup group, String keyPrefix, List<EntryObject.Range> ranges) {
    return new EntryCopier(context, uploads, group, keyPrefix, onFailure).copyRanges(ranges);
  }

  private CompletableFuture<Void> extendHistory(
      int index, EntryPlan plan, UploadId id, Increment increment) {
    Source source = state.metadata().getVersions().topology().sources().get(index);
    SourceHistory history =
        plan.hasGap()
            ? HistoryWriter.addMissingEvents(
                histories.get(index), TimeRange.expandCover(List.of(), findMaxTime(index, source)))
            : histories.get(index);
    return retryWrite(
            () ->
                HistoryWriter.addIncrement(
                    archive, id, history, increment, source.retentionMillis()))
        .thenAccept(extended -> histories.set(index, extended));
  }

  /** Returns a time that no truncated event of the source exceeds. */
  private long findMaxTime(int index, Source source) {
    EventTimeBound bound = EventTimeBound.EMPTY;
    for (ProducerRecord producer : state.metadata().getProducers(index)) {
      LogMessages.Checkpoint checkpoint = state.producerStates().get(producer.getLog());
      ProducerState producerState =
          checkpoint == null
              ? state.metadata().getWrittenLog(producer.getLog()).baseState()
              : checkpoint.state();
      bound = bound.union(producerState.eventTimes());
    }
    boolean isTimed = source.seal() != null && source.seal().isTimed();
    return isTimed && bound.isComplete() ? bound.maxTime() : Long.MAX_VALUE;
  }

  /** Each attempt writes the same bytes, so a delayed one does no harm. */
  private <T> CompletableFuture<T> retryWrite(Supplier<CompletableFuture<T>> write) {
    return Futures.retryUntilDone(context.getLoop(), write, onFailure);
  }
}
