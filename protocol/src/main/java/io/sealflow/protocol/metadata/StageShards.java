package io.sealflow.protocol.metadata;

import io.sealflow.protocol.engine.ShardRange;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All shards that a stage has had: those of its plan, and then those of each resharding.
 *
 * @param generations oldest first
 */
public record StageShards(Stage stage, List<ShardGeneration> generations) {
  /** Returns the number of logs of each of the stage's outputs. */
  public int getLogCount() {
    return getLatestShards().end();
  }

  /** Returns the shards that no resharding has ended. */
  public IdRange getLatestShards() {
    return getShards(generations.size());
  }

  /** Returns the shards of the generation that has {@code shard}. */
  public IdRange getSiblings(int shard) {
    return getShards(findGeneration(shard));
  }

  /** Returns the shards of the generation before that of {@code shard}; empty for the first. */
  public IdRange getParents(int shard) {
    int number = findGeneration(shard);
    return number == 0 ? new IdRange(0, 0) : getShards(number - 1);
  }

  public ShardRange getKeyRange(int shard) {
    IdRange siblings = getSiblings(shard);
    return new ShardRange(shard - siblings.start(), siblings.size());
  }

  /** Returns the latest shards that have one of {@code keys}. */
  public List<Integer> findLatestShards(ShardRange keys) {
    return getLatestShards().stream()
        .filter(shard -> keys.overlaps(getKeyRange(shard)))
        .boxed()
        .toList();
  }

  /** Returns the latest shard that has the keys with {@code hash}. */
  public int findShard(long hash) {
    IdRange shards = getLatestShards();
    return shards.start() + ShardRange.getShard(hash, shards.size());
  }

  /** Returns the ends of all output logs that a resharding has ended. */
  public Stream<LogEnd> streamLogEnds() {
    return generations.stream().flatMap(generation -> generation.parentEnds().stream());
  }

  /**
   * Returns null unless a resharding has ended {@code log}, which is an output log of the stage.
   */
  public @Nullable LogEnd findLogEnd(LogId log) {
    int number = findGeneration(log.index());
    if (number == generations.size()) {
      return null;
    }
    int outputIndex = stage.outputs().indexOf(log.group().index());
    int shardIndex = log.index() - getShards(number).start();
    return generations
        .get(number)
        .parentEnds()
        .get(shardIndex * stage.outputs().size() + outputIndex);
  }

  /**
   * Returns whether every row of an output that {@code step} closes lies below {@code position},
   * given that the same holds for all earlier steps.
   */
  public boolean coversStep(GroupPosition position, SealStep step) {
    return !stage.needsStep(step)
        || IntStream.range(0, getLogCount())
            .allMatch(shard -> coversStep(position, shard, step.number()));
  }

  /** An ended log may have rows after its last marker, and a child's log lacks earlier markers. */
  private boolean coversStep(GroupPosition position, int shard, long step) {
    long[] markers = position.completedSteps();
    if (shard < markers.length && markers[shard] >= step) {
      return true;
    }
    int number = findGeneration(shard);
    if (number > 0) {
      long[] startSteps = generations.get(number - 1).startSteps();
      if (step
          <= startSteps[ShardGeneration.getKeyGroup(getShards(number), shard, startSteps.length)]) {
        return true;
      }
    }
    LogEnd end = findLogEnd(position.group().getLog(shard));
    return end != null && position.getOffset(shard) >= end.offset();
  }

  /** Returns 0 for the shards of the plan, and the latest number for a shard beyond all. */
  private int findGeneration(int shard) {
    int number = generations.size();
    while (number > 0 && shard < generations.get(number - 1).shards().start()) {
      number--;
    }
    return number;
  }

  private IdRange getShards(int generationNumber) {
    return generationNumber == 0
        ? new IdRange(0, stage.shardCount())
        : generations.get(generationNumber - 1).shards();
  }
}
