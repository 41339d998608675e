package io.sealflow.worker.progress;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.worker.shard.Frontier;
import java.util.Arrays;

/**
 * A summary of a {@link Frontier} by which any two replicas of a shard can be ranked.
 *
 * @param entryCount the processed entries of all input logs, cuts included
 */
public record InputPosition(long step, long entryCount) implements Comparable<InputPosition> {
  public static InputPosition of(Frontier frontier) {
    long entryCount = frontier.cutOffset();
    for (GroupPosition feed : frontier.feeds()) {
      entryCount += Arrays.stream(feed.offsets()).sum();
    }
    return new InputPosition(frontier.step(), entryCount);
  }

  public boolean isAheadOf(InputPosition other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(InputPosition other) {
    return step == other.step
        ? Long.compare(entryCount, other.entryCount)
        : Long.compare(step, other.step);
  }

  /** Returns the number of steps and entries between {@code other} and this later position. */
  long getDistanceFrom(InputPosition other) {
    return Math.max(0, step - other.step) + Math.max(0, entryCount - other.entryCount);
  }
}
