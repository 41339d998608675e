package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.PoisonRecord;

/**
 * One call of a custom component.
 *
 * @param counts the equal records before this one; zero unless a {@link CallbackFilter} lists it
 */
public record Callback(PoisonRecord record, Kind kind, EqualRecordCounts counts) {
  /** What else has the same {@link PoisonRecord}. The order is part of the disk format. */
  public enum Kind {
    /** A timer, a close, other component code, or any record under the rules before V3. */
    OTHER,
    /** A record that meets the same state on all replicas. Equal records in that state match. */
    RECORD,
    /** A write that replicas apply in different orders. Equal records in any state match. */
    UNORDERED_WRITE
  }
}
