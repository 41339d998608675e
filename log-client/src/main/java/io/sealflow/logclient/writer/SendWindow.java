package io.sealflow.logclient.writer;

import io.sealflow.protocol.log.LogMessages.WindowProbe;
import io.sealflow.protocol.log.LogMessages.WindowProbeReply;
import java.time.Duration;

/**
 * Limits the bytes that one connection has sent and its replica has not synced. The limit follows
 * the measured queueing delay, so the queues of the link, the replica's event loop and its disk
 * together stay short at any capacity, and heartbeats and controller calls pass them in time.
 *
 * <p>The smaller each writer's share of the limit is, the more delay the connection tolerates.
 * Connections with a common bottleneck measure the same delay, and so converge on equal shares for
 * all their writers (journal/send-window.md).
 */
final class SendWindow {
  private static final long MIN_LIMIT_BYTES = 16 << 10;
  private static final long MAX_LIMIT_BYTES = 32 << 20;

  /** The share that tolerates no queueing. */
  private static final double MAX_SHARE_BYTES = 16 << 20;

  /** The further queueing that a share tolerates if it is smaller by the factor e. */
  private static final double TARGET_STEP_NANOS = Duration.ofMillis(50).toNanos();

  private static final double MAX_TARGET_NANOS = Duration.ofMillis(500).toNanos();

  /** The part of the deviation that one round corrects. A greater one would oscillate. */
  private static final double GAIN = 0.1;

  private static final double MIN_FACTOR = 0.5;

  /** A limit that is not reached grows only to what the rate needs for a pause of this length. */
  private static final long MAX_PAUSE_NANOS = Duration.ofMillis(300).toNanos();

  /** A limit that the rate does not need would cause a long queue when an overload begins. */
  private static final double DECAY_FACTOR = 0.98;

  private static final long MIN_ROUND_NANOS = Duration.ofMillis(20).toNanos();

  private final BaseDelay baseDelay = new BaseDelay();
  private final long initialBytes;
  private long limitBytes;
  private long sentBytes;
  private long confirmedBytes;

  // A round lasts until a probe that was sent in it has been answered.
  private long roundStartNanos;
  private long roundStartBytes;
  private long roundQueueingSumNanos;
  private int roundReplyCount;
  private boolean wasFullInRound;

  /** A whole window leaves at once after a measurement, so its delays are not representative. */
  private long burstEndBytes;

  /** The mean queueing delay of the previous round. */
  private long queueingNanos;

  SendWindow(long initialBytes, long nowNanos) {
    this.initialBytes = initialBytes;
    limitBytes = initialBytes;
    roundStartNanos = nowNanos;
  }

  boolean hasCapacity() {
    return sentBytes - confirmedBytes < limitBytes && !baseDelay.isMeasuring();
  }

  /** Returns whether the window is closed for a measurement, which needs probes. */
  boolean isMeasuring() {
    return baseDelay.isMeasuring();
  }

  /** {@code hasWaited} tells whether a writer has recently waited for capacity. */
  void handleTick(boolean hasWaited, long wallClockMillis, long nowNanos) {
    baseDelay.handleTick(hasWaited, queueingNanos, wallClockMillis, nowNanos);
    if (baseDelay.isMeasuring()) {
      burstEndBytes = sentBytes + limitBytes;
      queueingNanos = 0;
    }
  }

  long getLimitBytes() {
    return limitBytes;
  }

  long getSentBytes() {
    return sentBytes;
  }

  long getConfirmedBytes() {
    return confirmedBytes;
  }

  void addSentBytes(long byteCount) {
    sentBytes += byteCount;
    wasFullInRound |= !hasCapacity();
  }

  /**
   * Records the reply to a probe. {@code writerCount} writers share the connection, and their loop
   * has been paused for {@code senderPauseNanos} since the probe was sent.
   */
  void handleReply(WindowProbeReply reply, int writerCount, long senderPauseNanos, long nowNanos) {
    WindowProbe probe = reply.probe();
    if (probe.sentBytes() > sentBytes || probe.sentNanos() > nowNanos) {
      // An earlier process of this node has sent the probe.
      return;
    }
    confirmedBytes = Math.max(confirmedBytes, probe.sentBytes());
    long delayNanos = Math.max(0, nowNanos - probe.sentNanos() - reply.syncNanos());
    long pauseNanos = reply.pauseNanos() + senderPauseNanos;
    boolean isMeasured = baseDelay.addProbe(probe.sentNanos(), delayNanos, nowNanos);
    if (isMeasured && (double) baseDelay.getRiseNanos() > MAX_TARGET_NANOS) {
      // The limit has shrunk for a delay that was no queue, and would regrow in many long rounds.
      limitBytes = Math.max(limitBytes, initialBytes);
    }
    if (probe.sentBytes() < burstEndBytes) {
      startRound(nowNanos);
      return;
    }
    baseDelay.addJitterSample(Math.max(0, delayNanos - pauseNanos));
    roundQueueingSumNanos += Math.max(0, delayNanos - baseDelay.getNanos() - pauseNanos);
    roundReplyCount++;
    if (probe.sentNanos() < roundStartNanos || nowNanos - roundStartNanos < MIN_ROUND_NANOS) {
      return;
    }
    queueingNanos = roundQueueingSumNanos / roundReplyCount;
    updateLimit(writerCount, nowNanos - probe.sentNanos(), nowNanos - roundStartNanos);
    startRound(nowNanos);
  }

  private void startRound(long nowNanos) {
    roundStartNanos = nowNanos;
    roundStartBytes = confirmedBytes;
    roundQueueingSumNanos = 0;
    roundReplyCount = 0;
    wasFullInRound = false;
  }

  private void updateLimit(int writerCount, long roundTripNanos, long roundNanos) {
    double baseDelayNanos = (double) baseDelay.getNanos();
    double shareBytes = (double) limitBytes / writerCount;
    double targetNanos =
        Math.min(MAX_TARGET_NANOS, TARGET_STEP_NANOS * Math.log(MAX_SHARE_BYTES / shareBytes));
    double deviationNanos = targetNanos - (double) queueingNanos;
    // A queue grows by the same part of the round trip as the limit, so a long one needs less gain.
    double gain = GAIN / TARGET_STEP_NANOS;
    if ((double) queueingNanos > targetNanos / 2) {
      gain = Math.min(gain, 0.5 / (baseDelayNanos + targetNanos));
    }
    double factor = Math.max(MIN_FACTOR, Math.exp(gain * deviationNanos));
    double bytesPerNano = (double) (confirmedBytes - roundStartBytes) / (double) roundNanos;
    long neededBytes =
        Math.max(
            wasFullInRound ? 2 * limitBytes : 0,
            (long) (bytesPerNano * (double) (2 * roundTripNanos + MAX_PAUSE_NANOS)));
    long keptBytes = Math.max(initialBytes, (long) (DECAY_FACTOR * (double) limitBytes));
    long maxBytes =
        Math.min(MAX_LIMIT_BYTES, Math.max(Math.min(limitBytes, keptBytes), neededBytes));
    if ((double) queueingNanos > 2 * MAX_TARGET_NANOS) {
      // The capacity has dropped, and halving the limit would take several of these long rounds.
      maxBytes = Math.min(maxBytes, (long) (bytesPerNano * (baseDelayNanos + MAX_TARGET_NANOS)));
    }
    limitBytes =
        Math.max(MIN_LIMIT_BYTES, Math.min(maxBytes, (long) (factor * (double) limitBytes)));
  }
}
