package io.sealflow.worker.handover;

import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.engine.StateStatistics;
import io.sealflow.worker.checkpoint.Checkpointer;
import java.time.Duration;
import java.util.List;

/**
 * Keeps the checkpoint of a running parent recent and its changed state small, so that little is
 * left to write, copy and restore during the pause. State that the input changes quickly is not
 * written to runs, and stays in the checkpoint (journal/resharding.md).
 */
final class StateFlush {
  /**
   * Less changed state is restored in a fraction of a second, and keeps the children's caches warm.
   */
  private static final long MAX_DIRTY_BYTES = 32 << 20;

  /** Above this rate, a thread can neither write the changed keys nor read them back in time. */
  private static final long MAX_LOOKUPS_PER_SECOND = 300_000;

  /** Covers a seal step, at which a stage may apply all its rows. */
  private static final Duration MEASUREMENT_PERIOD = Duration.ofSeconds(1);

  /** A pass that leaves more of the changed state has written mostly active keys. */
  private static final double MAX_REMAINING_SHARE = 0.75;

  private static final long MIN_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  /**
   * The wait between two checkpoints, relative to their cost. One in progress lengthens a pause.
   */
  private static final int WAIT_FACTOR = 10;

  /** A flush only shortens the pause, so a slow one is not awaited for longer. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(90).toNanos();

  private enum Step {
    MEASURING,
    WRITING,
    CHECKPOINTING,
    WAITING
  }

  private final StageEngine engine;
  private final Checkpointer checkpointer;
  private final long startNanos;
  private final long startLookupCount;
  private Step step = Step.MEASURING;
  private long passStartDirtyBytes;
  private long checkpointNumber;
  private long nextCheckpointNanos;
  private boolean isComplete;

  StateFlush(StageEngine engine, Checkpointer checkpointer, long nowNanos) {
    this.engine = engine;
    this.checkpointer = checkpointer;
    startNanos = nowNanos;
    startLookupCount = getStatistics().lookupCount();
  }

  /** Returns whether further work would not shorten the pause. */
  boolean isComplete() {
    return isComplete;
  }

  /** Returns whether the replica has a checkpoint to write. */
  boolean advance(long nowNanos) {
    isComplete |= checkpointer.isDiskFull() || nowNanos - startNanos > TIMEOUT_NANOS;
    switch (step) {
      case MEASURING -> advanceMeasurement(nowNanos - startNanos);
      case WRITING -> advancePass(nowNanos - startNanos);
      case CHECKPOINTING -> {
        return advanceCheckpoint(nowNanos);
      }
      case WAITING -> {
        if (nowNanos - nextCheckpointNanos >= 0) {
          beginCheckpoint();
        }
      }
    }
    return false;
  }

  private void advanceMeasurement(long elapsedNanos) {
    if (engine.getDirtyBytes() <= MAX_DIRTY_BYTES && getStatistics().diskBytes() == 0) {
      beginCheckpoint();
    } else if (elapsedNanos >= MEASUREMENT_PERIOD.toNanos()) {
      beginPass();
      advancePass(elapsedNanos);
    }
  }

  private StateStatistics getStatistics() {
    return engine.getStateStatistics().values().stream()
        .reduce(new StateStatistics(0, 0, 0, 0), StateStatistics::addStatistics);
  }

  private void beginPass() {
    step = Step.WRITING;
    passStartDirtyBytes = engine.getDirtyBytes();
    engine.setHandoverPending(false);
    engine.setHandoverPending(true);
  }

  /** The rate is checked throughout, because the close of a window can hide it for seconds. */
  private void advancePass(long elapsedNanos) {
    double lookupsPerSecond =
        (double) (getStatistics().lookupCount() - startLookupCount) * 1e9 / (double) elapsedNanos;
    if (lookupsPerSecond > MAX_LOOKUPS_PER_SECOND) {
      engine.setHandoverPending(false);
      beginCheckpoint();
      return;
    }
    if (engine.isFlushing()) {
      return;
    }
    long dirtyBytes = engine.getDirtyBytes();
    if (dirtyBytes > MAX_DIRTY_BYTES / 2
        && (double) dirtyBytes <= MAX_REMAINING_SHARE * (double) passStartDirtyBytes) {
      beginPass();
    } else {
      beginCheckpoint();
    }
  }

  private void beginCheckpoint() {
    step = Step.CHECKPOINTING;
    checkpointNumber = checkpointer.getStartedCount() + 1;
  }

  private boolean advanceCheckpoint(long nowNanos) {
    if (checkpointer.getInstalledNumber() < checkpointNumber
        && !checkpointer.isCheckpointCurrent(List.of())) {
      checkpointer.expediteCheckpoint(List.of());
      return true;
    }
    step = Step.WAITING;
    nextCheckpointNanos =
        nowNanos + Math.max(MIN_WAIT_NANOS, WAIT_FACTOR * checkpointer.getCostNanos());
    isComplete = true;
    return false;
  }

  void close() {
    engine.setHandoverPending(false);
  }
}
