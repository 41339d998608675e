package io.sealflow.logclient.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedMessages.ProbeReply;
import io.sealflow.protocol.feed.FeedView;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Keeps one stream open on each server that its logs are routed to, and delivers their chunks. */
final class FeedSubscription implements Feeds.Subscription {
  /** {@code chunk} is null for a fragment that only holds {@code sizeBytes} of credit. */
  private record ReceivedChunk(
      FeedSession.Stream stream, @Nullable FeedChunk chunk, long sizeBytes) {}

  private final FeedClient client;
  private final long id;
  private final FeedView view;
  private final FailoverPolicy policy;
  private final LogRoutes routes;
  private final Consumer<FeedChunk> listener;
  private final Map<Integer, FeedSession.Stream> streamsByNode = new TreeMap<>();
  private final Queue<ReceivedChunk> undelivered = new ArrayDeque<>();
  private int requiredLogIndex = Feeds.NO_LOG;
  private boolean isPaused;
  private boolean isClosed;

  FeedSubscription(
      FeedClient client,
      FeedView view,
      FailoverPolicy policy,
      LogRoutes routes,
      Consumer<FeedChunk> listener) {
    this.client = client;
    this.view = view;
    this.policy = policy;
    this.routes = routes;
    this.listener = listener;
    id = client.createId();
  }

  long getId() {
    return id;
  }

  @Override
  public void setPaused(boolean paused) {
    if (isPaused && !paused && !undelivered.isEmpty()) {
      client.getLoop().execute(this::deliverChunks);
    }
    isPaused = paused;
  }

  @Override
  public void setRequiredLog(int logIndex) {
    requiredLogIndex = logIndex;
    if (logIndex != Feeds.NO_LOG) {
      deliverChunks();
    }
  }

  @Override
  public boolean isExpired() {
    return routes.isExpired();
  }

  @Override
  public boolean isCaughtUp() {
    return undelivered.isEmpty() && routes.isCaughtUp();
  }

  @Override
  public void close() {
    isClosed = true;
    undelivered.clear();
    streamsByNode.values().forEach(FeedSession.Stream::close);
    streamsByNode.clear();
    client.removeSubscription(this);
  }

  void onChunk(FeedSession.Stream stream, @Nullable FeedChunk chunk, long sizeBytes) {
    if (chunk != null && !routes.tryAdvance(chunk)) {
      stream.close();
      return;
    }
    undelivered.add(new ReceivedChunk(stream, chunk, sizeBytes));
    deliverChunks();
  }

  void onProbeReply(int nodeId, ProbeReply reply) {
    routes.recordReply(nodeId, reply);
  }

  void onRound(long round) {
    boolean isProbeRound = round % policy.roundsPerProbe() == 0;
    updateStreams(isProbeRound);
    if (isProbeRound && isWaiting()) {
      sendProbes();
    }
  }

  void sendProbes() {
    routes
        .beginProbeRound(policy.avoidsSlowServers())
        .forEach(
            (nodeId, positions) -> client.getSession(nodeId).sendProbe(new Probe(id, positions)));
  }

  /**
   * Replaces the streams that are broken or whose set of logs has changed.
   *
   * @param reviewAll whether to choose a server again also for the logs that make progress
   */
  void updateStreams(boolean reviewAll) {
    deliverChunks();
    // Each new stream comes with new credit, so opening one now would make the queue unbounded.
    if (isClosed || !isWaiting()) {
      return;
    }
    boolean hasChanged =
        routes.chooseServers(
            reviewAll, nodeId -> client.getUnansweredRounds(nodeId) < policy.maxUnansweredRounds());
    if (!hasChanged && streamsByNode.values().stream().allMatch(FeedSession.Stream::isOpen)) {
      return;
    }
    var positionsByNode = routes.getPositionsByServer();
    var iterator = streamsByNode.entrySet().iterator();
    while (iterator.hasNext()) {
      var entry = iterator.next();
      var positions = positionsByNode.get(entry.getKey());
      FeedSession.Stream stream = entry.getValue();
      if (!stream.isOpen()
          || positions == null
          || !Arrays.equals(positions.logIndexes(), stream.getLogIndexes())) {
        stream.close();
        iterator.remove();
      }
    }
    positionsByNode.forEach(
        (nodeId, positions) ->
            streamsByNode.computeIfAbsent(
                nodeId, node -> client.getSession(node).openStream(this, view, positions)));
  }

  /** Returns whether the listener needs a chunk that has not arrived. */
  private boolean isWaiting() {
    return undelivered.isEmpty() || requiredLogIndex != Feeds.NO_LOG;
  }

  private void deliverChunks() {
    for (ReceivedChunk next = removeNextChunk(); next != null; next = removeNextChunk()) {
      next.stream.recordConsumed(next.sizeBytes);
      if (next.chunk != null) {
        listener.accept(next.chunk);
      }
    }
  }

  /** Closed streams may hold earlier entries of any log, so their chunks are never overtaken. */
  private @Nullable ReceivedChunk removeNextChunk() {
    if (!isPaused) {
      return undelivered.poll();
    }
    if (requiredLogIndex == Feeds.NO_LOG) {
      return null;
    }
    List<Integer> server = routes.getServer(requiredLogIndex);
    FeedSession.Stream required = server.isEmpty() ? null : streamsByNode.get(server.get(0));
    for (var iterator = undelivered.iterator(); iterator.hasNext(); ) {
      ReceivedChunk received = iterator.next();
      if (!received.stream.isOpen() || received.stream.equals(required)) {
        iterator.remove();
        return received;
      }
    }
    return null;
  }
}
