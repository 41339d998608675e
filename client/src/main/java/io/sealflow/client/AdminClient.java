package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.control.ActivityRequests;
import io.sealflow.protocol.control.AdminRequests;
import io.sealflow.protocol.control.AdminRequests.AcceptLoss;
import io.sealflow.protocol.control.AdminRequests.Deploy;
import io.sealflow.protocol.control.AdminRequests.DownloadChunk;
import io.sealflow.protocol.control.AdminRequests.ExplainSeal;
import io.sealflow.protocol.control.AdminRequests.GetBlockedLogs;
import io.sealflow.protocol.control.AdminRequests.GetClusterStatus;
import io.sealflow.protocol.control.AdminRequests.SealSource;
import io.sealflow.protocol.control.AdminRequests.SetDraining;
import io.sealflow.protocol.control.AdminRequests.SetMembership;
import io.sealflow.protocol.control.AdminRequests.SkipRecord;
import io.sealflow.protocol.control.AdminRequests.UploadChunk;
import io.sealflow.protocol.control.ArchiveRequests;
import io.sealflow.protocol.control.BlockedLogs;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.HealthRequests;
import io.sealflow.protocol.control.MembershipRequests;
import io.sealflow.protocol.control.ProducerRequests;
import io.sealflow.protocol.control.SealExplanation;
import io.sealflow.protocol.control.StallRequests;
import io.sealflow.protocol.control.StorageRequests;
import io.sealflow.protocol.control.SubscriptionRequests.AcceptLegacyCursors;
import io.sealflow.protocol.control.SubscriptionRequests.DeleteSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.GetLastDeletion;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.control.SubscriptionRequests.LastDeletion;
import io.sealflow.protocol.control.UpgradeRequests;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.ProducerInputs.ExternalInput;
import io.sealflow.protocol.metadata.Revocations;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Deploys a pipeline, and inspects and changes a running cluster. It may be called from any thread.
 * Its futures complete on the event loop, or fail with a {@link ControlException}.
 */
public final class AdminClient {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration NODE_POLL_TIMEOUT = Duration.ofMillis(500);

  private final EventLoop loop;
  private final Network network;
  private final Supplier<ControllerClient> controllers;
  private final NodeStatusQueries nodeQueries;

  /** Creates the only administration client of {@code network}. */
  public AdminClient(EventLoop loop, Network network, ControllerClient controllers) {
    this(loop, network, () -> controllers);
  }

  /** Creates a client that calls {@code controllers} on the event loop only. */
  AdminClient(EventLoop loop, Network network, Supplier<ControllerClient> controllers) {
    this.loop = loop;
    this.network = network;
    this.controllers = controllers;
    nodeQueries = new NodeStatusQueries(loop, network);
  }

  /**
   * Deploys {@code bundle}, whose plan is {@code topology}. Deploying the same bundle again has no
   * effect. If another one is deployed, fails with CONFLICT and changes nothing.
   */
  public CompletableFuture<Done> deploy(Bundle bundle, Topology topology) {
    List<BundleChunk> chunks = BundleEncoding.createChunks(bundle);
    CompletableFuture<Done> uploads = requireHighestLevel();
    for (BundleChunk chunk : chunks) {
      uploads = uploads.thenCompose(done -> sendCall(new UploadChunk(chunk)));
    }
    Deployment deployment = new Deployment(topology, chunks.get(0).fingerprint(), chunks.size());
    return uploads.thenCompose(done -> sendCall(new Deploy(deployment)));
  }

  /** Fails during a rolling upgrade, because earlier nodes may misread a plan of this release. */
  CompletableFuture<Done> requireHighestLevel() {
    int level = SoftwareRelease.CURRENT.maxLevel();
    if (network.getFeatureLevel() >= level) {
      return CompletableFuture.completedFuture(new Done());
    }
    return pollUntil(
            CALL_TIMEOUT,
            "the cluster had no feature level",
            () -> getStatus().thenApply(AdminClient::checkFirstRegistration))
        .thenApply(
            status -> {
              if (status.featureLevel() < level) {
                throw new ControlException(
                    ControlException.Code.CONFLICT,
                    ("a pipeline of release %s needs the feature level %d, but the cluster has %d."
                            + " Use the earlier release, or run 'sealflow cluster upgrade --finish' first")
                        .formatted(
                            SoftwareRelease.CURRENT.version(), level, status.featureLevel()));
              }
              network.raiseFeatureLevel(level);
              return new Done();
            });
  }

  /** The first registration of a release with feature levels decides the cluster's level. */
  private static PollResult<ClusterStatus> checkFirstRegistration(ClusterStatus status) {
    return status.nodes().stream().anyMatch(node -> node.record().release() != null)
        ? PollResult.ofValue(status)
        : PollResult.ofPending("no node has joined");
  }

  /** Downloads the bundle of {@code deployment}, which {@link #getStatus} returns. */
  public CompletableFuture<Bundle> downloadBundle(Deployment deployment) {
    List<BundleChunk> chunks = new ArrayList<>();
    CompletableFuture<?> downloads = CompletableFuture.completedFuture(new Done());
    for (int index = 0; index < deployment.chunkCount(); index++) {
      DownloadChunk request = new DownloadChunk(index);
      downloads = downloads.thenCompose(done -> sendCall(request)).thenAccept(chunks::add);
    }
    return downloads.thenApply(done -> BundleEncoding.decodeChunks(chunks));
  }

  public CompletableFuture<ClusterStatus> getStatus() {
    return sendCall(new GetClusterStatus());
  }

  /** Fails with UNAVAILABLE if no controller leader answers within {@code timeout}. */
  public CompletableFuture<ClusterStatus> getStatus(Duration timeout) {
    return sendCall(new GetClusterStatus(), timeout);
  }

  /**
   * Asks {@code nodeIds} directly, so it needs no controller leader. Returns, by node id, the
   * statuses that arrive within {@code timeout}.
   */
  public CompletableFuture<Map<Integer, AdminRequests.NodeStatus>> getNodeStatuses(
      Set<Integer> nodeIds, Duration timeout) {
    return CompletableFuture.completedFuture(nodeIds)
        .thenComposeAsync(ids -> nodeQueries.queryNodes(ids, timeout, true), loop);
  }

  /** Waits until all declared nodes are live and, if a pipeline is deployed, it has been placed. */
  public CompletableFuture<ClusterStatus> waitUntilReady(Duration timeout) {
    return pollUntil(
        timeout,
        "the cluster was not ready",
        () -> sendCall(new GetClusterStatus(), timeout).thenApply(AdminClient::checkReadiness));
  }

  /**
   * Waits until the pipeline has processed every committed event and every step that the committed
   * marks allow, and has committed all resulting output. Returns the end of every output log. Fails
   * with CONFLICT if alarms have stopped a shard. Producers must have stopped sending. A source
   * that seals itself never stops, so its steps after this call are not awaited. Nor are events
   * that a shard leaves in its logs until a further seal, because they can cause no output.
   */
  public CompletableFuture<List<LogPosition>> waitUntilDrained(Duration timeout) {
    DrainCheck drain = new DrainCheck();
    BacklogCheck backlog = new BacklogCheck(loop, null, ControllerClient.NO_TIMEOUT, false);
    return pollNodes(
        timeout,
        "the pipeline had not drained",
        (cluster, nodes) ->
            cluster.requireDeployment().topology().sources().stream()
                    .anyMatch(Source::isSelfSealing)
                ? backlog.examineRound(cluster, nodes)
                : drain.examineRound(cluster, nodes));
  }

  /**
   * Returns ends of output logs below which {@code sink} holds the results of every event and seal
   * that was saved before this call. Producers may continue, but a cycle that leads to the sink
   * must become idle. Fails with UNAVAILABLE once the pipeline has made no progress for {@code
   * stallTimeout}.
   */
  public CompletableFuture<List<LogPosition>> waitUntilProcessed(
      String sink, Duration stallTimeout) {
    return waitUntilProcessed(sink, stallTimeout, false);
  }

  CompletableFuture<List<LogPosition>> waitUntilProcessed(
      String sink, Duration stallTimeout, boolean omitsHeldInput) {
    return pollNodes(
        ControllerClient.NO_TIMEOUT,
        "the input was not processed",
        new BacklogCheck(loop, sink, stallTimeout, omitsHeldInput)::examineRound);
  }

  /**
   * Waits until two replicas of every shard hold a checkpoint, as they do once they have restored
   * the state of a replaced version. Fails with CONFLICT if alarms have stopped a shard.
   */
  public CompletableFuture<ClusterStatus> waitUntilRestored(Duration timeout) {
    return pollNodes(
        timeout, "the shards had not restored their state", AdminClient::checkRestoration);
  }

  private static PollResult<ClusterStatus> checkRestoration(
      ClusterStatus cluster, Map<Integer, AdminRequests.NodeStatus> nodes) {
    Topology topology = cluster.requireDeployment().topology();
    List<ShardPlacement> pending =
        cluster.placements().stream()
            .filter(
                placement ->
                    DrainCheck.getRunningReplicas(topology, placement, nodes).stream()
                            .filter(replica -> replica.checkpoint() != null)
                            .count()
                        < Replication.QUORUM)
            .toList();
    return pending.isEmpty()
        ? PollResult.ofValue(cluster)
        : PollResult.ofPending(
            DrainCheck.describeShard(topology, pending.get(0)) + " has no checkpoint");
  }

  /**
   * Waits until every shard has three replicas with a checkpoint and under 500 ms of lag behind
   * their peers.
   */
  public CompletableFuture<ClusterStatus> waitUntilReplicated(Duration timeout) {
    return pollNodes(
        timeout, "the shards were not replicated", new ReplicationCheck(loop)::examineRound);
  }

  /**
   * Returns the producers of {@code source}, and whether the partition with {@code key} (null for
   * all keys) is closed for all times below {@code before}.
   */
  public CompletableFuture<SealExplanation> explainSeal(
      String source, @Nullable SealKey key, long before) {
    return sendCall(new ExplainSeal(source, key, before));
  }

  /** Returns the producers of {@code source}, and the time before which all its keys are closed. */
  public CompletableFuture<SealExplanation> explainSource(String source, Duration timeout) {
    return sendCall(new ExplainSeal(source, null, SealMap.CLOSED), timeout);
  }

  /** Describes a producer name without opening a session or adding it to the producer set. */
  public CompletableFuture<ProducerRequests.ProducerDescription> describeProducer(
      String source, String producer) {
    return sendCall(new ProducerRequests.DescribeProducer(source, producer));
  }

  /** Replaces the input history of a producer; fails with CONFLICT if the session is fenced. */
  public CompletableFuture<Done> storeInputs(
      String source, String producer, long sessionId, ProducerRequests.InputHistory history) {
    return sendCall(new ProducerRequests.StoreInputs(source, producer, sessionId, history));
  }

  /**
   * Refuses, until the producer is removed, every session that is not opened {@link
   * ProducerOptions#withOwner with} {@code owner}. Fails with CONFLICT if the session is fenced.
   */
  public CompletableFuture<Done> reserveProducer(
      String source, String producer, long sessionId, String owner) {
    return reserveProducer(source, producer, sessionId, owner, null);
  }

  /** Also stores which {@code input} the producer reads, for {@link #removeObsoleteProducers}. */
  public CompletableFuture<Done> reserveProducer(
      String source, String producer, long sessionId, String owner, @Nullable ExternalInput input) {
    return sendCall(
        new ProducerRequests.ReserveProducer(source, producer, sessionId, owner, input));
  }

  /**
   * Removes the members that read a deleted predecessor of the input of {@code producer}. All
   * producers of the present input must be reserved first.
   */
  public CompletableFuture<Done> removeObsoleteProducers(String source, String producer) {
    return sendCall(new ProducerRequests.RemoveObsoleteProducers(source, producer));
  }

  /**
   * For a gateway; see {@link MembershipRequests.WithdrawJoin}. Returns whether the name is no
   * member.
   */
  public CompletableFuture<Boolean> withdrawJoin(
      String source, String producer, long sessionId, boolean isLate) {
    return sendCall(new MembershipRequests.WithdrawJoin(source, producer, sessionId, isLate))
        .thenApply(membership -> !membership.isMember());
  }

  /** Adds a member. Nothing more closes until it seals. */
  public CompletableFuture<Done> addProducer(String source, String producer) {
    return sendCall(new SetMembership(source, producer, true));
  }

  /** Fences a producer and removes it. Its saved events stay in their windows. */
  public CompletableFuture<Done> removeProducer(String source, String producer) {
    return sendCall(new SetMembership(source, producer, false));
  }

  /** Closes {@code region} of a source that has no member left. */
  public CompletableFuture<Done> sealSource(String source, SealMap region) {
    return sendCall(new SealSource(source, region));
  }

  /** Starts or cancels the move of all replicas off the node named {@code node}. */
  public CompletableFuture<Done> setDraining(String node, boolean draining) {
    return sendCall(new SetDraining(node, draining));
  }

  /**
   * Finishes a rolling upgrade, and disconnects the clients that lack {@code level}. Fails with
   * CONFLICT unless all nodes are live and support it.
   */
  public CompletableFuture<Done> raiseFeatureLevel(int level) {
    return sendCall(new UpgradeRequests.RaiseFeatureLevel(level));
  }

  /** Returns, for each node whose journal is full, what fills it and the remedy. */
  public CompletableFuture<List<String>> getStorageAlarms() {
    return sendCall(new StorageRequests.GetStorageAlarms())
        .thenApply(StorageRequests.StorageAlarms::messages);
  }

  /** Returns the sources and stages that make no progress, each with its cause and remedy. */
  public CompletableFuture<List<StallRequests.Stall>> getStalls() {
    return sendCall(new StallRequests.GetStalls()).thenApply(StallRequests.Stalls::stalls);
  }

  /** Returns everything that needs an operator, the most severe first. */
  public CompletableFuture<List<HealthRequests.Problem>> getProblems(Duration timeout) {
    return sendCall(new HealthRequests.GetProblems(), timeout)
        .thenApply(HealthRequests.Problems::problems);
  }

  /** Returns the rate, the delay and the load of the last minutes. */
  public CompletableFuture<ActivityRequests.ActivityHistory> getActivityHistory(Duration timeout) {
    return sendCall(new ActivityRequests.GetActivityHistory(), timeout);
  }

  /** For connectors. A report that is lost is not repeated. */
  public void reportDeadLetters(HealthRequests.ReportDeadLetters report) {
    var unused = sendCall(report);
  }

  public CompletableFuture<BlockedLogs> getBlockedLogs() {
    return sendCall(new GetBlockedLogs());
  }

  /** Gives up the entries of the blocked log named {@code log} that no replica holds. */
  public CompletableFuture<Done> acceptLoss(String log) {
    return sendCall(new AcceptLoss(log));
  }

  /** Sends the poison record that an alarm names {@code id} to the sink {@code errors}. */
  public CompletableFuture<Done> skipRecord(String id) {
    return sendCall(new SkipRecord(id));
  }

  /** Makes every node refuse {@code revocations}, also on open connections. It cannot be undone. */
  public CompletableFuture<Done> revokeCredentials(Revocations revocations) {
    return sendCall(new AdminRequests.RevokeCredentials(revocations)).thenApply(all -> new Done());
  }

  /** Fails with UNAVAILABLE if no controller leader answers within {@code timeout}. */
  public CompletableFuture<Revocations> getRevocations(Duration timeout) {
    return sendCall(new AdminRequests.RevokeCredentials(Revocations.NONE), timeout);
  }

  /** Returns the last commit of a subscription; empty if it is absent or has no commit. */
  public CompletableFuture<Optional<Cursor>> findCommittedCursor(String sink, String name) {
    return sendCall(new GetSubscription(sink, name, false))
        .thenApply(stored -> new String(stored.consumerState(), StandardCharsets.UTF_8))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof ControlException cause
                        && cause.getCode() == ControlException.Code.NOT_FOUND
                    ? CompletableFuture.completedFuture("")
                    : CompletableFuture.failedFuture(failure))
        .thenApply(text -> text.isEmpty() ? Optional.empty() : Optional.of(Cursor.parse(text)));
  }

  /** Returns what {@code producer} has saved and sealed, without fencing its session. */
  public CompletableFuture<ProducerRequests.ProducerPosition> getProducerPosition(
      String source, String producer) {
    return sendCall(new ProducerRequests.GetProducerPosition(source, producer));
  }

  /** Deletes a subscription, so that the sink is no longer retained for it. */
  public CompletableFuture<Done> deleteSubscription(String sink, String name) {
    return sendCall(new DeleteSubscription(sink, name, null, null));
  }

  /**
   * For a gateway. Fails with UNAVAILABLE unless {@code deletionToken} is that of {@link
   * #getLastDeletion}.
   */
  public CompletableFuture<Done> deleteSubscription(
      String sink, String name, long deletionToken, Principal delegator) {
    return sendCall(new DeleteSubscription(sink, name, deletionToken, delegator));
  }

  /** Lets the cursors of release 0.1.0 continue. One from before a restore would skip records. */
  public CompletableFuture<Done> acceptLegacyCursors() {
    return sendCall(new AcceptLegacyCursors());
  }

  /** Completes once a restore point covers everything that was acknowledged or committed before. */
  public CompletableFuture<ArchiveRequests.PointSummary> createRestorePoint(Duration timeout) {
    return sendCall(new ArchiveRequests.CreateRestorePoint(), timeout);
  }

  /** Returns the latest restore point, and the progress of a restore. */
  public CompletableFuture<ArchiveRequests.ArchiveStatus> getArchiveStatus(Duration timeout) {
    return sendCall(new ArchiveRequests.GetArchiveStatus(), timeout);
  }

  /** Returns when the deletion of the subscription {@code name} was last requested. */
  public CompletableFuture<LastDeletion> getLastDeletion(String sink, String name) {
    return sendCall(new GetLastDeletion(sink, name));
  }

  private static PollResult<ClusterStatus> checkReadiness(ClusterStatus status) {
    List<String> absentNodes = new ArrayList<>(status.missingNodes());
    status.nodes().stream()
        .map(ClusterStatus.Node::record)
        .filter(node -> !node.live() && !node.draining())
        .forEach(node -> absentNodes.add(node.spec().name()));
    if (!absentNodes.isEmpty()) {
      return PollResult.ofPending("the nodes " + absentNodes + " are not live");
    }
    if (status.isAwaitingPlacement()) {
      return PollResult.ofPending("the shards are not placed");
    }
    return PollResult.ofValue(status);
  }

  private <T> CompletableFuture<T> pollNodes(
      Duration timeout,
      String description,
      BiFunction<ClusterStatus, Map<Integer, AdminRequests.NodeStatus>, PollResult<T>> examine) {
    return pollUntil(
        timeout,
        description,
        () ->
            sendCall(new AdminRequests.GetConfirmedStatus())
                .thenCompose(
                    cluster ->
                        nodeQueries
                            .pollNodes(DrainCheck.getQueriedNodes(cluster), NODE_POLL_TIMEOUT)
                            .thenApply(nodes -> examine.apply(cluster, nodes))));
  }

  private <T> CompletableFuture<T> pollUntil(
      Duration timeout, String description, Supplier<CompletableFuture<PollResult<T>>> poll) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> new Poller<>(timeout, description, poll, result).runPoll());
    return result;
  }

  <R> CompletableFuture<R> sendCall(ControlRequest<R> request) {
    return sendCall(request, CALL_TIMEOUT);
  }

  private <R> CompletableFuture<R> sendCall(ControlRequest<R> request, Duration timeout) {
    CompletableFuture<R> result = new CompletableFuture<>();
    loop.execute(
        () ->
            controllers
                .get()
                .call(request, timeout, result::complete, result::completeExceptionally));
    return result;
  }

  private final class Poller<T> {
    private final long startNanos = loop.getMonotonicNanos();
    private final Duration timeout;
    private final String description;
    private final Supplier<CompletableFuture<PollResult<T>>> poll;
    private final CompletableFuture<T> result;

    Poller(
        Duration timeout,
        String description,
        Supplier<CompletableFuture<PollResult<T>>> poll,
        CompletableFuture<T> result) {
      this.timeout = timeout;
      this.description = description;
      this.poll = poll;
      this.result = result;
    }

    void runPoll() {
      if (!result.isDone()) {
        poll.get().thenAccept(this::handleResult).exceptionally(this::handleFailure);
      }
    }

    private void handleResult(PollResult<T> polled) {
      Duration elapsed = Duration.ofNanos(loop.getMonotonicNanos() - startNanos);
      if (polled.value() != null) {
        result.complete(polled.value());
      } else if (elapsed.compareTo(timeout) < 0) {
        loop.schedule(POLL_INTERVAL, this::runPoll);
      } else {
        throw new ControlException(
            ControlException.Code.UNAVAILABLE,
            "%s after %d ms: %s"
                .formatted(description, timeout.toMillis(), polled.pendingReason()));
      }
    }

    private @Nullable Void handleFailure(Throwable failure) {
      result.completeExceptionally(failure);
      return null;
    }
  }
}
