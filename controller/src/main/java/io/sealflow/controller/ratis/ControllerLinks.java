package io.sealflow.controller.ratis;

import io.sealflow.controller.ratis.RatisMessages.Ping;
import io.sealflow.controller.ratis.RatisMessages.Pong;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.Peer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Pings the other controllers, and scales the consensus timeouts to the slowest round trip or disk,
 * and to recent stalls.
 */
final class ControllerLinks {
  private static final Duration PING_PERIOD = Duration.ofMillis(250);

  private static final Duration CONNECT_PERIOD = Duration.ofMillis(50);

  /** The round trip up to which the unscaled timeouts apply. */
  private static final Duration NOMINAL_ROUND_TRIP = Duration.ofMillis(120);

  /** The longest stall of a controller that the unscaled election timeout tolerates. */
  private static final Duration NOMINAL_STALL = Duration.ofMillis(200);

  /** A silence of more pings is a fault, and predicts no further stalls. */
  private static final int MAX_STALL_PING_COUNT = 6;

  /** Halves the remembered stall in about 9 s. */
  private static final double STALL_DECAY_PER_PING = 0.98;

  private static final double MAX_SCALE = 10;

  /** The median of this many round trips counts, so that one pause of a peer has no effect. */
  private static final int SAMPLE_COUNT = 5;

  /** About 10 s. Silence is counted in pings, so a pause of this node does not add to it. */
  private static final int MAX_UNANSWERED_COUNT = 40;

  private static final class Link {
    final long[] roundTripNanos = new long[SAMPLE_COUNT];
    int nextSampleIndex;
    long syncNanos;

    /** The first answer includes the time to connect, which is no stall. */
    int unansweredCount = MAX_STALL_PING_COUNT;
  }

  private final NodeContext context;
  private final Map<Integer, Link> links = new TreeMap<>();
  private final long[] syncSamples = new long[SAMPLE_COUNT];
  private int nextSyncIndex;
  private final Map<Integer, Long> lastPongNanos = new ConcurrentHashMap<>();
  private double stallNanos;
  private volatile double scale = 1;
  private volatile List<Integer> endedNodeIds = List.of();

  ControllerLinks(NodeContext context, List<Integer> controllerIds) {
    this.context = context;
    setControllers(controllerIds);
  }

  void setControllers(List<Integer> controllerIds) {
    links.keySet().retainAll(controllerIds);
    controllerIds.stream()
        .filter(nodeId -> nodeId != context.node().id())
        .forEach(nodeId -> links.computeIfAbsent(nodeId, _ -> new Link()));
  }

  void start() {
    context
        .network()
        .setHandler(
            Ping.class,
            (peer, ping) -> peer.send(new Pong(ping.sentNanos(), getMedian(syncSamples))));
    context.network().setHandler(Pong.class, this::handlePong);
    context.loop().scheduleRepeating(PING_PERIOD, this::sendPings);
    context.loop().scheduleRepeating(CONNECT_PERIOD, this::checkConnections);
  }

  /**
   * Returns {@code timeout}, lengthened for the present round trips. May be called on any thread.
   */
  Duration scaleTimeout(Duration timeout) {
    return Duration.ofNanos((long) ((double) timeout.toNanos() * scale));
  }

  /** Returns the {@link System#nanoTime} of the last pong, or null. May be called on any thread. */
  @Nullable Long getLastPongNanos(int nodeId) {
    return lastPongNanos.get(nodeId);
  }

  /** Returns whether the controller's host refuses connections. May be called on any thread. */
  boolean hasEnded(int nodeId) {
    return endedNodeIds.contains(nodeId);
  }

  /**
   * Returns whether the controller's process has ended or has long been silent. The session of an
   * ended process never votes again, whereas a silent one may still stand in for another.
   */
  boolean isGone(int nodeId) {
    Link link = links.get(nodeId);
    return link != null
        && (link.unansweredCount > MAX_UNANSWERED_COUNT
            || context.network().getPeer(nodeId).isRefused());
  }

  /**
   * Ends the silence of a controller that has answered this one. Otherwise one that joins before
   * the next ping would still count as gone, and be removed again.
   */
  void recordAnswer(int nodeId) {
    Link link = links.get(nodeId);
    if (link != null) {
      link.unansweredCount = Math.min(link.unansweredCount, MAX_STALL_PING_COUNT);
    }
  }

  /** Records the time that this controller has needed for a call that syncs its disk. */
  void recordSync(long durationNanos) {
    syncSamples[nextSyncIndex] = durationNanos;
    nextSyncIndex = (nextSyncIndex + 1) % SAMPLE_COUNT;
  }

  private static long getMedian(long[] samples) {
    return Arrays.stream(samples).sorted().toArray()[SAMPLE_COUNT / 2];
  }

  private void checkConnections() {
    links.keySet().forEach(nodeId -> context.network().getPeer(nodeId).connect());
    endedNodeIds =
        links.keySet().stream()
            .filter(nodeId -> context.network().getPeer(nodeId).isRefused())
            .toList();
  }

  private void sendPings() {
    long slowestNanos = getMedian(syncSamples);
    for (Map.Entry<Integer, Link> entry : links.entrySet()) {
      Link link = entry.getValue();
      link.unansweredCount = Math.min(link.unansweredCount, MAX_UNANSWERED_COUNT) + 1;
      context.network().getPeer(entry.getKey()).send(new Ping(context.loop().getMonotonicNanos()));
      if (!isGone(entry.getKey())) {
        slowestNanos =
            Math.max(slowestNanos, Math.max(getMedian(link.roundTripNanos), link.syncNanos));
      }
    }
    stallNanos *= STALL_DECAY_PER_PING;
    double roundTripScale = (double) slowestNanos / (double) NOMINAL_ROUND_TRIP.toNanos();
    scale =
        Math.clamp(
            Math.max(roundTripScale, stallNanos / (double) NOMINAL_STALL.toNanos()), 1, MAX_SCALE);
  }

  private void handlePong(Peer peer, Pong pong) {
    Link link = links.get(peer.getNodeId());
    if (link != null) {
      long roundTripNanos = context.loop().getMonotonicNanos() - pong.sentNanos();
      if (link.unansweredCount > 0
          && roundTripNanos < MAX_STALL_PING_COUNT * PING_PERIOD.toNanos()
          && link.unansweredCount <= MAX_STALL_PING_COUNT) {
        stallNanos = Math.max(stallNanos, (double) roundTripNanos);
      }
      lastPongNanos.put(peer.getNodeId(), System.nanoTime());
      link.unansweredCount = 0;
      link.syncNanos = pong.syncNanos();
      link.roundTripNanos[link.nextSampleIndex] = roundTripNanos;
      link.nextSampleIndex = (link.nextSampleIndex + 1) % SAMPLE_COUNT;
    }
  }
}
