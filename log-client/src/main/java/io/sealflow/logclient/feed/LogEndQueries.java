package io.sealflow.logclient.feed;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.GetLogEnds;
import io.sealflow.protocol.feed.FeedMessages.GetLogLocations;
import io.sealflow.protocol.feed.FeedMessages.LogEnds;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Implements {@link Feeds#queryEnds}: collects {@link LogEndReports} until each log has an end. */
final class LogEndQueries {
  private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(320);

  /** The leader's answer costs a commit, so the other nodes get two rounds before this one. */
  private static final Duration LEADER_ROUND_DELAY = MIN_RETRY_DELAY.multipliedBy(4);

  private static final class Query {
    final long id;
    final LogGroup group;
    final boolean includesStopped;
    final Consumer<long[]> onEnds;

    /** By log index. */
    final List<LogEndReports> logs = new ArrayList<>();

    EventLoop.@Nullable Timer leaderCall;

    Query(long id, LogGroup group, boolean includesStopped, Consumer<long[]> onEnds) {
      this.id = id;
      this.group = group;
      this.includesStopped = includesStopped;
      this.onEnds = onEnds;
    }
  }

  private final EventLoop loop;
  private final Network network;
  private final LogLocator locator;
  private final @Nullable ControllerClient controller;
  private final Map<Long, Query> queries = new HashMap<>();

  LogEndQueries(
      EventLoop loop, Network network, LogLocator locator, @Nullable ControllerClient controller) {
    this.loop = loop;
    this.network = network;
    this.locator = locator;
    this.controller = controller;
    network.setHandler(LogEnds.class, this::handleReply);
  }

  EventLoop.Timer startQuery(
      long queryId, LogGroup group, boolean includesStopped, Consumer<long[]> onEnds) {
    queries.put(queryId, new Query(queryId, group, includesStopped, onEnds));
    sendRequests(queryId, MIN_RETRY_DELAY);
    return () -> removeQuery(queryId);
  }

  private void removeQuery(long queryId) {
    Query query = queries.remove(queryId);
    if (query != null && query.leaderCall != null) {
      query.leaderCall.cancel();
    }
  }

  private void sendRequests(long queryId, Duration retryDelay) {
    Query query = queries.get(queryId);
    if (query == null) {
      return;
    }
    // A resharding adds logs, and ends those that have been reported.
    while (query.logs.size() < locator.getLogCount(query.group)) {
      query.logs.add(new LogEndReports(query.group.getLog(query.logs.size()), locator, network));
    }
    if (query.logs.stream().anyMatch(LogEndReports::hasReports) && completeQuery(query)) {
      // New metadata has completed the reports.
      return;
    }
    query.logs.stream()
        .flatMap(LogEndReports::streamAwaitedNodes)
        .distinct()
        .forEach(nodeId -> network.getPeer(nodeId).send(new GetLogEnds(queryId, query.group)));
    if (retryDelay.compareTo(LEADER_ROUND_DELAY) >= 0
        && query.logs.stream().anyMatch(LogEndReports::needsLeader)) {
      callLeader(query);
    }
    Duration nextDelay = Collections.min(List.of(retryDelay.multipliedBy(2), MAX_RETRY_DELAY));
    loop.schedule(retryDelay, () -> sendRequests(queryId, nextDelay));
  }

  private void callLeader(Query query) {
    if (controller == null || query.leaderCall != null) {
      return;
    }
    query.leaderCall =
        controller.call(
            new GetLogLocations(query.group),
            ControllerClient.NO_TIMEOUT,
            reply -> {
              query.leaderCall = null;
              if (hasLogCount(query, reply.logs().size())) {
                for (int logIndex = 0; logIndex < query.logs.size(); logIndex++) {
                  query.logs.get(logIndex).setLeaderLocation(reply.logs().get(logIndex));
                }
                completeQuery(query);
              }
            },
            failure -> query.leaderCall = null);
  }

  private boolean hasLogCount(Query query, int logCount) {
    return logCount == query.logs.size() && logCount == locator.getLogCount(query.group);
  }

  private void handleReply(Peer peer, LogEnds reply) {
    Query query = queries.get(reply.queryId());
    if (query == null || !hasLogCount(query, reply.endOffsets().length)) {
      return;
    }
    long[] endOffsets =
        query.includesStopped
            ? Objects.requireNonNullElse(reply.stoppedEndOffsets(), reply.endOffsets())
            : reply.endOffsets();
    long[] epochs = reply.epochs();
    long[] writerSegments = reply.writerSegments();
    for (int logIndex = 0; logIndex < endOffsets.length; logIndex++) {
      LogEndReports log = query.logs.get(logIndex);
      if (endOffsets[logIndex] != FeedMessages.UNAVAILABLE) {
        long epoch = epochs == null ? Long.MAX_VALUE : epochs[logIndex];
        log.addReplicaReport(
            peer.getNodeId(), endOffsets[logIndex], reply.storedOffsets()[logIndex], epoch);
      }
      if (writerSegments != null) {
        log.addWriterReport(writerSegments[logIndex]);
      }
    }
    completeQuery(query);
  }

  /** Passes on the ends if all are known, and returns whether they are. */
  private boolean completeQuery(Query query) {
    if (!query.logs.stream().allMatch(log -> log.findEndOffset().isPresent())) {
      return false;
    }
    removeQuery(query.id);
    query.onEnds.accept(
        query.logs.stream().mapToLong(log -> log.findEndOffset().orElseThrow()).toArray());
    return true;
  }
}
