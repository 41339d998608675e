package io.sealflow.controller.log;

import java.time.Duration;

/**
 * Rations the moves of logs within one zone. Each move sends the log's record, with its digests, to
 * every node, and the relays of a wide cluster forward it twelve times (journal/wide-balancing.md).
 */
final class MoveBudget {
  /** The moves in a second, times the zone's ingest nodes. */
  private static final double NODE_MOVES_PER_SECOND = 64;

  private static final double MIN_MOVES_PER_SECOND = 1.5;

  /** The budget that can be saved, as the time in which it accrues. */
  private static final Duration BURST_PERIOD = Duration.ofSeconds(8);

  private double moveCount = Double.MAX_VALUE;

  /** Adds the budget of a round of one second. */
  void beginRound(int zoneNodeCount) {
    double movesPerSecond = Math.max(MIN_MOVES_PER_SECOND, NODE_MOVES_PER_SECOND / zoneNodeCount);
    moveCount =
        Math.min(moveCount + movesPerSecond, movesPerSecond * (double) BURST_PERIOD.toSeconds());
  }

  boolean hasMoves(int count) {
    return moveCount >= count;
  }

  void recordMove() {
    moveCount--;
  }
}
