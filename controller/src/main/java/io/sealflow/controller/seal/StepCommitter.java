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
 * Commits a seal step for all sources whenever more is closable, at most about 10 times a second. A
 * step that releases no output only lets workers free their rows, so it can wait longer. The steps
 * of a backlog follow each other without a pause.
 */
public final class StepCommitter {
  // Slightly less than two periods of the ingest nodes' reports, so that a report seldom waits.
  private static final Duration STEP_INTERVAL = Duration.ofMillis(95);
  private static final Duration PROGRESS_STEP_INTERVAL = Duration.ofMillis(390);
  private static final Duration CLOCK_PERIOD = Duration.ofMillis(250);
  private static final long BYTES_PER_DOUBLING = 16 << 20;
  private static final int MAX_DOUBLING_COUNT = 10;

  /** A step takes no further source beyond this size. */
  private static final long MAX_STEP_BYTES = 4 << 20;

  private static final long BYTES_PER_POSITION = 20;

  private final LeaderContext context;
  private final SealProgress progress;
  private final ProducerMembership membership;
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
    throttle = new Throttle(context.getLoop(), STEP_INTERVAL, this::proposeStep);
    lastStepNanos = context.getLoop().getMonotonicNanos();
    progress.setChangeListener(this::requestStep);
    context.addMetadataListener(
        change -> {
          if (change.affects(RecordKey.Kind.REPLACEMENT)
              || change.affects(RecordKey.Kind.HELD_SOURCES)) {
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

  private void checkClock() {
    if (hasUnexaminedChange) {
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
    long wallClockMillis = context.getLoop().getWallClockMillis();
    if (!hasBacklog && !isStepDue(wallClockMillis)) {
      throttle.shortenInterval();
      return;
    }
    hasUnexaminedChange = false;
    hasBacklog = false;
    List<SealStep.SourceAdvance> advances = new ArrayList<>();
    List<SourceProgress> sources = new ArrayList<>(progress.getSources());
    Collections.rotate(sources, -firstSourceIndex);
    sources.removeIf(this::isHeld);
    long stepBytes = 0;
    for (SourceProgress source : sources) {
      if (stepBytes >= MAX_STEP_BYTES) {
        firstSourceIndex = source.getIndex();
        hasBacklog = true;
        hasUnexaminedChange = true;
        break;
      }

      SealMap closable = source.getClosableRegion(wallClockMillis);
      SealMap region =
          source.getNextRegion(
              closable,
              context.getMetadata().getClosure(source.getIndex()),
              getMaxShardCount(),
              commitNanos);
      hasBacklog |= !region.equals(closable);
      hasUnexaminedChange |= hasBacklog || source.isLimitedByClock(wallClockMillis);
      SealStep.SourceAdvance advance = source.createAdvance(region, context.getMetadata());
      if (advance != null) {
        advances.add(advance);
        stepBytes +=
            advance.region().getEncodedBytes() + BYTES_PER_POSITION * advance.positions().size();
      }
    }
    advances.sort(Comparator.comparingInt(SealStep.SourceAdvance::source));
    if (advances.isEmpty()) {
      throttle.shortenInterval();
      return;
    }
    isCommitting = true;
    lastStepNanos = context.getLoop().getMonotonicNanos();
    Transaction transaction = addStep(context.getStore().beginTransaction(), advances);
    context.getStore().commit(transaction, this::handleOutcome);
  }

  private boolean isHeld(SourceProgress source) {
    return HeldSources.findHold(context.getMetadata(), source.getIndex()) != null;
  }

  private int getMaxShardCount() {
    PipelineVersions versions = context.getMetadata().getVersions();
    IdRange ids = versions.getActive().stages();
    return ids.stream()
        .map(stage -> versions.getShards(stage).getLatestShards().size())
        .max()
        .orElse(1);
  }

  private boolean isStepDue(long wallClockMillis) {
    return context.getLoop().getMonotonicNanos() - lastStepNanos >= PROGRESS_STEP_INTERVAL.toNanos()
        || progress.getSources().stream()
            .anyMatch(
                source ->
                    source.mayReleaseOutput(
                        source.getClosableRegion(wallClockMillis),
                        context.getMetadata().getClosure(source.getIndex()).region()));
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
            < STEP_INTERVAL.toNanos() << doublingCount;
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
      Transaction transaction, List<SealStep.SourceAdvance> advances) {
    // A step applies only while the producer sets whose marks it rests on are still current.
    advances.forEach(advance -> transaction.require(RecordKey.ofProducerSet(advance.source())));
    return transaction.addStep(advances);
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
            normalizeRegion(source.getSource(), request.region()), context.getMetadata());
    if (advance == null) {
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
    addStep(transaction, List.of(advance));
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
