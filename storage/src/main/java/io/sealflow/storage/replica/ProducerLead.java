package io.sealflow.storage.replica;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.IdRange;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.List;

/**
 * A producer leads if it has sealed a time that its source has not closed, or another source whose
 * seals the same stage awaits, if that stage {@link Stage#hasAlignedSeals has aligned seals}.
 */
final class ProducerLead {
  private ProducerLead() {}

  /** Returns the end of what the steps need of a leading producer, or {@link Long#MAX_VALUE}. */
  static long getLeadOffset(LogReplica replica, ClusterMetadata metadata) {
    SegmentTail tail = replica.getTail();
    ProducerState state =
        tail == null ? replica.getRecord().baseState() : tail.getCommittedStateWithoutDigests();
    int source = replica.log.group().index();
    long closedTime = metadata.getClosure(source).region().getMinTime();
    // A replica may omit the marks that its source has closed.
    long sealedTime = Math.max(state.marks().getMinTime(), closedTime);
    return sealedTime > Math.min(closedTime, findAwaitedTime(source, metadata))
        ? metadata.getClosure(source).getOffset(replica.log.index())
        : Long.MAX_VALUE;
  }

  /** Returns the least closed time of the sources that a stage awaits with {@code source}. */
  private static long findAwaitedTime(int source, ClusterMetadata metadata) {
    Topology topology = requireNonNull(metadata.getTopology());
    IdRange stages = metadata.getVersions().getActive().stages();
    long minTime = Long.MAX_VALUE;
    for (int stage = stages.start(); stage < stages.end(); stage++) {
      Stage reader = topology.stages().get(stage);
      boolean isComparable = reader.hasAlignedSeals() && reader.stepSources().contains(source);
      for (int other : isComparable ? reader.stepSources() : List.<Integer>of()) {
        SealSpec seal = topology.sources().get(other).seal();
        if (seal != null && seal.isTimed()) {
          // Seals of key ranges never advance the least time of a region.
          minTime = Math.min(minTime, metadata.getClosure(other).region().getMaxTime());
        }
      }
    }
    return minTime;
  }
}
