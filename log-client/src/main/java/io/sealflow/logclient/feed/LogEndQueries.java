package io.sealflow.logclient.feed;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.GetLogEnds;
import io.sealflow.protocol.feed.FeedMessages.LogEnds;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.Replication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Implements {@link Feeds#queryEnds}. An entry is stored on a quorum, but one replica that knows of
 * its commit can deliver it. So a committed offset is a log's end only once every replica has
 * reported, or once it covers all that a quorum had stored.
 */
final class LogEndQueries {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(320);

  /** The highest committed and the lowest stored offset that a replica has reported. */
  private record Report(long committedOffset, long storedOffset) {
    Report mergeWith(Report other) {
      return new Report(
          Math.max(committedOffset, other.committedOffset),
          Math.min(storedOffset, other.storedOffset));
    }
  }

  /** {@code reports} is indexed by log index and node id. */
  private record Query(
      LogGroup group,
      boolean includesStopped,
      List<Map<Integer, Report>> reports,
      Consumer<long[]> onEnds) {}

  private final EventLoop loop;
  private final Network network;
  private final LogLocator locator;
  private final Map<Long, Query> queries = new HashMap<>();

  LogEndQueries(EventLoop loop, Network network, LogLocator locator) {
    this.loop = loop;
    this.network = network;
    this.locator = locator;
    network.setHandler(LogEnds.class, this::handleReply);
  }

  EventLoop.Timer startQuery(
      long queryId, LogGroup group, boolean includesStopped, Consumer<long[]> onEnds) {
    queries.put(queryId, new Query(group, includesStopped, new ArrayList<>(), onEnds));
    sendRequests(queryId, MIN_RETRY_DELAY);
    return () -> queries.remove(queryId);
  }

  private void sendRequests(long queryId, Duration retryDelay) {
    Query query = queries.get(queryId);
    if (query == null) {
      return;
    }
    // A resharding adds logs, and ends those that have been reported.
    while (query.reports.size() < locator.getLogCount(query.group)) {
      query.reports.add(new HashMap<>());
    }
    getPendingLogs(query).stream()
        .flatMap(log -> locator.getLastReplicaNodes(log).stream())
        .distinct()
        .forEach(nodeId -> network.getPeer(nodeId).send(new GetLogEnds(queryId, query.group)));
    Duration nextDelay = Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
    loop.schedule(retryDelay, () -> sendRequests(queryId, nextDelay));
  }

  private List<LogId> getPendingLogs(Query query) {
    return IntStream.range(0, query.reports.size())
        .mapToObj(query.group::getLog)
        .filter(log -> locator.findEndOffset(log).isEmpty())
        .filter(log -> !isEndKnown(query.reports.get(log.index())))
        .toList();
  }

  private static boolean isEndKnown(Map<Integer, Report> reports) {
    if (reports.size() < Replication.QUORUM) {
      return false;
    }
    long committedOffset = getCommittedOffset(reports);
    long coveredCount =
        reports.values().stream().filter(report -> report.storedOffset <= committedOffset).count();
    return coveredCount >= Replication.QUORUM || reports.size() >= Replication.REPLICA_COUNT;
  }

  private static long getCommittedOffset(Map<Integer, Report> reports) {
    return reports.values().stream().mapToLong(Report::committedOffset).max().orElseThrow();
  }

  private void handleReply(Peer peer, LogEnds reply) {
    Query query = queries.get(reply.queryId());
    if (query == null
        || reply.endOffsets().length != query.reports.size()
        || locator.getLogCount(query.group) != query.reports.size()) {
      return;
    }
    long[] endOffsets =
        query.includesStopped
            ? Objects.requireNonNullElse(reply.stoppedEndOffsets(), reply.endOffsets())
            : reply.endOffsets();
    for (int logIndex = 0; logIndex < query.reports.size(); logIndex++) {
      if (endOffsets[logIndex] != FeedMessages.UNAVAILABLE) {
        Report report = new Report(endOffsets[logIndex], reply.storedOffsets()[logIndex]);
        query.reports.get(logIndex).merge(peer.getNodeId(), report, Report::mergeWith);
      }
    }
    if (getPendingLogs(query).isEmpty()) {
      queries.remove(reply.queryId());
      query.onEnds.accept(
          IntStream.range(0, query.reports.size())
              .mapToLong(
                  index ->
                      locator
                          .findEndOffset(query.group.getLog(index))
                          .orElseGet(() -> getCommittedOffset(query.reports.get(index))))
              .toArray());
    }
  }
}
