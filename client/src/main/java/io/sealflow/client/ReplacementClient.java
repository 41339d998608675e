package io.sealflow.client;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.AdminRequests.CorrectShards;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.ReplacementMessages.GetVersionStatus;
import io.sealflow.protocol.control.ReplacementMessages.ReplacementStatus;
import io.sealflow.protocol.control.ReplacementMessages.SetRetentions;
import io.sealflow.protocol.control.ReplacementMessages.StartReplacement;
import io.sealflow.protocol.control.ReplacementMessages.UploadReplacementChunk;
import io.sealflow.protocol.control.ReplacementMessages.VersionStatus;
import io.sealflow.protocol.control.ReshardingMessages.ReshardingProgress;
import io.sealflow.protocol.control.ReshardingMessages.StartResharding;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.ComponentStart;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.PipelineVersion;
import io.sealflow.protocol.metadata.Resharding;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replaces the deployed pipeline. Its futures complete on the event loop. */
public final class ReplacementClient {
  /** The default limit of the time for which outputs wait for the barrier. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration ALARM_TIMEOUT = Duration.ofSeconds(10);

  /**
   * A checked change.
   *
   * @param activeVersion the version against which it was checked
   * @param topology the plan of {@code bundle}
   * @param components by name, the state with which each component starts
   * @param changesOnlyRetention whether the active version continues, with the new retentions
   * @param shardOptions if not null, only shard counts change, as these planner options set them
   * @param jarIncompatibilities by name, why components of the active version cannot run the new
   *     jars; null if the jars are unchanged
   */
  public record Change(
      int activeVersion,
      Bundle bundle,
      Topology topology,
      Map<String, ComponentStart> components,
      List<String> futureDatedSources,
      List<String> sourcesSealedAhead,
      boolean changesOnlyRetention,
      @Nullable Map<String, String> shardOptions,
      @Nullable Map<String, String> jarIncompatibilities) {
    /** Returns this change as a new version, also if only shard counts change. */
    public Change withNewVersion() {
      return new Change(
          activeVersion,
          bundle,
          topology,
          components,
          futureDatedSources,
          sourcesSealedAhead,
          changesOnlyRetention,
          null,
          jarIncompatibilities);
    }
  }

  private final EventLoop loop;
  private final SealflowClient client;

  /** {@code client} needs an administrator's credential. */
  public ReplacementClient(SealflowClient client) {
    this.client = client;
    loop = client.getLoop();
  }

  /** Returns the versions of the pipeline; fails with NOT_DEPLOYED if there is none. */
  public CompletableFuture<VersionStatus> getStatus() {
    return client.getAdminClient().sendCall(new GetVersionStatus());
  }

  /**
   * Switches to {@code change} at a barrier, and returns the activated version. Fails with CONFLICT
   * if the switch was refused or cancelled, in which case the active version continues. After
   * UNAVAILABLE the outcome is unknown. A change of retentions or of shard counts alone returns the
   * active version. Each stage is resharded by itself, so a failure may leave some with the new
   * count.
   *
   * @param timeout the switch is cancelled if the shards have not reached the barrier by then
   */
  public CompletableFuture<PipelineVersion> replace(Change change, Duration timeout) {
    if (change.changesOnlyRetention) {
      return client
          .getAdminClient()
          .sendCall(new SetRetentions(change.activeVersion, change.topology))
          .thenCompose(done -> getStatus())
          .thenApply(status -> status.getVersions().getActive());
    }
    Map<String, String> shardOptions = change.shardOptions;
    if (shardOptions != null) {
      return reshardStages(change, shardOptions, timeout);
    }
    List<BundleChunk> chunks = BundleEncoding.createChunks(change.bundle);
    Deployment planned =
        new Deployment(change.topology, chunks.get(0).fingerprint(), chunks.size());
    CompletableFuture<Long> ids =
        client
            .getAdminClient()
            .requireHighestLevel()
            .thenApplyAsync(done -> loop.getRandom().nextLong(), loop);
    for (BundleChunk chunk : chunks) {
      ids =
          ids.thenCompose(
              id ->
                  client
                      .getAdminClient()
                      .sendCall(new UploadReplacementChunk(chunk))
                      .thenApply(done -> id));
    }
    ids =
        ids.thenCompose(
            id -> correctStoppedShards(change, planned, timeout, true).thenApply(done -> id));
    return ids.thenCompose(
        id ->
            startReplacement(
                new StartReplacement(
                    id,
                    change.activeVersion,
                    planned,
                    change.components,
                    change.futureDatedSources,
                    change.sourcesSealedAhead,
                    timeout.toMillis())));
  }

  private CompletableFuture<PipelineVersion> reshardStages(
      Change change, Map<String, String> options, Duration timeout) {
    return CompletableFuture.supplyAsync(() -> loop.getRandom().nextLong(), loop)
        .thenCompose(
            id -> {
              StartResharding request =
                  new StartResharding(
                      new Resharding.Request(id, options, timeout.toMillis()),
                      change.activeVersion,
                      change.topology.getShardCounts());
              return awaitOutcome(request, status -> findOutcome(request, status));
            });
  }

  /** Returns the active version, or null while a stage is being resharded. */
  private static @Nullable PipelineVersion findOutcome(
      StartResharding request, VersionStatus status) {
    List<ReshardingProgress> own =
        status.layout().reshardings().stream()
            .filter(each -> each.requestId() == request.request().id())
            .toList();
    if (own.stream().anyMatch(each -> !each.phase().isFinished())) {
      return null;
    }
    if (status.layout().shardCounts().equals(request.shardCounts())) {
      return status.getVersions().getActive();
    }
    if (own.isEmpty()) {
      throw new ControlException(
          ControlException.Code.UNAVAILABLE,
          "the outcome of the resharding is unknown: another change has followed it");
    }
    throw new ControlException(
        ControlException.Code.CONFLICT,
        own.stream()
            .filter(each -> each.phase() == Resharding.Phase.CANCELLED)
            .map(
                each ->
                    "the resharding of stage '%s' was cancelled, and its shards continue: %s"
                        .formatted(each.stageName(), each.cancelReason()))
            .collect(Collectors.joining("; ")));
  }

  /**
   * Resumes the shards that a poison record has stopped with the new jars, and waits until they
   * have processed their backlog, so that they can reach a barrier. Held input follows that
   * barrier.
   *
   * @param canRepeat whether to correct again if a shard stops at another record. The old jars may
   *     find one among the rows that a fold has collected
   */
  private CompletableFuture<?> correctStoppedShards(
      Change change, Deployment planned, Duration timeout, boolean canRepeat) {
    AdminClient admin = client.getAdminClient();
    Map<String, String> incompatibilities = change.jarIncompatibilities;
    return admin
        .getStatus()
        .thenCompose(
            status -> {
              if (incompatibilities == null || !needsCorrection(change, status)) {
                return CompletableFuture.completedFuture(null);
              }
              CompletableFuture<?> result =
                  admin
                      .sendCall(
                          new CorrectShards(
                              planned.fingerprint(), planned.chunkCount(), incompatibilities))
                      .thenCompose(
                          done ->
                              waitUntilAlarmsEnd(
                                  loop.getMonotonicNanos() + ALARM_TIMEOUT.toNanos()));
              for (Sink sink : status.requireDeployment().topology().sinks()) {
                result =
                    result.thenCompose(
                        done -> admin.waitUntilProcessed(sink.name(), timeout, true));
              }
              CompletableFuture<Done> attempt = result.thenApply(done -> new Done());
              return !canRepeat
                  ? attempt
                  : attempt.exceptionallyCompose(
                      failure ->
                          admin
                              .getStatus()
                              .thenCompose(
                                  later ->
                                      status.alarms().containsAll(later.alarms())
                                          ? attempt
                                          : correctStoppedShards(change, planned, timeout, false)
                                              .thenApply(done -> new Done())));
            });
  }

  /** A diverged shard need not reach the barrier if {@code change} removes its components. */
  private static boolean needsCorrection(Change change, ClusterStatus status) {
    List<Stage> stages = status.requireDeployment().topology().stages();
    return status.alarms().stream()
        .anyMatch(
            alarm ->
                !alarm.isDiverged()
                    || stages.get(alarm.stage()).components().stream()
                        .anyMatch(change.components::containsKey));
  }

  /** Waits until the workers have applied a decision, or until {@code deadlineNanos}. */
  private CompletableFuture<Done> waitUntilAlarmsEnd(long deadlineNanos) {
    CompletableFuture<Done> delay = new CompletableFuture<>();
    loop.schedule(POLL_INTERVAL, () -> delay.complete(new Done()));
    return delay
        .thenCompose(done -> client.getAdminClient().getStatus())
        .thenCompose(
            status ->
                status.alarms().isEmpty() || loop.getMonotonicNanos() >= deadlineNanos
                    ? delay
                    : waitUntilAlarmsEnd(deadlineNanos));
  }

  private CompletableFuture<PipelineVersion> startReplacement(StartReplacement request) {
    return awaitOutcome(request, status -> findOutcome(request, status));
  }

  /**
   * Sends {@code request}, and then polls until {@code findOutcome} returns a version or throws.
   */
  private CompletableFuture<PipelineVersion> awaitOutcome(
      ControlRequest<Done> request,
      Function<VersionStatus, @Nullable PipelineVersion> findOutcome) {
    CompletableFuture<PipelineVersion> result = new CompletableFuture<>();
    var unused =
        client
            .getAdminClient()
            .sendCall(request)
            .whenComplete(
                (done, failure) -> {
                  if (failure == null) {
                    pollOutcome(findOutcome, result);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
    return result;
  }

  private void pollOutcome(
      Function<VersionStatus, @Nullable PipelineVersion> findOutcome,
      CompletableFuture<PipelineVersion> result) {
    var unused =
        getStatus()
            .thenApply(findOutcome)
            .whenComplete(
                (version, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (version != null) {
                    result.complete(version);
                  } else {
                    loop.schedule(POLL_INTERVAL, () -> pollOutcome(findOutcome, result));
                  }
                });
  }

  /** Returns the activated version, or null while the replacement runs. */
  private static @Nullable PipelineVersion findOutcome(
      StartReplacement request, VersionStatus status) {
    if (status.versions().get(0).number() > request.activeVersion() + 1) {
      throw new ControlException(
          ControlException.Code.UNAVAILABLE,
          "the outcome of the replacement of version %d is unknown: other replacements have followed it, and version %d is active"
              .formatted(request.activeVersion(), status.getVersions().getActive().number()));
    }
    if (status.getVersions().getActive().number() > request.activeVersion()) {
      PipelineVersion next = status.getVersions().getVersion(request.activeVersion() + 1);
      if (next.fingerprint().equals(request.planned().fingerprint())) {
        return next;
      }
    }
    ReplacementStatus latest = status.replacement();
    boolean isOwn = latest != null && latest.id() == request.id();
    if (latest != null && isOwn && !latest.phase().isFinished()) {
      return null;
    }
    throw new ControlException(
        ControlException.Code.CONFLICT,
        "the replacement was cancelled, and the deployed pipeline continues: "
            + (latest != null && isOwn
                ? latest.cancelReason()
                : "another replacement has followed it"));
  }
}
