package io.sealflow.protocol.seal;

/**
 * Removes the closed region from the accumulated marks of a producer, each time they have doubled.
 */
public final class MarkPruner {
  private static final long MIN_PRUNED_BYTES = 64 << 10;

  private long maxBytes = MIN_PRUNED_BYTES;

  /** Returns {@code marks} itself unless it is time to prune them. */
  public SealMap pruneMarks(SealMap marks, SealMap closed) {
    if (marks.getEncodedBytes() <= maxBytes) {
      return marks;
    }
    SealMap pruned = marks.omitKnown(closed);
    maxBytes = MIN_PRUNED_BYTES + 2 * pruned.getEncodedBytes();
    return pruned;
  }
}
