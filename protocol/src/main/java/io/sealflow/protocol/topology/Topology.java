package io.sealflow.protocol.topology;

import io.sealflow.protocol.id.LogGroup;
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
  /** Returns this topology with {@code shardCounts}, which is by stage. */
  public Topology withShardCounts(List<Integer> shardCounts) {
    List<Stage> resized =
        IntStream.range(0, stages.size())
            .mapToObj(stage -> stages.get(stage).withShardCount(shardCounts.get(stage)))
            .toList();
    return new Topology(name, sources, resized, feeds, outputs, sinks);
  }

  public List<Integer> getShardCounts() {
    return stages.stream().map(Stage::shardCount).toList();
  }

  /**
   * Returns whether the servers of {@code feed} compute its rows, which those of a table do not.
   */
  public boolean hasRowFeed(int feed) {
    return stages.get(feeds.get(feed).stage()).mode().readsRows();
  }

  public boolean hasMinorSteps() {
    return sources.stream().anyMatch(Source::hasMinorSteps);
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

  public boolean containsGroup(LogGroup group) {
    return group.index()
        < switch (group.kind()) {
          case SOURCE -> sources.size();
          case OUTPUT -> outputs.size();
          case CUTS -> stages.size();
        };
  }

  /** Returns whether workers store the logs of {@code group}; otherwise ingest nodes do. */
  public boolean hasComputedLogs(LogGroup group) {
    return group.kind() == LogGroup.Kind.OUTPUT
        && !stages.get(outputs.get(group.index()).stage()).mode().hasWrittenOutputs();
  }
}
