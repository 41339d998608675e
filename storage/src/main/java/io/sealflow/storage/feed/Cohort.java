package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.FeedMessages.Positions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams at the same offsets of the same logs, whose entries are read and evaluated once. */
final class Cohort {
  private final List<ServedStream> streams = new ArrayList<>();
  private final StreamGroup group;
  private final Positions start;
  private final double lag;
  private @Nullable Cohort next;
  private boolean isDrained;
  private long lastTurn = Long.MAX_VALUE;

  Cohort(StreamGroup group, Positions start, long[] committedOffsets) {
    this.group = group;
    this.start = start;
    long entryCount = 0;
    for (int slot = 0; slot < committedOffsets.length; slot++) {
      entryCount += Math.max(0, committedOffsets[slot] - start.offsets()[slot]);
    }
    lag = (double) entryCount / Math.max(1, committedOffsets.length);
    isDrained = entryCount == 0;
  }

  void addStream(ServedStream stream) {
    streams.add(stream);
    isDrained |= stream.isDrained();
    lastTurn = Math.min(lastTurn, stream.getLastTurn());
  }

  /** Sets the nearest cohort with a smaller lag, which this one merges with when it reaches it. */
  void setNext(Cohort nextCohort) {
    next = nextCohort;
  }

  StreamGroup getGroup() {
    return group;
  }

  List<ServedStream> getStreams() {
    return streams;
  }

  Positions getStart() {
    return start;
  }

  /** Returns the mean number of unsent committed entries in a log. */
  double getLag() {
    return lag;
  }

  /** Returns whether the cohort has reached the ends of its logs in the current pass. */
  boolean isDrained() {
    return isDrained;
  }

  /** Returns the last turn of the stream that has waited longest. */
  long getLastTurn() {
    return lastTurn;
  }

  /** Returns the lowest offsets at which this cohort and the next can merge; null for the first. */
  long @Nullable [] getLimits() {
    if (next == null) {
      return null;
    }
    long[] limits = next.start.offsets().clone();
    Arrays.setAll(limits, slot -> Math.max(limits[slot], start.offsets()[slot]));
    return limits;
  }
}
