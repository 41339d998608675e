package io.sealflow.protocol.control;

import io.sealflow.protocol.id.LogId;

/**
 * The last durable entries of a computed log on a replica that no longer appends to it.
 *
 * @param committedOffset the offset below which the replica knows its entries to be committed
 * @param hashes the running hash of each entry from {@code firstOffset} on, or {@link #ABSENT}
 */
public record LogTail(LogId log, long committedOffset, long firstOffset, long[] hashes) {
  public static final long ABSENT = 0;

  public long getEndOffset() {
    return firstOffset + hashes.length;
  }

  /** Returns the running hash of the entries below {@code endOffset}, or {@link #ABSENT}. */
  public long getHash(long endOffset) {
    return endOffset > firstOffset && endOffset <= getEndOffset()
        ? hashes[(int) (endOffset - 1 - firstOffset)]
        : ABSENT;
  }
}
