package io.sealflow.operators.custom;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Ends a slice of callbacks by elapsed time, so that the engine returns to its event loop. It
 * decides only when callbacks run, never their order, so no output depends on the clock.
 */
public final class SliceTimer {
  /** Well below the timeouts of a node's peers, and above a chunk of ordinary callbacks. */
  private static final long SLICE_NANOS = Duration.ofMillis(20).toNanos();

  /** Reading the clock costs as much as a simple callback, so fast ones share one reading. */
  private static final int MAX_CALLBACKS_PER_READING = 8;

  private static final long MAX_FAST_INTERVAL_NANOS = Duration.ofMillis(1).toNanos();

  private final LongSupplier clock;
  private long deadlineNanos = Long.MAX_VALUE;
  private long lastReadingNanos;
  private int callbacksUntilReading = 1;
  private boolean isExpired;

  SliceTimer(LongSupplier clock) {
    this.clock = clock;
  }

  /** Starts a slice, which has at least one callback. Before the first call, no slice ends. */
  public void beginSlice() {
    lastReadingNanos = clock.getAsLong();
    deadlineNanos = lastReadingNanos + SLICE_NANOS;
    callbacksUntilReading = 1;
    isExpired = false;
  }

  public boolean isExpired() {
    return isExpired;
  }

  /** Records the end of a callback. */
  void recordCallback() {
    if (--callbacksUntilReading == 0) {
      long nowNanos = clock.getAsLong();
      isExpired = nowNanos >= deadlineNanos;
      callbacksUntilReading =
          nowNanos - lastReadingNanos < MAX_FAST_INTERVAL_NANOS ? MAX_CALLBACKS_PER_READING : 1;
      lastReadingNanos = nowNanos;
    }
  }
}
