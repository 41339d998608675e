package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedChunk.Range;
import io.sealflow.protocol.feed.FeedMessages.Backlog;
import io.sealflow.protocol.feed.FeedMessages.Demand;
import io.sealflow.protocol.feed.FeedMessages.Positions;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** A stream's offsets and limits. A slot is the index of a log among those of the stream. */
final class StreamCursor {
  private final ServedStream stream;
  private final int[] logIndexes;

  /** The stream's own array, which {@link #sendChunk} advances. */
  private final long[] offsets;

  /** The committed offsets at the last {@link #beginPeriod}; never below {@link #offsets}. */
  private final long[] endOffsets;

  /** The end offsets, lowered to what {@link #appliedDemand} allows. */
  private final long[] limits;

  private @Nullable StepBoundaries stepBoundaries;
  private @Nullable Demand appliedDemand;
  private boolean lacksRequestedEntries;
  private boolean hasMissingEntry;
  private long periodStartMillis = -1;
  private long backlog;
  private long allowedEntryCount;

  StreamCursor(ServedStream stream, Positions positions) {
    this.stream = stream;
    logIndexes = positions.logIndexes();
    offsets = positions.offsets();
    endOffsets = offsets.clone();
    limits = offsets.clone();
  }

  ServedStream getStream() {
    return stream;
  }

  /** Returns the next offsets by slot, which the caller must not modify. */
  long[] getOffsets() {
    return offsets;
  }

  /** Returns the offset that the stream may reach now. Valid after {@link #isReady}. */
  long getLimit(int slot) {
    return limits[slot];
  }

  /** Returns the mean number of entries that remain in one of the stream's logs. */
  double getMeanBacklog() {
    return (double) backlog / Math.max(1, offsets.length);
  }

  /** Returns whether the reader's credit and ranges allow a chunk. */
  boolean isReady() {
    if (backlog == 0) {
      return false;
    }
    applyDemand();
    return allowedEntryCount > 0 && stream.hasCredit();
  }

  /** Returns whether the stream may take all of {@code span} next. Valid after {@link #isReady}. */
  boolean canTake(Span span) {
    for (Range range : span.getLogRanges()) {
      int slot = findSlot(range.logIndex());
      if (slot < 0 || offsets[slot] != range.fromOffset() || limits[slot] < range.toOffset()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns whether the stream has yet to be sent an entry of {@code span}. A lagging reader may
   * still be reading an earlier segment of a log on another server, and so needs that log too.
   */
  boolean mayNeed(Span span) {
    for (Range range : span.getLogRanges()) {
      int slot = findSlot(range.logIndex());
      if (slot < 0 ? stream.isLagging() : offsets[slot] < range.toOffset()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the part of {@code span} that the stream may take next. */
  Span.Slice sliceSpan(Span span) {
    return span.slice(indexByLog(offsets), indexByLog(limits));
  }

  /** Makes each range of a backlog end with a step as well, unless {@code boundaries} is null. */
  void setStepBoundaries(@Nullable StepBoundaries boundaries) {
    stepBoundaries = boundaries;
  }

  /**
   * Returns by slot the end of the first range that has an entry at or after {@code startOffsets}
   * within the limits. Without such a range it returns the limits.
   */
  long[] findRangeEnd(long[] startOffsets) {
    long[] rangeEnd = findRequestedRangeEnd(startOffsets);
    return stepBoundaries != null && stream.isLagging()
        ? stepBoundaries.limitToFirstStep(logIndexes, startOffsets, rangeEnd)
        : rangeEnd;
  }

  private long[] findRequestedRangeEnd(long[] startOffsets) {
    for (long[] rangeEnd : stream.getDemand().rangeEnds()) {
      for (int slot = 0; slot < offsets.length; slot++) {
        if (startOffsets[slot] < Math.min(rangeEnd[slot], limits[slot])) {
          long[] bounded = new long[offsets.length];
          Arrays.setAll(bounded, index -> Math.min(rangeEnd[index], limits[index]));
          return bounded;
        }
      }
    }
    return limits;
  }

  /**
   * Extends the backlog to the committed offsets.
   *
   * @param getCommittedOffset takes a slot
   */
  void beginPeriod(IntToLongFunction getCommittedOffset, long nowMillis) {
    if (periodStartMillis >= 0) {
      stream.recordPeriod(nowMillis - periodStartMillis, backlog > 0, classifyBacklog());
    }
    periodStartMillis = nowMillis;
    hasMissingEntry = false;
    backlog = 0;
    for (int slot = 0; slot < offsets.length; slot++) {
      endOffsets[slot] = Math.max(offsets[slot], getCommittedOffset.applyAsLong(slot));
      backlog += endOffsets[slot] - offsets[slot];
    }
    appliedDemand = null;
  }

  /** Sends a chunk that the stream {@linkplain #canTake can take}. */
  void sendChunk(FeedChunk chunk) {
    for (Range range : chunk.ranges()) {
      offsets[findSlot(range.logIndex())] = range.toOffset();
    }
    long entryCount = chunk.getEntryCount();
    backlog -= entryCount;
    allowedEntryCount -= entryCount;
    stream.sendChunk(chunk);
  }

  /** Ends a log for this period, because this node lacks its entry at {@code offset}. */
  void markMissing(int logIndex, long offset) {
    int slot = findSlot(logIndex);
    backlog -= endOffsets[slot] - offset;
    endOffsets[slot] = offset;
    hasMissingEntry = true;
    appliedDemand = null;
  }

  /** Returns a negative number if the stream does not read the log. */
  private int findSlot(int logIndex) {
    return logIndex < logIndexes.length && logIndexes[logIndex] == logIndex
        ? logIndex
        : Arrays.binarySearch(logIndexes, logIndex);
  }

  /** Returns a function from a log index to its element of {@code values}, or to -1. */
  private IntToLongFunction indexByLog(long[] values) {
    return logIndex -> {
      int slot = findSlot(logIndex);
      return slot < 0 ? -1 : values[slot];
    };
  }

  /** A reader that reads ahead often names entries before this node learns of their commit. */
  private Backlog classifyBacklog() {
    applyDemand();
    if (hasMissingEntry || (lacksRequestedEntries && !stream.getDemand().readsAhead())) {
      return Backlog.MISSING;
    }
    return isReady() && !lacksRequestedEntries ? Backlog.QUEUED : Backlog.NONE;
  }

  /**
   * Stops at a range that this node cannot complete. Its reader would have to buffer all later ones
   * while it looks for the missing entries.
   */
  private long[] findLastRangeEnd(Demand demand) {
    lacksRequestedEntries = false;
    for (long[] rangeEnd : demand.rangeEnds()) {
      for (int slot = 0; slot < offsets.length; slot++) {
        if (rangeEnd[slot] > endOffsets[slot]) {
          lacksRequestedEntries = true;
          return rangeEnd;
        }
      }
    }
    return demand.rangeEnds().isEmpty() ? new long[offsets.length] : demand.rangeEnds().getLast();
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
    for (int slot = 0; slot < offsets.length; slot++) {
      limits[slot] =
          demand.readsAhead()
              ? endOffsets[slot]
              : Math.clamp(lastRangeEnd[slot], offsets[slot], endOffsets[slot]);
      allowedEntryCount += limits[slot] - offsets[slot];
    }
  }
}
