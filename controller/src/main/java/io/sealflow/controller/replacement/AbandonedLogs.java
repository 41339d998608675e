package io.sealflow.controller.replacement;

import static io.sealflow.protocol.id.Replication.QUORUM;

import io.sealflow.protocol.control.BarrierStatus;
import io.sealflow.protocol.control.LogTail;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.LogEnd;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the ends of the output logs of {@link AbandonedStages}. Each end includes every entry
 * that may have been delivered, and none that only one replica has computed.
 */
final class AbandonedLogs {
  private final ClusterMetadata metadata;
  private final List<LogEnd> ends = new ArrayList<>();
  private @Nullable String awaited;

  /** The written logs of the active version must be closed. */
  AbandonedLogs(ClusterMetadata metadata, BarrierReports reports, Replacement replacement) {
    this.metadata = metadata;
    metadata.getActivePlacements().stream()
        .filter(placement -> replacement.abandonsStage(placement.stage()))
        .forEach(placement -> addEnds(placement, reports.getStatuses(placement)));
  }

  /** Describes a shard whose ends are unknown, or returns null. */
  @Nullable String findAwaited() {
    return awaited;
  }

  List<LogEnd> getEnds() {
    return ends;
  }

  private void addEnds(ShardPlacement placement, List<BarrierStatus> statuses) {
    Topology topology = metadata.getVersions().topology();
    Stage stage = topology.stages().get(placement.stage());
    for (int output : stage.outputs()) {
      LogId log = new LogGroup(LogGroup.Kind.OUTPUT, output).getLog(placement.shard());
      if (stage.mode().hasWrittenOutputs()) {
        ends.add(new LogEnd(log, metadata.getWrittenLog(log).baseOffset(), 0));
        continue;
      }
      List<LogTail> tails =
          statuses.stream()
              .flatMap(status -> status.tails().stream())
              .filter(tail -> tail.log().equals(log))
              .toList();
      // A replica that has not reported may have committed entries with either peer.
      LogEnd end =
          tails.size() < placement.nodes().size()
              ? null
              : findEnd(log, metadata.getTruncationOffset(log), tails);
      if (end == null) {
        awaited =
            BarrierDrain.describeShard(topology, placement)
                + " did not report the end of its output on all replicas";
      } else {
        ends.add(end);
      }
    }
  }

  /**
   * Returns the end of the longest prefix that two replicas hold or one knows to be committed, or
   * null if no replica holds the last entry of that prefix.
   */
  static @Nullable LogEnd findEnd(LogId log, long truncationOffset, List<LogTail> tails) {
    long committedOffset = tails.stream().mapToLong(LogTail::committedOffset).max().orElseThrow();
    long storedOffset = tails.stream().mapToLong(LogTail::getEndOffset).max().orElseThrow();
    for (long offset = storedOffset;
        offset >= Math.max(committedOffset, truncationOffset + 1);
        offset--) {
      for (LogTail tail : tails) {
        long hash = tail.getHash(offset);
        if (hash != LogTail.ABSENT
            && (offset == tail.committedOffset() || countHolders(tails, offset, hash) >= QUORUM)) {
          return new LogEnd(log, offset, hash);
        }
      }
    }
    return committedOffset <= truncationOffset ? new LogEnd(log, truncationOffset, 0) : null;
  }

  private static long countHolders(List<LogTail> tails, long endOffset, long hash) {
    return tails.stream().filter(tail -> tail.getHash(endOffset) == hash).count();
  }
}
