package io.sealflow.controller.archive;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.archive.ArchiveException;
import io.sealflow.protocol.archive.ArchiveMessages.CommittedState;
import io.sealflow.protocol.archive.ArchiveMessages.QueryStates;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages.Checkpoint;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Reads a committed state of each producer's open log, from one replica at a time. */
final class ProducerStateReader {
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final int MAX_ATTEMPT_COUNT = 24;

  private final LeaderContext context;
  private final ClusterMetadata metadata;
  private final Set<LogId> pendingLogs = new TreeSet<>();
  private Map<LogId, Checkpoint> states = new TreeMap<>();
  private CompletableFuture<Map<LogId, Checkpoint>> result = new CompletableFuture<>();
  private long queryId;

  ProducerStateReader(LeaderContext context) {
    this.context = context;
    metadata = context.getMetadata();
    context.getNetwork().setHandler(CommittedState.class, this::handleState);
  }

  /** Omits the logs whose record has a state within their retained entries. One call at a time. */
  CompletableFuture<Map<LogId, Checkpoint>> readStates() {
    queryId = context.getLoop().getRandom().nextLong();
    states = new TreeMap<>();
    result = new CompletableFuture<>();
    pendingLogs.clear();
    metadata.getWrittenLogs().stream()
        .map(WrittenLog::id)
        .filter(log -> log.group().kind() == LogGroup.Kind.SOURCE)
        .forEach(pendingLogs::add);
    CompletableFuture<Map<LogId, Checkpoint>> started = result;
    sendQueries(queryId, 0);
    return started;
  }

  private void sendQueries(long sentId, int attemptCount) {
    if (sentId != queryId || result.isDone()) {
      return;
    }
    pendingLogs.removeIf(
        log -> metadata.getWrittenLog(log).baseOffset() >= metadata.getTruncationOffset(log));
    if (pendingLogs.isEmpty()) {
      result.complete(states);
    } else if (attemptCount == MAX_ATTEMPT_COUNT) {
      result.completeExceptionally(
          new ArchiveException(
              "no replica of log " + pendingLogs.iterator().next() + " reports its state"));
    } else {
      LogLocator locator = metadata.createLogLocator(null);
      Map<Integer, List<LogId>> logsByNode = new TreeMap<>();
      for (LogId log : pendingLogs) {
        List<Integer> nodes = locator.getReplicaNodes(log, metadata.getTruncationOffset(log));
        if (!nodes.isEmpty()) {
          int nodeId = nodes.get(attemptCount % nodes.size());
          logsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(log);
        }
      }
      logsByNode.forEach(
          (node, logs) -> context.getNetwork().getPeer(node).send(new QueryStates(sentId, logs)));
      context.getLoop().schedule(RETRY_DELAY, () -> sendQueries(sentId, attemptCount + 1));
    }
  }

  private void handleState(Peer peer, CommittedState reply) {
    if (reply.queryId() == queryId
        && !result.isDone()
        && reply.checkpoint().offset() >= metadata.getTruncationOffset(reply.log())
        && pendingLogs.remove(reply.log())) {
      states.put(reply.log(), reply.checkpoint());
      if (pendingLogs.isEmpty()) {
        result.complete(states);
      }
    }
  }
}
