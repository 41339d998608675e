package io.sealflow.controller.seal;

import io.sealflow.controller.leader.ClusterClock;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the next seal step is due, and whether it is minor. A step that releases no output
 * only lets workers free their rows, so it can wait longer (journal/prompt-steps.md).
 */
final class StepSchedule {
  enum Kind {
    /** Applied by prompt stages only. */
    MINOR,
    MAJOR
  }

  /** Slightly less than two periods of slow reports, so that a report seldom waits. */
  static final long MAJOR_INTERVAL_NANOS = Duration.ofMillis(95).toNanos();

  /**
   * A minor step is proposed up to this much early, at the moment at which more becomes closable.
   * On a fixed interval, even its latest marks would have waited for half their period.
   */
  static final long ALIGNMENT_NANOS = Duration.ofMillis(11).toNanos();

  /** With {@link #ALIGNMENT_NANOS}, two batch intervals of a typical producer. */
  private static final long MINOR_INTERVAL_NANOS = Duration.ofMillis(26).toNanos();

  /** A step has a position for each producer, so this bounds the bytes of steps in a second. */
  private static final long MINOR_NANOS_PER_PRODUCER = 100_000;

  /** The delay of a major step that releases no output. */
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofMillis(390).toNanos();

  /** The same between minor steps, which have advanced the prompt stages meanwhile. */
  private static final long REPEAT_INTERVAL_NANOS = Duration.ofMillis(700).toNanos();

  private final EventLoop loop;
  private final ClusterClock clock;
  private final ClusterMetadata metadata;
  private final SealProgress progress;
  private long lastMajorNanos;
  private long closableTimeSum;

  StepSchedule(LeaderContext context, SealProgress progress) {
    this.progress = progress;
    loop = context.getLoop();
    clock = context.getClock();
    metadata = context.getMetadata();
    lastMajorNanos = loop.getMonotonicNanos();
  }

  /** Returns the least time between two steps that are no backlog. */
  long getMinIntervalNanos() {
    long producerCount = 0;
    for (SourceProgress source : progress.getSources()) {
      producerCount += source.getSource().hasMinorSteps() ? source.getMemberCount() : 0;
    }
    return producerCount == 0 || isReplacing()
        ? MAJOR_INTERVAL_NANOS
        : Math.clamp(
            producerCount * MINOR_NANOS_PER_PRODUCER + ALIGNMENT_NANOS,
            MINOR_INTERVAL_NANOS,
            MAJOR_INTERVAL_NANOS);
  }

  /** Returns whether minor steps can close more than at the last call, and may come early. */
  boolean pollPromptAdvance() {
    long timeSum = 0;
    for (SourceProgress source : progress.getSources()) {
      if (source.getSource().hasMinorSteps()) {
        timeSum += source.getClosableRegion(clock.getClosableMillis()).getMinTime();
      }
    }
    boolean hasChanged = timeSum != closableTimeSum;
    closableTimeSum = timeSum;
    return hasChanged && getMinIntervalNanos() < MAJOR_INTERVAL_NANOS;
  }

  /** Returns null if no step is due. */
  @Nullable Kind findDueKind(long wallClockMillis, boolean hasBacklog) {
    long elapsedNanos = loop.getMonotonicNanos() - lastMajorNanos;
    boolean isAwaited = isMajorStepAwaited();
    if (hasBacklog
        || (isAwaited && isReplacing())
        || elapsedNanos >= (isAwaited ? REPEAT_INTERVAL_NANOS : PROGRESS_INTERVAL_NANOS)) {
      return Kind.MAJOR;
    }
    boolean allowsMajor =
        elapsedNanos >= MAJOR_INTERVAL_NANOS || getMinIntervalNanos() == MAJOR_INTERVAL_NANOS;
    Kind kind = null;
    for (SourceProgress source : progress.getSources()) {
      SealMap closable = source.getClosableRegion(wallClockMillis);
      if (mayReleaseOutput(source, closable)) {
        if (isMinorAdvance(source, closable)) {
          kind = Kind.MINOR;
        } else if (allowsMajor || closesMajorPeriod(source, closable)) {
          return Kind.MAJOR;
        }
      }
    }
    return kind;
  }

  /** Returns whether an advance that can release output waits for a major step. */
  boolean hasUrgentChange(long wallClockMillis) {
    for (SourceProgress source : progress.getSources()) {
      SealMap closable = source.getClosableRegion(wallClockMillis);
      if (!isMinorAdvance(source, closable) && mayReleaseOutput(source, closable)) {
        return true;
      }
    }
    return false;
  }

  /** A replacement's barrier needs all stages at the same closed region, so none is minor then. */
  boolean isMinorAdvance(SourceProgress source, SealMap closable) {
    SealSpec seal = source.getSource().seal();
    return seal != null
        && !isReplacing()
        && seal.isMinorAdvance(getClosure(source).region(), closable);
  }

  boolean isMajorStepAwaited() {
    return progress.getSources().stream().anyMatch(source -> getClosure(source).awaitsMajorStep());
  }

  void recordStep(Kind kind) {
    if (kind == Kind.MAJOR) {
      lastMajorNanos = loop.getMonotonicNanos();
    }
  }

  /** The prompt stages of such a source get no step until this one. */
  private static boolean closesMajorPeriod(SourceProgress source, SealMap closable) {
    return source.getSource().hasMinorSteps() && closable.isUniform();
  }

  private boolean mayReleaseOutput(SourceProgress source, SealMap region) {
    SealMap closed = getClosure(source).region();
    return source.mayReleaseOutput(region, closed);
  }

  private boolean isReplacing() {
    Replacement replacement = metadata.getReplacement();
    return replacement != null && !replacement.phase().isFinished();
  }

  private SourceClosure getClosure(SourceProgress source) {
    return metadata.getClosure(source.getIndex());
  }
}
