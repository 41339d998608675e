package io.sealflow.protocol.log;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog.Segment;

/**
 * The committed entries of a written log from which data on a worker's disk derives. If the ingest
 * nodes return to older disks, a later epoch gives the same offsets to other entries.
 *
 * @param epoch no entry below {@code endOffset} has a later one
 */
public record LogDependency(LogId log, long endOffset, long epoch) {
  /** Returns the one of two dependencies on a log that has the greater offset. */
  public static LogDependency selectLater(LogDependency first, LogDependency second) {
    return second.endOffset > first.endOffset ? second : first;
  }

  /** Returns whether {@code record} has ended the epoch without all of the entries. */
  public boolean isLostIn(WrittenLog record) {
    // A log with the lost epoch gets no further entries.
    return record.epoch() != WrittenLog.LOST_EPOCH && findEpochEnd(record) < endOffset;
  }

  /** Returns whether {@code record} has ended the epoch, so that {@link #isLostIn} is final. */
  public boolean isDecidedIn(WrittenLog record) {
    return findEpochEnd(record) != Segment.NO_END;
  }

  /** Returns the cause and the remedy for a log that lacks the entries. */
  public String describeLoss(String nodeName) {
    return ("the data directory of node %s has state from the entries of log %s below offset %d,"
            + " some of which the ingest nodes lack, as after a restore from copies of different"
            + " times. Stop all nodes, and give every node its latest directory, or its directory of"
            + " one backup of stopped nodes. If each shard has another worker with an earlier copy,"
            + " you can instead repeat the restore with an empty directory for this node")
        .formatted(nodeName, log, endOffset);
  }

  private long findEpochEnd(WrittenLog record) {
    for (Segment segment : record.segments()) {
      if (segment.epoch() > epoch && segment.epoch() != WrittenLog.LOST_EPOCH) {
        return segment.startOffset();
      }
    }
    return record.status() == WrittenLog.Status.CLOSED && record.epoch() >= epoch
        ? record.baseOffset()
        : Segment.NO_END;
  }
}
