package io.sealflow.storage.feed;

/** A token bucket that is refilled by ticks, so that a short burst after a pause does not wait. */
final class TickBudget {
  private static final int MAX_BURST_COUNT = 4;

  /** The tick at which the bucket is full again. */
  private long fullTick;

  /** Takes a token, of which there is a new one in each {@code intervalTicks}. */
  boolean tryAcquire(long tick, int intervalTicks) {
    if (fullTick - tick > (long) (MAX_BURST_COUNT - 1) * intervalTicks) {
      return false;
    }
    fullTick = Math.max(fullTick, tick) + intervalTicks;
    return true;
  }
}
