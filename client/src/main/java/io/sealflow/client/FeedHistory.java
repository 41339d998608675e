package io.sealflow.client;

import io.sealflow.protocol.seal.SealMap;
import java.util.Arrays;
import java.util.List;

/**
 * How far the event time of a producer has advanced for each event. A pause after a jump says
 * nothing about the jump, so this history decides whether it counts. Not thread-safe.
 */
final class FeedHistory {
  static final int FIRST_TIME_COUNT = 3;

  /** From this size on, the gaps within a vote show how sparse the feed has become. */
  private static final int MIN_GAP_SAMPLE_COUNT = 64;

  /** An ordinary gap between two events is at most this many times the average one. */
  private static final int MAX_GAP_FACTOR = 8;

  private final boolean hasEarlierSession;

  /** Their median is the start of the feed, even if one is an outlier. */
  private final long[] firstTimes = new long[FIRST_TIME_COUNT];

  private long eventCount;

  // Of the snapshot, whose vote has only lower bounds of the times.
  private long restoredEventCount;
  private double restoredVoteGapMillis;

  /** {@code hasEarlierSession} says whether an unknown number of events has led to a seal. */
  FeedHistory(boolean hasEarlierSession) {
    this.hasEarlierSession = hasEarlierSession;
  }

  FeedHistory(EventTimeSnapshot snapshot) {
    this(snapshot.hasEarlierSession());
    snapshot.firstTimes().forEach(this::addEvent);
    eventCount = snapshot.eventCount();
    restoredEventCount = eventCount;
    restoredVoteGapMillis = snapshot.voteGapMillis();
  }

  boolean hasEarlierSession() {
    return hasEarlierSession;
  }

  long getEventCount() {
    return eventCount;
  }

  List<Long> getFirstTimes() {
    return Arrays.stream(firstTimes).limit(eventCount).boxed().toList();
  }

  void addEvent(long time) {
    if (eventCount < firstTimes.length) {
      firstTimes[(int) eventCount] = time;
    }
    eventCount++;
  }

  /**
   * Returns whether the vote of {@code filter} may end, after {@code elapsedMillis} of the clock.
   */
  boolean isJumpPlausible(OutlierFilter filter, long elapsedMillis) {
    int voteCount = filter.getVoteCount();
    long earlierCount = eventCount - voteCount;
    long confirmedTime = filter.getConfirmedTime();
    if (confirmedTime == SealMap.OPEN || (!hasEarlierSession && voteCount >= earlierCount)) {
      return true;
    }
    double jumpMillis = (double) filter.findVotedTime() - confirmedTime;
    double gapMillis =
        Math.max(
            computeAverageGapMillis(confirmedTime, earlierCount), computeVoteGapMillis(filter));
    return jumpMillis <= elapsedMillis + MAX_GAP_FACTOR * gapMillis * voteCount;
  }

  /** Returns the average of the gaps that the restored and the later events of a vote show. */
  double computeVoteGapMillis(OutlierFilter filter) {
    int voteCount = filter.getVoteCount();
    int sampleCount = (int) Math.min(voteCount, eventCount - restoredEventCount);
    double sampleGapMillis =
        sampleCount < MIN_GAP_SAMPLE_COUNT
            ? 0
            : Math.max(0, filter.computeVoteGapMillis(sampleCount));
    return (restoredVoteGapMillis * (voteCount - sampleCount) + sampleGapMillis * sampleCount)
        / Math.max(1, voteCount);
  }

  /** The first {@code earlierCount} events have led to {@code confirmedTime}. */
  private double computeAverageGapMillis(long confirmedTime, long earlierCount) {
    if (earlierCount < 2) {
      return 0;
    }
    long[] times = Arrays.copyOf(firstTimes, (int) Math.min(earlierCount, firstTimes.length));
    Arrays.sort(times);
    int startIndex = (times.length - 1) / 2;
    return Math.max(0, (double) confirmedTime - times[startIndex])
        / (earlierCount - 1 - startIndex);
  }
}
