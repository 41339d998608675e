package io.sealflow.storage.feed;

/**
 * The ticks between two frames for one peer, at a node that exchanges frames with many.
 *
 * @param deferredTicks for rows that wait for a seal step anyway. It grows with the number of
 *     peers, so the frame rate is constant.
 * @param promptTicks for anything else. It grows with the square root of that number, and so does
 *     the frame rate (journal/width.md).
 */
record FrameIntervals(int deferredTicks, int promptTicks) {
  static final int TICK_MILLIS = 40;

  /**
   * Returns the intervals for {@code peerCount} peers, if one tick is enough for {@code
   * peersPerTick}.
   */
  static FrameIntervals of(int peerCount, int peersPerTick) {
    int deferredTicks = Math.max(1, peerCount / peersPerTick);
    return new FrameIntervals(deferredTicks, (int) Math.ceil(Math.sqrt(deferredTicks)));
  }

  int getPeriodMillis() {
    return TICK_MILLIS * deferredTicks;
  }
}
