package io.sealflow.protocol.log;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealMap;
import java.util.Deque;
import java.util.List;

/**
 * What an ingest node knows of a producer's log.
 *
 * @param marks the union of all marks and join floors below {@code marksOffset}. The same object is
 *     returned until it grows; {@link SealMap#getAdvanceOver} gives a delta.
 * @param marksOffset a committed offset; no entry at or after it has an event in {@code marks}
 * @param recentMarks the last marks, committed or not, by ascending offset; a live view
 * @param storedOffset the end of the contiguous entries on this node, committed or not
 * @param epoch the epoch of the latest writer that this node knows
 * @param lastContactNanos the monotonic time of the last message of that writer, or {@link
 *     #NEVER_HEARD}. A live writer sends one at least every 250 ms, also under backpressure.
 * @param eventTimes covers the entries below {@code storedOffset}
 * @param intactSegment the number of the open segment if this node is sure to hold all that it has
 *     acknowledged in it, or else {@link #NO_SEGMENT}
 * @param lastSequence the last sequence number below {@code storedOffset}, or -1
 */
public record ProducerProgress(
    LogId log,
    SealMap marks,
    long marksOffset,
    Deque<MarkPosition> recentMarks,
    long committedOffset,
    long storedOffset,
    long epoch,
    long lastContactNanos,
    EventTimeBound eventTimes,
    long intactSegment,
    long lastSequence) {
  public static final long NO_SEGMENT = -1;
  public static final long NEVER_HEARD = Long.MIN_VALUE;

  /** The progress of the producer logs that one ingest node stores. */
  public interface Provider {
    /** Returns the logs whose last segment is on this node, in log order; copies no marks. */
    List<ProducerProgress> getProducerProgress();

    /** Calls {@code listener} when marks are committed. Otherwise they wait for a heartbeat. */
    default void addMarkListener(Runnable listener) {}
  }
}
