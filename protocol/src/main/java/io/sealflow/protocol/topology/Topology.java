package io.sealflow.protocol.topology;

import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.seal.SealStep;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What the runtime knows of a planned pipeline. Elements refer to each other by list index. The
 * runtime takes its coordination from this alone.
 */
public record Topology(
    String name,
    List<Source> sources,
    List<Stage> stages,
    List<Feed> feeds,
    List<Output> outputs,
    List<Sink> sinks) {
  /**
   * Returns whether every row of its group that {@code step} closes lies below {@code position},
   * given that the same holds for all earlier steps. A step is ready for a shard when this holds
   * for every awaited feed.
   */
  public boolean coversStep(GroupPosition position, SealStep step) {
    LogGroup group = position.group();
    if (group.kind() == LogGroup.Kind.SOURCE) {
      return position.hasReached(step.getOffsets(group.index()));
    }
    Stage upstream = stages.get(outputs.get(group.index()).stage());
    long[] markers = position.completedSteps();
    return !upstream.needsStep(step)
        || IntStream.range(0, upstream.shardCount())
            .allMatch(shard -> shard < markers.length && markers[shard] >= step.number());
  }

  /**
   * Returns whether the servers of {@code feed} compute its rows, which those of a table do not.
   */
  public boolean hasRowFeed(int feed) {
    return stages.get(feeds.get(feed).stage()).mode().readsRows();
  }

  /** Returns the group of the cuts that order the outputs of {@code stage}, or null. */
  public @Nullable LogGroup findCutGroup(int stage) {
    Stage ordered = stages.get(stage);
    if (ordered.mode().readsCuts()) {
      return new LogGroup(LogGroup.Kind.CUTS, stage);
    }
    return ordered.mode().isOrdered()
        ? findCutGroup(feeds.get(ordered.feeds().get(0)).origin())
        : null;
  }

  /** Returns the group of the cuts that order the entries of {@code group}, or null. */
  public @Nullable LogGroup findCutGroup(LogGroup group) {
    return group.kind() == LogGroup.Kind.OUTPUT && group.index() < outputs.size()
        ? findCutGroup(outputs.get(group.index()).stage())
        : null;
  }
}
