package io.sealflow.controller.replacement;

import io.sealflow.controller.agent.Throttle;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.shard.ShardPlacer;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.controller.shard.TruncationHold;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.ReshardingMessages.ParentStatus.State;
import io.sealflow.protocol.control.ReshardingMessages.ReshardingReport;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.metadata.Resharding.Phase;
import io.sealflow.protocol.metadata.ShardGeneration;
import io.sealflow.protocol.metadata.ShardOptions;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.ShardPosition;
import io.sealflow.protocol.metadata.StageHandover;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives each {@link Resharding} through its phases, by compare-and-set on its record.
 *
 * <p>Steps and cuts continue, so a replica that misses the pause may compute beyond the barrier. It
 * cannot commit that: a computed log needs the vote of one of the two replicas that have reported
 * the barrier, and a written log is closed and must end where their checkpoints say.
 */
public final class ReshardingCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReshardingCoordinator.class);

  private static final Duration CHECK_PERIOD = Duration.ofMillis(100);
  private static final Duration MIN_CHECK_INTERVAL = Duration.ofMillis(10);

  private static final Duration COPY_TIMEOUT = Duration.ofMinutes(10);

  private static final Duration FLUSH_TIMEOUT = Duration.ofMinutes(2);

  /** The wait for a third replica while the parents run. */
  private static final Duration THIRD_FLUSH_TIMEOUT = Duration.ofSeconds(5);

  /** The wait for a third replica during the pause. It otherwise has to copy its state. */
  private static final Duration THIRD_REPLICA_TIMEOUT = Duration.ofMillis(300);

  /**
   * After this time without progress, the replicas that could reach a barrier may have failed. A
   * later barrier includes others.
   */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** What this leader has seen of one request for one stage. */
  private static final class Timing {
    /** When the phase began or, in the phase DRAINING, last advanced. */
    long phaseStartNanos;

    long drainProgress;

    /** When two replicas of every parent had completed the phase. */
    @Nullable Long quorumNanos;

    @Nullable Long firstPauseNanos;
  }

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final LogCloser logCloser;
  private final ShardPlacer placer;
  private final ShardReports shardReports;
  private final Supplier<TruncationHold> hold;
  private final ReshardingReports reports;
  private final Throttle throttle;
  private final Map<RecordKey, Timing> timings = new HashMap<>();
  private boolean isCommitting;

  // What the transaction that is being filled contains.
  private int lastSequence;
  private boolean hasPlacedChildren;

  public ReshardingCoordinator(
      LeaderContext context,
      LogCloser logCloser,
      ShardPlacer placer,
      ShardReports shardReports,
      Supplier<TruncationHold> hold) {
    this.hold = hold;
    this.context = context;
    this.logCloser = logCloser;
    this.placer = placer;
    this.shardReports = shardReports;
    metadata = context.getMetadata();
    reports = new ReshardingReports(metadata);
    throttle = new Throttle(context.getLoop(), MIN_CHECK_INTERVAL, this::advancePhases);
    Resharding.getRunning(metadata).forEach(this::recordPhase);
    context
        .getNetwork()
        .setHandler(
            ReshardingReport.class,
            (peer, report) -> {
              reports.addReport(peer.getNodeId(), report);
              throttle.requestRun();
            });
    context.addMetadataListener(
        change -> {
          change.getUpdated(Resharding.class).forEach(this::recordPhase);
          if (!timings.isEmpty()) {
            throttle.requestRun();
          }
        });
    context.getLoop().scheduleRepeating(CHECK_PERIOD, this::advancePhases);
  }

  private void recordPhase(Resharding resharding) {
    LOGGER.info(
        "Resharding of stage {} to {} shards: {} {}",
        metadata.getVersions().topology().stages().get(resharding.stages().getFirst()).name(),
        resharding.shardCount(),
        resharding.phase(),
        resharding.cancelReason());
    Timing timing = timings.computeIfAbsent(resharding.getKey(), _ -> new Timing());
    timing.phaseStartNanos = context.getLoop().getMonotonicNanos();
    timing.quorumNanos = null;
    if (resharding.phase().isFinished()) {
      timings.remove(resharding.getKey());
    } else if (resharding.phase().isSwitching() && timing.firstPauseNanos == null) {
      timing.firstPauseNanos = timing.phaseStartNanos;
    }
  }

  /** Places the children of one resharding at a time, so that each placement counts the others. */
  private void advancePhases() {
    if (isCommitting || timings.isEmpty()) {
      return;
    }
    Transaction transaction = context.getStore().beginTransaction();
    ShardGeneration last =
        metadata.getLastRecord(RecordKey.Kind.SHARD_GENERATION, ShardGeneration.class);
    lastSequence = last == null ? 0 : last.sequence();
    hasPlacedChildren = false;
    Resharding.getRunning(metadata).forEach(resharding -> advancePhase(resharding, transaction));
    if (!transaction.isEmpty()) {
      isCommitting = true;
      context.getStore().commit(transaction, this::finishCommit, this::cancelOversizedReshardings);
    }
  }

  private void finishCommit(boolean isApplied) {
    isCommitting = false;
    throttle.requestRun();
  }

  private void cancelOversizedReshardings(String reason) {
    Transaction transaction = context.getStore().beginTransaction();
    Resharding.getRunning(metadata)
        .forEach(each -> transaction.put(each.endAttempt(Phase.CANCELLED, reason)));
    context.getStore().commit(transaction, this::finishCommit);
  }

  private void advancePhase(Resharding resharding, Transaction transaction) {
    Timing timing = Objects.requireNonNull(timings.get(resharding.getKey()));
    ParentShards parents = new ParentShards(metadata, reports, resharding);
    if (!PoisonDecisions.getCorrectionFingerprints(metadata).isEmpty()) {
      transaction.put(resharding.endAttempt(Phase.CANCELLED, "a shard has got a corrected jar"));
      return;
    }
    String refusal = StoppedShards.findRefusal(shardReports, resharding.stages()::contains);
    if (refusal != null) {
      transaction.put(resharding.endAttempt(Phase.CANCELLED, refusal));
      return;
    }
    String awaited =
        switch (resharding.phase()) {
          case FLUSHING -> advanceFlush(resharding, parents, timing, transaction);
          case COPYING -> advanceCopy(resharding, parents, timing, transaction);
          case PAUSING -> advancePause(resharding, parents, timing, transaction);
          case DRAINING -> advanceDrain(resharding, parents, timing, transaction);
          case CHECKPOINTING -> advanceCheckpoints(resharding, parents, timing, transaction);
          case ACTIVATED, CANCELLED -> null;
        };
    Duration timeout = Duration.ofMillis(resharding.request().timeoutMillis());
    if (awaited != null
        && timing.firstPauseNanos != null
        && hasElapsed(timing.firstPauseNanos, timeout)) {
      transaction.put(
          resharding.endAttempt(
              Phase.CANCELLED, "%s within %d ms".formatted(awaited, timeout.toMillis())));
    }
  }

  // Each of the following methods returns what it awaits, or null if it may have filled the
  // transaction.

  private @Nullable String advanceFlush(
      Resharding resharding, ParentShards parents, Timing timing, Transaction transaction) {
    String awaited = parents.findAwaited(State.FLUSHED);
    if (metadata.getHandover() != null
        || resharding.stages().stream()
            .anyMatch(stage -> StageHandover.isPending(metadata, stage))) {
      awaited = "the running shards did not write their first checkpoints";
    }
    if (awaited != null && hasElapsed(timing.phaseStartNanos, FLUSH_TIMEOUT)) {
      transaction.put(
          resharding.endAttempt(
              Phase.CANCELLED, "%s within %d ms".formatted(awaited, FLUSH_TIMEOUT.toMillis())));
      return null;
    }
    if (awaited == null
        && !shouldAwaitThirdReplica(parents, State.FLUSHED, timing, THIRD_FLUSH_TIMEOUT)
        && !hold.get().shouldDelaySwitch()
        && !hasPlacedChildren) {
      hasPlacedChildren = true;
      List<ShardPlacement> children = placer.placeChildren(resharding, parents.getChildren());
      transaction.put(
          children.isEmpty()
              ? resharding.endAttempt(Phase.CANCELLED, "the cluster has fewer than three workers")
              : resharding.withChildren(Phase.COPYING, children));
    }
    return awaited;
  }

  /** A copy that is missing only lengthens the pause. */
  private @Nullable String advanceCopy(
      Resharding resharding, ParentShards parents, Timing timing, Transaction transaction) {
    if (parents.findAwaited(State.RUNNING) != null) {
      transaction.put(
          resharding.endAttempt(Phase.FLUSHING, "two replicas of a shard are not running"));
    } else if (parents.areFilesCopied() || hasElapsed(timing.phaseStartNanos, COPY_TIMEOUT)) {
      transaction.put(resharding.withChildren(Phase.PAUSING, resharding.children()));
    }
    return null;
  }

  private @Nullable String advancePause(
      Resharding resharding, ParentShards parents, Timing timing, Transaction transaction) {
    String awaited = parents.findAwaited(State.PAUSED);
    if (awaited == null
        && !shouldAwaitThirdReplica(parents, State.PAUSED, timing, THIRD_REPLICA_TIMEOUT)) {
      transaction.put(resharding.withBarriers(parents.selectBarriers()));
    }
    return awaited;
  }

  private @Nullable String advanceDrain(
      Resharding resharding, ParentShards parents, Timing timing, Transaction transaction) {
    List<LogEnd> ends = new ArrayList<>();
    ShardPlacement undrained = parents.collectOutputEnds(ends);
    if (undrained == null) {
      // A truncation that has been computed before this phase requires the placements.
      parents.getPlacements().forEach(transaction::put);
      transaction.put(resharding.withOutputEnds(ends));
      return null;
    }
    String awaited = parents.describeWait(undrained, State.DRAINED);
    long progress = parents.measureProgress();
    if (progress != timing.drainProgress) {
      timing.drainProgress = progress;
      timing.phaseStartNanos = context.getLoop().getMonotonicNanos();
    } else if (hasElapsed(timing.phaseStartNanos, DRAIN_TIMEOUT)) {
      transaction.put(resharding.endAttempt(Phase.FLUSHING, awaited));
      return null;
    }
    return awaited;
  }

  private @Nullable String advanceCheckpoints(
      Resharding resharding, ParentShards parents, Timing timing, Transaction transaction) {
    Stage first = metadata.getVersions().topology().stages().get(resharding.stages().getFirst());
    List<LogEnd> writtenEnds =
        first.mode().hasWrittenOutputs() ? resharding.outputEnds() : List.of();
    String awaitedLog =
        BarrierLogs.closeLogs(writtenEnds.stream().map(LogEnd::log), metadata, logCloser);
    if (awaitedLog != null) {
      return awaitedLog;
    }
    if (writtenEnds.stream()
        .anyMatch(end -> metadata.getWrittenLog(end.log()).baseOffset() != end.offset())) {
      transaction.put(
          resharding.endAttempt(
              Phase.FLUSHING, "a replica that had missed the pause appended to a log"));
      return null;
    }
    String awaited = parents.findAwaited(State.CHECKPOINTED);
    if (awaited != null
        || shouldAwaitThirdReplica(parents, State.CHECKPOINTED, timing, THIRD_REPLICA_TIMEOUT)) {
      return awaited;
    }
    if (resharding.stages().stream().allMatch(parents::isInputRetained)) {
      writtenEnds.forEach(end -> transaction.require(RecordKey.ofWrittenLog(end.log())));
      activateChildren(resharding, parents, transaction);
    } else {
      transaction.put(
          resharding.endAttempt(Phase.FLUSHING, "input after the barrier has been truncated"));
    }
    return null;
  }

  private void activateChildren(
      Resharding resharding, ParentShards parents, Transaction transaction) {
    Topology topology = metadata.getVersions().topology();

    for (int stage : resharding.stages()) {
      List<ShardPosition> starts = parents.getStarts(stage);
      List<LogEnd> ends =
          resharding.outputEnds().stream()
              .filter(end -> topology.outputs().get(end.log().group().index()).stage() == stage)
              .toList();
      transaction
          .put(
              new ShardGeneration(
                  ++lastSequence,
                  stage,
                  parents.getChildren(),
                  starts.stream().mapToLong(ShardPosition::step).toArray(),
                  ends))
          .put(new StageHandover(stage, starts, true));
      SkipInheritance.storeSkips(metadata, topology, stage, parents.getChildren(), transaction);
    }
    // Rewriting a placement makes a concurrent move fail, which would lose a final checkpoint.
    for (ShardPlacement parent : parents.getPlacements()) {
      transaction.put(parent).require(PoisonDecisions.getKey(parent.stage(), parent.shard()));
    }
    getAvailableChildren(resharding, parents).forEach(transaction::put);
    transaction
        .put(resharding.endAttempt(Phase.ACTIVATED, ""))
        .put(new ShardOptions(resharding.request().options()));
  }

  /** A chosen worker may have failed or been drained since. */
  private List<ShardPlacement> getAvailableChildren(Resharding resharding, ParentShards parents) {
    boolean areEligible =
        resharding.children().stream()
            .flatMap(child -> child.nodes().stream())
            .allMatch(
                id -> Objects.requireNonNull(metadata.getNode(id)).isEligibleFor(NodeRole.WORKER));
    List<ShardPlacement> children =
        areEligible ? List.of() : placer.placeChildren(resharding, parents.getChildren());
    return children.isEmpty() ? resharding.children() : children;
  }

  private boolean shouldAwaitThirdReplica(
      ParentShards parents, State state, Timing timing, Duration timeout) {
    if (timing.quorumNanos == null) {
      timing.quorumNanos = context.getLoop().getMonotonicNanos();
    }
    return !parents.haveAllReached(state) && !hasElapsed(timing.quorumNanos, timeout);
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return context.getLoop().getMonotonicNanos() - startNanos >= duration.toNanos();
  }
}
