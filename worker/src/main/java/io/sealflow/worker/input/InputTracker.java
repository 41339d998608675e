package io.sealflow.worker.input;

import io.sealflow.logclient.feed.Feeds;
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

  boolean isSource() {
    return group.kind() == LogGroup.Kind.SOURCE;
  }

  public long getOffset(int logIndex) {
    return logIndex < offsets.length ? offsets[logIndex] : 0;
  }

  public GroupPosition getPosition() {
    return new GroupPosition(group, offsets.clone(), completedSteps.clone());
  }

  public void advance(FeedChunk.Range range) {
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
        ? findUncoveredLog(step) == Feeds.NO_LOG
        : coversMarkers(step, topology.stages().get(topology.outputs().get(group.index()).stage()));
  }

  /** Returns a log of this source in which {@code step} lies ahead, or {@link Feeds#NO_LOG}. */
  int findUncoveredLog(SealStep step) {
    for (SealStep.SourceAdvance advance : step.advances()) {
      if (advance.source() == group.index()) {
        for (LogPosition position : advance.positions()) {
          if (getOffset(position.log().index()) < position.offset()) {
            return position.log().index();
          }
        }
      }
    }
    return Feeds.NO_LOG;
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
