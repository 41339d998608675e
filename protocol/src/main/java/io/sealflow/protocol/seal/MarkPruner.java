package io.sealflow.protocol.seal;

import java.util.function.UnaryOperator;

/**
 * Removes what the metadata stores from the accumulated marks of a producer, each time they have
 * doubled.
 */
public final class MarkPruner {
  private static final long MIN_PRUNED_BYTES = 64 << 10;

  private long maxBytes = MIN_PRUNED_BYTES;

  /** Returns {@code marks} itself unless it is time to prune them. */
  public SealMap pruneMarks(SealMap marks, UnaryOperator<SealMap> omitStoredMarks) {
    if (marks.getEncodedBytes() <= maxBytes) {
      return marks;
    }
    SealMap pruned = omitStoredMarks.apply(marks);
    maxBytes = MIN_PRUNED_BYTES + 2 * pruned.getEncodedBytes();
    return pruned;
  }
}
