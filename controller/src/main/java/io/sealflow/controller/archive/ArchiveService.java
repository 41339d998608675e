package io.sealflow.controller.archive;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.leader.TopologyLookup;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.shard.TruncationDemand;
import io.sealflow.controller.shard.TruncationHold;
import io.sealflow.protocol.archive.Archive;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.archive.ArchiveConflictException;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.archive.RestorePoint;
import io.sealflow.protocol.control.ArchiveRequests.ArchiveStatus;
import io.sealflow.protocol.control.ArchiveRequests.CreateRestorePoint;
import io.sealflow.protocol.control.ArchiveRequests.GetArchiveStatus;
import io.sealflow.protocol.control.ArchiveRequests.PointSummary;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules restore points, answers the calls that concern them, and reports their problems. */
public final class ArchiveService {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveService.class);
  private static final Duration TICK = Duration.ofMillis(250);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Longer than a failover or a replacement usually delays a restore point. */
  private static final Duration ALARM_AGE = Duration.ofSeconds(30);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ShardReports reports;
  private final TruncationDemand demand;
  private final Archive archive;
  private final ArchiveOwnership ownership;
  private final Duration period;
  private final long startVersion;
  private final List<IncomingCall<PointSummary>> waitingCalls = new ArrayList<>();
  private @Nullable Archiver archiver;
  private @Nullable String failure;
  private boolean hasConflict;
  private boolean isFenced;
  private boolean isRunning;
  private long nextStartNanos;

  /** From {@link #nextStartNanos} until this time, only an urgent truncation causes a point. */
  private long periodEndNanos;

  /** When the state of the latest restore point of this term was captured, or one was first due. */
  private long currentNanos;

  private ArchiveService(
      LeaderContext context,
      ShardReports reports,
      TruncationDemand demand,
      ArchiveConfiguration configuration) {
    this.demand = demand;
    this.context = context;
    this.reports = reports;
    metadata = context.getMetadata();
    archive =
        ArchiveConfiguration.createArchive(
            configuration.createHedgedStore(context.getLoop()), metadata);
    ownership = new ArchiveOwnership(context, archive);
    period = configuration.period();
    startVersion = metadata.getVersion();
    currentNanos = context.getLoop().getMonotonicNanos();
    nextStartNanos = currentNanos;
    periodEndNanos = currentNanos;

    context.getLoop().scheduleRepeating(TICK, this::onTick);
    context.setCallHandler(CreateRestorePoint.class, (_, call) -> handleBackup(call));
    context.getProblems().addFinder(Problem.Kind.ARCHIVE, this::findProblems);
    context.getMetrics().addCollector(this::collectMetrics);
  }

  /** Starts the services of the archive for one term, and returns what they retain. */
  public static Supplier<TruncationHold> startServices(
      LeaderContext context,
      ShardReports reports,
      TruncationDemand demand,
      @Nullable ArchiveConfiguration configuration) {
    RestoreTracker restore = new RestoreTracker(context);
    if (configuration == null) {
      context.setCallHandler(
          CreateRestorePoint.class,
          (_, call) -> call.fail(Code.CONFLICT, "the cluster file lacks the setting 'archive'"));
      context.setCallHandler(
          GetArchiveStatus.class,
          (_, call) -> call.reply(new ArchiveStatus(null, null, 0, null, restore.findStatus(""))));
      return () -> TruncationHold.NONE;
    }
    ArchiveService service = new ArchiveService(context, reports, demand, configuration);
    context.setCallHandler(
        GetArchiveStatus.class, (_, call) -> call.reply(service.getStatus(restore)));
    return () -> service.archiver == null ? TruncationHold.ALL : service.archiver;
  }

  private void handleBackup(IncomingCall<PointSummary> call) {
    TopologyLookup.requireDeployment(metadata);
    if (hasConflict) {
      throw new ControlException(Code.CONFLICT, describeConflict());
    }
    waitingCalls.add(call);
    nextStartNanos = context.getLoop().getMonotonicNanos();
    onTick();
  }

  private void onTick() {
    long nowNanos = context.getLoop().getMonotonicNanos();
    if (metadata.getDeployment() == null) {
      currentNanos = nowNanos;
    }
    if (archiver != null && metadata.getDeployment() != null) {
      archiver.getCheckpoints().startUploads();
    }
    if (isRunning || isFenced || nowNanos < nextStartNanos) {
      return;
    }
    if (archiver == null && hasOwnTimeline()) {
      runAttempt(openArchive(), List.of());
    } else if (archiver != null && metadata.getDeployment() != null && isPointDue(nowNanos)) {
      nextStartNanos = nowNanos + TICK.toNanos();
      periodEndNanos = nowNanos + period.toNanos();
      List<IncomingCall<PointSummary>> calls = List.copyOf(waitingCalls);
      waitingCalls.clear();
      runAttempt(
          archiver
              .writePoint()
              .thenAccept(
                  point -> {
                    currentNanos = nowNanos;
                    calls.forEach(call -> call.reply(summarizePoint(point)));
                  }),
          calls);
    }
  }

  /** Each restore point lets a full journal be truncated. */
  private boolean isPointDue(long nowNanos) {
    return !waitingCalls.isEmpty() || nowNanos >= periodEndNanos || demand.isUrgent();
  }

  /** The number of the timeline makes the ids of this term unique. */
  private boolean hasOwnTimeline() {
    Timeline timeline = HistoryPosition.getLatest(metadata).timeline();
    return metadata.getClusterId() != 0
        && metadata.getRecordVersion(timeline.getKey()) > startVersion;
  }

  private CompletableFuture<Void> openArchive() {

    return ownership
        .requireOwnership()
        .thenCompose(_ -> ownership.readRecentPoints(Archiver.RETAINED_POINT_COUNT))
        .thenAccept(
            points ->
                archiver =
                    new Archiver(context, archive, ownership, reports, points, this::setFailure));
  }

  private void runAttempt(CompletableFuture<Void> attempt, List<IncomingCall<PointSummary>> calls) {
    isRunning = true;
    Futures.consumeOutcome(
        attempt,
        context.getLoop(),
        _ -> {
          isRunning = false;
          hasConflict = false;
          failure = null;
          onTick();
        },
        thrown -> {
          isRunning = false;
          nextStartNanos =
              context.getLoop().getMonotonicNanos()
                  + (archiver == null ? RETRY_DELAY : archiver.getRetryDelay()).toNanos();
          periodEndNanos = nextStartNanos;
          waitingCalls.addAll(calls);
          setFailure(String.valueOf(thrown.getMessage()));
          if (thrown instanceof ArchiveConflictException) {
            handleConflict();
          }
        });
  }

  private void handleConflict() {
    hasConflict = true;
    if (archiver != null) {
      archiver.stopUploads();
      archiver = null;
      isFenced = true;
    }
    waitingCalls.forEach(call -> call.fail(Code.CONFLICT, describeConflict()));
    waitingCalls.clear();
  }

  private void setFailure(String message) {
    if (failure == null) {
      LOGGER.info("The next restore point is delayed: {}", message);
    }
    failure = message;
  }

  private String describeConflict() {
    return "The archive %s cannot be used, so no log is truncated: %s."
        .formatted(archive.getStore().getUrl(), failure);
  }

  private Stream<String> findProblems() {
    if (hasConflict) {
      return Stream.of(describeConflict());
    }
    Duration age = Duration.ofNanos(context.getLoop().getMonotonicNanos() - currentNanos);
    Optional<String> uploadFailure =
        Optional.ofNullable(archiver).flatMap(it -> it.getCheckpoints().findLastingFailure());
    if (age.compareTo(ALARM_AGE) >= 0) {
      return Stream.of(
          ("The archive %s has had no new restore point for %d s: %s. No log is truncated until it"
                  + " has one, so producers wait once a journal is full.")
              .formatted(
                  archive.getStore().getUrl(),
                  age.toSeconds(),
                  Objects.requireNonNullElse(failure, "its uploads are slow")));
    }
    return uploadFailure.stream()
        .map(
            cause ->
                "The archive %s gets no checkpoint of a shard, whose input is not truncated: %s."
                    .formatted(archive.getStore().getUrl(), cause));
  }

  private ArchiveStatus getStatus(RestoreTracker restore) {
    RestorePoint point = archiver == null ? null : archiver.findLatestPoint();
    String url = archive.getStore().getUrl();
    return new ArchiveStatus(
        url,
        point == null ? null : summarizePoint(point),
        point == null ? 0 : getAgeMillis(point),
        failure,
        restore.findStatus(url));
  }

  private long getAgeMillis(RestorePoint point) {
    return Math.max(0, context.getLoop().getWallClockMillis() - point.timeMillis());
  }

  private PointSummary summarizePoint(RestorePoint point) {
    return new PointSummary(archive.getUrl(point.getKey()), point.timeMillis());
  }

  private void collectMetrics(Metrics.Samples samples) {
    RestorePoint point = archiver == null ? null : archiver.findLatestPoint();
    double ageSeconds =
        point == null
            ? (double) (context.getLoop().getMonotonicNanos() - currentNanos) / 1e9
            : (double) getAgeMillis(point) / 1e3;
    samples.add("sealflow_archive_restore_point_age_seconds", Map.of(), ageSeconds);
    if (point != null) {
      samples.add("sealflow_archive_restore_point_bytes", Map.of(), (double) point.getSizeBytes());
    }
  }
}
