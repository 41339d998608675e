package io.sealflow.worker.progress;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Tells a replica that has become too slow from one that is catching up. A move helps only the
 * first, and would make the second start again.
 */
public final class LagTrend {
  private static final long SAMPLE_NANOS = Duration.ofMillis(1500).toNanos();

  /** More than the close of a window or a collection explains. */
  private static final int MIN_LOSING_SAMPLE_COUNT = 3;

  private record Sample(@Nullable InputPosition peer, long distance, long nanos) {}

  private @Nullable Sample previous;

  /** A new process loses ground until its code is compiled, and would do so anywhere. */
  private boolean hasKeptUp;

  private int losingSampleCount;

  /** {@code peer} is the position of a current peer, or null if there is none. */
  public void update(InputPosition position, @Nullable InputPosition peer, long nowNanos) {
    Sample start = previous;
    if (start != null && nowNanos - start.nanos < SAMPLE_NANOS) {
      return;
    }
    long distance = peer == null ? 0 : peer.getDistanceFrom(position);
    previous = new Sample(peer, distance, nowNanos);
    if (start == null || start.peer == null || peer == null) {
      losingSampleCount = 0;
    } else if (!start.peer.isAheadOf(position)) {
      // The replica is less than one sample behind.
      hasKeptUp = true;
      losingSampleCount = distance > start.distance ? 1 : 0;
    } else {
      losingSampleCount = distance > start.distance ? losingSampleCount + 1 : 0;
    }
  }

  public boolean isFallingBehind() {
    return hasKeptUp && losingSampleCount >= MIN_LOSING_SAMPLE_COUNT;
  }
}
