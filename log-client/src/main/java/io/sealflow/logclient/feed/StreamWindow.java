package io.sealflow.logclient.feed;

import io.sealflow.protocol.memory.MemoryPool;
import io.sealflow.protocol.memory.MemoryReservation;

/**
 * The credit of one stream: its share of its reader's window, and what it borrows from the spare
 * read-ahead of the node. Equal shares alone would throttle the few busy streams of a large plan.
 */
final class StreamWindow implements AutoCloseable {
  /** A stream borrows up to this window, which covers a round trip at its highest rate. */
  private static final long MAX_BORROWING_WINDOW_BYTES = 2 << 20;

  /** A stream polls after a quarter of its window, so a busy one doubles it with each poll. */
  private static final int WINDOW_BYTES_PER_CONSUMED_BYTE = 8;

  /** While spare read-ahead is scarce, each poll returns this share of the unused credit. */
  private static final int DECAY_DIVISOR = 8;

  private final MemoryReservation borrowed;

  StreamWindow(MemoryPool sparePool) {
    borrowed = sparePool.openReservation();
  }

  /** Returns the window. It is positive, so that the server sends at least one chunk. */
  int getBytes(int shareBytes) {
    return (int) Math.max(1, shareBytes + borrowed.getBytes());
  }

  /**
   * Adapts the borrowed credit before a poll.
   *
   * @param consumedBytes the chunks that have been taken since the previous poll
   * @param bufferedBytes the chunks that have arrived and not been taken
   */
  void resizeWindow(int shareBytes, long consumedBytes, long bufferedBytes) {
    MemoryPool pool = borrowed.getPool();
    long spareBytes = pool.getOwnFreeBytes();
    long currentBytes = getBytes(shareBytes);
    long usedBytes = Math.max(WINDOW_BYTES_PER_CONSUMED_BYTE * consumedBytes, bufferedBytes);
    long targetBytes =
        spareBytes > pool.getCapacityBytes() / 2
            ? MAX_BORROWING_WINDOW_BYTES
            : Math.max(usedBytes, currentBytes - currentBytes / DECAY_DIVISOR);
    long increaseBytes =
        Math.min(MAX_BORROWING_WINDOW_BYTES, targetBytes) - shareBytes - borrowed.getBytes();
    borrowed.addBytes(Math.max(-borrowed.getBytes(), Math.min(increaseBytes, spareBytes)));
  }

  @Override
  public void close() {
    borrowed.close();
  }
}
