package io.sealflow.controller.replacement;

import io.sealflow.controller.agent.Throttle;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.seal.SealProgress;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.shard.TruncationHold;
import io.sealflow.controller.store.BundleStore;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ReplacementMessages.BarrierReport;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Replacement.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives the {@link Replacement} through its phases. Every change is a compare-and-set on that
 * record, so a new leader continues, and an activation and a cancellation exclude each other.
 *
 * <p>Safety does not rest on the pause, which a stale replica may miss. Computed logs cannot pass
 * the barrier, because no later step is committed and the cut logs are closed. Written outputs are
 * closed too, and the activation requires that they end where the checkpoints say.
 */
public final class BarrierCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(BarrierCoordinator.class);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(100);
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(10);
  private static final Duration COMPILE_TIMEOUT = Duration.ofMinutes(2);

  /** The wait for a third replica, which otherwise has to copy its state. */
  private static final Duration THIRD_REPLICA_TIMEOUT = Duration.ofMillis(400);

  private static final Duration REBUILD_PROGRESS_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration STEP_TIMEOUT = Duration.ofMillis(1200);

  /** The last step, and the time into the compilation, at which a pause became possible. */
  private record Readiness(long step, Duration time) {}

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final SealProgress progress;
  private final LogCloser logCloser;
  private final VersionActivator activator;
  private final BarrierReports reports;
  private final ShardReports shardReports;
  private final BarrierSelector selector;
  private final Supplier<TruncationHold> hold;

  /** When this leader saw the compilation or the pause begin, or began to lead. */
  private long startNanos;

  /** Whether an earlier leader began the pause, so that only the wall clock knows its length. */
  private boolean isPauseInherited;

  /** The time into the pause at which two replicas of every shard had their checkpoints. */
  private @Nullable Duration quorumCheckpointTime;

  private @Nullable Readiness readiness;
  private boolean isCommitting;

  public BarrierCoordinator(
      LeaderContext context,
      SealProgress progress,
      LogCloser logCloser,
      VersionActivator activator,
      ShardReports shardReports,
      Supplier<TruncationHold> hold) {
    this.hold = hold;
    this.shardReports = shardReports;
    this.context = context;
    this.progress = progress;
    this.logCloser = logCloser;
    this.activator = activator;
    metadata = context.getMetadata();
    reports = new BarrierReports(metadata);
    selector = new BarrierSelector(metadata, reports, progress);
    startNanos = context.getLoop().getMonotonicNanos();
    isPauseInherited = metadata.isSwitching();
    Throttle throttle = new Throttle(context.getLoop(), MIN_CHECK_INTERVAL, this::advancePhase);
    context
        .getNetwork()
        .setHandler(
            BarrierReport.class,
            (peer, report) -> {
              reports.addReport(peer.getNodeId(), report);
              throttle.requestRun();
            });
    context.addMetadataListener(
        change -> {
          change.getUpdated(Replacement.class).forEach(this::handlePhaseChange);
          if (metadata.isSwitching() || (readiness != null && change.hasNewSteps())) {
            throttle.requestRun();
          }
        });
    context.getLoop().scheduleRepeating(CHECK_PERIOD, this::advancePhase);
  }

  private void handlePhaseChange(Replacement replacement) {
    LOGGER.info(
        "Pipeline version {}: {} {}",
        replacement.version().number(),
        replacement.phase(),
        replacement.cancelReason());
    if (replacement.phase() == Phase.COMPILING || replacement.phase() == Phase.PAUSING) {
      startNanos = context.getLoop().getMonotonicNanos();
      isPauseInherited = false;
      quorumCheckpointTime = null;
      readiness = null;
    }
  }

  private void advancePhase() {
    Replacement replacement = metadata.getReplacement();
    if (replacement == null || replacement.phase().isFinished() || isCommitting) {
      return;
    }
    Transaction transaction = context.getStore().beginTransaction();
    String awaited =
        switch (replacement.phase()) {
          case COMPILING -> advanceCompilation(replacement, transaction);
          case PAUSING -> advancePause(replacement, transaction);
          case DRAINING -> advanceDrain(replacement, transaction);
          case CHECKPOINTING -> advanceCheckpoints(replacement, transaction);
          case ACTIVATED, CANCELLED -> null;
        };
    // An empty transaction means that the phase is still waiting.
    String refusal =
        transaction.isEmpty()
            ? StoppedShards.findReplacementRefusal(
                metadata, shardReports, replacement.abandonedStages())
            : null;
    if (refusal != null) {
      cancelReplacement(replacement, refusal, transaction);
    } else if (awaited != null && isOverdue(replacement)) {
      cancelReplacement(
          replacement,
          "%s within %d ms".formatted(awaited, getTimeout(replacement).toMillis()),
          transaction);
    }
    if (!transaction.isEmpty()) {
      isCommitting = true;
      context
          .getStore()
          .commit(transaction, _ -> isCommitting = false, this::cancelOversizedReplacement);
    }
  }

  private void cancelOversizedReplacement(String reason) {
    Replacement replacement = metadata.getReplacement();
    Transaction transaction = context.getStore().beginTransaction();
    if (replacement != null && !replacement.phase().isFinished()) {
      cancelReplacement(replacement, reason, transaction);
    }
    context.getStore().commit(transaction, _ -> isCommitting = false);
  }

  // Each of the following methods returns what it awaits, or fills the transaction and returns
  // null.

  private @Nullable String advanceCompilation(Replacement replacement, Transaction transaction) {
    String awaited = selector.findUnrecoveredLog();
    for (NodeRecord node : metadata.getNodes()) {
      BarrierReport report = reports.findReport(node.spec().id());
      if (report != null && report.compileError() != null) {
        cancelReplacement(
            replacement,
            "node %s cannot run it: %s".formatted(node.spec().name(), report.compileError()),
            transaction);
        return null;
      }
      boolean runsPipeline = node.hasRole(NodeRole.INGEST) || node.hasRole(NodeRole.WORKER);
      if (node.live() && runsPipeline && (report == null || !report.isCompiled())) {
        awaited = "node " + node.spec().name() + " did not compile it";
      }
    }
    if (metadata.getActivePlacements().isEmpty()
        && !metadata.getVersions().getActive().stages().isEmpty()) {
      awaited = "the running shards were not placed";
    }
    if (awaited != null || shouldDelayPause(replacement)) {
      readiness = null;
    } else if (!shouldAwaitStep()) {
      transaction.put(replacement.withPause(context.getLoop().getWallClockMillis()));
    }
    return awaited;
  }

  private boolean shouldDelayPause(Replacement replacement) {
    return shouldAwaitBacklog(replacement)
        || shouldAwaitRebuild(replacement)
        || hold.get().shouldDelaySwitch();
  }

  /**
   * A backlog would keep all outputs paused until it is worked off. The wait is bounded, because
   * the new version may be its remedy.
   */
  private boolean shouldAwaitBacklog(Replacement replacement) {
    return getElapsed().toMillis() < replacement.timeout().durationMillis()
        && !BarrierDrain.getDrainedPlacements(metadata, replacement).stream()
            .allMatch(reports::isCaughtUp);
  }

  /** A switch restarts every rebuild, so under frequent replacements a long one would never end. */
  private boolean shouldAwaitRebuild(Replacement replacement) {
    boolean isWithinTimeout = getElapsed().toMillis() < replacement.timeout().durationMillis();
    long sinceNanos = context.getLoop().getMonotonicNanos() - REBUILD_PROGRESS_TIMEOUT.toNanos();
    return BarrierDrain.getDrainedPlacements(metadata, replacement).stream()
        .filter(shardReports::hasIncompleteReplica)
        .anyMatch(
            placement ->
                isWithinTimeout || shardReports.hasAdvancingRebuild(placement, sinceNanos));
  }

  /**
   * A pause that begins just after a step delays the output of the next step the least. It must not
   * follow a minor step, which some stages have skipped.
   */
  private boolean shouldAwaitStep() {
    if (metadata.getVersions().getActive().sources().stream()
        .anyMatch(source -> metadata.getClosure(source).awaitsMajorStep())) {
      return true;
    }
    if (readiness == null) {
      readiness = new Readiness(metadata.getLastStep(), getElapsed());
    }
    return metadata.getLastStep() == readiness.step
        && getElapsed().minus(readiness.time).compareTo(STEP_TIMEOUT) < 0;
  }

  private @Nullable String advancePause(Replacement replacement, Transaction transaction) {
    String awaited = selector.findAwaited(getElapsed().compareTo(THIRD_REPLICA_TIMEOUT) < 0);
    if (awaited == null) {
      transaction.put(replacement.withBarrier(selector.selectBarrier())).requireLastStep();
    }
    return awaited;
  }

  private @Nullable String advanceDrain(Replacement replacement, Transaction transaction) {
    BarrierDrain drain = new BarrierDrain(metadata, reports, replacement);
    String awaited = drain.findAwaited(BarrierStatus.State.DRAINED);
    if (awaited == null) {
      transaction.put(replacement.withOutputEnds(drain.getOutputEnds()));
    }
    return awaited;
  }

  private @Nullable String advanceCheckpoints(Replacement replacement, Transaction transaction) {
    String failure =
        reports.getReports().stream()
            .flatMap(report -> report.shards().stream())
            .map(BarrierStatus::failure)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (failure != null) {
      cancelReplacement(replacement, failure, transaction);
      return null;
    }
    PipelineVersions versions = metadata.getVersions();
    List<LogId> writtenLogs = versions.getWrittenLogs(versions.getActive());
    String awaitedLog =
        BarrierLogs.closeLogs(
            Stream.concat(
                writtenLogs.stream(),
                LogAccess.findOutdatedProducerLogs(replacement, metadata).stream()),
            metadata,
            logCloser);
    if (awaitedLog != null) {
      return awaitedLog;
    }
    Set<LogId> closedLogs = Set.copyOf(writtenLogs);
    for (LogEnd end : replacement.outputEnds()) {
      if (closedLogs.contains(end.log())
          && metadata.getWrittenLog(end.log()).baseOffset() != end.offset()) {
        cancelReplacement(
            replacement,
            "a replica that had missed the pause appended to the log " + end.log(),
            transaction);
        return null;
      }
    }
    BarrierDrain drain = new BarrierDrain(metadata, reports, replacement);
    String awaited = drain.findAwaited(BarrierStatus.State.CHECKPOINTED);
    awaited = awaited == null ? findUnreportedLog(replacement.barrier()) : awaited;
    AbandonedLogs abandonedLogs = new AbandonedLogs(metadata, reports, replacement);
    awaited = awaited == null ? abandonedLogs.findAwaited() : awaited;
    if (awaited == null && !shouldAwaitThirdCheckpoints(drain)) {
      String cancelReason = activator.findOutdatedCheck(replacement);
      if (cancelReason != null) {
        cancelReplacement(replacement, cancelReason, transaction);
        return null;
      }
      writtenLogs.forEach(log -> transaction.require(RecordKey.ofWrittenLog(log)));
      List<LogEnd> outputEnds =
          Stream.concat(replacement.outputEnds().stream(), abandonedLogs.getEnds().stream())
              .toList();
      activator.activateVersion(replacement.withOutputEnds(outputEnds), transaction);
    }
    return awaited;
  }

  /** A node whose checkpoint misses the activation has to download a peer's, which takes longer. */
  private boolean shouldAwaitThirdCheckpoints(BarrierDrain drain) {
    if (quorumCheckpointTime == null) {
      quorumCheckpointTime = getElapsed();
    }
    return drain.hasPendingCheckpoint()
        && getElapsed().minus(quorumCheckpointTime).compareTo(THIRD_REPLICA_TIMEOUT) < 0;
  }

  /** The first complete windows follow from the times of all events before the barrier. */
  private @Nullable String findUnreportedLog(Barrier barrier) {
    for (int source = 0; source < barrier.sourceOffsets().size(); source++) {
      for (int index = 0; index < barrier.sourceOffsets().get(source).length; index++) {
        LogId log = new LogGroup(LogGroup.Kind.SOURCE, source).getLog(index);
        if (progress.getEventTimesOffset(log) < barrier.getOffset(log)) {
          return "no ingest node reported the log " + log + " up to the barrier";
        }
      }
    }
    return null;
  }

  private void cancelReplacement(Replacement replacement, String reason, Transaction transaction) {
    transaction.put(replacement.withCancelReason(reason));
    BundleStore.deleteOtherBundles(
        metadata, Set.of(metadata.getVersions().getActive().fingerprint()), transaction);
  }

  private boolean isOverdue(Replacement replacement) {
    Duration timeout = getTimeout(replacement);
    long wallClockElapsedMillis =
        context.getLoop().getWallClockMillis() - replacement.timeout().startMillis();
    return getElapsed().compareTo(timeout) > 0
        || (isPauseInherited && wallClockElapsedMillis > timeout.toMillis());
  }

  private static Duration getTimeout(Replacement replacement) {
    return replacement.phase() == Phase.COMPILING
        ? COMPILE_TIMEOUT
        : Duration.ofMillis(replacement.timeout().durationMillis());
  }

  private Duration getElapsed() {
    return Duration.ofNanos(context.getLoop().getMonotonicNanos() - startNanos);
  }
}
