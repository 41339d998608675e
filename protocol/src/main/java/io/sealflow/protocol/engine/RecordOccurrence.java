package io.sealflow.protocol.engine;

import io.sealflow.protocol.id.PoisonRecord;

/**
 * Tells one of several equal unordered writes from the others, in the order of one replica. The
 * counts begin when a {@link CallbackPolicy} first lists the record, and snapshots keep them.
 *
 * @param skipCount the equal records that were skipped before it
 * @param callbackCount the equal records that got a callback before it
 */
public record RecordOccurrence(PoisonRecord record, int skipCount, long callbackCount) {
  private static final long UNCOUNTED = -1;

  /** Returns the occurrence of a record that no policy had listed when it failed. */
  public static RecordOccurrence ofUncounted(PoisonRecord record) {
    return new RecordOccurrence(record, 0, UNCOUNTED);
  }

  public boolean isCounted() {
    return callbackCount != UNCOUNTED;
  }
}
