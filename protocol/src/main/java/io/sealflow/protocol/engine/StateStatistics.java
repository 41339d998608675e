package io.sealflow.protocol.engine;

/**
 * The size and the use of some state.
 *
 * @param lookupCount the keys that rows have asked for
 * @param missCount those of them that were searched on disk
 */
public record StateStatistics(long memoryBytes, long diskBytes, long lookupCount, long missCount) {
  public StateStatistics addStatistics(StateStatistics other) {
    return new StateStatistics(
        memoryBytes + other.memoryBytes,
        diskBytes + other.diskBytes,
        lookupCount + other.lookupCount,
        missCount + other.missCount);
  }
}
