package io.sealflow.client;

import io.sealflow.protocol.seal.SealMap;

/**
 * How far the event time of a producer has advanced for each event. A pause after a jump says
 * nothing about the jump, so this history decides whether it counts. Not thread-safe.
 */
final class FeedHistory {
  /** A jump that this many events confirm counts after a pause, whatever its size. */
  private static final int SUFFICIENT_VOTE_COUNT = 64;

  /** An ordinary gap between two events is at most this many times the average one. */
  private static final int MAX_GAP_FACTOR = 8;

  private final boolean hasEarlierSession;
  private long eventCount;
  private long baseTime = SealMap.OPEN;

  /** The number of events that preceded the confirmation of {@link #baseTime}. */
  private long baseEventCount;

  /** {@code hasEarlierSession} says whether an unknown number of events has led to a seal. */
  FeedHistory(boolean hasEarlierSession) {
    this.hasEarlierSession = hasEarlierSession;
  }

  /** Counts an event, before which {@code confirmedTime} was the highest time that counted. */
  void addEvent(long confirmedTime) {
    if (baseTime == SealMap.OPEN) {
      baseTime = confirmedTime;
      baseEventCount = eventCount;
    }
    eventCount++;
  }

  /** Returns whether the vote of {@code filter}, begun {@code elapsedMillis} ago, may end. */
  boolean isJumpPlausible(OutlierFilter filter, long elapsedMillis) {
    int voteCount = filter.getVoteCount();
    long earlierCount = eventCount - voteCount;
    long confirmedTime = filter.getConfirmedTime();
    if (confirmedTime == SealMap.OPEN
        || voteCount >= SUFFICIENT_VOTE_COUNT
        || (!hasEarlierSession && voteCount >= earlierCount)) {
      return true;
    }
    long advanceCount = baseTime == SealMap.OPEN ? 0 : earlierCount - baseEventCount;
    double averageAdvanceMillis =
        advanceCount <= 0 ? 0 : Math.max(0, ((double) confirmedTime - baseTime) / advanceCount);
    double jumpMillis = (double) filter.findVotedTime() - confirmedTime;
    return jumpMillis <= elapsedMillis + MAX_GAP_FACTOR * averageAdvanceMillis * voteCount;
  }
}
