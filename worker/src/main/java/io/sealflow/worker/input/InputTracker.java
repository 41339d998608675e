package io.sealflow.worker.input;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.id.GroupPosition;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.Arrays;

/** A reader's position in the logs of one group. */
public final class InputTracker {
  private final LogGroup group;
  private long[] offsets;
  private long[] completedSteps;

  public InputTracker(GroupPosition start) {
    group = start.group();
    offsets = start.offsets().clone();
    completedSteps = start.completedSteps().clone();
  }

  /** Returns whether {@code step} advances a source whose steps {@code stage} needs. */
  static boolean isStepRelevant(SealStep step, Stage stage) {
    for (SealStep.SourceAdvance advance : step.advances()) {
      if (stage.stepSources().contains(advance.source())) {
        return true;
      }
    }
    return false;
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
   * Returns whether every row that {@code step} closes lies below this position, given that the
   * same holds for all earlier steps.
   */
  public boolean coversStep(SealStep step, Topology topology) {
    return isSource()
        ? hasReached(getStepOffsets(step))
        : coversMarkers(step, topology.stages().get(topology.outputs().get(group.index()).stage()));
  }

  /** Returns the offsets that {@code step} names in this source; 0 for the other logs. */
  long[] getStepOffsets(SealStep step) {
    long[] stepOffsets = new long[offsets.length];
    for (SealStep.SourceAdvance advance : step.advances()) {
      if (advance.source() == group.index()) {
        for (LogPosition position : advance.positions()) {
          stepOffsets = extendTo(stepOffsets, position.log().index());
          stepOffsets[position.log().index()] = position.offset();
        }
      }
    }
    return stepOffsets;
  }

  boolean hasReached(long[] endOffsets) {
    for (int logIndex = 0; logIndex < endOffsets.length; logIndex++) {
      if (getOffset(logIndex) < endOffsets[logIndex]) {
        return false;
      }
    }
    return true;
  }

  private boolean coversMarkers(SealStep step, Stage upstream) {
    if (!isStepRelevant(step, upstream)) {
      return true;
    }
    for (int shard = 0; shard < upstream.shardCount(); shard++) {
      if (shard >= completedSteps.length || completedSteps[shard] < step.number()) {
        return false;
      }
    }
    return true;
  }

  private static long[] extendTo(long[] values, int index) {
    return index < values.length ? values : Arrays.copyOf(values, index + 1);
  }
}
