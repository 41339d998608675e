package io.sealflow.worker.shard;

import io.sealflow.protocol.control.ShardStatus.GroupOffsets;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.protocol.metadata.ShardPosition;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The input that a shard replica has processed. It determines the replica's state and output.
 *
 * @param feeds in the order of the stage's feeds
 * @param cutOffset the next cut to apply; 0 unless the mode is ORDER
 * @param step the last step that was applied or skipped; 0 if the stage reads no steps
 */
public record Frontier(List<GroupPosition> feeds, long cutOffset, long step) {
  public static Frontier of(ShardPosition position) {
    return new Frontier(position.feeds(), position.cutOffset(), position.step());
  }

  public ShardPosition toPosition() {
    return new ShardPosition(feeds, cutOffset, step);
  }

  /** Returns whether this frontier includes all input that {@code other} includes. */
  public boolean hasReached(Frontier other) {
    return step >= other.step
        && cutOffset >= other.cutOffset
        && IntStream.range(0, feeds.size())
            .allMatch(index -> feeds.get(index).hasReached(other.feeds.get(index)));
  }

  /** Returns, for each group, the greatest offsets of the feeds that read it. */
  public List<GroupOffsets> getMaxOffsets() {
    Map<LogGroup, long[]> offsets = new LinkedHashMap<>();
    feeds.forEach(
        feed -> offsets.merge(feed.group(), feed.offsets(), GroupPosition::getMaxOffsets));
    return offsets.entrySet().stream()
        .map(entry -> new GroupOffsets(entry.getKey(), entry.getValue()))
        .toList();
  }

  public InputPoint toInputPoint() {
    return new InputPoint(feeds.stream().map(GroupPosition::offsets).toList(), cutOffset, step);
  }
}
