package io.sealflow.controller.replacement;

import io.sealflow.api.FieldType;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.replacement.UpgradePlanner.Outcome;
import io.sealflow.controller.seal.ProducerMembership;
import io.sealflow.controller.store.Transaction;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.HealthRequests.Problem;
import io.sealflow.protocol.control.ReplacementMessages.StartReplacement;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.PoisonDecisions;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.topology.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a deployment of an earlier release by the same files if the present rules correct its
 * results and no state is lost. Committed output must replay by its own rules, so only a barrier
 * can change them. Until then, the affected sources are {@link HeldSources}, so that those rules
 * get no new event.
 */
public final class RuleUpgrader {
  private static final Duration CHECK_PERIOD = Duration.ofMillis(500);
  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMinutes(10).toNanos();
  private static final Duration ADMISSION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PAUSE_TIMEOUT = Duration.ofSeconds(30);

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final ReplacementService service;
  private final UpgradePlanner planner;
  private final SourceHolder holder;

  /** The version to replace. */
  private final int version;

  /** The id of a running replacement whose version may be outdated too, or null. */
  private final @Nullable Long outdatedReplacementId;

  private final long startNanos;

  /** The sources without events, on which {@link #planning} relies. */
  private Set<String> emptySources;

  private CompletableFuture<Outcome> planning;
  private @Nullable Outcome outcome;
  private @Nullable String failure;
  private boolean isStarting;
  private boolean isRunning;
  private long retryNanos;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

  private RuleUpgrader(
      LeaderContext context,
      ReplacementService service,
      UpgradePlanner planner,
      LogCloser logCloser) {
    this.context = context;
    this.service = service;
    this.planner = planner;
    metadata = context.getMetadata();
    version = metadata.getVersions().getActive().number();
    holder = new SourceHolder(context, logCloser);
    Replacement latest = metadata.getReplacement();
    outdatedReplacementId =
        latest != null
                && !latest.phase().isFinished()
                && planner.mayNeedUpgrade(() -> metadata.decodeBundle(latest.deployment()))
            ? latest.id()
            : null;
    startNanos = context.getLoop().getMonotonicNanos();
    retryNanos = startNanos;
    emptySources = findEmptySources();
    planning = startPlanning();
  }

  /** Starts the upgrade of the active version, if there is one that needs it. */
  public static void startUpgrade(
      LeaderContext context,
      ReplacementService service,
      UpgradePlanner planner,
      ProducerMembership membership) {
    if (context.getMetadata().getDeployment() == null) {
      return;
    }
    RuleUpgrader upgrader = new RuleUpgrader(context, service, planner, membership.getLogCloser());
    if (upgrader.planning.isDone()
        && upgrader.planning.join() instanceof Outcome.Unneeded
        && upgrader.outdatedReplacementId == null
        && upgrader.holder.getHeldSources().isEmpty()) {
      membership.setAdmissionDelay(_ -> false);
      return;
    }
    context.getProblems().addFinder(Problem.Kind.RULE_UPGRADE, upgrader::describeProgress);
    context.getProblems().addFinder(Problem.Kind.OUTDATED_RULES, upgrader::describeFailure);
    membership.setAdmissionDelay(upgrader::mustPrecedeEvents);
    upgrader.scheduleCheck(() -> startUpgrade(context, service, planner, membership));
  }

  /** If the plans cannot even be compared, any source may be affected. */
  private CompletableFuture<Outcome> startPlanning() {
    Deployment deployment = Objects.requireNonNull(metadata.getDeployment());
    List<String> sources =
        metadata.getVersions().getActive().sources().stream().map(holder::getSourceName).toList();
    return planner
        .planUpgrade(service.createStatus(), emptySources, () -> metadata.decodeBundle(deployment))
        .exceptionally(
            thrown ->
                new Outcome.Refused(
                    String.valueOf(
                        Objects.requireNonNullElse(thrown.getCause(), thrown).getMessage()),
                    sources,
                    false));
  }

  /** Returns the sources of which no log has an entry or a writer. */
  private Set<String> findEmptySources() {
    List<Source> sources = metadata.getVersions().topology().sources();
    Set<String> names = new HashSet<>(sources.stream().map(Source::name).toList());
    for (WrittenLog log : metadata.getWrittenLogs()) {
      LogGroup group = log.id().group();
      if (group.kind() == LogGroup.Kind.SOURCE
          && (log.status() != WrittenLog.Status.CLOSED || log.baseOffset() > 0)) {
        names.remove(sources.get(group.index()).name());
      }
    }
    return names;
  }

  /** A replacement that an earlier release has started may still activate a version of its own. */
  private void scheduleCheck(Runnable restartUpgrade) {
    context
        .getLoop()
        .schedule(
            CHECK_PERIOD,
            () -> {
              if (isVersionActive()) {
                checkUpgrade();
                scheduleCheck(restartUpgrade);
              } else {
                restartUpgrade.run();
              }
            });
  }

  private void checkUpgrade() {
    if (outcome instanceof Outcome.Unneeded && areHoldsStored()) {
      return;
    }
    if (!isStarting && !isRunning && !emptySources.equals(findEmptySources())) {
      emptySources = findEmptySources();
      planning = startPlanning();
    }
    if (!planning.isDone()) {
      return;
    }
    outcome = planning.join();
    if (!areHoldsStored()) {
      holder.storeHolds(outcome.affectedSources());
    } else if (holder.hasEarlierWriters()) {
      holder.fenceEarlierWriters();
    } else if (outcome instanceof Outcome.Refused refused) {
      failure = refused.reason();
    } else if (outcome instanceof Outcome.Planned planned) {
      advanceUpgrade(planned);
    }
  }

  private boolean areHoldsStored() {
    return outcome == null
        || Set.copyOf(outcome.affectedSources()).equals(Set.copyOf(holder.getHeldSources()));
  }

  private boolean mustPrecedeEvents(Source source) {
    if (precedesOutdatedVersion()) {
      return true;
    } else if (!isVersionActive()) {
      return false;
    }
    boolean isEmpty = outcome instanceof Outcome.Planned && emptySources.contains(source.name());
    boolean isFirstAttempt =
        failure == null
            && context.getLoop().getMonotonicNanos() - startNanos < ADMISSION_TIMEOUT.toNanos();
    return !areHoldsStored()
        || (isEmpty && (isFirstAttempt || isStarting || isRunning))
        || (mayHaveNegativeZeroKeys(source)
            && (isFirstAttempt || outcome instanceof Outcome.Refused))
        || (outcome == null && (isFirstAttempt || holder.getHeldSources().isEmpty()));
  }

  /**
   * Holds end with their version, and those of the next one are known only once it is active. So no
   * producer is admitted until that replacement is cancelled, or the next upgrader has taken over.
   */
  private boolean precedesOutdatedVersion() {
    Replacement latest = metadata.getReplacement();
    return latest != null
        && Objects.equals(outdatedReplacementId, latest.id())
        && latest.phase() != Replacement.Phase.CANCELLED;
  }

  /** Clients send -0.0 as 0.0, which continues the state of that key only after the switch. */
  private boolean mayHaveNegativeZeroKeys(Source source) {
    return outcome != null
        && outcome.hasNegativeZeroKeys()
        && source.schema().fields().stream().anyMatch(field -> field.type() == FieldType.FLOAT64);
  }

  private void advanceUpgrade(Outcome.Planned planned) {
    Replacement latest = metadata.getReplacement();
    if (isStarting || (latest != null && !latest.phase().isFinished())) {
      return;
    }
    if (isRunning) {
      recordFailure(Objects.requireNonNull(latest).cancelReason(), retryDelayNanos);
      retryDelayNanos = Math.min(MAX_RETRY_DELAY_NANOS, 4 * retryDelayNanos);
    } else if (context.getLoop().getMonotonicNanos() - retryNanos >= 0 && hasLiveShards()) {
      isStarting = true;
      commitChanges(createChanges(planned).iterator());
    }
  }

  private List<Consumer<Transaction>> createChanges(Outcome.Planned planned) {
    List<BundleChunk> chunks = BundleEncoding.createChunks(planned.bundle());
    List<Consumer<Transaction>> changes = new ArrayList<>();
    chunks.forEach(chunk -> changes.add(transaction -> service.storeChunk(chunk, transaction)));
    changes.add(
        transaction -> service.startReplacement(createRequest(planned, chunks), true, transaction));
    return changes;
  }

  /**
   * The retentions in effect may have been set without a barrier, so that the bundle lacks them.
   */
  private StartReplacement createRequest(Outcome.Planned planned, List<BundleChunk> chunks) {
    return new StartReplacement(
        context.getLoop().getRandom().nextLong(),
        version,
        new Deployment(planned.topology(), chunks.getFirst().fingerprint(), chunks.size())
            .withRetentionsOf(metadata.getVersions().topology()),
        planned.components(),
        List.of(),
        List.of(),
        PAUSE_TIMEOUT.toMillis());
  }

  private void commitChanges(Iterator<Consumer<Transaction>> changes) {
    if (!changes.hasNext()) {
      isStarting = false;
      isRunning = true;
      return;
    }
    Transaction transaction = context.getStore().beginTransaction();
    try {
      requireNoCorrectedJar();
      service.requireRunningShards();
      changes.next().accept(transaction);
    } catch (ControlException refusal) {
      // A refusal has paused no output, and sources are held until the next attempt.
      recordFailure(String.valueOf(refusal.getMessage()), MIN_RETRY_DELAY_NANOS);
      return;
    }
    context
        .getStore()
        .commit(
            transaction,
            isApplied -> {
              if (isApplied) {
                commitChanges(changes);
              } else {
                isStarting = false;
              }
            });
  }

  /** The upgrade deploys the jars of the active version, which would replace the corrected ones. */
  private void requireNoCorrectedJar() {
    if (!PoisonDecisions.getCorrectionFingerprints(metadata).isEmpty()) {
      throw new ControlException(
          ControlException.Code.CONFLICT,
          "a shard runs a corrected jar that the deployment lacks; pass that jar with --jar");
    }
  }

  private void recordFailure(String reason, long delayNanos) {
    failure = reason;
    isStarting = false;
    isRunning = false;
    retryNanos = context.getLoop().getMonotonicNanos() + delayNanos;
  }

  private boolean hasLiveShards() {
    return metadata.getActivePlacements().stream()
        .allMatch(
            placement ->
                placement.nodes().stream().filter(metadata::isLive).count() >= Replication.QUORUM);
  }

  private boolean isVersionActive() {
    return metadata.getVersions().getActive().number() == version;
  }

  private Stream<String> describeProgress() {
    return isVersionActive()
            && !(outcome instanceof Outcome.Unneeded)
            && (failure == null || isStarting || isRunning)
        ? Stream.of(
            "The pipeline of an earlier release is being checked, and switched to the present rules if they correct its results. Wait until that ends.")
        : Stream.empty();
  }

  private Stream<String> describeFailure() {
    return isVersionActive() && failure != null
        ? Stream.of(
            "The pipeline runs by the rules of an earlier release, which can give it wrong results; see the changelog. New events of the sources "
                + holder.getHeldSources()
                + " are saved, but not processed until you deploy it again with --replace, or accept those rules with the setting 'rule_upgrade: manual'."
                + (outcome instanceof Outcome.Refused && outcome.hasNegativeZeroKeys()
                    ? " Its sources with a float64 field admit no producer meanwhile."
                    : "")
                + " It has not switched by itself: "
                + failure)
        : Stream.empty();
  }
}
