package io.sealflow.worker.progress;

import io.sealflow.worker.progress.ProgressMessages.CheckpointOffer;
import io.sealflow.worker.progress.ProgressMessages.ReplicaProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Compares one replica with its peers, and decides how it catches up.
 *
 * <p>Replay costs the servers of the input disk space or a second evaluation. So a replica that no
 * quorum needs, and that gains too slowly on its peers, suspends its replay and copies their next
 * checkpoint, which leaves it only seconds behind. It copies only from a peer that is current.
 */
public final class ReplicaLag {
  /** A peer that has sent no progress for this long is taken to be down. */
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(1);

  /** The time over which rates are measured, and for which a new checkpoint counts as fresh. */
  private static final Duration SAMPLE_DURATION = Duration.ofMillis(1500);

  /** A suspended replica then measures again, in case it is faster than the slower peer. */
  private static final Duration MAX_SUSPENSION = Duration.ofSeconds(20);

  /** A peer that does not advance for this long may be waiting for this replica's checkpoint. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  /** A replica whose own work limits it replays a shorter lag, as while its code is compiled. */
  private static final Duration MIN_BUSY_LAG = Duration.ofSeconds(4);

  /** A replica that waits for its input would wait again after a copy, so that is a last resort. */
  private static final Duration MIN_STARVED_LAG = Duration.ofSeconds(15);

  /** For this long after a copy, a pause of the input is no reason for another. */
  private static final Duration COPY_BACKOFF = Duration.ofMinutes(1);

  /** The part of a copy that does not depend on its size: round trips, syncs and subscriptions. */
  private static final double COPY_SETUP_SECONDS = 2;

  /** The rate of downloading, verifying and restoring together; see journal/state-transfer.md. */
  private static final double COPY_BYTES_PER_SECOND = 50e6;

  /** Writing a checkpoint and replaying what follows it take about as long again as its copy. */
  private static final double FRESH_COPY_FACTOR = 2;

  /**
   * The last report of a peer.
   *
   * @param previous its position in the report before that
   * @param advanceNanos when its position last changed
   * @param checkpointNanos when its checkpoint last changed; null if it has not been seen to
   */
  private record PeerProgress(
      int nodeId,
      ReplicaProgress last,
      InputPosition previous,
      long receivedNanos,
      long advanceNanos,
      @Nullable Long checkpointNanos) {
    boolean hasCheckpointAfter(InputPosition position) {
      return last.checkpoint() != null && last.checkpoint().position().isAheadOf(position);
    }

    CheckpointOffer getCheckpoint() {
      return Objects.requireNonNull(last.checkpoint());
    }
  }

  /** The positions of this replica and of the slower peer, if there are two ahead of it. */
  private record Sample(InputPosition position, @Nullable InputPosition quorum, long nanos) {}

  private final Map<Integer, PeerProgress> peers = new TreeMap<>();

  /** Positions of the peers that this replica has yet to reach, the oldest first. */
  private final Deque<Sample> unreached = new ArrayDeque<>();

  private @Nullable Sample sample;
  private @Nullable Sample copy;

  /** Since {@link #sample}, the updates at which the replica had work, less those at which not. */
  private int busyBalance;

  private boolean isSuspended;
  private long suspensionNanos;

  public void onProgress(int nodeId, ReplicaProgress progress, long nowNanos) {
    PeerProgress known = peers.get(nodeId);
    if (known == null) {
      peers.put(
          nodeId,
          new PeerProgress(nodeId, progress, progress.position(), nowNanos, nowNanos, null));
      return;
    }
    ReplicaProgress last = known.last;
    peers.put(
        nodeId,
        new PeerProgress(
            nodeId,
            progress,
            last.position(),
            nowNanos,
            last.position().equals(progress.position()) ? known.advanceNanos : nowNanos,
            Objects.equals(last.checkpoint(), progress.checkpoint())
                ? known.checkpointNanos
                : Long.valueOf(nowNanos)));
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

  /** Returns the furthest position of a current peer, or null if there is none. */
  public @Nullable InputPosition findCurrentPeerPosition() {
    return peers.values().stream()
        .filter(peer -> peer.last.isCurrent())
        .map(peer -> peer.last.position())
        .max(Comparator.naturalOrder())
        .orElse(null);
  }

  public boolean hasTwoVotingPeers() {
    return peers.size() >= 2;
  }

  /** Returns whether two peers have a checkpoint beyond {@code position}. */
  public boolean isOvertaken(InputPosition position) {
    return peers.values().stream().filter(peer -> peer.hasCheckpointAfter(position)).count() >= 2;
  }

  /** Returns the current peers with a checkpoint beyond {@code position}, the latest first. */
  public List<Integer> findSourceNodes(InputPosition position) {
    return findSources(position).stream().map(PeerProgress::nodeId).toList();
  }

  /** Returns whether the replica is to take no input. */
  public boolean isSuspended() {
    return isSuspended;
  }

  /** Returns the peer that a suspended replica asks for a checkpoint, or null. */
  public @Nullable Integer findAwaitedNode() {
    return peers.values().stream()
        .filter(peer -> isSuspended && peer.last.isCurrent())
        .min(Comparator.comparingLong(peer -> peer.last.requestDelayNanos()))
        .map(PeerProgress::nodeId)
        .orElse(null);
  }

  /**
   * Suspends or resumes the replay, and returns whether to copy a checkpoint now.
   *
   * @param isBusy whether the replica has input that waits for CPU time
   */
  public boolean update(InputPosition position, boolean isBusy, long nowNanos) {
    long lagNanos = measureLag(position, nowNanos);
    if (isSuspended) {
      if (isNeededForQuorum(position)
          || nowNanos - suspensionNanos > MAX_SUSPENSION.toNanos()
          || hasPeer(peer -> nowNanos - peer.advanceNanos > STALL_TIMEOUT.toNanos())) {
        reset();
      }
      return isSuspended && hasFreshSource(position, nowNanos);
    }
    busyBalance += isBusy ? 1 : -1;
    Sample start = sample;
    if (start != null && nowNanos - start.nanos < SAMPLE_DURATION.toNanos()) {
      return false;
    }
    Sample end = new Sample(position, findQuorumPosition(position), nowNanos);
    sample = end.quorum == null && findSources(position).isEmpty() ? null : end;
    Duration minLag = getMinLag(start, end);
    busyBalance = 0;
    return start != null && lagNanos >= minLag.toNanos() && compareRates(start, end);
  }

  /**
   * A replica that gets no input at all may be cut off from its servers, and copies at once. If
   * input arrives after that copy, the servers were only slow.
   */
  private Duration getMinLag(@Nullable Sample start, Sample end) {
    if (busyBalance > 0) {
      return MIN_BUSY_LAG;
    }
    boolean isStalled = start != null && start.position.equals(end.position);
    boolean wasCopyInVain =
        copy != null
            && end.nanos - copy.nanos < COPY_BACKOFF.toNanos()
            && end.position.entryCount() != copy.position.entryCount();
    return isStalled && !wasCopyInVain ? Duration.ZERO : MIN_STARVED_LAG;
  }

  /** Suspends the replay if a fresh copy is worth waiting for; returns whether to copy now. */
  private boolean compareRates(Sample start, Sample end) {
    InputPosition position = end.position;
    long nowNanos = end.nanos;
    double seconds = (double) (nowNanos - start.nanos) / 1e9;
    double replayRate = (double) position.getDistanceFrom(start.position) / seconds;
    if (start.quorum == null || end.quorum == null || end.quorum.equals(start.quorum)) {
      return isCopyFaster(position, replayRate);
    }
    double quorumRate = (double) end.quorum.getDistanceFrom(start.quorum) / seconds;
    double freshCopySeconds = FRESH_COPY_FACTOR * estimateCopySeconds();
    double waitSeconds =
        (double)
                peers.values().stream()
                    .mapToLong(peer -> peer.last.requestDelayNanos())
                    .min()
                    .orElse(0)
            / 1e9;
    // A replica without input replays nothing after the copy.
    double gapAfterCopy = (replayRate == 0 ? estimateCopySeconds() : freshCopySeconds) * quorumRate;
    double replayedMeanwhile = (waitSeconds + freshCopySeconds) * (replayRate - quorumRate);
    isSuspended =
        hasPeer(peer -> peer.last.isCurrent())
            && (double) end.quorum.getDistanceFrom(position)
                > Math.max(gapAfterCopy, replayedMeanwhile);
    suspensionNanos = nowNanos;
    return false;
  }

  /** Notes that the replica continues from a peer's checkpoint at {@code position}. */
  public void recordCopy(InputPosition position, long nowNanos) {
    copy = new Sample(position, null, nowNanos);
  }

  /** Resumes the replay, and discards the measurement. */
  public void reset() {
    sample = null;
    isSuspended = false;
  }

  /** Returns for how long a peer has been seen beyond {@code position}. */
  private long measureLag(InputPosition position, long nowNanos) {
    unreached.removeIf(old -> !old.position.isAheadOf(position));
    boolean isSampleDue =
        unreached.isEmpty() || nowNanos - unreached.getLast().nanos >= REPORT_TIMEOUT.toNanos();
    if (isSampleDue && unreached.size() <= MIN_STARVED_LAG.dividedBy(REPORT_TIMEOUT)) {
      peers.values().stream()
          .map(peer -> peer.last.position())
          .filter(ahead -> ahead.isAheadOf(position))
          .max(Comparator.naturalOrder())
          .ifPresent(ahead -> unreached.add(new Sample(ahead, null, nowNanos)));
    }
    return unreached.isEmpty() ? 0 : nowNanos - unreached.getFirst().nanos;
  }

  private boolean isCopyFaster(InputPosition position, double replayRate) {
    List<PeerProgress> sources = findSources(position);
    return !sources.isEmpty()
        && replayRate * estimateCopySeconds()
            < (double) sources.getFirst().getCheckpoint().position().getDistanceFrom(position);
  }

  private double estimateCopySeconds() {
    long sizeBytes =
        peers.values().stream()
            .mapToLong(
                peer -> peer.last.checkpoint() == null ? 0 : peer.getCheckpoint().sizeBytes())
            .max()
            .orElse(0);
    return COPY_SETUP_SECONDS + (double) sizeBytes / COPY_BYTES_PER_SECOND;
  }

  private @Nullable InputPosition findQuorumPosition(InputPosition position) {
    return isNeededForQuorum(position)
        ? null
        : peers.values().stream()
            .map(peer -> peer.last.position())
            .min(Comparator.naturalOrder())
            .orElseThrow();
  }

  private List<PeerProgress> findSources(InputPosition position) {
    return peers.values().stream()
        .filter(peer -> peer.last.isCurrent() && peer.hasCheckpointAfter(position))
        .sorted(
            Comparator.comparing((PeerProgress peer) -> peer.getCheckpoint().position()).reversed())
        .toList();
  }

  private boolean hasFreshSource(InputPosition position, long nowNanos) {
    return findSources(position).stream()
        .anyMatch(
            peer ->
                peer.checkpointNanos != null
                    && nowNanos - peer.checkpointNanos < SAMPLE_DURATION.toNanos());
  }

  private boolean hasPeer(Predicate<PeerProgress> condition) {
    return peers.values().stream().anyMatch(condition);
  }
}
