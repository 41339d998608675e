package io.sealflow.protocol.seal;

/**
 * Removes the closed region from the accumulated marks of a producer, each time they have doubled.
 */
public final class MarkPruner {
  private long maxBytes = SealLimits.MAX_COPIED_BYTES;

  /** Returns {@code marks} itself unless it is time to prune them. */
  public SealMap pruneMarks(SealMap marks, SealMap closed) {
    if (marks.getEncodedBytes() <= maxBytes) {
      return marks;
    }
    SealMap pruned = marks.omitKnown(closed);
    maxBytes = SealLimits.MAX_COPIED_BYTES + 2 * pruned.getEncodedBytes();
    return pruned;
  }
}
