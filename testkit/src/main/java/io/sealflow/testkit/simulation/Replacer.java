package io.sealflow.testkit.simulation;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.ReplacementClient;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.plan.StoredPlans;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator who replaces the pipeline again and again, by variants that keep all its sinks. */
final class Replacer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replacer.class);

  private final Simulation simulation;
  private final RandomGenerator random;
  private final PipelineCache pipelines;

  private final SimulatedCluster cluster;
  private SimulatedClient process;
  private ReplacementClient replacements;

  /** By fingerprint, every bundle that has been offered. */
  private final Map<String, Bundle> bundles = new HashMap<>();

  private SimulatedPipeline.Variant variant;
  private CompletableFuture<?> attempt = CompletableFuture.completedFuture(null);
  private boolean isActive;
  private boolean reshards;

  Replacer(
      Simulation simulation,
      SimulatedCluster cluster,
      PipelineCache pipelines,
      SimulatedPipeline first) {
    this.simulation = simulation;
    this.pipelines = pipelines;
    random = simulation.getRandom();
    this.cluster = cluster;
    process = simulation.addClient();
    replacements = new ReplacementClient(cluster.connect(process));
    variant = first.variant();
    addBundle(first.bundle());
  }

  void start() {
    isActive = true;
    scheduleAttempt();
  }

  /** Starts no further attempt. */
  void stop() {
    isActive = false;
  }

  /** Abandons the running attempt, and starts no further one until {@link #start}. */
  void restart() {
    isActive = false;
    process.crash();
    process = simulation.addClient();
    replacements = new ReplacementClient(cluster.connect(process));
    attempt = CompletableFuture.completedFuture(null);
  }

  boolean isIdle() {
    return attempt.isDone();
  }

  /** Makes one attempt, which the cluster cancels after {@code timeout}. */
  CompletableFuture<PipelineVersion> replacePipeline(Duration timeout) {
    return replacePipeline(
        reshards && random.nextInt(6) > 0
            ? variant.drawResharding(random)
            : variant.drawReplacement(random),
        timeout);
  }

  CompletableFuture<PipelineVersion> replacePipeline(
      SimulatedPipeline.Variant next, Duration timeout) {
    variant = next;
    LOGGER.debug("Replacing the pipeline by {}", variant);
    Bundle bundle = pipelines.getPipeline(variant).bundle();
    return replacements
        .getStatus()
        .thenCompose(status -> replacements.replace(checkChange(status, bundle), timeout));
  }

  CompletableFuture<PipelineVersion> addAllTables(Duration timeout) {
    return replacePipeline(
        variant.drawReplacement(random).withTableCount(SimulatedPipeline.TABLES.size()), timeout);
  }

  private ReplacementClient.Change checkChange(VersionStatus status, Bundle bundle) {
    Bundle active = requireNonNull(bundles.get(status.deployment().fingerprint()));
    CheckedChange checked =
        CheckedChange.check(status, active, bundle, acceptNewTables(status, bundle));
    if (!checked.refusals().isEmpty()) {
      throw new IllegalStateException("the change is refused: " + checked.refusals());
    }
    addBundle(checked.change().bundle());
    return reshards ? checked.change() : checked.change().withNewVersion();
  }

  /** The consumers have released records, so a new table has only the retained ones. */
  private static CheckedChange.Overrides acceptNewTables(VersionStatus status, Bundle bundle) {
    PipelineVersion active = status.getVersions().getActive();
    Set<String> names =
        StoredPlans.read(bundle).topology().sinks().stream()
            .filter(
                sink ->
                    sink.key() != null
                        && requireNonNull(active.findSink(sink.name())).key() == null)
            .map(sink -> sink.name())
            .collect(Collectors.toSet());
    return new CheckedChange.Overrides(names, Set.of());
  }

  /** Makes most later changes reshardings. */
  void enableResharding() {
    reshards = true;
  }

  private void addBundle(Bundle bundle) {
    bundles.put(BundleEncoding.createChunks(bundle).getFirst().fingerprint(), bundle);
  }

  private void scheduleAttempt() {
    SimulatedClient caller = process;
    simulation.schedule(
        Duration.ofMillis(random.nextInt(random.nextBoolean() ? 100 : 2500)),
        () -> {
          if (isActive && caller.isRunning()) {
            attempt =
                replacePipeline(Duration.ofMillis(random.nextInt(100, 8000)))
                    .whenComplete((_, failure) -> finishCall(failure, this::scheduleAttempt));
          }
        });
  }

  /** Under faults, the cluster may refuse a call or not answer. Any other failure is a bug. */
  void finishCall(@Nullable Throwable failure, Runnable next) {
    LOGGER.debug("The call has ended: {}", failure == null ? "accepted" : failure.getMessage());
    if (failure == null
        || (failure.getCause() instanceof ControlException refusal
            && (refusal.getCode() == ControlException.Code.CONFLICT
                || refusal.getCode() == ControlException.Code.UNAVAILABLE))) {
      next.run();
    } else {
      simulation.schedule(
          Duration.ZERO,
          () -> {
            throw new AssertionError("an operator's call has failed: " + failure, failure);
          });
    }
  }
}
