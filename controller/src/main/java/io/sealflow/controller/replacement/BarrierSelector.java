package io.sealflow.controller.replacement;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.controller.seal.SealProgress;
import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.ReplacementMessages.BarrierReport;
import io.sealflow.protocol.control.ReplacementMessages.PausedCuts;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.Barrier;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.HeldSources;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the barrier: the greatest source offsets that any shard, sequencer, step or truncation
 * has reached. A replica that did not report and lies beyond it takes no part in the switch.
 */
final class BarrierSelector {
  private final ClusterMetadata metadata;
  private final BarrierReports reports;
  private final SealProgress progress;

  BarrierSelector(ClusterMetadata metadata, BarrierReports reports, SealProgress progress) {
    this.metadata = metadata;
    this.reports = reports;
    this.progress = progress;
  }

  /**
   * Returns what has yet to pause or to be recovered, or null.
   *
   * @param awaitsAllReplicas whether every live replica is needed, and not only a quorum
   */
  @Nullable String findAwaited(boolean awaitsAllReplicas) {
    Topology topology = metadata.getVersions().topology();
    Set<Integer> pausedCutStages = streamCuts().map(PausedCuts::stage).collect(Collectors.toSet());
    for (ShardPlacement placement : metadata.getActivePlacements()) {
      Stage stage = topology.stages().get(placement.stage());
      long liveCount = placement.nodes().stream().filter(metadata::isLive).count();
      long requiredCount = Math.max(QUORUM, awaitsAllReplicas ? liveCount : 0);
      if (reports.getStatuses(placement).size() < requiredCount) {
        return BarrierDrain.describeShard(topology, placement) + " did not pause on two replicas";
      }
      if (stage.mode().readsCuts() && !pausedCutStages.contains(placement.stage())) {
        return "no sequencer paused the cuts of stage '" + stage.name() + "'";
      }
    }
    return findUnrecoveredLog();
  }

  /**
   * Describes a source log whose committed offset may be unknown, or returns null. Restarted
   * replicas learn that their last entries were acknowledged only when the segment gets its end.
   */
  @Nullable String findUnrecoveredLog() {
    for (WrittenLog log : metadata.getWrittenLogs()) {
      WrittenLog.Segment segment = log.getOpenSegment();
      if (log.id().group().kind() == LogGroup.Kind.SOURCE
          && segment != null
          && segment.replicas().stream().filter(this::isRunning).count() < QUORUM) {
        return "the ingest nodes did not recover the log " + log.id();
      }
    }
    return null;
  }

  private boolean isRunning(WrittenLog.Replica replica) {
    NodeRecord node = metadata.getNode(replica.nodeId());
    return node != null && node.live() && node.incarnation() == replica.incarnation();
  }

  Barrier selectBarrier() {
    List<long[]> offsets = new ArrayList<>();
    for (int source = 0; source < metadata.getVersions().topology().sources().size(); source++) {
      offsets.add(getKnownOffsets(source));
    }
    for (BarrierReport report : reports.getReports()) {
      for (BarrierStatus status : report.shards()) {
        status.inputs().forEach(input -> raiseOffsets(offsets, input.group(), input.offsets()));
      }
    }
    streamCuts()
        .flatMap(cuts -> cuts.inputs().stream())
        .forEach(input -> raiseOffsets(offsets, input.group(), input.offsets()));
    return new Barrier(metadata.getLastStep(), offsets);
  }

  private Stream<PausedCuts> streamCuts() {
    return reports.getReports().stream().flatMap(report -> report.cuts().stream());
  }

  /** The committed offsets cover what a replica had processed before its restart. */
  private long[] getKnownOffsets(int source) {
    LogGroup group = new LogGroup(LogGroup.Kind.SOURCE, source);
    Barrier start = metadata.getVersions().getActive().start();
    long[] offsets = new long[metadata.getProducerSet(source).producerCount()];
    for (int index = 0; index < offsets.length; index++) {
      LogId log = group.getLog(index);
      offsets[index] =
          LongStream.of(
                  start.getOffset(log),
                  metadata.getClosure(source).getOffset(index),
                  metadata.getTruncationOffset(log),
                  Math.min(
                      progress.getCommittedOffset(log), HeldSources.getReadLimit(metadata, log)))
              .max()
              .orElseThrow();
    }
    return offsets;
  }

  private static void raiseOffsets(List<long[]> offsets, LogGroup group, long[] reached) {
    if (group.kind() == LogGroup.Kind.SOURCE) {
      long[] raised = offsets.get(group.index());
      for (int index = 0; index < Math.min(raised.length, reached.length); index++) {
        raised[index] = Math.max(raised[index], reached[index]);
      }
    }
  }
}
