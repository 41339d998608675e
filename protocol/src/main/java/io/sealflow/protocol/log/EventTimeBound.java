package io.sealflow.protocol.log;

import io.sealflow.columnar.bytes.WireFormatException;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.topology.SealSpec;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound of the times of some events, in the time field of their source's seal. It tells a
 * replacement which windows have no earlier event.
 *
 * @param maxTime rounded up to the seal's granularity; {@link Long#MIN_VALUE} without an event
 * @param isComplete false if it misses the events that release c5113af saved
 */
public record EventTimeBound(long maxTime, boolean isComplete) {
  public static final EventTimeBound EMPTY = new EventTimeBound(Long.MIN_VALUE, true);
  static final EventTimeBound UNKNOWN = new EventTimeBound(Long.MIN_VALUE, false);

  /**
   * Returns the bound that also covers {@code entry} of a source with {@code seal}. Ignores an
   * entry whose times cannot be read, because replicas reject it.
   */
  public EventTimeBound addEntry(LogEntry entry, @Nullable SealSpec seal) {
    if (seal == null || !seal.isTimed() || !(entry instanceof LogEntry.Events events)) {
      return this;
    }
    try {
      EncodedBatch batch = EncodedBatch.parse(events.batch());
      return seal.timeField() < batch.getColumnCount() ? addBatch(batch, seal) : this;
    } catch (WireFormatException malformed) {
      return this;
    }
  }

  /** Returns the bound that also covers {@code batch}. Reads its values only if it may rise. */
  public EventTimeBound addBatch(EncodedBatch batch, @Nullable SealSpec seal) {
    if (seal == null
        || !seal.isTimed()
        || batch.getRowCount() == 0
        || batch.getUpperBound(seal.timeField()) <= maxTime) {
      return this;
    }
    long time = batch.findMaximum(seal.timeField());
    long remainingMillis =
        seal.granularityMillis() - 1 - Math.floorMod(time, seal.granularityMillis());
    long rounded =
        time > Long.MAX_VALUE - remainingMillis ? Long.MAX_VALUE : time + remainingMillis;
    return rounded > maxTime ? new EventTimeBound(rounded, isComplete) : this;
  }

  boolean covers(EventTimeBound other) {
    return other.maxTime <= maxTime && (other.isComplete || !isComplete);
  }

  public EventTimeBound union(EventTimeBound other) {
    return covers(other)
        ? this
        : new EventTimeBound(Math.max(maxTime, other.maxTime), isComplete && other.isComplete);
  }
}
