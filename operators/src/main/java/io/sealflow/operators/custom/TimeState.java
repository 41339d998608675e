package io.sealflow.operators.custom;

import io.sealflow.model.TimerRules;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.TimedKeyQueue;
import org.jspecify.annotations.Nullable;

/**
 * The timer and the expiry time of each partition, and the queue of pending timers.
 *
 * <p>The queue is only an index: a partition with a timer has an entry that is not later than that
 * timer, and an entry whose time is not the partition's queued time is obsolete. So postponing a
 * timer, as a session does on every record, costs no queue operation.
 */
final class TimeState {
  /** The initial value of a word. */
  static final long NO_TIME = 0;

  private static final int MAX_SPARE_ENTRY_COUNT = 4096;

  private final long timeToLiveMillis;
  private final int timerWord;
  private final int queuedWord;
  private final int maxChainLength;

  /** Counts the timers since the last written record, if chains have a limit. */
  private final int chainWord;

  private final @Nullable AccessTime lastRecord;
  private TimedKeyQueue queue;
  private long sweptMillis = Long.MIN_VALUE;
  private boolean isSweepResumed;

  @SuppressWarnings(
      "NullAway.Init") // The table needs the fields that this adds, so createQueue follows.
  TimeState(ComponentBinding binding, int maxChainLength) {
    this.maxChainLength = maxChainLength;
    timeToLiveMillis = binding.getTimeToLiveMillis();
    timerWord = binding.hasTimers() ? binding.layout.addWord("timer") : -1;
    queuedWord = binding.hasTimers() ? binding.layout.addWord("$queued timer") : -1;
    chainWord =
        binding.hasTimers() && maxChainLength != TimerRules.UNLIMITED
            ? binding.layout.addWord("$timer chain")
            : -1;
    lastRecord = timeToLiveMillis > 0 ? new AccessTime(binding.layout) : null;
  }

  /** Maps {@code Long.MAX_VALUE}, which never passes, to {@link #NO_TIME}. Its own inverse. */
  static long encodeTime(long timeMillis) {
    return timeMillis ^ Long.MAX_VALUE;
  }

  void createQueue(PartitionTable table) {
    queue = new TimedKeyQueue(table);
  }

  boolean isEnabled() {
    return timerWord >= 0 || lastRecord != null;
  }

  int getTimerWord() {
    if (timerWord < 0) {
      throw new IllegalStateException("timers require Configuration.enableTimers");
    }
    return timerWord;
  }

  /** Returns {@code Long.MAX_VALUE} if the partition has no timer. */
  long getTimer(StateView state) {
    return timerWord < 0 ? Long.MAX_VALUE : encodeTime(state.getWord(timerWord));
  }

  boolean hasChainLimit() {
    return chainWord >= 0;
  }

  boolean exceedsChainLimit(long chainLength) {
    return hasChainLimit() && chainLength > maxChainLength;
  }

  long getChainLength(StateView state) {
    return hasChainLimit() ? state.getWord(chainWord) : 0;
  }

  void setChainLength(StateView state, long chainLength) {
    if (hasChainLimit()) {
      state.putWord(chainWord, chainLength);
    }
  }

  long getLastAccess(StateView state) {
    return lastRecord == null ? 0 : lastRecord.getMillis(state);
  }

  void recordAccess(StateView state, long timeMillis) {
    if (lastRecord != null) {
      lastRecord.setMillis(state, timeMillis);
    }
  }

  boolean isExpired(StateView state, long timeMillis) {
    if (lastRecord == null) {
      return false;
    }
    long lastMillis = lastRecord.getMillis(state);
    // Whether a partition is new is unpredictable, so that is not a branch.
    long elapsedMillis = (timeMillis - lastMillis) & state.getStateMask();
    return Long.compareUnsigned(elapsedMillis, timeToLiveMillis) >= 0 && timeMillis >= lastMillis;
  }

  /** Makes the next time the start of the sweep, so that a restore causes no complete round. */
  void resumeSweep() {
    isSweepResumed = true;
  }

  /**
   * Returns the share of the slots to sweep at {@code timeMillis}. It is proportional to the
   * elapsed time, so that a round takes half the time to live. Sweeps only free memory; they never
   * change output.
   */
  double advanceSweep(long timeMillis) {
    if (lastRecord == null || timeMillis <= sweptMillis) {
      return 0;
    }
    double elapsedMillis = isSweepResumed ? 0 : (double) timeMillis - (double) sweptMillis;
    sweptMillis = timeMillis;
    isSweepResumed = false;
    return timeMillis == Long.MAX_VALUE ? 1 : 2 * elapsedMillis / (double) timeToLiveMillis;
  }

  /** Adds a queue entry if the partition's timer is earlier than its queued time. */
  void enqueueTimer(StateView state, Rows keys, int row) {
    long timer = getTimer(state);
    if (timer != Long.MAX_VALUE && timer < encodeTime(state.getWord(queuedWord))) {
      state.putWord(queuedWord, encodeTime(timer));
      queue.addEntry(timer, keys.toBatch(), row);
    }
  }

  /**
   * Empties the queue if most of its entries must be obsolete, and returns whether it did. The
   * caller then enqueues the timer of each partition again.
   */
  boolean clearObsoleteQueue(long partitionCount) {
    boolean isObsolete = queue.getEntryCount() > 2 * partitionCount + MAX_SPARE_ENTRY_COUNT;
    if (isObsolete) {
      queue.clear();
    }
    return isObsolete;
  }

  void clearQueuedTime(StateView state) {
    if (queuedWord >= 0) {
      state.putWord(queuedWord, NO_TIME);
    }
  }

  boolean isCurrent(TimedKeyQueue.Entry entry, StateView state) {
    return encodeTime(state.getWord(queuedWord)) == entry.timeMillis();
  }

  /** Removes and returns the earliest entry if it is before {@code timeMillis}. */
  TimedKeyQueue.@Nullable Entry pollEntry(long timeMillis) {
    return queue.pollEntry(timeMillis);
  }
}
