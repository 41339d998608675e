package io.sealflow.logclient.feed;

import io.sealflow.protocol.id.Replication;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Distinguishes a consumer's slow link from one server's. The first server with a slow transfer may
 * be left. If a second one is slow too, the link is the likely cause, and further failovers only
 * load it. So only one more server gets a trial, and keeps that right only by delivering quickly.
 */
final class SlowLinkDetector {
  /** The servers that have had a slow transfer since all streams were last fast. */
  private final Set<Integer> slowServerIds = new HashSet<>();

  /** The target of the last trial, until it delivers entries. */
  private @Nullable Integer trialServerId;

  void countTick(Map<Integer, ReaderStream> streamsByNode) {
    streamsByNode.forEach(
        (nodeId, stream) -> {
          if (stream.isTransferSlow()) {
            slowServerIds.add(nodeId);
          } else if (nodeId.equals(trialServerId) && stream.hasReceivedEntries()) {
            trialServerId = null;
          }
        });
    Collection<ReaderStream> streams = streamsByNode.values();
    if (!slowServerIds.isEmpty()
        && streams.stream().allMatch(ReaderStream::isTransferFast)
        && streams.stream()
            .anyMatch(stream -> stream.hasReceivedEntries() && stream.hasRecentChunk())) {
      slowServerIds.clear();
      trialServerId = null;
    }
  }

  /** Returns whether the logs of a server with a slow transfer may move to {@code nodeId}. */
  boolean allowsTrial(int nodeId) {
    return slowServerIds.size() == Replication.REPLICA_COUNT - 1
        && !slowServerIds.contains(nodeId)
        && trialServerId == null;
  }

  void recordTrial(int nodeId) {
    trialServerId = nodeId;
  }

  /** Returns whether a server other than {@code nodeId} has had a slow transfer. */
  boolean isLinkSuspected(int nodeId) {
    return slowServerIds.size() > (slowServerIds.contains(nodeId) ? 1 : 0);
  }
}
