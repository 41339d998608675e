package io.sealflow.controller.archive;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.shard.TruncationHold;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchivedCheckpoint;
import io.sealflow.protocol.archive.Blob;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.PendingDownloads;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.ShardPlacement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes restore points during one term of leadership, and retains in the cluster all that the next
 * one needs.
 */
final class Archiver implements TruncationHold {
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(16);

  /** Earlier points serve readers that have just listed them, and a restore if one is corrupt. */
  static final int RETAINED_POINT_COUNT = 3;

  private static final int POINTS_PER_CLEANING = 3;

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final Archive archive;
  private final ArchiveOwnership ownership;
  private final PointPublisher publisher;
  private final UploadClient uploads;
  private final LogEndReader endReader;
  private final ProducerStateReader stateReader;
  private final CheckpointCopier checkpoints;
  private final SwitchDelay switchDelay;
  private final Consumer<String> onFailure;
  private final List<RestorePoint> points;

  /** Objects of the latest point that the next one must replace. */
  private final Set<String> missingKeys = new HashSet<>();

  private final Map<LogId, Long> archivedEnds = new HashMap<>();

  /** By shard, the checkpoints of the latest restore point and of the one in progress. */
  private final Map<RecordKey, ArchivedCheckpoint> pointCheckpoints = new HashMap<>();

  private final Map<RecordKey, ArchivedCheckpoint> nextCheckpoints = new HashMap<>();
  private final long clockOriginNanos;
  private String bundleDescription = "";
  private int pointCountSinceCleaning;
  private @Nullable PointWriter writer;

  /** The attempts since the latest point that have failed after their capture. */
  private int failedWriteCount;

  private @Nullable Runnable deferredRound;
  private boolean hasAttemptFailed;
  private boolean isCapturing;
  private boolean isCleaning;

  /** {@code recentPoints} are those that the archive has, oldest first. */
  Archiver(
      LeaderContext context,
      Archive archive,
      ArchiveOwnership ownership,
      ShardReports reports,
      List<RestorePoint> recentPoints,
      Consumer<String> onFailure) {
    this.context = context;
    this.archive = archive;
    this.onFailure = onFailure;
    metadata = context.getMetadata();
    this.ownership = ownership;
    publisher =
        new PointPublisher(
            context.getLoop(), archive, ownership, onFailure, this::handleMissingKeys);
    uploads = new UploadClient(context);
    endReader = new LogEndReader(context, reports);
    stateReader = new ProducerStateReader(context);
    points = new ArrayList<>();
    recentPoints.forEach(this::addPoint);
    checkpoints =
        new CheckpointCopier(context, reports, uploads, List.copyOf(pointCheckpoints.values()));
    switchDelay = new SwitchDelay(context, checkpoints);
    clockOriginNanos =
        context.getLoop().getMonotonicNanos()
            - TimeUnit.MILLISECONDS.toNanos(points.isEmpty() ? 0 : points.getLast().clockMillis());
  }

  @Nullable RestorePoint findLatestPoint() {
    return points.isEmpty() ? null : points.getLast();
  }

  void stopUploads() {
    uploads.close();
  }

  CheckpointCopier getCheckpoints() {
    return checkpoints;
  }

  @Override
  public boolean isPaused() {
    return isCapturing;
  }

  @Override
  public void runAfterPause(Runnable action) {
    deferredRound = action;
  }

  @Override
  public boolean shouldDelaySwitch() {
    return switchDelay.shouldDelaySwitch();
  }

  @Override
  public long getOffsetLimit(LogId log) {
    return Math.min(
        archivedEnds.getOrDefault(log, 0L),
        writer == null ? Long.MAX_VALUE : writer.getOffsetLimit(log));
  }

  @Override
  public List<ShardStatus.Checkpoint> getCheckpoints(int stage, int shard) {
    RecordKey key = ShardPlacement.getKey(stage, shard);
    return Stream.of(
            Optional.ofNullable(pointCheckpoints.get(key)),
            Optional.ofNullable(nextCheckpoints.getOrDefault(key, pointCheckpoints.get(key))),
            Optional.ofNullable(checkpoints.findCheckpoint(key)))
        .map(copy -> copy.map(ArchivedCheckpoint::position))
        .map(position -> position.orElseGet(() -> new ShardStatus.Checkpoint(List.of(), 0)))
        .toList();
  }

  /** Returns the delay after a failed attempt, whose objects remain until one succeeds. */
  Duration getRetryDelay() {
    return Futures.getBackoff(failedWriteCount, MAX_RETRY_DELAY);
  }

  /** Captures the present state and writes it as the next restore point; one call at a time. */
  CompletableFuture<RestorePoint> writePoint() {
    // Nodes refuse uploads while the owner's object is missing, which only the leader can repair.
    CompletableFuture<Void> isOwned =
        hasAttemptFailed
            ? Futures.retryUntilDone(context.getLoop(), ownership::requireOwnership, onFailure)
            : CompletableFuture.completedFuture(null);
    return isOwned
        .thenCompose(_ -> attemptPoint())
        .whenComplete(
            (_, failure) -> {
              hasAttemptFailed = failure != null;
              failedWriteCount = failure == null ? 0 : failedWriteCount + (writer == null ? 0 : 1);
              writer = null;
              nextCheckpoints.clear();
              if (deferredRound != null) {
                context.getLoop().execute(deferredRound);
                deferredRound = null;
              }
            });
  }

  private CompletableFuture<RestorePoint> attemptPoint() {
    RestorePoint previous = findLatestPoint();
    List<ArchivedCheckpoint> copies = checkpoints.getUsableCheckpoints();
    copies.forEach(copy -> nextCheckpoints.put(copy.getShardKey(), copy));

    long startNanos = context.getLoop().getMonotonicNanos();
    isCapturing = true;
    return CompletableFuture.completedFuture(
            new PointCapture(
                context, endReader, copies, previous == null ? List.of() : previous.logEnds()))
        .thenCompose(capture -> capture.captureState(stateReader))
        .whenComplete((_, _) -> isCapturing = false)
        .thenCompose(state -> writeState(state, previous))
        .thenApply(
            point -> {
              addPoint(point);
              switchDelay.recordPoint(startNanos);
              missingKeys.clear();
              startCleaning();
              return point;
            });
  }

  private CompletableFuture<RestorePoint> writeState(
      PointCapture.State state, @Nullable RestorePoint previous) {
    String description = PointWriter.describeBundles(state.metadata());
    Blob bundles =
        previous != null
                && description.equals(bundleDescription)
                && previous.bundles().streamKeys().noneMatch(missingKeys::contains)
            ? previous.bundles()
            : null;
    long clockNanos = context.getLoop().getMonotonicNanos() - clockOriginNanos;
    writer = new PointWriter(context, archive, uploads, state, previous, missingKeys, onFailure);
    return writer
        .writeObjects(TimeUnit.NANOSECONDS.toMillis(clockNanos), bundles)
        .thenCompose(point -> publisher.publishPoint(point, previous).thenApply(_ -> point))
        .thenApply(
            point -> {
              bundleDescription = description;
              return point;
            });
  }

  private void handleMissingKeys(Set<String> keys) {
    RestorePoint latest = findLatestPoint();
    if (latest != null) {
      latest.streamRestoredKeys().filter(keys::contains).forEach(missingKeys::add);
    }
    checkpoints.handleMissingObjects(keys);
  }

  private void addPoint(RestorePoint point) {
    points.add(point);
    if (points.size() > RETAINED_POINT_COUNT) {
      points.removeFirst();
    }
    archivedEnds.clear();
    point.logEnds().forEach(end -> archivedEnds.put(end.log(), end.offset()));
    pointCheckpoints.clear();
    point.checkpoints().forEach(copy -> pointCheckpoints.put(copy.getShardKey(), copy));
  }

  /**
   * Runs just after a publication, when the latest point is known to be complete and no finished
   * upload of entries is unnamed.
   */
  private void startCleaning() {
    if (++pointCountSinceCleaning < POINTS_PER_CLEANING
        || isCleaning
        || PendingDownloads.find(metadata) != null) {
      return;
    }
    pointCountSinceCleaning = 0;
    isCleaning = true;
    var cleaner =
        new ArchiveCleaner(
            archive.getStore(),
            List.copyOf(points),
            checkpoints.streamKeys().toList(),
            uploads.getOldestRunningId());
    Futures.consumeOutcome(
        cleaner.deleteUnnamedObjects(),
        context.getLoop(),
        _ -> isCleaning = false,
        failure -> {
          isCleaning = false;
          onFailure.accept(String.valueOf(failure.getMessage()));
        });
  }
}
