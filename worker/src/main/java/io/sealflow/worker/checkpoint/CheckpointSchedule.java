package io.sealflow.worker.checkpoint;

import io.sealflow.protocol.env.EventLoop;
import java.time.Duration;

/**
 * Decides when a replica takes a checkpoint. Writing one costs CPU time, and postponing one keeps
 * input on disk, so the interval follows both the cost and the amount of input.
 */
final class CheckpointSchedule {
  /** A busy node spends about 1/30 of its time on checkpoints, within the limits below. */
  private static final int TARGET_COST_FACTOR = 30;

  /** However urgent they are, a node spends at most 1/10 of its time on checkpoints. */
  private static final int MIN_COST_FACTOR = 10;

  private static final int MAX_INTERVAL_FACTOR = 6;
  private static final int URGENT_INTERVAL_DIVISOR = 5;
  private static final long URGENT_INPUT_BYTES = 256 << 20;

  /** After this many checkpoints with less input each, the input counts as sparse. */
  private static final int MIN_SMALL_CHECKPOINT_COUNT = 4;

  private static final long SMALL_INPUT_BYTES = 64 << 10;

  private final EventLoop loop;
  private final long intervalNanos;
  private long lastNanos;
  private long costNanos;
  private long lastReceivedBytes;
  private int smallCheckpointCount;
  private double jitter;

  CheckpointSchedule(EventLoop loop, Duration interval) {

    this.loop = loop;
    intervalNanos = interval.toNanos();
    recordCheckpoint(0, 0);
  }

  long getCostNanos() {
    return costNanos;
  }

  void recordCheckpoint(long durationNanos, long receivedBytes) {
    lastNanos = loop.getMonotonicNanos();
    costNanos = durationNanos;
    smallCheckpointCount = hasSmallInput(receivedBytes) ? smallCheckpointCount + 1 : 0;
    lastReceivedBytes = receivedBytes;
    // Replicas that write at different times neither share a disk's bandwidth nor pause together.
    jitter = loop.getRandom().nextDouble(0.75, 1.25);
  }

  /**
   * Returns whether a checkpoint is due.
   *
   * @param nodeCostNanos the time that one checkpoint of every shard on the node takes
   * @param isUrgent whether input has stopped, or space is short here or on a server
   */
  boolean isDue(long nodeCostNanos, long receivedBytes, boolean isUrgent) {
    long shortNanos = intervalNanos / URGENT_INTERVAL_DIVISOR;
    // A replay reads fast too, and must not spend a larger share of its time on checkpoints.
    long minNanos =
        receivedBytes - lastReceivedBytes >= URGENT_INPUT_BYTES ? shortNanos : intervalNanos;
    long targetNanos =
        isUrgent
            ? shortNanos
            : Math.clamp(
                nodeCostNanos * TARGET_COST_FACTOR, minNanos, intervalNanos * MAX_INTERVAL_FACTOR);

    long elapsedNanos = loop.getMonotonicNanos() - lastNanos;
    return (double) elapsedNanos >= jitter * Math.max(targetNanos, nodeCostNanos * MIN_COST_FACTOR);
  }

  /** Returns whether the input is so sparse that a pause in it is no sign of backpressure. */
  boolean isInputSparse(long receivedBytes) {
    return smallCheckpointCount > MIN_SMALL_CHECKPOINT_COUNT && hasSmallInput(receivedBytes);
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
