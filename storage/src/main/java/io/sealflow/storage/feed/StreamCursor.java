package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Backlog;
import io.sealflow.protocol.feed.FeedMessages.Demand;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A stream's offsets and limits. A slot is the position of a log among those of its group. */
final class StreamCursor {
  /** The offset in a log that the stream does not read. */
  static final long ABSENT = -1;

  private final ServedStream stream;

  /** The slot of each log of the stream. */
  private final int[] slots;

  private final long[] offsets;

  /** The committed offsets at the last {@link #beginPeriod}; never below {@link #offsets}. */
  private final long[] endOffsets;

  /** The end offsets, lowered to what {@link #appliedDemand} allows. */
  private final long[] limits;

  private @Nullable Demand appliedDemand;
  private boolean lacksRequestedEntries;
  private boolean hasMissingEntry;
  private long backlog;
  private long allowedEntryCount;
  private long committedEntryCount = ABSENT;

  StreamCursor(ServedStream stream, int[] groupLogIndexes) {
    this.stream = stream;
    Positions positions = stream.getPositions();
    slots =
        Arrays.stream(positions.logIndexes())
            .map(logIndex -> Arrays.binarySearch(groupLogIndexes, logIndex))
            .toArray();
    offsets = new long[groupLogIndexes.length];
    Arrays.fill(offsets, ABSENT);
    for (int index = 0; index < slots.length; index++) {
      offsets[slots[index]] = positions.offsets()[index];
    }
    endOffsets = offsets.clone();
    limits = offsets.clone();
  }

  ServedStream getStream() {
    return stream;
  }

  StreamProgress getProgress() {
    return stream.getProgress();
  }

  /** Returns whether the stream has a backlog, and its reader has not needed more chunks yet. */
  boolean isWaitingForReader() {
    return backlog > 0 && (!isReady() || stream.hasBufferedChunks());
  }

  /**
   * Returns whether others may wait for this stream. An idle reader that takes no chunk waits for
   * something else, possibly for one of those streams.
   */
  boolean isAwaitable() {
    return getProgress().isAdvancing()
        && (getProgress().wasServedRecently() || (stream.getSession().isWorking() && !isReady()));
  }

  long getOffset(int slot) {
    return offsets[slot];
  }

  boolean hasBacklog(int slot) {
    return offsets[slot] < endOffsets[slot];
  }

  /** Returns the offset that the stream may reach now. Valid after {@link #isReady}. */
  long getLimit(int slot) {
    return limits[slot];
  }

  /** Returns whether the reader's credit and ranges allow a chunk. */
  boolean isReady() {
    if (backlog == 0) {
      return false;
    }
    applyDemand();
    return allowedEntryCount > 0 && stream.hasCredit();
  }

  /** Returns the mean number of entries that remain in one of the stream's logs. */
  double getLag() {
    return (double) backlog / Math.max(1, slots.length);
  }

  /** Returns by slot the end of the first range that has entries to send, or null. */
  long @Nullable [] findRangeEnd() {
    for (long[] rangeEnd : stream.getDemand().rangeEnds()) {
      if (hasBacklogBelow(rangeEnd)) {
        long[] bySlot = new long[offsets.length];
        for (int index = 0; index < slots.length; index++) {
          bySlot[slots[index]] = rangeEnd[index];
        }
        return bySlot;
      }
    }
    return null;
  }

  /** Extends the backlog to {@code committedOffsets}, {@code periodMillis} after the last call. */
  void beginPeriod(long[] committedOffsets, long periodMillis) {
    boolean hadBacklog = backlog > 0;
    boolean wasBlocked = hadBacklog && !isReady();
    stream.setBacklog(classifyBacklog());
    hasMissingEntry = false;
    long previousCount = committedEntryCount;
    committedEntryCount = 0;
    backlog = 0;
    for (int slot : slots) {
      committedEntryCount += committedOffsets[slot];
      endOffsets[slot] = Math.max(offsets[slot], committedOffsets[slot]);
      backlog += endOffsets[slot] - offsets[slot];
    }
    appliedDemand = null;
    if (previousCount != ABSENT) {
      stream
          .getProgress()
          .recordPeriod(periodMillis, hadBacklog, wasBlocked, committedEntryCount - previousCount);
    }
  }

  /**
   * Moves to {@code offset}.
   *
   * @param isMissing whether this node lacks the entry there, which ends the log for this period
   */
  void advance(int slot, long offset, boolean isMissing) {
    backlog -= (isMissing ? endOffsets[slot] : offset) - offsets[slot];
    allowedEntryCount -= limits[slot] - offsets[slot];
    offsets[slot] = offset;
    endOffsets[slot] = isMissing ? offset : endOffsets[slot];
    limits[slot] = Math.clamp(limits[slot], offset, endOffsets[slot]);
    allowedEntryCount += limits[slot] - offset;
    hasMissingEntry |= isMissing;
    appliedDemand = isMissing ? null : appliedDemand;
  }

  /** A reader that reads ahead often names entries before this node learns of their commit. */
  private Backlog classifyBacklog() {
    applyDemand();
    if (hasMissingEntry
        || (lacksRequestedEntries
            && !stream.getDemand().readsAhead()
            && committedEntryCount != ABSENT)) {
      return Backlog.MISSING;
    }
    return isReady() && !lacksRequestedEntries ? Backlog.QUEUED : Backlog.NONE;
  }

  private boolean hasBacklogBelow(long[] rangeEnd) {
    for (int index = 0; index < slots.length; index++) {
      if (offsets[slots[index]] < Math.min(rangeEnd[index], endOffsets[slots[index]])) {
        return true;
      }
    }
    return false;
  }

  /**
   * Stops at a range that this node cannot complete. Its reader would have to buffer all later ones
   * while it looks for the missing entries.
   */
  private long[] findLastRangeEnd(Demand demand) {
    lacksRequestedEntries = false;
    for (long[] rangeEnd : demand.rangeEnds()) {
      for (int index = 0; index < slots.length; index++) {
        if (rangeEnd[index] > endOffsets[slots[index]]) {
          lacksRequestedEntries = true;
          return rangeEnd;
        }
      }
    }
    return demand.rangeEnds().isEmpty() ? new long[slots.length] : demand.rangeEnds().getLast();
  }

  @SuppressWarnings("ReferenceEquality")
  private void applyDemand() {
    Demand demand = stream.getDemand();
    if (demand == appliedDemand) {
      return;
    }
    appliedDemand = demand;
    allowedEntryCount = 0;
    long[] lastRangeEnd = findLastRangeEnd(demand);
    for (int index = 0; index < slots.length; index++) {
      int slot = slots[index];
      long requested = lastRangeEnd[index];
      limits[slot] =
          demand.readsAhead()
              ? endOffsets[slot]
              : Math.clamp(requested, offsets[slot], endOffsets[slot]);
      allowedEntryCount += limits[slot] - offsets[slot];
    }
  }
}
