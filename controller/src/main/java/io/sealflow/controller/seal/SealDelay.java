package io.sealflow.controller.seal;

import static io.sealflow.protocol.control.StallRequests.STALL_TIME;

import io.sealflow.protocol.seal.SealMap;

/**
 * How late one member's seals are. The delay rises with the clock while windows wait for the
 * member, and falls by the event time that it seals. So a constant distance from the other members
 * is no delay, and a growing one is (journal/producer-groups.md).
 */
final class SealDelay {
  private static final long STALL_MILLIS = STALL_TIME.toMillis();

  /** Negative until the next seal is due, by at most one seal period. */
  private long delayMillis;

  private long sealedTime;

  /** The time that was expected of the member {@link #targetAgeMillis} ago. */
  private long targetTime;

  private long targetAgeMillis;

  SealDelay(long delayMillis, long sealedTime, long expectedTime) {
    this.delayMillis = delayMillis;
    this.sealedTime = sealedTime;
    targetTime = expectedTime;
  }

  boolean isOverdue() {
    return delayMillis >= STALL_MILLIS;
  }

  /** Records that after {@code elapsedMillis} more, the member has sealed {@code newSealedTime}. */
  void recordProgress(
      long elapsedMillis, long newSealedTime, long expectedTime, long periodMillis) {
    delayMillis += elapsedMillis;
    targetAgeMillis += elapsedMillis;
    if (newSealedTime > sealedTime) {
      // A member that follows the others in time is punctual, even if event time passes slowly.
      boolean isPunctual =
          sealedTime == SealMap.OPEN
              || (newSealedTime >= targetTime && targetAgeMillis - STALL_MILLIS < periodMillis)
              || newSealedTime >= expectedTime;
      double remainingMillis = delayMillis - ((double) newSealedTime - sealedTime);
      delayMillis =
          isPunctual ? -periodMillis : (long) Math.max((double) -periodMillis, remainingMillis);
      sealedTime = newSealedTime;
    }
    if (sealedTime >= targetTime) {
      targetTime = expectedTime;
      targetAgeMillis = 0;
    }
    if (sealedTime >= expectedTime) {
      delayMillis = Math.min(delayMillis, 0);
    }
  }
}
