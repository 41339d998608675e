package io.sealflow.worker.progress;

import io.sealflow.worker.progress.ProgressMessages.CheckpointOffer;
import io.sealflow.worker.progress.ProgressMessages.ReplicaProgress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Compares one replica with its peers. It decides whether a quorum needs the replica, and whether
 * copying a peer's checkpoint is faster than replaying the input up to it.
 */
public final class ReplicaLag {
  /** A peer that has sent no progress for this long is taken to be down. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  /** The time over which the replay rate is measured. */
  private static final Duration SAMPLE_DURATION = Duration.ofMillis(1500);

  /** The part of a copy that does not depend on its size: round trips, syncs and subscriptions. */
  private static final double COPY_SETUP_SECONDS = 2;

  /** The rate of downloading, verifying and restoring together; see journal/state-transfer.md. */
  private static final double COPY_BYTES_PER_SECOND = 50e6;

  /** The last report of a peer, and its position in the report before that. */
  private record PeerProgress(ReplicaProgress last, InputPosition previous, long receivedNanos) {}

  private record Sample(InputPosition position, long nanos) {}

  private final Map<Integer, PeerProgress> peers = new TreeMap<>();

  /** The start of the current measurement; null unless a peer's checkpoint is ahead. */
  private @Nullable Sample sample;

  public void onProgress(int nodeId, ReplicaProgress progress, long nowNanos) {
    PeerProgress known = peers.get(nodeId);
    InputPosition previous = known == null ? progress.position() : known.last.position();
    peers.put(nodeId, new PeerProgress(progress, previous, nowNanos));
  }

  /** Forgets the peers that are silent or not among {@code peerNodes}. */
  public void removeStalePeers(List<Integer> peerNodes, long nowNanos) {
    peers.keySet().retainAll(peerNodes);
    peers.values().removeIf(peer -> nowNanos - peer.receivedNanos > REPORT_TIMEOUT.toNanos());
  }

  /**
   * Returns whether the shard's output may be waiting for a replica at {@code position}. It is not
   * if two peers were ahead of that position a whole report period ago.
   */
  public boolean isNeededForQuorum(InputPosition position) {
    return peers.values().stream().filter(peer -> peer.previous.isAheadOf(position)).count() < 2;
  }

  /** Returns the peers whose checkpoints are ahead of {@code position}, the most advanced first. */
  public List<Integer> findNodesWithLaterCheckpoint(InputPosition position) {
    return peers.keySet().stream()
        .filter(nodeId -> hasLaterCheckpoint(nodeId, position))
        .sorted((first, second) -> compareCheckpoints(second, first))
        .toList();
  }

  /** Measures the replay rate; returns true if a measurement ends in favor of a copy. */
  public boolean isCopyFaster(InputPosition position, long nowNanos) {
    List<Integer> nodes = findNodesWithLaterCheckpoint(position);
    Sample start = sample;
    if (nodes.isEmpty() || start == null) {
      sample = nodes.isEmpty() ? null : new Sample(position, nowNanos);
      return false;
    }
    if (nowNanos - start.nanos < SAMPLE_DURATION.toNanos()) {
      return false;
    }
    sample = new Sample(position, nowNanos);
    CheckpointOffer offer = getCheckpoint(nodes.getFirst());
    double replayRate =
        (double) position.getDistanceFrom(start.position) * 1e9 / (double) (nowNanos - start.nanos);
    double copySeconds = COPY_SETUP_SECONDS + (double) offer.sizeBytes() / COPY_BYTES_PER_SECOND;
    return replayRate * copySeconds < (double) offer.position().getDistanceFrom(position);
  }

  /** Discards the current measurement, which does not apply to a new run of the replica. */
  public void resetMeasurement() {
    sample = null;
  }

  private boolean hasLaterCheckpoint(int nodeId, InputPosition position) {
    CheckpointOffer offer = Objects.requireNonNull(peers.get(nodeId)).last.checkpoint();
    return offer != null && offer.position().isAheadOf(position);
  }

  private int compareCheckpoints(int firstNode, int secondNode) {
    InputPosition first = getCheckpoint(firstNode).position();
    InputPosition second = getCheckpoint(secondNode).position();
    return Boolean.compare(first.isAheadOf(second), second.isAheadOf(first));
  }

  private CheckpointOffer getCheckpoint(int nodeId) {
    return Objects.requireNonNull(Objects.requireNonNull(peers.get(nodeId)).last.checkpoint());
  }
}
