package io.sealflow.worker.handover;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.worker.shard.Frontier;
import java.util.List;

/** Compares the frontiers of shard {@code shard} of {@code stage} with a barrier. */
public record BarrierPosition(Barrier barrier, Stage stage, int shard) {
  /** Returns whether {@code frontier} includes no source entry after the barrier. */
  public boolean includes(Frontier frontier) {
    return frontier.feeds().stream()
        .filter(BarrierPosition::isSource)
        .allMatch(feed -> barrier.getPosition(feed.group()).hasReached(feed));
  }

  /** Returns whether {@code frontier} has exactly the barrier's source entries and steps. */
  public boolean matchesSources(Frontier frontier) {
    return (stage.stepSources().isEmpty() || frontier.step() == barrier.step())
        && includes(frontier)
        && frontier.feeds().stream()
            .allMatch(feed -> feed.hasReached(barrier.getPosition(feed.group())));
  }

  /** Returns whether {@code frontier} is the whole input of a version with {@code outputEnds}. */
  public boolean isFinal(Frontier frontier, List<LogEnd> outputEnds) {
    return matchesSources(frontier)
        && frontier.feeds().stream()
            .allMatch(feed -> outputEnds.stream().allMatch(end -> hasReadToEnd(feed, end)));
  }

  static boolean isSource(GroupPosition feed) {
    return feed.group().kind() == LogGroup.Kind.SOURCE;
  }

  private boolean hasReadToEnd(GroupPosition feed, LogEnd end) {
    int logIndex = end.log().index();
    return !end.log().group().equals(feed.group())
        || (stage.mode().readsOneLog() && logIndex != shard)
        || feed.getOffset(logIndex) == end.offset();
  }
}
