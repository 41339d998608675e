package io.sealflow.worker.poison;

import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputLog;
import io.sealflow.worker.shard.OutputPosition;
import io.sealflow.worker.shard.ShardContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether stored output stems from a failed callback, by reproducing that output without
 * it. Positions do not tell if the record has waited: a fold may have only collected it, or one run
 * may have read it and another applied its step.
 */
final class OutputVerification implements Probe {
  /** About 5 s, in which a peer can vote for the reproduced entries, so that they are readable. */
  private static final int COMMIT_TIMEOUT_TICKS = 32;

  /** About 60 s, for which a run looks for the origin of entries that have no frontier. */
  private static final int SEARCH_TIMEOUT_TICKS = 375;

  private final ShardContext context;
  private final Failure failure;
  private final SkipPoints skipPoints;
  private final Skips skips;

  /** Null for computed logs, whose stored entries the run computes again. */
  private final @Nullable CommittedOutput committed;

  private boolean hasPassedLimit;
  private int tickCount;

  OutputVerification(
      ShardContext context,
      Failure failure,
      SkipPoints skipPoints,
      Skips skips,
      @Nullable CommittedOutput committed) {
    this.skipPoints = skipPoints;
    this.skips = skips;
    this.context = context;
    this.failure = failure;
    this.committed = committed;
  }

  @Override
  public void start(ReplicaRun run) {
    if (committed != null) {
      advanceLimit(run, committed);
    }
  }

  /**
   * The run first repeats the input that has succeeded, because it omits only later equal records.
   * It pauses at skip points as any run does.
   */
  private void advanceLimit(ReplicaRun run, CommittedOutput logs) {
    InputPoint current = run.getCompletedFrontier().toInputPoint();
    InputPoint target =
        current.hasReached(failure.completed()) ? findOrigin(run, logs) : failure.completed();
    hasPassedLimit = current.hasReached(target);
    Frontier limit = context.toFrontier(current.merge(target));
    Frontier skipPoint = skipPoints.findNextPoint(run.getCompletedFrontier());
    if (hasPassedLimit) {
      run.setInputLimit(null);
    } else {
      run.setInputLimit(skipPoint != null && limit.hasReached(skipPoint) ? skipPoint : limit);
    }
  }

  /**
   * Returns the input that must reproduce {@code logs}. If a skip has moved to a delivered record,
   * a later equal one stands for it, which lies before the skip's count point.
   */
  private InputPoint findOrigin(ReplicaRun run, CommittedOutput logs) {
    Frontier frontier = context.toFrontier(logs.frontier());
    Frontier countLimit =
        run.getCompletedFrontier().hasReached(frontier) && run.isRecomputing()
            ? skips.findCountLimit(frontier)
            : null;
    return countLimit == null ? logs.frontier() : countLimit.toInputPoint();
  }

  @Override
  public Status proceed(ReplicaRun run) {
    if (committed == null) {
      hasPassedLimit = run.isAtBoundary() && !run.isRecomputing();
      if (hasPassedLimit) {
        return run.isOutputSettled() || tickCount > COMMIT_TIMEOUT_TICKS
            ? Status.FINISHED
            : Status.WAITING;
      }
    } else if (hasComparedLogs(run, committed)) {
      return Status.FINISHED;
    }
    return run.processInput() ? Status.RUNNING : Status.WAITING;
  }

  private boolean hasComparedLogs(ReplicaRun run, CommittedOutput logs) {
    if (run.isAtInputLimit()) {
      advanceLimit(run, logs);
    }
    return hasPassedLimit
        && run.getOutputs().stream().allMatch(OutputLog::hasCredit)
        && run.isAtBoundary()
        && (!run.isRecomputing() || logs.isFrontierKnown() || tickCount > SEARCH_TIMEOUT_TICKS);
  }

  @Override
  public void onTick() {
    tickCount += hasPassedLimit ? 1 : 0;
  }

  @Override
  public @Nullable List<OutputPosition> getComparedEnds(List<OutputPosition> starts) {
    return committed == null ? null : committed.ends();
  }
}
