package io.sealflow.worker.poison;

import io.sealflow.protocol.metadata.PoisonDecisions.InputPoint;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.OutputPosition;
import java.util.List;
import java.util.stream.Stream;

/**
 * The written logs of a shard at an {@link OutputFence}.
 *
 * @param frontier merges the logs' frontiers with that of the replica's checkpoint
 */
record CommittedOutput(List<OutputPosition> ends, InputPoint frontier) {
  static CommittedOutput of(Frontier checkpoint, List<OutputPosition> ends) {
    return new CommittedOutput(
        ends,
        ends.stream()
            .flatMap(end -> Stream.ofNullable(end.frontier()))
            .reduce(checkpoint.toInputPoint(), InputPoint::merge));
  }

  /** Returns false if a log has only entries of an earlier release, which appended no frontiers. */
  boolean isFrontierKnown() {
    return ends.stream().allMatch(end -> end.offset() == 0 || end.frontier() != null);
  }

  /** Returns whether all entries are known to stem from the input up to {@code point}. */
  boolean isCoveredBy(InputPoint point) {
    return isFrontierKnown() && point.hasReached(frontier);
  }
}
