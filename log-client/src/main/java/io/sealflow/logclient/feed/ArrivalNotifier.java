package io.sealflow.logclient.feed;

import io.sealflow.protocol.feed.FeedChunk;
import java.util.function.Predicate;

/**
 * Tells a reader's owner of its chunks, and of several small ones at once if they are not urgent.
 * Each server sends a chunk for each span, and a run of the owner costs as much as hundreds of
 * rows.
 */
final class ArrivalNotifier {
  /** As credit counts them. Bounds the work that is left when the owner needs the chunks. */
  private static final int MAX_DEFERRED_BYTES = 32 << 10;

  private static final int MAX_DEFERRAL_TICKS = 4;

  private final Runnable onArrival;
  private Predicate<FeedChunk> isDeferrable = chunk -> false;
  private long deferredBytes;
  private int deferralTicks;

  ArrivalNotifier(Runnable onArrival) {
    this.onArrival = onArrival;
  }

  void setDeferrable(Predicate<FeedChunk> condition) {
    isDeferrable = condition;
  }

  /** Returns whether the owner knows of none of the chunks that wait. */
  boolean isDeferring() {
    return deferredBytes > 0;
  }

  /** Returns false if the owner must be notified of {@code chunk} now. */
  boolean tryDefer(FeedChunk chunk, long sizeBytes) {
    if (deferredBytes + sizeBytes > MAX_DEFERRED_BYTES || !isDeferrable.test(chunk)) {
      return false;
    }
    deferredBytes += sizeBytes;
    return true;
  }

  void countTick() {
    if (isDeferring() && ++deferralTicks >= MAX_DEFERRAL_TICKS) {
      notifyOwner();
    }
  }

  void notifyOwner() {
    endDeferral();
    onArrival.run();
  }

  /** Records that the owner is taking chunks. */
  void endDeferral() {
    deferredBytes = 0;
    deferralTicks = 0;
  }
}
