package io.sealflow.storage.feed;

import io.sealflow.protocol.env.Peer;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedMessages.GetLogEnds;
import io.sealflow.protocol.feed.FeedMessages.LogEnds;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Replacement;
import io.sealflow.protocol.metadata.Resharding;
import java.util.Arrays;

/**
 * Tells readers where output and cut logs end. A reader's metadata may be stale, so a node reports
 * no end if the output may have continued on other nodes or in another pipeline version.
 */
final class LogEndResponder {
  private final int nodeId;
  private final CommittedLogs logs;
  private final ClusterMetadata metadata;
  private final LogLocator locator;

  LogEndResponder(int nodeId, CommittedLogs logs, ClusterMetadata metadata) {
    this.nodeId = nodeId;
    this.logs = logs;
    this.metadata = metadata;
    locator = metadata.createLogLocator(null);
  }

  void handleQuery(Peer reader, GetLogEnds query) {
    LogGroup group = query.group();
    long[] endOffsets =
        new long
            [group.kind() == LogGroup.Kind.CUTS || isActiveOutput(group)
                ? locator.getLogCount(group)
                : 0];
    Arrays.setAll(endOffsets, logIndex -> getEndOffset(group.getLog(logIndex), false));
    long[] stoppedEndOffsets = new long[endOffsets.length];
    Arrays.setAll(stoppedEndOffsets, logIndex -> getEndOffset(group.getLog(logIndex), true));
    long[] storedOffsets = new long[endOffsets.length];
    Arrays.setAll(storedOffsets, logIndex -> logs.getStoredOffset(group.getLog(logIndex)));
    long[] epochs = new long[endOffsets.length];
    Arrays.setAll(epochs, logIndex -> getEpoch(group.getLog(logIndex)));
    long[] writerSegments = new long[endOffsets.length];
    Arrays.setAll(writerSegments, logIndex -> logs.getWriterSegment(group.getLog(logIndex)));
    reader.send(
        new LogEnds(
            query.queryId(),
            endOffsets,
            storedOffsets,
            Arrays.equals(endOffsets, stoppedEndOffsets) ? null : stoppedEndOffsets,
            epochs,
            writerSegments));
  }

  /**
   * An activation needs two replicas of each shard in CHECKPOINTING, but they may not learn of it.
   */
  private boolean isActiveOutput(LogGroup group) {
    Replacement replacement = metadata.getReplacement();
    return metadata.isActiveOutput(group)
        && !Resharding.isCheckpointing(
            metadata, metadata.getVersions().topology().outputs().get(group.index()).stage())
        && (replacement == null || replacement.phase() != Replacement.Phase.CHECKPOINTING);
  }

  private long getEpoch(LogId log) {
    return Math.max(logs.getEpoch(log), locator.getShardPlacementVersion(log));
  }

  private long getEndOffset(LogId log, boolean includesStopped) {
    return locator.getLastReplicaNodes(log).contains(nodeId)
            && !logs.hasLostVotes(log)
            && (!logs.isRecovering(log) || (includesStopped && logs.isStopped(log)))
        ? logs.getCommittedOffset(log)
        : FeedMessages.UNAVAILABLE;
  }
}
