package io.sealflow.logclient.feed;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The slow servers that a reader has left, and the servers that accept further streams. A server
 * looks healthy once its readers have gone, so only a return shows whether it still is slow.
 */
final class AvoidedServers {
  /** About 3 s, so that one long collection has no lasting effect. */
  private static final int MIN_AVOIDANCE_TICKS = 40;

  private static final int BACKOFF_FACTOR = 4;

  /** About 200 s. A server that has not been avoided for this long starts at the minimum again. */
  private static final int MAX_AVOIDANCE_TICKS = 2560;

  /** About 5 s. */
  private static final int REPEATED_TIMEOUT_TICKS = 64;

  private static final class Avoidance {
    int durationTicks;
    long endTick;
    boolean isActive;
  }

  private final Map<Integer, Avoidance> avoidances = new HashMap<>();
  private final Set<Integer> acceptingNodeIds = new HashSet<>();

  /** The servers that have timed out and not answered since. */
  private final Set<Integer> silentNodeIds = new HashSet<>();

  private final Map<Integer, Long> timeoutTicks = new HashMap<>();
  private long tick;

  void countTick() {
    tick++;
  }

  void avoidServer(int nodeId) {
    Avoidance avoidance = avoidances.computeIfAbsent(nodeId, unused -> new Avoidance());
    if (avoidance.isActive && tick < avoidance.endTick) {
      return;
    }
    avoidance.durationTicks =
        tick - avoidance.endTick > MAX_AVOIDANCE_TICKS
            ? MIN_AVOIDANCE_TICKS
            : Math.min(
                MAX_AVOIDANCE_TICKS,
                Math.max(MIN_AVOIDANCE_TICKS, BACKOFF_FACTOR * avoidance.durationTicks));
    avoidance.endTick = tick + avoidance.durationTicks;
    avoidance.isActive = true;
  }

  /**
   * Records whether a server with a stream answers in time. One that times out again soon after the
   * reader's return is avoided, because the reader never stays long enough to measure it.
   */
  void recordResponsiveness(int nodeId, boolean isResponsive) {
    if (isResponsive) {
      silentNodeIds.remove(nodeId);
    } else if (silentNodeIds.add(nodeId)) {
      Long previousTick = timeoutTicks.put(nodeId, tick);
      if (previousTick != null && tick - previousTick <= REPEATED_TIMEOUT_TICKS) {
        avoidServer(nodeId);
      }
    }
  }

  /** Records a server's reply. An avoidance ends when its time is over and the server accepts. */
  void recordReply(int nodeId, boolean acceptsStreams) {
    if (!acceptsStreams) {
      acceptingNodeIds.remove(nodeId);
      return;
    }
    acceptingNodeIds.add(nodeId);
    Avoidance avoidance = avoidances.get(nodeId);
    if (avoidance != null && tick >= avoidance.endTick) {
      avoidance.isActive = false;
    }
  }

  /** Makes the server's next reply decide. One that answers late has no capacity either. */
  void discardReply(int nodeId) {
    acceptingNodeIds.remove(nodeId);
  }

  boolean isAvoided(int nodeId) {
    Avoidance avoidance = avoidances.isEmpty() ? null : avoidances.get(nodeId);
    return avoidance != null && avoidance.isActive;
  }

  /** Returns whether logs may move to the server. */
  boolean isAccepting(int nodeId) {
    return acceptingNodeIds.contains(nodeId) && !isAvoided(nodeId);
  }

  long getRemainingTicks(int nodeId) {
    Avoidance avoidance = avoidances.get(nodeId);
    return avoidance == null ? 0 : Math.max(0, avoidance.endTick - tick);
  }
}
