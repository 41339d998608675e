package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveMessages.EntriesResult;
import io.sealflow.protocol.archive.ArchiveMessages.EntriesTask;
import io.sealflow.protocol.archive.EntryObject;
import io.sealflow.protocol.archive.Futures;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies ranges of the logs of one group to the archive, each entry once and in offset order. It
 * retries with other replicas while that makes progress.
 */
final class EntryCopier {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);

  private final LeaderContext context;
  private final UploadClient uploads;
  private final LogGroup group;
  private final String keyPrefix;
  private final Consumer<String> onFailure;
  private final Map<Integer, EntryObject.Range> remainingRanges = new TreeMap<>();
  private final List<EntryObject> objects = new ArrayList<>();
  private int passCount;
  private int failedPassCount;
  private long progressNanos;
  private @Nullable String lastFailure;

  EntryCopier(
      LeaderContext context,
      UploadClient uploads,
      LogGroup group,
      String keyPrefix,
      Consumer<String> onFailure) {
    this.context = context;
    this.uploads = uploads;
    this.group = group;
    this.keyPrefix = keyPrefix;
    this.onFailure = onFailure;
    progressNanos = context.getLoop().getMonotonicNanos();
  }

  /** {@code ranges} has at most one for each log. */
  CompletableFuture<List<EntryObject>> copyRanges(List<EntryObject.Range> ranges) {
    ranges.forEach(range -> remainingRanges.put(range.logIndex(), range));
    return Futures.repeatWhile(() -> !remainingRanges.isEmpty(), this::runPass)
        .thenApply(_ -> objects);
  }

  private CompletableFuture<Void> runPass() {
    Map<Integer, List<EntryObject.Range>> rangesByNode = new TreeMap<>();
    ClusterMetadata metadata = context.getMetadata();
    LogLocator locator = metadata.createLogLocator(null);
    for (EntryObject.Range range : remainingRanges.values()) {
      List<Integer> nodes =
          locator.getReplicaNodes(group.getLog(range.logIndex()), range.fromOffset()).stream()
              .filter(metadata::isLive)
              .toList();
      if (!nodes.isEmpty()) {
        // A source is spread over its nodes. Most other groups are small, and get few objects.
        int spread = group.kind() == LogGroup.Kind.SOURCE ? range.logIndex() : group.index();
        rangesByNode
            .computeIfAbsent(nodes.get((spread + passCount) % nodes.size()), _ -> new ArrayList<>())
            .add(range);
      }
    }
    passCount++;
    int previousCount = objects.size();
    return Futures.awaitAll(
            rangesByNode.entrySet().stream()
                .map(entry -> uploadRanges(entry.getKey(), entry.getValue()))
                .toList())
        .thenCompose(
            _ ->
                objects.size() > previousCount
                    ? CompletableFuture.completedFuture(null)
                    : awaitRetry());
  }

  /** Each replica gets an attempt, because a single one may take the whole timeout. */
  private CompletableFuture<Void> awaitRetry() {
    if (++failedPassCount >= Replication.REPLICA_COUNT
        && context.getLoop().getMonotonicNanos() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
      EntryObject.Range range = remainingRanges.values().iterator().next();
      throw new ArchiveException(
          lastFailure != null
              ? lastFailure
              : "no live replica of log %s has the offset %d"
                  .formatted(group.getLog(range.logIndex()), range.fromOffset()));
    }
    return Futures.awaitDelay(context.getLoop(), getRetryDelay());
  }

  private Duration getRetryDelay() {
    return Collections.min(List.of(MIN_RETRY_DELAY.multipliedBy(passCount), MAX_RETRY_DELAY));
  }

  private CompletableFuture<Void> uploadRanges(int nodeId, List<EntryObject.Range> ranges) {
    return uploads
        .runTask(nodeId, new EntriesTask(keyPrefix, group, ranges), EntriesResult.class)
        .thenAccept(result -> result.objects().forEach(this::addObject))
        .exceptionally(
            failure -> {
              lastFailure = String.valueOf(Futures.requireArchiveFailure(failure).getMessage());
              onFailure.accept(lastFailure);
              return null;
            });
  }

  private void addObject(EntryObject object) {
    objects.add(object);
    failedPassCount = 0;
    progressNanos = context.getLoop().getMonotonicNanos();
    lastFailure = null;
    for (EntryObject.Range copied : object.ranges()) {
      long endOffset = requireNonNull(remainingRanges.remove(copied.logIndex())).toOffset();
      if (copied.toOffset() < endOffset) {
        remainingRanges.put(
            copied.logIndex(),
            new EntryObject.Range(copied.logIndex(), copied.toOffset(), endOffset));
      }
    }
  }
}
