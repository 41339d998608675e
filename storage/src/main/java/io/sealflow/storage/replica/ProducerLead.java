package io.sealflow.storage.replica;

import static java.util.Objects.requireNonNull;

import io.sealflow.protocol.env.SourceWaits;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Topology;

/**
 * A producer leads if its further seals can release no waiting rows before other producers have
 * sealed. A log without credit for that reason therefore never blocks what frees the space.
 */
final class ProducerLead {
  private ProducerLead() {}

  /**
   * Returns the end of what the steps need of a leading producer, or {@link Long#MAX_VALUE}.
   *
   * @param waits those of the rows on the disk of {@code replica}
   */
  static long getLeadOffset(LogReplica replica, ClusterMetadata metadata, SourceWaits waits) {
    int source = replica.log.group().index();
    return leadsWithinSource(replica, metadata) || isSourceLeading(source, metadata, waits)
        ? metadata.getClosure(source).getOffset(replica.log.index())
        : Long.MAX_VALUE;
  }

  /** Returns whether the producer has sealed a time that its source has not closed. */
  static boolean leadsWithinSource(LogReplica replica, ClusterMetadata metadata) {
    SegmentTail tail = replica.getTail();
    ProducerState state =
        tail == null ? replica.getRecord().baseState() : tail.getCommittedStateWithoutDigests();
    return state.marks().getMinTime()
        > metadata.getClosure(replica.log.group().index()).region().getMinTime();
  }

  private static boolean isSourceLeading(int source, ClusterMetadata metadata, SourceWaits waits) {
    Topology topology = requireNonNull(metadata.getTopology());
    return waits.isLeading(SourceWaits.getBit(topology, topology.sources().get(source).name()));
  }
}
