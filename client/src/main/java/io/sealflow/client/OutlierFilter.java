package io.sealflow.client;

import io.sealflow.protocol.seal.SealMap;
import java.util.Arrays;
import java.util.List;

/**
 * The highest event time of a producer, apart from outliers. A time that exceeds it by more than
 * the lateness is a jump, and starts a vote of the events from there on. The jump is dropped once
 * as many of them are no jumps. Otherwise their median counts when the vote ends. The result
 * depends only on the calls, and stored attempts of {@code produce} depend on it. Not thread-safe.
 */
public final class OutlierFilter {
  /** A vote ends with this many events, so fewer than half as many outliers never count. */
  public static final int MAX_VOTE_COUNT = 4096;

  private final long latenessMillis;
  private long confirmedTime = SealMap.OPEN;
  private long[] times = new long[2];
  private long[] arrivalMillis = new long[2];
  private int voteCount;
  private int jumpCount;

  public OutlierFilter(long latenessMillis) {
    this.latenessMillis = latenessMillis;
  }

  /** Returns the highest time that counts, or {@link SealMap#OPEN}. */
  public long getConfirmedTime() {
    return confirmedTime;
  }

  /** {@code nowMillis} affects only {@link #getVoteStartMillis} and {@link #getLastVoteMillis}. */
  public void addTime(long time, long nowMillis) {
    addVote(time, nowMillis);
    if (voteCount == MAX_VOTE_COUNT) {
      confirmTime(findMedianTime(voteCount));
    }
  }

  /** Returns false if {@link #addTime} would change nothing. */
  public boolean isAffectedBy(long time) {
    return time > confirmedTime || voteCount > 0;
  }

  /** Ends the votes of an input that has no further events. */
  public void endAllVotes() {
    long previousTime;
    do {
      previousTime = confirmedTime;
      endVote();
    } while (confirmedTime > previousTime);
  }

  void endVote() {
    if (voteCount > 0) {
      confirmTime(findVotedTime());
    }
  }

  /**
   * Returns the median, but no time after the last event, whose successors may be near it. Requires
   * a vote in progress.
   */
  long findVotedTime() {
    return Math.min(findMedianTime(voteCount), times[voteCount - 1]);
  }

  /**
   * Returns the median of the events that arrived at least {@code durationMillis} before the last,
   * but at most {@link #findVotedTime}. Returns {@link SealMap#OPEN} if there are none.
   */
  long findLastingTime(long durationMillis) {
    int count = 0;
    while (count < voteCount && getLastVoteMillis() - arrivalMillis[count] >= durationMillis) {
      count++;
    }
    return count == 0 ? SealMap.OPEN : Math.min(findMedianTime(count), findVotedTime());
  }

  /**
   * Returns how far the last {@code eventCount} times of the vote, at least three, advance for each
   * event. That is the smaller rate on the two sides of their middle, so it is not positive for
   * equal or unordered times, nor for one step between them.
   */
  double computeVoteGapMillis(int eventCount) {
    int count = eventCount / 3;
    int startIndex = voteCount - eventCount;
    long first = sortTimes(startIndex, count)[3 * count / 4];
    long middle = sortTimes(startIndex + count, count)[count / 2];
    long last = sortTimes(voteCount - count, count)[count / 4];
    return Math.min((double) middle - first, (double) last - middle) / (eventCount / 4.0);
  }

  /** Counts {@code time} without a vote. The jumps that remain beyond it start another one. */
  void confirmTime(long time) {
    confirmedTime = Math.max(confirmedTime, time);
    int previousCount = voteCount;
    voteCount = 0;
    jumpCount = 0;
    for (int index = 0; index < previousCount; index++) {
      addVote(times[index], arrivalMillis[index]);
    }
  }

  boolean isJump(long time) {
    return SealMap.subtractLateness(time, latenessMillis) > confirmedTime;
  }

  int getVoteCount() {
    return voteCount;
  }

  List<Long> compressVote() {
    return EventTimeSnapshot.compressVote(times, voteCount);
  }

  /** Requires a vote in progress. */
  long getVoteStartMillis() {
    return arrivalMillis[0];
  }

  /** Requires a vote in progress. */
  long getLastVoteMillis() {
    return arrivalMillis[voteCount - 1];
  }

  /** Returns the time of the last event if that is a jump, and otherwise {@link SealMap#OPEN}. */
  long getJumpTime() {
    return voteCount > 0 && isJump(times[voteCount - 1]) ? times[voteCount - 1] : SealMap.OPEN;
  }

  private void addVote(long time, long nowMillis) {
    if (isJump(time)) {
      jumpCount++;
    } else {
      confirmedTime = Math.max(confirmedTime, time);
    }
    if (2 * jumpCount <= voteCount + 1) {
      voteCount = 0;
      jumpCount = 0;
      return;
    }
    if (voteCount == times.length) {
      times = Arrays.copyOf(times, 2 * voteCount);
      arrivalMillis = Arrays.copyOf(arrivalMillis, 2 * voteCount);
    }
    times[voteCount] = time;
    arrivalMillis[voteCount++] = nowMillis;
  }

  private long findMedianTime(int count) {
    return sortTimes(0, count)[(count - 1) / 2];
  }

  private long[] sortTimes(int startIndex, int count) {
    long[] sorted = Arrays.copyOfRange(times, startIndex, startIndex + count);
    Arrays.sort(sorted);
    return sorted;
  }
}
