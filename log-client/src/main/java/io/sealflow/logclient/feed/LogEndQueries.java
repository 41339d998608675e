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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Implements {@link Feeds#queryEnds}. Only a replica's first report counts, so the ends are fixed.
 */
final class LogEndQueries {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(320);

  /** {@code reports} holds, by log index and node id, the reported end. */
  private record Query(LogGroup group, List<Map<Integer, Long>> reports, Consumer<long[]> onEnds) {
    List<LogId> getPendingLogs() {
      return IntStream.range(0, reports.size())
          .filter(logIndex -> reports.get(logIndex).size() < Replication.QUORUM)
          .mapToObj(group::getLog)
          .toList();
    }
  }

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

  EventLoop.Timer startQuery(long queryId, LogGroup group, Consumer<long[]> onEnds) {
    List<Map<Integer, Long>> reports =
        Stream.<Map<Integer, Long>>generate(HashMap::new)
            .limit(locator.getLogCount(group))
            .toList();
    queries.put(queryId, new Query(group, reports, onEnds));
    sendRequests(queryId, MIN_RETRY_DELAY);
    return () -> queries.remove(queryId);
  }

  private void sendRequests(long queryId, Duration retryDelay) {
    Query query = queries.get(queryId);
    if (query == null) {
      return;
    }
    query.getPendingLogs().stream()
        .flatMap(log -> locator.getLastReplicaNodes(log).stream())
        .distinct()
        .forEach(nodeId -> network.getPeer(nodeId).send(new GetLogEnds(queryId, query.group)));
    Duration nextDelay = Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
    loop.schedule(retryDelay, () -> sendRequests(queryId, nextDelay));
  }

  private void handleReply(Peer peer, LogEnds reply) {
    Query query = queries.get(reply.queryId());
    if (query == null || reply.endOffsets().length != query.reports.size()) {
      return;
    }
    for (int logIndex = 0; logIndex < query.reports.size(); logIndex++) {
      if (reply.endOffsets()[logIndex] != FeedMessages.UNAVAILABLE) {
        query.reports.get(logIndex).putIfAbsent(peer.getNodeId(), reply.endOffsets()[logIndex]);
      }
    }
    if (query.getPendingLogs().isEmpty()) {
      queries.remove(reply.queryId());
      query.onEnds.accept(
          query.reports.stream().mapToLong(ends -> Collections.max(ends.values())).toArray());
    }
  }
}
