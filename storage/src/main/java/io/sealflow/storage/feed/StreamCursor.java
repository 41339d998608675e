package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import java.util.Arrays;

/** A stream's progress in a pass. A slot is the position of a log among those of its group. */
final class StreamCursor {
  /** The offset in a log that the stream does not read. */
  static final long ABSENT = -1;

  private final ServedStream stream;
  private final long[] offsets;
  private final long[] endOffsets;
  private final int logCount;
  private long backlog;

  StreamCursor(ServedStream stream, int[] groupLogIndexes) {
    this.stream = stream;
    offsets = new long[groupLogIndexes.length];
    endOffsets = new long[offsets.length];
    Arrays.fill(offsets, ABSENT);
    Positions positions = stream.getPositions();
    logCount = positions.offsets().length;
    for (int index = 0; index < logCount; index++) {
      int slot = Arrays.binarySearch(groupLogIndexes, positions.logIndexes()[index]);
      offsets[slot] = positions.offsets()[index];
    }
  }

  ServedStream getStream() {
    return stream;
  }

  long getOffset(int slot) {
    return offsets[slot];
  }

  /** Returns the offset that the stream is to reach in this pass; never below its offset. */
  long getEndOffset(int slot) {
    return endOffsets[slot];
  }

  long getBacklog(int slot) {
    return endOffsets[slot] - offsets[slot];
  }

  /** Returns whether the stream has entries to read in this pass, and credit for them. */
  boolean isReady() {
    return backlog > 0 && stream.hasCredit();
  }

  /** Returns the mean number of entries that remain in one of the stream's logs. */
  double getLag() {
    return (double) backlog / logCount;
  }

  void beginPass(long[] committedOffsets) {
    backlog = 0;
    for (int slot = 0; slot < offsets.length; slot++) {
      long offset = offsets[slot];
      endOffsets[slot] = offset == ABSENT ? ABSENT : Math.max(offset, committedOffsets[slot]);
      backlog += getBacklog(slot);
    }
  }

  /**
   * Moves to {@code offset}.
   *
   * @param isBlocked whether this node lacks the entry there, which ends the log for this pass
   */
  void advance(int slot, long offset, boolean isBlocked) {
    backlog -= getBacklog(slot);
    offsets[slot] = offset;
    endOffsets[slot] = isBlocked ? offset : Math.max(offset, endOffsets[slot]);
    backlog += getBacklog(slot);
  }
}
