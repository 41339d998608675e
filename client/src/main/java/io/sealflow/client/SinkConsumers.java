package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.AdminRequests;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.PendingCommits;
import io.sealflow.protocol.control.SubscriptionRequests;
import io.sealflow.protocol.control.SubscriptionRequests.GetSubscription;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.PipelineVersion;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Opens the consumers of one connection. {@link #open} may be called from any thread. */
public final class SinkConsumers {
  private static final Duration POLL_DELAY = Duration.ofMillis(10);
  private static final Duration SINK_QUERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration HISTORY_CHECK_PERIOD = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final Feeds feeds;
  private final ClusterMetadata metadata;
  private final ControllerClient controllers;
  private final String clusterId;
  private final PendingCommits pendingCommits = new PendingCommits();

  /** Whether the cluster has been restored to a state before {@link #metadata}. */
  private boolean isHistoryLost;

  /** Called on the event loop. */
  public SinkConsumers(
      EventLoop loop,
      Feeds feeds,
      ClusterMetadata metadata,
      ControllerClient controllers,
      String clusterId) {
    this.loop = loop;
    this.feeds = feeds;
    this.metadata = metadata;
    this.controllers = controllers;
    this.clusterId = clusterId;
    loop.schedule(HISTORY_CHECK_PERIOD, this::monitorHistory);
  }

  /** Opens a consumer. Fails with INVALID_CURSOR unless the cluster has the cursor's history. */
  public CompletableFuture<SinkConsumer> open(ConsumerOptions options) {
    return open(options, SubscriptionCreation.ALWAYS);
  }

  CompletableFuture<SinkConsumer> open(ConsumerOptions options, SubscriptionCreation creation) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<SinkConsumer> consumer =
        start
            .thenCompose(done -> waitForPipeline(options))
            .thenCompose(done -> validateOptions(options))
            .thenCompose(
                valid ->
                    openSubscription(valid, creation)
                        .thenCompose(committer -> openSink(valid, committer)));
    // The chain is complete before this, so all of it runs on the event loop.
    loop.execute(() -> start.complete(null));
    return consumer;
  }

  /** Waits until the metadata has a pipeline, and the sink if that is deployed. Event loop only. */
  CompletableFuture<Void> waitForPipeline(ConsumerOptions options) {
    return waitUntil(options, this::describeMissingDeployment)
        .thenCompose(done -> waitForSink(options));
  }

  private @Nullable String describeMissingDeployment() {
    if (isHistoryLost) {
      throw new ConsumerException(
          ConsumerException.Code.UNAVAILABLE,
          "the cluster has been restored to an earlier state since this client connected; connect"
              + " again");
    }
    if (metadata.getDeployment() != null) {
      return null;
    }
    return metadata.getVersion() == 0 ? "the cluster did not answer" : "no pipeline was deployed";
  }

  /**
   * Waits for the local metadata if only the leader knows the sink, as just after a replacement.
   */
  private CompletableFuture<Void> waitForSink(ConsumerOptions options) {
    if (hasSink(metadata.getDeployment(), options)) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Boolean> isDeployed = new CompletableFuture<>();
    controllers.call(
        new AdminRequests.GetClusterStatus(),
        SINK_QUERY_TIMEOUT,
        status -> isDeployed.complete(hasSink(status.deployment(), options)),
        failure ->
            isDeployed.completeExceptionally(
                failure.getCode() != ControlException.Code.UNAVAILABLE
                    ? failure
                    : new ConsumerException(
                        ConsumerException.Code.UNAVAILABLE,
                        "the sink '%s' is not known yet, and no controller leader has answered within %d ms"
                            .formatted(options.sink(), SINK_QUERY_TIMEOUT.toMillis()))));
    return isDeployed.thenCompose(
        deployed ->
            waitUntil(
                options,
                () ->
                    !deployed || hasSink(metadata.getDeployment(), options)
                        ? null
                        : "the sink's pipeline version did not become known"));
  }

  private static boolean hasSink(@Nullable Deployment deployment, ConsumerOptions options) {
    return deployment != null
        && deployment.topology().sinks().stream()
            .anyMatch(sink -> sink.name().equals(options.sink()));
  }

  private SinkLogs resolveSink(ConsumerOptions options) {
    return SinkLogs.resolve(metadata.getVersions(), clusterId, options.sink());
  }

  /** Precedes the creation of a subscription, which would retain the sink's records for good. */
  private CompletableFuture<ConsumerOptions> validateOptions(ConsumerOptions options) {

    Cursor cursor = options.cursor();
    return cursor == null
        ? CompletableFuture.completedFuture(options)
        : validateCursor(options, cursor, false)
            .thenApply(valid -> options.withCursor(skipDeletedMarkers(options, valid)));
  }

  private Cursor skipDeletedMarkers(ConsumerOptions options, Cursor cursor) {
    List<LogId> logs = resolveSink(options).getLogsOf(cursor).logs();
    Cursor result = cursor;
    for (int slot = 0; slot < logs.size(); slot++) {
      LogCursor position = cursor.getLog(slot);
      result =
          result.withLog(
              slot, position.skipMarkers(position.countDeletedMarkers(metadata, logs.get(slot))));
    }
    return result;
  }

  private @Nullable ConsumerException findExpiry(ConsumerOptions options) {
    Cursor cursor = options.cursor();
    if (cursor == null) {
      return null;
    }
    SinkLogs logs = resolveSink(options).getLogsOf(cursor);
    boolean isExpired =
        IntStream.range(0, cursor.getLogCount())
            .anyMatch(
                slot ->
                    cursor.getLog(slot).offset()
                        < metadata.getTruncationOffset(logs.logs().get(slot)));
    return isExpired ? logs.createExpiryError(cursor) : null;
  }

  private CompletableFuture<@Nullable SubscriptionCommitter> openSubscription(
      ConsumerOptions options, SubscriptionCreation creation) {
    String sink = resolveSink(options).name();
    String name = options.subscription();
    CompletableFuture<@Nullable SubscriptionCommitter> committer = new CompletableFuture<>();
    if (name == null) {
      committer.complete(null);
    } else {
      ConsumerException expiry = findExpiry(options);
      pendingCommits.runAfterCommits(
          name,
          () ->
              controllers.call(
                  new GetSubscription(
                      sink,
                      name,
                      expiry == null && creation.isAllowed(),
                      creation.deletionToken(),
                      creation.delegator()),
                  options.timeout(),
                  subscription ->
                      committer.complete(
                          new SubscriptionCommitter(
                              controllers,
                              pendingCommits,
                              loop.getRandom().nextLong(),
                              subscription,
                              creation.delegator(),
                              options.timeout())),
                  failure ->
                      committer.completeExceptionally(
                          expiry != null && failure.getCode() == ControlException.Code.NOT_FOUND
                              ? expiry
                              : failure)));
    }
    return committer;
  }

  private CompletableFuture<SinkConsumer> openSink(
      ConsumerOptions options, @Nullable SubscriptionCommitter committer) {
    return findStart(options, committer)
        .thenApply(
            valid -> {
              SinkLogs logs = resolveSink(options).getLogsOf(valid);
              int generation = ArchiveRestore.getGeneration(metadata);
              SinkFetcher fetcher =
                  new SinkFetcher(
                      loop,
                      feeds,
                      metadata,
                      () -> isHistoryLost || ArchiveRestore.getGeneration(metadata) != generation,
                      logs,
                      valid,
                      options.cursor() == null && committer == null);
              boolean isNew =
                  options.cursor() == null
                      && (committer == null || committer.getOpenedCursor() == null);
              MissedRecords missed =
                  isNew
                      ? MissedRecords.findDeleted(metadata, logs.name(), loop.getWallClockMillis())
                      : null;
              return new SinkConsumer(loop, fetcher, logs, valid, missed, committer);
            });
  }

  private CompletableFuture<Cursor> findStart(
      ConsumerOptions validOptions, @Nullable SubscriptionCommitter committer) {
    if (validOptions.cursor() != null) {
      return CompletableFuture.completedFuture(validOptions.cursor());
    }
    Cursor committed = committer == null ? null : committer.getOpenedCursor();
    return committed == null
        ? createCursor(validOptions, committer)
        : validateCursor(validOptions, committed, true);
  }

  /** Returns the start of a subscription without a commit, or else the oldest retained record. */
  private CompletableFuture<Cursor> createCursor(
      ConsumerOptions options, @Nullable SubscriptionCommitter committer) {
    Map<LogId, Long> offsets = new HashMap<>();
    if (committer != null) {
      committer.getOpenedPositions().forEach(start -> offsets.put(start.log(), start.offset()));
    }
    int lastOutput =
        offsets.keySet().stream().mapToInt(log -> log.group().index()).max().orElse(-1);
    ToLongFunction<LogId> getOffset =
        committer == null ? metadata::getTruncationOffset : log -> offsets.getOrDefault(log, 0L);
    return waitForVersion(options, version -> lastOutput < version.outputs().end())
        .thenCompose(done -> waitUntil(options, () -> describeUnknownDeletion(offsets)))
        .thenApply(
            done ->
                resolveSink(options)
                    .createCursorInAnyVersion(HistoryPosition.getLatest(metadata), getOffset));
  }

  /**
   * A subscription starts at the leader's truncation offsets, which the local metadata may lack.
   */
  private @Nullable String describeUnknownDeletion(Map<LogId, Long> startOffsets) {
    return startOffsets.entrySet().stream()
            .allMatch(start -> start.getValue() <= metadata.getTruncationOffset(start.getKey()))
        ? null
        : "the sink's last deletion did not become known";
  }

  /**
   * A cursor without a history is valid if it precedes all records, or if it {@code isCommitted} in
   * a subscription, because a restore takes that back together with the logs.
   */
  private CompletableFuture<Cursor> validateCursor(
      ConsumerOptions options, Cursor cursor, boolean isCommitted) {
    SinkLogs logs = resolveSink(options);
    Cursor restored = RestoredCursors.validateCursor(metadata, logs, cursor);
    if (restored != null) {
      return compareSuffixes(options, restored);
    }
    HistoryPosition history = cursor.getHistory();
    boolean isKnown =
        history.equals(HistoryPosition.UNKNOWN)
            ? isCommitted
                || !logs.getLogsOf(cursor).createCursor(history, log -> 0).isBehind(cursor)
            : history.isContainedIn(metadata);
    // The local copy may lag, so only the leader can tell that a position is lost.
    return (isKnown
            ? CompletableFuture.completedFuture(true)
            : checkHistory(history, options.timeout()))
        .thenCompose(
            contained ->
                contained
                    ? waitForVersion(
                        options,
                        version ->
                            version.number() >= cursor.getPipelineVersion()
                                && hasLogsOf(options, cursor))
                    : CompletableFuture.failedFuture(logs.createLostHistoryError(cursor)))
        .thenCompose(done -> checkSuffixes(options, cursor));
  }

  /** The logs of a cursor were added before its history position. */
  private boolean hasLogsOf(ConsumerOptions options, Cursor cursor) {
    return cursor.getHistory().equals(HistoryPosition.UNKNOWN)
        || (cursor.getHistory().isContainedIn(metadata)
            && metadata.getVersion() >= cursor.getHistory().version())
        || resolveSink(options)
                .inVersion(metadata.getVersions(), cursor.getPipelineVersion())
                .logs()
                .size()
            >= cursor.getLogCount();
  }

  /** A restore starts a timeline, so a cursor of the latest one needs no comparison. */
  private CompletableFuture<Cursor> checkSuffixes(ConsumerOptions options, Cursor cursor) {
    HistoryPosition latest = HistoryPosition.getLatest(metadata);
    if (cursor.getHistory().timeline().number() >= latest.timeline().number()) {
      return CompletableFuture.completedFuture(cursor);
    }
    return compareSuffixes(options, cursor);
  }

  private CompletableFuture<Cursor> compareSuffixes(ConsumerOptions options, Cursor cursor) {
    HistoryPosition latest = HistoryPosition.getLatest(metadata);
    SinkLogs logs = resolveSink(options).getLogsOf(cursor);
    SuffixCheck check = new SuffixCheck(feeds, metadata, logs, cursor);
    return waitUntil(
            options,
            () -> {
              if (check.hasMismatch()) {
                throw logs.createLostHistoryError(cursor);
              }
              List<LogId> pending = check.getPendingLogs();
              return pending.isEmpty()
                  ? null
                  : ("the log %s is unreachable or, as after a restore from older disks, ends"
                          + " before the cursor; it did not confirm the cursor")
                      .formatted(pending.get(0));
            })
        .whenComplete((done, failure) -> check.close())
        .thenApply(done -> cursor.withHistory(latest));
  }

  private CompletableFuture<Void> waitForVersion(
      ConsumerOptions options, Predicate<PipelineVersion> isRecent) {
    return waitUntil(
        options,
        () ->
            isRecent.test(metadata.getVersions().getActive())
                ? null
                : "the cursor's pipeline version did not become known");
  }

  private CompletableFuture<Boolean> checkHistory(HistoryPosition position, Duration timeout) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    controllers.call(
        new SubscriptionRequests.CheckHistory(position),
        timeout,
        reply -> result.complete(reply.isContained()),
        result::completeExceptionally);
    return result;
  }

  /** Detects a restore of the cluster while this client stays connected. */
  private void monitorHistory() {
    HistoryPosition latest = HistoryPosition.getLatest(metadata);
    // A restored cluster's first metadata may precede the timeline that the restore starts.
    boolean hasTimeline =
        !latest.equals(HistoryPosition.UNKNOWN)
            && ArchiveRestore.listSince(metadata, latest).isEmpty();
    var unused =
        checkHistory(latest, HISTORY_CHECK_PERIOD)
            .whenComplete(
                (isContained, failure) -> {
                  isHistoryLost = failure == null && !isContained && hasTimeline;
                  if (!isHistoryLost) {
                    loop.schedule(HISTORY_CHECK_PERIOD, this::monitorHistory);
                  }
                });
  }

  /** Completes when {@code describeAwaited} returns null, or with what it throws. */
  private CompletableFuture<Void> waitUntil(
      ConsumerOptions options, Supplier<@Nullable String> describeAwaited) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    pollCondition(options.timeout(), loop.getMonotonicNanos(), describeAwaited, result);
    return result;
  }

  private void pollCondition(
      Duration timeout,
      long startNanos,
      Supplier<@Nullable String> describeAwaited,
      CompletableFuture<Void> result) {
    try {
      String awaited = describeAwaited.get();
      if (awaited == null) {
        result.complete(null);
      } else if (loop.getMonotonicNanos() - startNanos < timeout.toNanos()) {
        loop.schedule(
            POLL_DELAY, () -> pollCondition(timeout, startNanos, describeAwaited, result));
      } else {
        throw new ConsumerException(
            ConsumerException.Code.UNAVAILABLE, awaited + " within " + timeout.toMillis() + " ms");
      }
    } catch (ConsumerException failure) {
      result.completeExceptionally(failure);
    }
  }
}
