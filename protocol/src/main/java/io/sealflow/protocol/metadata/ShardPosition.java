package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.GroupPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The input that a shard has processed, as a resharding passes it on.
 *
 * @param feeds in the order of the stage's feeds
 * @param cutOffset the next cut; 0 unless the stage reads cuts
 * @param step the last step that was applied or skipped; 0 if the stage reads no steps
 */
public record ShardPosition(List<GroupPosition> feeds, long cutOffset, long step) {
  /** Returns the least position that includes this one and {@code other}. */
  public ShardPosition mergeWith(ShardPosition other) {
    List<GroupPosition> merged = new ArrayList<>();
    for (GroupPosition feed : feeds) {
      GroupPosition otherFeed = other.feeds.get(merged.size());
      merged.add(
          new GroupPosition(
              feed.group(),
              GroupPosition.getMaxOffsets(feed.offsets(), otherFeed.offsets()),
              GroupPosition.getMaxOffsets(feed.completedSteps(), otherFeed.completedSteps())));
    }
    return new ShardPosition(
        merged, Math.max(cutOffset, other.cutOffset), Math.max(step, other.step));
  }

  /** Returns whether {@code other} has the same entries, cuts and steps. */
  public boolean matchesPosition(ShardPosition other) {
    return step == other.step
        && cutOffset == other.cutOffset
        && IntStream.range(0, feeds.size())
            .allMatch(
                index ->
                    feeds.get(index).hasReached(other.feeds.get(index))
                        && other.feeds.get(index).hasReached(feeds.get(index)));
  }
}
