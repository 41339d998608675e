package io.sealflow.client;

import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.seal.SealMap;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntToLongFunction;

/**
 * Derives the seal of a live producer from its event times, such that outliers make none of their
 * successors late. Future times go to {@link FutureTimes} and the others to an {@link
 * OutlierFilter}, whose votes the clock can end early. Not thread-safe.
 */
public final class ConfirmedEventTime {
  /**
   * A vote ends once its events have kept arriving for this time, if no event waits. If the jump
   * fits the {@link FeedHistory}, a vote of n events ends an n-th of this time after its start,
   * because a feed that ends with a jump would otherwise leave its windows open.
   */
  public static final Duration VOTE_TIMEOUT = Duration.ofSeconds(30);

  /** The write time of an event that has none. */
  public static final long NO_WRITE_TIME = SealMap.OPEN;

  private static final long NO_ARRIVAL = Long.MIN_VALUE;

  private final FutureTimes futureTimes = new FutureTimes();
  private final long latenessMillis;
  private final int minFirstVoteCount;
  private FeedHistory history;
  private OutlierFilter filter;

  /** The time since which all events were at most the lateness behind the clock, or CLOSED. */
  private long firstCurrentTime = SealMap.CLOSED;

  private boolean hasOnlyCurrentEvents = true;
  private long lastArrivalMillis = NO_ARRIVAL;

  /** How long no event had arrived before the first event of the vote. */
  private long pauseBeforeVoteMillis;

  /** Whether the last event that was not in the future had happened before it was written. */
  private boolean areWriteTimesBounds;

  /**
   * @param sealedTime what the producer has sealed for all keys
   * @param minFirstVoteCount the events that suffice for the first time of a producer without seal
   */
  public ConfirmedEventTime(Duration lateness, long sealedTime, int minFirstVoteCount) {
    this.minFirstVoteCount = minFirstVoteCount;
    latenessMillis = lateness.toMillis();
    filter = new OutlierFilter(latenessMillis);
    history = new FeedHistory(sealedTime != SealMap.OPEN);
    if (sealedTime != SealMap.OPEN) {
      filter.confirmTime(Math.min(sealedTime, Long.MAX_VALUE - latenessMillis) + latenessMillis);
    }
  }

  /**
   * Adds the first {@code rowCount} of {@code times}, apart from those of {@code refusals}.
   *
   * @param writeTimes when each row was written to the system from which it is read
   */
  public void addSavedTimes(
      Column times,
      int rowCount,
      List<SendResult.Refusal> refusals,
      IntToLongFunction writeTimes,
      long nowMillis) {
    handleClockChange(nowMillis);
    BitSet refusedRows = new BitSet();
    refusals.forEach(refusal -> refusedRows.set(refusal.row()));
    for (int row = 0; row < rowCount; row++) {
      if (!refusedRows.get(row) && !times.isNull(row)) {
        addSavedTime(times.getMillis(row), writeTimes.applyAsLong(row), nowMillis);
      }
    }
  }

  public EventTimeSnapshot createSnapshot() {
    return new EventTimeSnapshot(
        filter.getConfirmedTime(),
        latenessMillis,
        lastArrivalMillis,
        areWriteTimesBounds,
        history.hasEarlierSession(),
        history.getEventCount(),
        history.getFirstTimes(),
        filter.getVoteCount(),
        (long) history.computeVoteGapMillis(filter),
        filter.compressVote());
  }

  /** Continues after the events of {@code snapshot}, whose vote's timeout starts anew. */
  public void restoreSnapshot(EventTimeSnapshot snapshot, long nowMillis) {
    assert history.getEventCount() == 0 : "a snapshot must precede all events";
    if (snapshot.eventCount() > 0) {
      history = new FeedHistory(snapshot);
      lastArrivalMillis = snapshot.lastArrivalMillis();
      areWriteTimesBounds = snapshot.areWriteTimesBounds();
      // A larger lateness may have accepted an outlier, so a smaller one must not advance the seal.
      long reductionMillis = Math.max(0, snapshot.latenessMillis() - latenessMillis);
      long minTime = SealMap.subtractLateness(snapshot.confirmedTime(), reductionMillis);
      long time = Math.max(minTime, Math.min(filter.getConfirmedTime(), snapshot.confirmedTime()));
      filter = new OutlierFilter(latenessMillis);
      filter.confirmTime(time);
    }
    for (long time : snapshot.expandVote()) {
      filter.addTime(time, nowMillis);
    }
  }

  /** Returns whether the {@link #VOTE_TIMEOUT} has advanced the time. */
  public boolean endExpiredVotes(long nowMillis, BooleanSupplier hasNoWaitingEvents) {
    long initialTime = filter.getConfirmedTime();
    long expiredTime = findExpiredTime(nowMillis);
    if (expiredTime == SealMap.OPEN
        || filter.getJumpTime() == SealMap.OPEN
        || !hasNoWaitingEvents.getAsBoolean()) {
      return false;
    }
    while (expiredTime > filter.getConfirmedTime()) {
      filter.confirmTime(expiredTime);
      expiredTime = findExpiredTime(nowMillis);
    }
    return filter.getConfirmedTime() > initialTime;
  }

  /** Ends the votes of an input that has no further events. */
  void endAllVotes() {
    filter.endAllVotes();
  }

  /** Returns the highest time that counts minus the lateness, or {@link SealMap#OPEN}. */
  public long computeSealTime(long nowMillis) {
    handleClockChange(nowMillis);
    if (filter.getConfirmedTime() == SealMap.OPEN && filter.getVoteCount() >= minFirstVoteCount) {
      if (hasOnlyCurrentEvents) {
        filter.endAllVotes();
      } else {
        filter.endVote();
      }
    }
    return subtractLateness(filter.getConfirmedTime());
  }

  /** Returns the time of the vote that counts by the clock, or {@link SealMap#OPEN}. */
  private long findExpiredTime(long nowMillis) {
    int voteCount = filter.getVoteCount();
    if (voteCount == 0) {
      return SealMap.OPEN;
    }
    long timeoutMillis = VOTE_TIMEOUT.toMillis() / voteCount;
    long elapsedMillis = nowMillis - filter.getVoteStartMillis();
    long arrivalMillis = filter.getLastVoteMillis() - filter.getVoteStartMillis();
    // A pause before the jump explains it only if events keep arriving after it.
    long pauseMillis = arrivalMillis >= timeoutMillis ? pauseBeforeVoteMillis : 0;
    return elapsedMillis >= timeoutMillis
            && history.isJumpPlausible(filter, pauseMillis + elapsedMillis)
        ? filter.findVotedTime()
        : filter.findLastingTime(VOTE_TIMEOUT.toMillis());
  }

  private void handleClockChange(long nowMillis) {
    if (filter.getConfirmedTime() > nowMillis) {
      filter = new OutlierFilter(latenessMillis);
    }
  }

  private void addSavedTime(long time, long writeTime, long nowMillis) {
    boolean isAfterWrite = subtractLateness(time) > writeTime;
    if (isAfterWrite && areWriteTimesBounds && writeTime != NO_WRITE_TIME && filter.isJump(time)) {
      addFutureTime(time, Math.min(writeTime, nowMillis));
      return;
    }
    if (time > nowMillis) {
      addFutureTime(time, nowMillis);
      return;
    }
    futureTimes.clear();
    areWriteTimesBounds = !isAfterWrite;
    boolean isCurrent = time >= subtractLateness(nowMillis);
    history.addEvent(time);
    if (filter.getVoteCount() == 0 && lastArrivalMillis != NO_ARRIVAL) {
      pauseBeforeVoteMillis = Math.max(0, nowMillis - lastArrivalMillis);
    } else if (filter.getVoteCount() == 0 && isCurrent) {
      // The clock explains any jump from the seal of an earlier session.
      pauseBeforeVoteMillis = nowMillis;
    }
    lastArrivalMillis = nowMillis;
    boolean isFeedCurrent =
        firstCurrentTime != SealMap.CLOSED && filter.getConfirmedTime() >= firstCurrentTime;
    if (isCurrent && isFeedCurrent) {
      // The clock explains the difference to the previous event.
      filter.confirmTime(time);
    } else {
      filter.addTime(time, nowMillis);
    }
    hasOnlyCurrentEvents &= isCurrent;
    firstCurrentTime = isCurrent ? Math.min(firstCurrentTime, time) : SealMap.CLOSED;
  }

  private void addFutureTime(long time, long clockMillis) {
    long passedTime = futureTimes.addTime(time, clockMillis);
    if (passedTime != SealMap.OPEN) {
      filter.confirmTime(passedTime);
    }
  }

  private long subtractLateness(long time) {
    return SealMap.subtractLateness(time, latenessMillis);
  }
}
