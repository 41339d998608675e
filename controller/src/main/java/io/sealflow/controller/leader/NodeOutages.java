package io.sealflow.controller.leader;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** For how long nodes have been down, as far as this leader has seen. */
public final class NodeOutages {
  /**
   * How long a dead node keeps its replicas if their replacements would share a zone with a peer.
   * The other zones already commit without slack, and a move would add half to their load.
   */
  private static final Duration ZONE_TIMEOUT = Duration.ofMinutes(5);

  /** The nodes of a zone return within about this time of each other. */
  private static final Duration RETURN_PERIOD = Duration.ofSeconds(10);

  /** A node that returns again within this time is flapping, which says nothing of its zone. */
  private static final Duration FLAPPING_PERIOD = Duration.ofSeconds(30);

  /** The time in which a restarted node takes the backlog of its writers. */
  private static final Duration RESTART_PERIOD = Duration.ofSeconds(15);

  /** The time in which a node that has announced its stop is expected back. */
  private static final Duration PLANNED_RESTART_PERIOD = Duration.ofSeconds(60);

  /** Four periods of a node's heartbeats. */
  private static final Duration SILENCE_PERIOD = Duration.ofSeconds(1);

  /** A gap between reports from which a node may have lost its connections. */
  private static final Duration CUT_OFF_PERIOD = Duration.ofSeconds(2);

  /** Covers a connection attempt that began before the outage ended, and the next one. */
  private static final Duration RECONNECTION_PERIOD = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final long termStartNanos;
  private final Map<Integer, Long> deadSinceNanos = new HashMap<>();

  /** By zone, when a dead node last became live. */
  private final Map<String, Long> returnNanos = new HashMap<>();

  /** By node id, when its record last changed, or this leader first saw it. */
  private final Map<Integer, Long> changeNanos = new HashMap<>();

  private final Map<Integer, Long> nodeReturnNanos = new HashMap<>();
  private final Map<Integer, Long> incarnations = new HashMap<>();
  private final Map<Integer, Long> restartNanos = new HashMap<>();
  private final Set<Integer> returnedNodes = new HashSet<>();
  private final Map<Integer, Long> reportNanos = new HashMap<>();

  /** By node id, when its reports last resumed after a gap. */
  private final Map<Integer, Long> resumeNanos = new HashMap<>();

  /** By node id, the latest start that has announced its stop. */
  private final Map<Integer, Long> stoppedIncarnations = new HashMap<>();

  /** The nodes that were registered when this term began. */
  private final Set<Integer> initialNodes;

  NodeOutages(EventLoop loop, List<NodeRecord> nodes) {
    this.loop = loop;
    termStartNanos = loop.getMonotonicNanos();
    updateNodes(nodes);
    initialNodes = Set.copyOf(incarnations.keySet());
  }

  void updateNodes(List<NodeRecord> nodes) {
    for (NodeRecord node : nodes) {
      changeNanos.put(node.spec().id(), loop.getMonotonicNanos());
      Long previousIncarnation = incarnations.put(node.spec().id(), node.incarnation());
      if (previousIncarnation != null && previousIncarnation != node.incarnation()) {
        restartNanos.put(node.spec().id(), loop.getMonotonicNanos());
      }
      if (!node.live()) {
        deadSinceNanos.putIfAbsent(node.spec().id(), loop.getMonotonicNanos());
      } else if (deadSinceNanos.remove(node.spec().id()) != null) {
        long nowNanos = loop.getMonotonicNanos();
        Long previousNanos = nodeReturnNanos.put(node.spec().id(), nowNanos);
        if (previousNanos == null || nowNanos - previousNanos > FLAPPING_PERIOD.toNanos()) {
          returnNanos.put(node.spec().zone(), nowNanos);
        }
        returnedNodes.add(node.spec().id());
      }
    }
  }

  public void recordStop(int nodeId, long incarnation) {
    stoppedIncarnations.put(nodeId, incarnation);
  }

  /** Returns whether the latest start of {@code node} has announced its stop. */
  public boolean isStopped(NodeRecord node) {
    return Objects.equals(stoppedIncarnations.get(node.spec().id()), node.incarnation());
  }

  /** Returns whether copying the state of a stopped node would likely outlast its restart. */
  public boolean isInPlannedRestart(NodeRecord node) {
    return isStopped(node) && !isDownFor(node.spec().id(), PLANNED_RESTART_PERIOD);
  }

  public void recordReport(int nodeId) {
    if (isCutOff(nodeId)) {
      resumeNanos.put(nodeId, loop.getMonotonicNanos());
    }
    reportNanos.put(nodeId, loop.getMonotonicNanos());
  }

  /**
   * Returns whether the node has been cut off or paused so recently that it may not hear other
   * nodes yet. A node that has restarted makes its connections before it needs them.
   */
  public boolean mayBeReconnecting(int nodeId) {
    Long nanos = resumeNanos.get(nodeId);
    return (isCutOff(nodeId)
            || (nanos != null && loop.getMonotonicNanos() - nanos < RECONNECTION_PERIOD.toNanos()))
        && !hasRestartedWithin(nodeId, RESTART_PERIOD);
  }

  private boolean isCutOff(int nodeId) {
    return loop.getMonotonicNanos() - reportNanos.getOrDefault(nodeId, termStartNanos)
        >= CUT_OFF_PERIOD.toNanos();
  }

  /** Returns whether the node's reports have stopped, although it may not count as down yet. */
  public boolean isSilent(int nodeId) {
    Long nanos = reportNanos.get(nodeId);
    return nanos != null && loop.getMonotonicNanos() - nanos >= SILENCE_PERIOD.toNanos();
  }

  /**
   * Returns whether the node has restarted, or returned from an outage, within {@code duration}.
   */
  public boolean hasReturnedWithin(int nodeId, Duration duration) {
    return (restartNanos.containsKey(nodeId) || returnedNodes.contains(nodeId))
        && !isUpFor(nodeId, duration);
  }

  /** Returns whether the node has registered for the first time within {@code duration}. */
  public boolean hasJoinedWithin(int nodeId, Duration duration) {
    return !initialNodes.contains(nodeId)
        && !isUpFor(nodeId, duration)
        && !hasReturnedWithin(nodeId, duration);
  }

  /** Returns whether the node has just restarted, or has not reported to this leader yet. */
  public boolean mayBeRestarting(int nodeId) {
    return !reportNanos.containsKey(nodeId) || hasRestartedWithin(nodeId, RESTART_PERIOD);
  }

  private boolean hasRestartedWithin(int nodeId, Duration duration) {
    Long nanos = restartNanos.get(nodeId);
    return nanos != null && loop.getMonotonicNanos() - nanos < duration.toNanos();
  }

  /** Returns whether the node is down, and has been for at least {@code duration}. */
  public boolean isDownFor(int nodeId, Duration duration) {
    Long nanos = deadSinceNanos.get(nodeId);
    return nanos != null && loop.getMonotonicNanos() - nanos >= duration.toNanos();
  }

  /** Returns whether the node has neither failed nor restarted for {@code duration}. */
  public boolean isUpFor(int nodeId, Duration duration) {
    Long nanos = changeNanos.get(nodeId);
    return nanos != null
        && !deadSinceNanos.containsKey(nodeId)
        && loop.getMonotonicNanos() - nanos >= duration.toNanos();
  }

  /** Returns whether a dead node is still preferred to a live one in the zone of a peer. */
  public boolean isAwaited(NodeRecord node) {
    return !node.live() && !node.draining() && !isDownFor(node.spec().id(), ZONE_TIMEOUT);
  }

  /**
   * Returns whether a dead node is preferred even to a live one in its own zone. The first node
   * that returns from an outage must not get the replicas of all the others.
   */
  public boolean isZoneReturning(NodeRecord node) {
    Long nanos = returnNanos.get(node.spec().zone());
    return nanos != null && loop.getMonotonicNanos() - nanos < RETURN_PERIOD.toNanos();
  }
}
