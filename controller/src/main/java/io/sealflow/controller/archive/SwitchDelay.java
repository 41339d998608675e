package io.sealflow.controller.archive;

import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.shard.Truncator;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Delays a replacement or resharding until an overdue restore point has been written. A point needs
 * checkpoints of the new shards, so switches without a gap would prevent every one.
 */
final class SwitchDelay {
  /** Bounds a delay without progress, because the change may be the remedy of a stopped shard. */
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** The next switch would keep the new point from truncating anything. */
  private static final Duration TRUNCATION_TIME = Truncator.PERIOD.multipliedBy(3).dividedBy(2);

  private final EventLoop loop;
  private final CheckpointCopier checkpoints;
  private long captureNanos;
  private long switchNanos = Long.MIN_VALUE;
  private long truncationEndNanos = Long.MIN_VALUE;
  private @Nullable Long progressNanos;

  SwitchDelay(LeaderContext context, CheckpointCopier checkpoints) {
    this.checkpoints = checkpoints;
    loop = context.getLoop();
    captureNanos = loop.getMonotonicNanos();
    context.addMetadataListener(
        change -> {
          if (change.getUpdated(Replacement.class).stream().anyMatch(it -> it.phase().isSwitching())
              || change.getUpdated(Resharding.class).stream()
                  .anyMatch(it -> it.phase().isSwitching())) {
            switchNanos = loop.getMonotonicNanos();
            progressNanos = null;
          }
        });
  }

  /** Records a restore point whose capture began at {@code startNanos}. */
  void recordPoint(long startNanos) {
    captureNanos = startNanos;
    if (progressNanos != null) {
      progressNanos = null;
      truncationEndNanos = loop.getMonotonicNanos() + TRUNCATION_TIME.toNanos();
    }
  }

  /** The first call after a switch starts the timeout. */
  boolean shouldDelaySwitch() {
    long nowNanos = loop.getMonotonicNanos();
    if (switchNanos < captureNanos
        || nowNanos - captureNanos < ArchiveConfiguration.DEFAULT_PERIOD.toNanos()) {
      return nowNanos < truncationEndNanos;
    }
    if (progressNanos == null || checkpoints.isUploadingFirstCopy()) {
      progressNanos = nowNanos;
    }
    return nowNanos - progressNanos < TIMEOUT.toNanos();
  }
}
