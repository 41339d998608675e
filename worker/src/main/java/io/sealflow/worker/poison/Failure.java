package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.Callback;
import io.sealflow.protocol.id.PoisonRecord;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;

/**
 * A callback that has exceeded its limits on this replica. It runs again only after a decision, or
 * if the node starts with other limits.
 *
 * @param decisionCount the shard's decisions at the time
 * @param completed the input that the run had processed
 * @param started that input, and the chunk or step in which the callback ran
 * @param isFirstAttempt whether the run had computed all entries that the local journal holds
 */
public record Failure(
    PoisonRecord record,
    Callback.Kind kind,
    String message,
    Limits limits,
    int decisionCount,
    InputPoint completed,
    InputPoint started,
    boolean isFirstAttempt) {
  /** The limits of callbacks on a node. */
  public record Limits(long timeoutMillis, long heapBytes) {}

  boolean isInStep() {
    return started.step() > completed.step();
  }

  boolean isUnorderedWrite() {
    return kind == Callback.Kind.UNORDERED_WRITE;
  }
}
