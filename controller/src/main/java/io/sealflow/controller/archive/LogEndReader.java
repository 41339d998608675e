package io.sealflow.controller.archive;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.ShardReports;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveMessages.QueryEnds;
import io.sealflow.protocol.archive.ArchiveMessages.ReplicaEnd;
import io.sealflow.protocol.archive.ArchiveMessages.ReplicaEnds;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Finds for each log a committed offset that covers every entry which was acknowledged or delivered
 * before the query. Each such entry is stored on two replicas, so their first answers bound it.
 */
final class LogEndReader {
  private static final Duration MIN_POLL_DELAY = Duration.ofMillis(15);
  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(240);
  private static final Duration TIMEOUT = Duration.ofSeconds(6);

  /** Replicas that have restarted get this long to commit again what they had stored. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(1);

  /**
   * The end of a log.
   *
   * @param offset the entries below it are committed
   * @param deliveredOffset covers the delivered entries. It is greater only in a computed log whose
   *     replicas have yet to commit them again, and whose input yields them again after a restore
   * @param isBounded false if too few replicas remember their votes, so that entries beyond {@code
   *     deliveredOffset} may have been delivered too
   */
  record End(long offset, long deliveredOffset, boolean isBounded) {
    static End ofOffset(long offset) {
      return new End(offset, offset, true);
    }
  }

  private static final class Query {
    final CompletableFuture<Map<LogId, End>> result = new CompletableFuture<>();
    long startNanos;
    final Map<LogId, End> ends = new TreeMap<>();

    /** By log whose end is unknown, and by node. */
    final Map<LogId, Map<Integer, ReplicaEnd>> reports = new TreeMap<>();

    /** The records at the start of the query. */
    final Map<LogId, WrittenLog> records = new HashMap<>();
  }

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final LogLocator locator;
  private final ShardReports shards;
  private final Map<Long, Query> queries = new HashMap<>();

  LogEndReader(LeaderContext context, ShardReports shards) {
    this.context = context;
    this.shards = shards;
    metadata = context.getMetadata();
    locator = metadata.createLogLocator(null);
    context.getNetwork().setHandler(ReplicaEnds.class, this::handleEnds);
  }

  /** Returns the end of the open epoch of {@code earlier} in {@code later}, if it has one there. */
  private static Optional<Long> findEpochEnd(WrittenLog earlier, WrittenLog later) {
    Segment open = earlier.getOpenSegment();
    if (open == null) {
      return Optional.of(earlier.baseOffset());
    }
    return Stream.concat(
            later.segments().stream()
                .filter(
                    each -> each.epoch() > open.epoch() && each.epoch() != WrittenLog.LOST_EPOCH)
                .map(Segment::startOffset),
            Stream.of(later.baseOffset()).filter(_ -> later.getOpenSegment() == null))
        .findFirst();
  }

  /** {@code logs} must not be computed logs that have ended. */
  CompletableFuture<Map<LogId, End>> readEnds(Collection<LogId> logs) {
    Query query = new Query();
    for (LogId log : logs) {
      query.reports.put(log, new TreeMap<>());
      query.records.put(log, metadata.getWrittenLog(log));
    }
    long queryId = context.getLoop().getRandom().nextLong();
    queries.put(queryId, query);
    query.startNanos = context.getLoop().getMonotonicNanos();
    poll(queryId, MIN_POLL_DELAY);
    return query.result;
  }

  private void poll(long queryId, Duration delay) {
    Query query = queries.get(queryId);
    if (query == null || resolveLogs(queryId, query, List.copyOf(query.reports.keySet()))) {
      return;
    }
    if (hasLasted(query, TIMEOUT)) {
      queries.remove(queryId);
      LogId log = query.reports.keySet().iterator().next();
      query.result.completeExceptionally(
          new ArchiveException("too few replicas of log " + log + " report its end"));
      return;
    }
    Map<Integer, List<LogId>> logsByNode = new TreeMap<>();
    for (LogId log : query.reports.keySet()) {
      for (int nodeId : locator.getLastReplicaNodes(log)) {
        logsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(log);
      }
    }
    logsByNode.forEach(
        (nodeId, logs) -> context.getNetwork().getPeer(nodeId).send(new QueryEnds(queryId, logs)));
    Duration nextDelay = Collections.min(List.of(delay.multipliedBy(2), MAX_POLL_DELAY));
    context.getLoop().schedule(delay, () -> poll(queryId, nextDelay));
  }

  private boolean hasLasted(Query query, Duration duration) {
    return context.getLoop().getMonotonicNanos() - query.startNanos > duration.toNanos();
  }

  private void handleEnds(Peer peer, ReplicaEnds reply) {
    Query query = queries.get(reply.queryId());
    if (query == null) {
      return;
    }
    List<LogId> logs = new ArrayList<>();
    for (ReplicaEnd end : reply.ends()) {
      Map<Integer, ReplicaEnd> reports = query.reports.get(end.log());
      if (reports != null) {
        reports.merge(peer.getNodeId(), end, LogEndReader::mergeReports);
        logs.add(end.log());
      }
    }
    resolveLogs(reply.queryId(), query, logs);
  }

  private static ReplicaEnd mergeReports(ReplicaEnd first, ReplicaEnd later) {
    return first.segmentNumber() == later.segmentNumber() && first.isIntact()
        ? new ReplicaEnd(
            first.log(),
            first.segmentNumber(),
            true,
            first.storedOffset(),
            Math.max(first.committedOffset(), later.committedOffset()))
        : later;
  }

  /** Returns whether the query has ended. */
  private boolean resolveLogs(long queryId, Query query, List<LogId> logs) {
    for (LogId log : logs) {
      Map<Integer, ReplicaEnd> reports = requireNonNull(query.reports.get(log));
      Optional<End> end =
          metadata.getVersions().topology().hasComputedLogs(log.group())
              ? findComputedEnd(log, reports, hasLasted(query, RECOVERY_TIMEOUT))
              : findWrittenEnd(requireNonNull(query.records.get(log)), reports);
      if (end.isPresent()) {
        query.reports.remove(log);
        query.ends.put(log, end.get());
      }
    }
    if (query.reports.isEmpty()) {
      queries.remove(queryId);
      query.result.complete(query.ends);
    }
    return query.reports.isEmpty();
  }

  private Optional<End> findWrittenEnd(WrittenLog atStart, Map<Integer, ReplicaEnd> reports) {
    WrittenLog log = metadata.getWrittenLog(atStart.id());
    Optional<Long> epochEnd = findEpochEnd(atStart, log);
    if (epochEnd.isPresent()) {
      return epochEnd.map(End::ofOffset);
    }
    Segment open = requireNonNull(log.getOpenSegment());
    reports.values().removeIf(report -> report.segmentNumber() != open.number());
    long committedOffset = getCommittedOffset(reports.values());
    Map<Integer, ReplicaEnd> covered = new TreeMap<>(reports);
    covered.values().removeIf(report -> report.storedOffset() > committedOffset);
    long intactCount = covered.values().stream().filter(ReplicaEnd::isIntact).count();
    return open.isCoveredBy(covered.keySet(), intactCount)
        ? Optional.of(End.ofOffset(Math.max(committedOffset, log.baseOffset())))
        : Optional.empty();
  }

  /**
   * A replica that has stopped never ends its recovery. Nor may one with a full journal before a
   * truncation, which waits for this query.
   */
  private Optional<End> findComputedEnd(
      LogId log, Map<Integer, ReplicaEnd> reports, boolean isOverdue) {
    int stage = metadata.getVersions().topology().outputs().get(log.group().index()).stage();
    reports.keySet().retainAll(metadata.getShardNodes(stage, log.index()));
    List<ReplicaEnd> known =
        reports.keySet().stream()
            .filter(
                nodeId ->
                    requireNonNull(reports.get(nodeId)).isIntact()
                        || shards.hasAlarm(stage, log.index(), nodeId))
            .map(nodeId -> requireNonNull(reports.get(nodeId)))
            .filter(end -> !end.mayLackVotes())
            .toList();
    long committedOffset = getCommittedOffset(known);
    long coveredCount = known.stream().filter(end -> end.storedOffset() <= committedOffset).count();
    if (coveredCount >= Replication.QUORUM || known.size() >= Replication.REPLICA_COUNT) {
      return Optional.of(End.ofOffset(committedOffset));
    }
    long storedOffset =
        reports.values().stream().mapToLong(ReplicaEnd::storedOffset).max().orElse(0);
    boolean isBounded =
        reports.values().stream().filter(end -> !end.mayLackVotes()).count() >= Replication.QUORUM;
    return isOverdue && reports.size() >= Replication.QUORUM
        ? Optional.of(new End(getCommittedOffset(reports.values()), storedOffset, isBounded))
        : Optional.empty();
  }

  private static long getCommittedOffset(Collection<ReplicaEnd> reports) {
    return reports.stream().mapToLong(ReplicaEnd::committedOffset).max().orElse(0);
  }
}
