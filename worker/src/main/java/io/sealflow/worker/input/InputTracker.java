package io.sealflow.worker.input;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.seal.SealStep;
import java.util.Arrays;
import java.util.List;

/** A reader's position in the logs of one group. */
public final class InputTracker {
  private final LogGroup group;
  private long[] offsets;
  private long[] completedSteps;
  private List<FeedChunk> startedChunks = List.of();

  // A step is examined after each chunk, and has an offset for every producer.
  private long cachedStep;
  private long[] cachedStepOffsets = {};

  public InputTracker(GroupPosition start) {
    group = start.group();
    offsets = start.offsets().clone();
    completedSteps = start.completedSteps().clone();
  }

  public LogGroup getGroup() {
    return group;
  }

  boolean isSource() {
    return group.kind() == LogGroup.Kind.SOURCE;
  }

  public long getOffset(int logIndex) {
    return logIndex < offsets.length ? offsets[logIndex] : 0;
  }

  public GroupPosition getPosition() {
    return new GroupPosition(group, offsets.clone(), completedSteps.clone());
  }

  /** Returns the position that {@link #finishChunks} will yield. */
  GroupPosition getStartedPosition() {
    InputTracker copy = new InputTracker(getPosition());
    startedChunks.forEach(copy::advance);
    return copy.getPosition();
  }

  void beginChunks(List<FeedChunk> chunks) {
    startedChunks = chunks;
  }

  void finishChunks() {
    startedChunks.forEach(this::advance);
    startedChunks = List.of();
  }

  public void advance(FeedChunk chunk) {
    chunk.ranges().forEach(this::advance);
  }

  void advance(FeedChunk.Range range) {
    setOffset(range.logIndex(), range.toOffset());
    if (range.completedStep() != 0) {
      completedSteps = extendTo(completedSteps, range.logIndex());
      completedSteps[range.logIndex()] = range.completedStep();
    }
  }

  void setOffset(int logIndex, long offset) {
    offsets = extendTo(offsets, logIndex);
    offsets[logIndex] = offset;
  }

  /**
   * Returns whether every row that {@code step} closes has been read, given that of all earlier
   * steps.
   */
  public boolean coversStep(SealStep step, ClusterMetadata metadata) {
    return isSource()
        ? hasReached(getStepOffsets(step))
        : metadata
            .getVersions()
            .getWriters(group)
            .coversStep(new GroupPosition(group, offsets, completedSteps), step);
  }

  /** Returns the offsets that {@code step} names in this source; they must not be modified. */
  long[] getStepOffsets(SealStep step) {
    if (step.number() != cachedStep) {
      cachedStep = step.number();
      cachedStepOffsets = step.getOffsets(group.index());
    }
    return cachedStepOffsets;
  }

  boolean hasReached(long[] endOffsets) {
    return new GroupPosition(group, offsets, completedSteps).hasReached(endOffsets);
  }

  private static long[] extendTo(long[] values, int index) {
    return index < values.length ? values : Arrays.copyOf(values, index + 1);
  }
}
