package io.sealflow.worker.arrival;

import io.sealflow.protocol.env.EventLoop;
import io.sealflow.worker.shard.Frontier;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A standby that follows the writer through a backlog is never ahead of it, so {@link RowAudit}
 * finds no delay. The writer is slow if it mostly has credit, and the standby keeps up on a mostly
 * idle node.
 */
final class SlowWriterDetector {
  private static final long PERIOD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MIN_IDLE_PERIOD_COUNT = 3;

  /** A writer has more work than a standby, so a smaller ratio occurs between equal nodes. */
  private static final int MIN_SPEED_RATIO = 4;

  /** Even a slow writer exhausts its credit for a moment, when it processes a large chunk. */
  private static final int FRONTIERS_PER_LACK_OF_CREDIT = 4;

  private record Sample(Frontier writerFrontier, long timeNanos, long busyNanos) {}

  private final EventLoop loop;
  private final LongSupplier busyNanos;
  private @Nullable Sample start;
  private int idlePeriodCount;
  private int creditBalance;

  SlowWriterDetector(EventLoop loop, LongSupplier busyNanos) {
    this.loop = loop;
    this.busyNanos = busyNanos;
  }

  void reset() {
    start = null;
    idlePeriodCount = 0;
  }

  /** Records a frontier of the writer, and returns whether to replace that writer. */
  boolean addSample(Frontier writerFrontier, boolean hasCredit, Supplier<Frontier> ownFrontier) {
    creditBalance += hasCredit ? 1 : 1 - FRONTIERS_PER_LACK_OF_CREDIT;
    Sample end = new Sample(writerFrontier, loop.getMonotonicNanos(), busyNanos.getAsLong());
    if (start != null && end.timeNanos - start.timeNanos < PERIOD_NANOS) {
      return false;
    }
    boolean isIdle =
        start != null
            && creditBalance > 0
            && MIN_SPEED_RATIO * (end.busyNanos - start.busyNanos) < end.timeNanos - start.timeNanos
            && !start.writerFrontier.hasReached(writerFrontier)
            && ownFrontier.get().hasReached(start.writerFrontier);
    start = end;
    creditBalance = 0;
    idlePeriodCount = isIdle ? idlePeriodCount + 1 : 0;
    return idlePeriodCount >= MIN_IDLE_PERIOD_COUNT;
  }
}
