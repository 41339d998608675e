package io.sealflow.worker.progress;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.worker.shard.Frontier;
import java.util.Arrays;

/**
 * A summary of a {@link Frontier} by which any two replicas of a shard can be ranked.
 *
 * @param entryCount the processed entries of all input logs, cuts included
 */
public record InputPosition(long step, long entryCount) {
  public static InputPosition of(Frontier frontier) {
    long entryCount = frontier.cutOffset();
    for (GroupPosition feed : frontier.feeds()) {
      entryCount += Arrays.stream(feed.offsets()).sum();
    }
    return new InputPosition(frontier.step(), entryCount);
  }

  public boolean isAheadOf(InputPosition other) {
    return step > other.step || (step == other.step && entryCount > other.entryCount);
  }

  /** Returns the number of steps and entries between {@code other} and this later position. */
  long getDistanceFrom(InputPosition other) {
    return Math.max(0, step - other.step) + Math.max(0, entryCount - other.entryCount);
  }
}
