package io.sealflow.worker.election;

import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.wire.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** The elections in which one role of a node takes part; they share a heartbeat for each peer. */
public final class WriterElections {
  public static final Duration TICK = Duration.ofMillis(40);

  private final NodeContext node;
  private final ClusterMetadata metadata;
  private final LogWriter.Factory writers;
  private final Function<List<LogId>, Message> heartbeatFactory;
  private final Map<LogId, WriterElection> elections = new LinkedHashMap<>();
  private final HeartbeatTimeout timeout;
  private long openCount;

  /**
   * Starts the timer.
   *
   * @param heartbeatFactory creates a message that the peer passes to {@link #onHeartbeat}
   */
  public WriterElections(
      NodeContext node,
      ClusterMetadata metadata,
      LogWriter.Factory writers,
      Function<List<LogId>, Message> heartbeatFactory) {
    this.node = node;
    this.metadata = metadata;
    this.writers = writers;
    this.heartbeatFactory = heartbeatFactory;
    timeout = new HeartbeatTimeout(TICK, node.loop().getMonotonicNanos());
    node.loop().scheduleRepeating(TICK, this::onTick);
  }

  /**
   * Makes this node a candidate for writing {@code log}.
   *
   * @param candidates returns the nodes that may write, in the same order of preference everywhere
   */
  public WriterElection joinElection(
      LogId log, Supplier<List<Integer>> candidates, WriterElection.Listener listener) {
    WriterElection election = new WriterElection(this, log, candidates, listener);
    elections.put(log, election);
    return election;
  }

  /** Records that {@code peer} writes {@code logs} or is opening them. */
  public void onHeartbeat(Peer peer, List<LogId> logs) {
    for (LogId log : logs) {
      WriterElection election = elections.get(log);
      if (election != null) {
        election.onHeartbeat(peer.getNodeId());
      }
    }
  }

  /** Returns how many writers this node has started to open. */
  public long getOpenCount() {
    return openCount;
  }

  /**
   * Fences the writer of {@code log}, outside of its election if the caller takes no part in it.
   */
  public LogWriter openWriter(LogId log, LogWriter.Listener listener) {
    openCount++;
    return writers.openWriter(log, listener);
  }

  void removeElection(LogId log) {
    elections.remove(log);
  }

  int getTimeoutTicks() {
    return timeout.getTicks();
  }

  void connectToNode(int nodeId) {
    if (nodeId != node.node().id()) {
      node.network().getPeer(nodeId).connect();
    }
  }

  boolean isRefusedBy(int nodeId) {
    return node.network().getPeer(nodeId).isRefused();
  }

  boolean isNewLog(LogId log) {
    return metadata.getWrittenLog(log).epoch() == 0;
  }

  /** Returns the number of live candidates that take over before this node does. */
  int getRank(List<Integer> candidates, int suspectedNode) {
    return (int)
        candidates.stream()
            .takeWhile(nodeId -> nodeId != node.node().id())
            .filter(
                nodeId ->
                    nodeId != suspectedNode && metadata.isLive(nodeId) && !isRefusedBy(nodeId))
            .count();
  }

  private void onTick() {
    timeout.onTick(node.loop().getMonotonicNanos());
    Map<Integer, List<LogId>> logsByPeer = new TreeMap<>();
    elections.forEach(
        (log, election) -> {
          for (int nodeId : election.onTick()) {
            logsByPeer.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(log);
          }
        });
    logsByPeer.remove(node.node().id());
    logsByPeer.forEach(
        (nodeId, logs) -> node.network().getPeer(nodeId).send(heartbeatFactory.apply(logs)));
  }
}
