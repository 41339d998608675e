package io.sealflow.controller.seal;

import io.sealflow.controller.agent.Throttle;
import io.sealflow.controller.leader.CallTransactions;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.SealSource;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ControlException.Code;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.metadata.JoinerDelay;
import io.sealflow.protocol.metadata.PipelineVersions;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Commits a seal step for all sources whenever more is closable and {@link StepSchedule} allows it.
 * The steps of a backlog follow each other without a pause.
 */
public final class StepCommitter {
  private static final Duration CLOCK_PERIOD = Duration.ofMillis(250);
  private static final long BYTES_PER_DOUBLING = 16 << 20;
  private static final int MAX_DOUBLING_COUNT = 10;

  /** A step takes no further source beyond this size. */
  private static final long MAX_STEP_BYTES = 4 << 20;

  private static final long BYTES_PER_POSITION = 20;

  private final LeaderContext context;
  private final SealProgress progress;
  private final ProducerMembership membership;
  private final StepSchedule schedule;
  private final Throttle throttle;
  private boolean isCommitting;
  private boolean isDeferred;
  private boolean hasBacklog;
  private final List<Runnable> queuedSeals = new ArrayList<>();
  private long lastStepNanos;
  private long commitNanos;
  private int firstSourceIndex;
  private int pendingSealCount;
  private boolean hasUnexaminedChange = true;

  public StepCommitter(
      LeaderContext context, SealProgress progress, ProducerMembership membership) {
    this.context = context;
    this.progress = progress;
    this.membership = membership;
    schedule = new StepSchedule(context, progress);
    throttle = new Throttle(context.getLoop(), schedule::getMinIntervalNanos, this::proposeStep);
    lastStepNanos = context.getLoop().getMonotonicNanos();
    progress.setChangeListener(this::handleProgress);
    context.addMetadataListener(
        change -> {
          if (change.affects(RecordKey.Kind.REPLACEMENT)
              || change.affects(RecordKey.Kind.HELD_SOURCES)
              || change.affects(RecordKey.Kind.JOINER_DELAY)) {
            requestStep();
          }
        });
    membership.setCommitListener(this::proposeDeferredStep);
    context.getLoop().scheduleRepeating(CLOCK_PERIOD, this::checkClock);
    context.setCallHandler(SealSource.class, this::handleSealCall);
  }

  private void handleSealCall(SealSource request, IncomingCall<Done> call) {
    queuedSeals.add(() -> commitSeal(request, call));
    startQueuedSeals();
  }

  /** Starts the seals in batches, so that a deferred step is proposed between two of them. */
  private void startQueuedSeals() {
    if (pendingSealCount == 0) {
      List<Runnable> batch = List.copyOf(queuedSeals);
      queuedSeals.clear();
      pendingSealCount = batch.size();
      batch.forEach(Runnable::run);
    }
  }

  private void commitSeal(SealSource request, IncomingCall<Done> call) {
    CallTransactions.commitAndReply(
        context.getStore(),
        call,
        transaction -> sealByOperator(request, transaction),
        () -> {
          pendingSealCount--;
          proposeDeferredStep();
          startQueuedSeals();
        });
  }

  private void requestStep() {
    hasUnexaminedChange = true;
    throttle.requestRun();
  }

  private void handleProgress() {
    if (schedule.pollPromptAdvance()) {
      throttle.requestEarlyRun(StepSchedule.ALIGNMENT_NANOS);
    }
    requestStep();
  }

  private void checkClock() {
    if (hasUnexaminedChange || schedule.isMajorStepAwaited()) {
      requestStep();
    }
  }

  private void proposeDeferredStep() {
    if (isDeferred) {
      proposeStep();
    }
  }

  private void proposeStep() {
    isDeferred = membership.isBlockingSteps() || pendingSealCount > 0;
    // A membership change or an operator's seal conflicts with a step, and would starve if steps
    // did not wait for it.
    if (isCommitting || isDeferred || isSlowedDown() || context.getMetadata().isSwitching()) {
      return;
    }
    long wallClockMillis = context.getClock().getClosableMillis();
    StepSchedule.Kind kind = schedule.findDueKind(wallClockMillis, hasBacklog);
    if (kind == null) {
      throttle.shortenInterval();
      if (hasUnexaminedChange && schedule.hasUrgentChange(wallClockMillis)) {
        throttle.requestRun();
      }
      return;
    }
    boolean isMinor = kind == StepSchedule.Kind.MINOR;
    List<SealStep.SourceAdvance> advances = createAdvances(wallClockMillis, isMinor);
    if (advances.isEmpty()) {
      throttle.shortenInterval();
      return;
    }
    isCommitting = true;
    lastStepNanos = context.getLoop().getMonotonicNanos();
    Transaction transaction = addStep(context.getStore().beginTransaction(), advances, isMinor);
    schedule.recordStep(kind);
    context.getStore().commit(transaction, this::handleOutcome);
  }

  private boolean isHeld(SourceProgress source) {
    return HeldSources.findHold(context.getMetadata(), source.getIndex()) != null;
  }

  /** Also records whether more can be closed after them. */
  private List<SealStep.SourceAdvance> createAdvances(long wallClockMillis, boolean isMinor) {
    hasUnexaminedChange = isMinor;
    hasBacklog = false;
    List<SealStep.SourceAdvance> advances = new ArrayList<>();
    List<SourceProgress> sources = new ArrayList<>(progress.getSources());
    Collections.rotate(sources, -firstSourceIndex);
    long stepBytes = 0;
    for (SourceProgress source : sources) {
      if (stepBytes >= MAX_STEP_BYTES) {
        firstSourceIndex = source.getIndex();
        hasBacklog = true;
        hasUnexaminedChange = true;
        break;
      }

      // A held source closes nothing more, but a major step still repeats its minor ones.
      SealMap closable =
          isHeld(source) || JoinerDelay.isDelayed(context.getMetadata(), source.getIndex())
              ? context.getMetadata().getClosure(source.getIndex()).region()
              : source.getClosableRegion(wallClockMillis);
      if (isMinor && !schedule.isMinorAdvance(source, closable)) {
        continue;
      }
      SealMap region =
          source.getNextRegion(
              closable,
              context.getMetadata().getClosure(source.getIndex()),
              getMaxShardCount(),
              commitNanos);
      hasBacklog |= !region.equals(closable);
      hasUnexaminedChange |= hasBacklog || source.isLimitedByClock(wallClockMillis);
      SealStep.SourceAdvance advance = source.createAdvance(region, context.getMetadata(), isMinor);
      if (advance != null) {
        advances.add(advance);
        stepBytes +=
            advance.region().getEncodedBytes() + BYTES_PER_POSITION * advance.positions().size();
      }
    }
    advances.sort(Comparator.comparingInt(SealStep.SourceAdvance::source));
    return advances;
  }

  private int getMaxShardCount() {
    PipelineVersions versions = context.getMetadata().getVersions();
    IdRange ids = versions.getActive().stages();
    return ids.stream()
        .map(stage -> versions.getShards(stage).getLatestShards().size())
        .max()
        .orElse(1);
  }

  /**
   * Every node holds the steps that a stopped shard has yet to apply. Their size grows only with
   * the logarithm of the outage, because the interval between steps doubles with each 16 MiB.
   */
  private boolean isSlowedDown() {
    long doublingCount =
        Math.min(
            context.getMetadata().getRetainedStepBytes() / BYTES_PER_DOUBLING, MAX_DOUBLING_COUNT);
    return doublingCount > 0
        && context.getLoop().getMonotonicNanos() - lastStepNanos
            < StepSchedule.MAJOR_INTERVAL_NANOS << doublingCount;
  }

  private void handleOutcome(boolean isApplied) {
    isCommitting = false;
    commitNanos = context.getLoop().getMonotonicNanos() - lastStepNanos;
    if (hasBacklog && isApplied) {
      proposeStep();
    }
    if (hasUnexaminedChange || !isApplied) {
      requestStep();
    }
  }

  private static Transaction addStep(
      Transaction transaction, List<SealStep.SourceAdvance> advances, boolean isMinor) {
    // A step applies only while the producer sets whose marks it rests on are still current.
    advances.forEach(advance -> transaction.require(RecordKey.ofProducerSet(advance.source())));
    return transaction.addStep(advances, isMinor);
  }

  private Done sealByOperator(SealSource request, Transaction transaction) {
    SourceProgress source = progress.findSource(request.source());
    String violation =
        source
            .getSource()
            .findLeadViolation(request.region(), context.getLoop().getWallClockMillis());
    if (violation != null) {
      throw new ControlException(Code.INVALID_REQUEST, violation);
    }
    SealStep.SourceAdvance advance =
        source.createAdvance(
            normalizeRegion(source.getSource(), request.region()), context.getMetadata(), false);
    if (advance == null
        || context.getMetadata().getClosure(source.getIndex()).region().covers(advance.region())) {
      return new Done();
    }
    if (context.getMetadata().isSwitching() || isHeld(source)) {
      throw new ControlException(
          Code.CONFLICT,
          "steps pause while the pipeline is being replaced or has outdated rules; repeat the command afterwards");
    }
    int memberCount = source.getMemberCount();
    if (memberCount > 0) {
      throw new ControlException(
          Code.CONFLICT,
          "source '%s' has %d producers, and only their marks can close it; remove them first"
              .formatted(request.source(), memberCount));
    }
    addStep(transaction, List.of(advance), false);
    return new Done();
  }

  private static SealMap normalizeRegion(Source source, SealMap region) {
    SealSpec seal = source.seal();
    if (seal == null) {
      throw new ControlException(
          Code.INVALID_REQUEST, "source '" + source.name() + "' declares no seal");
    }
    if (seal.keyFields().isEmpty() && !region.isUniform()) {
      throw new ControlException(
          Code.INVALID_REQUEST, "the seal of source '" + source.name() + "' has no key field");
    }
    String keyViolation = SealLimits.findKeyViolation(region);
    if (keyViolation != null) {
      throw new ControlException(Code.INVALID_REQUEST, keyViolation);
    }
    if (seal.isTimed()) {
      return seal.roundDown(region);
    }
    if (!region.mapTimes(time -> time == SealMap.CLOSED ? time : SealMap.OPEN).equals(region)) {
      throw new ControlException(
          Code.INVALID_REQUEST, "the seal of source '" + source.name() + "' has no time field");
    }
    return region;
  }
}
