package io.sealflow.worker;

import io.sealflow.protocol.memory.HeapShortageException;
import io.sealflow.worker.shard.SpillSpaceException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica that lacked disk space or heap tries again. Other shards may have filled
 * the heap. If its own state has, each attempt ends in the same stop, so the delay doubles.
 */
final class StopRetry {
  /** About 30 s. */
  private static final int MIN_DELAY_TICKS = 190;

  /** About half an hour. */
  private static final int MAX_DELAY_TICKS = 64 * MIN_DELAY_TICKS;

  /** A codec may wrap the exception, and its causes may form a cycle. */
  private static final int MAX_CAUSE_COUNT = 16;

  private @Nullable Throwable stopCause;
  private int delayTicks = MIN_DELAY_TICKS;
  private int stoppedTickCount;

  /** {@code cause} is null unless an exception has stopped the replica. */
  void onStop(@Nullable Throwable cause) {
    stopCause = cause;
    stoppedTickCount = 0;
  }

  /** Returns whether the replica, which is still stopped, is to restart. */
  boolean onTick() {
    if (stopCause instanceof SpillSpaceException failure) {
      return failure.canRetry();
    }
    if (stopCause == null || !isHeapShortage(stopCause) || ++stoppedTickCount < delayTicks) {
      return false;
    }
    stoppedTickCount = 0;
    delayTicks = Math.min(MAX_DELAY_TICKS, 2 * delayTicks);
    return true;
  }

  private static boolean isHeapShortage(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .limit(MAX_CAUSE_COUNT)
        .anyMatch(HeapShortageException.class::isInstance);
  }
}
