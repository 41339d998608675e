package io.sealflow.storage.feed;

/**
 * Limits the rows of one origin's spans by the bytes that its feeds have recently computed from
 * each row. A map or lookup can make those far more than the stored bytes.
 */
final class SpanLimit {
  /** Up to five spans are evaluated at a time, and each reader gets its own copy of a chunk. */
  private static final long MAX_COMPUTED_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 128);

  /** Feeds with small rows alternate with the others, so one span must not undo the estimate. */
  private static final double DECAY_FACTOR = 0.9;

  /** 0 until a span has been evaluated. */
  private double bytesPerRow;

  /** Returns a positive row count. The first span is a single entry with rows. */
  long getRowLimit() {
    return bytesPerRow == 0 ? 1 : (long) Math.ceil(MAX_COMPUTED_BYTES / bytesPerRow);
  }

  /** Makes the next span a single entry with rows, because a larger one has been abandoned. */
  void recordOversizedSpan() {
    bytesPerRow = Math.max(bytesPerRow, (double) MAX_COMPUTED_BYTES);
  }

  /**
   * Records that the chunks of a span of {@code rowCount} rows had batches of {@code byteCount}.
   */
  void recordSpan(long rowCount, long byteCount) {
    bytesPerRow = Math.max(DECAY_FACTOR * bytesPerRow, 1 + (double) byteCount / rowCount);
  }
}
