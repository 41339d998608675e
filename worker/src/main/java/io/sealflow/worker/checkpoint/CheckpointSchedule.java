package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;

/**
 * Decides when a replica takes a checkpoint. Writing one costs CPU time and disk traffic, and
 * postponing one keeps input on disk, so the interval follows both the costs and the amount of
 * input.
 */
final class CheckpointSchedule {
  /** A busy node spends about 1/30 of its time on checkpoints, within the limits below. */
  private static final int TARGET_COST_FACTOR = 30;

  /** However urgent they are, a node spends at most 1/10 of its time on checkpoints. */
  private static final int MIN_COST_FACTOR = 10;

  /** Unless space is short, a replica waits this many times as long as its last sync took. */
  private static final int SYNC_IDLE_FACTOR = 8;

  private static final int MAX_INTERVAL_FACTOR = 6;
  private static final int URGENT_INTERVAL_DIVISOR = 5;
  private static final long URGENT_INPUT_BYTES = 256 << 20;

  /**
   * A checkpoint is worth its disk traffic once the input since the last is this many times that.
   */
  private static final int INPUT_BYTES_PER_WRITTEN_BYTE = 8;

  /**
   * What the four syncs of a checkpoint write besides its state file, with the file system's part.
   */
  private static final long SYNC_OVERHEAD_BYTES = 64 << 10;

  /**
   * A checkpoint waits for that input for at most this many intervals, because a recovery replays
   * it. journal/disk-writes.md has the bytes that a greater factor would save.
   */
  private static final int MAX_INPUT_WAIT_FACTOR = 2;

  /** After this many checkpoints with less input each, the input counts as sparse. */
  private static final int MIN_SMALL_CHECKPOINT_COUNT = 4;

  private static final long SMALL_INPUT_BYTES = 64 << 10;

  /** Longer than a second, because a stage behind seals of seconds gets its input in bursts. */
  private static final long STOPPED_INPUT_NANOS = Duration.ofMillis(1250).toNanos();

  private final EventLoop loop;
  private final long intervalNanos;
  private long lastNanos;
  private long costNanos;
  private long syncIdleNanos;

  /** The size of the last state file; 0 before the first of this run, which may end a rebuild. */
  private long fileBytes;

  private long lastReceivedBytes;
  private long currentReceivedBytes;
  private long lastInputNanos;
  private int smallCheckpointCount;
  private double jitter;

  CheckpointSchedule(EventLoop loop, Duration interval) {

    this.loop = loop;
    intervalNanos = interval.toNanos();
    lastInputNanos = loop.getMonotonicNanos();
    recordCheckpoint(0, 0, 0);
  }

  long getCostNanos() {
    return costNanos;
  }

  void recordCheckpoint(long durationNanos, long newFileBytes, long receivedBytes) {
    fileBytes = newFileBytes;
    lastNanos = loop.getMonotonicNanos();
    costNanos = durationNanos;
    syncIdleNanos = 0;
    smallCheckpointCount = hasSmallInput(receivedBytes) ? smallCheckpointCount + 1 : 0;
    lastReceivedBytes = receivedBytes;
    // Replicas that write at different times neither share a disk's bandwidth nor pause together.
    jitter = loop.getRandom().nextDouble(0.75, 1.25);
  }

  /** Records that the files of the last checkpoint have become durable. */
  void recordSync() {
    syncIdleNanos =
        Math.min(
            (loop.getMonotonicNanos() - lastNanos) * SYNC_IDLE_FACTOR,
            intervalNanos * MAX_INTERVAL_FACTOR);
  }

  /** Returns whether a checkpoint would take too much of a saturated disk from the journals. */
  boolean isYieldingDisk() {
    return loop.getMonotonicNanos() - lastNanos < syncIdleNanos;
  }

  /**
   * Returns whether a checkpoint is due.
   *
   * @param nodeCostNanos the time that one checkpoint of every shard on the node takes
   * @param isUrgent whether input has stopped, or space is short here or on a server
   */
  boolean isDue(long nodeCostNanos, long receivedBytes, boolean isUrgent) {
    // A replay reads fast too, and must not spend a larger share of its time on checkpoints.
    long minNanos = getMinIntervalNanos(receivedBytes - lastReceivedBytes);
    long targetNanos =
        isUrgent
            ? intervalNanos / URGENT_INTERVAL_DIVISOR
            : Math.clamp(
                nodeCostNanos * TARGET_COST_FACTOR, minNanos, intervalNanos * MAX_INTERVAL_FACTOR);

    long elapsedNanos = loop.getMonotonicNanos() - lastNanos;
    return (double) elapsedNanos >= jitter * Math.max(targetNanos, nodeCostNanos * MIN_COST_FACTOR);
  }

  private long getMinIntervalNanos(long inputBytes) {
    if (fileBytes > 0
        && inputBytes < (fileBytes + SYNC_OVERHEAD_BYTES) * INPUT_BYTES_PER_WRITTEN_BYTE) {
      return intervalNanos * MAX_INPUT_WAIT_FACTOR;
    }
    return inputBytes >= URGENT_INPUT_BYTES
        ? intervalNanos / URGENT_INTERVAL_DIVISOR
        : intervalNanos;
  }

  void recordInput(long receivedBytes) {
    if (receivedBytes != currentReceivedBytes) {
      currentReceivedBytes = receivedBytes;
      lastInputNanos = loop.getMonotonicNanos();
    }
  }

  /** Returns whether the input has paused, and is not so sparse that it does so anyway. */
  boolean hasInputStopped() {
    boolean isSparse =
        smallCheckpointCount > MIN_SMALL_CHECKPOINT_COUNT && hasSmallInput(currentReceivedBytes);
    return !isSparse && loop.getMonotonicNanos() - lastInputNanos >= STOPPED_INPUT_NANOS;
  }

  private boolean hasSmallInput(long receivedBytes) {
    return receivedBytes - lastReceivedBytes < SMALL_INPUT_BYTES;
  }

  /** Returns the time until a peer's request may cause a checkpoint, or one is due anyway. */
  long getRequestDelayNanos() {
    long periodNanos =
        Math.clamp(
            costNanos * TARGET_COST_FACTOR,
            intervalNanos / URGENT_INTERVAL_DIVISOR,
            Math.max(intervalNanos * MAX_INTERVAL_FACTOR, costNanos * MIN_COST_FACTOR));
    return Math.max(0, lastNanos + periodNanos - loop.getMonotonicNanos());
  }
}
