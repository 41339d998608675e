package io.sealflow.controller.agent;

import java.time.Duration;

/**
 * Sizes the chunks of one follower's snapshot, and suppresses duplicates. Heartbeats queue behind a
 * chunk, and a follower that misses three changes its upstream and starts again.
 */
final class SnapshotPacer {
  private static final int MIN_CHUNK_BYTES = 4 << 10;
  private static final int INITIAL_CHUNK_BYTES = 16 << 10;
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MAX_GROWTH_FACTOR = 4;
  private static final long TARGET_TRANSFER_NANOS = Duration.ofMillis(200).toNanos();

  private final long snapshotVersion;
  private long baseRoundTripNanos = Long.MAX_VALUE;
  private long roundTripNanos;
  private int chunkBytes = INITIAL_CHUNK_BYTES;
  private int requestedOffset = -1;
  private long firstSendNanos;
  private long lastSendNanos;

  /** The follower answers the empty chunk of {@code offerNanos} after the base round trip. */
  SnapshotPacer(long snapshotVersion, long offerNanos) {
    this.snapshotVersion = snapshotVersion;
    firstSendNanos = offerNanos;
  }

  long getSnapshotVersion() {
    return snapshotVersion;
  }

  /** Returns the maximum size of the chunk at {@code offset}, or 0 if it is still in flight. */
  int admitRequest(int offset, long nowNanos) {
    if (offset == requestedOffset) {
      if (nowNanos - lastSendNanos < TARGET_TRANSFER_NANOS + 2 * roundTripNanos) {
        return 0;
      }
    } else {
      roundTripNanos = nowNanos - firstSendNanos;
      baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
      if (requestedOffset >= 0 && offset > requestedOffset) {
        long transferNanos = Math.max(1, roundTripNanos - baseRoundTripNanos);
        chunkBytes =
            Math.clamp(
                (offset - requestedOffset) * TARGET_TRANSFER_NANOS / transferNanos,
                MIN_CHUNK_BYTES,
                Math.min(MAX_GROWTH_FACTOR * chunkBytes, MAX_CHUNK_BYTES));
      }
      requestedOffset = offset;
      firstSendNanos = nowNanos;
    }
    lastSendNanos = nowNanos;
    return chunkBytes;
  }
}
