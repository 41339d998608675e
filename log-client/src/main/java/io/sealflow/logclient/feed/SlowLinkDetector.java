package io.sealflow.logclient.feed;

import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Distinguishes a consumer's slow link from one server's. The first server with a slow transfer may
 * be left. If a second one is slow too, the link is the cause, and further failovers only load it.
 */
final class SlowLinkDetector {
  /** The servers that have had a slow transfer since all streams were last fast. */
  private final Set<Integer> slowServerIds = new HashSet<>();

  void countTick(Map<Integer, ReaderStream> streamsByNode) {
    streamsByNode.forEach(
        (nodeId, stream) -> {
          if (stream.isTransferSlow()) {
            slowServerIds.add(nodeId);
          }
        });
    Collection<ReaderStream> streams = streamsByNode.values();
    if (!slowServerIds.isEmpty()
        && streams.stream().allMatch(ReaderStream::isTransferFast)
        && streams.stream()
            .anyMatch(stream -> stream.hasReceivedEntries() && stream.hasRecentChunk())) {
      slowServerIds.clear();
    }
  }

  /** Returns whether a server other than {@code nodeId} has had a slow transfer. */
  boolean isLinkSuspected(int nodeId) {
    return slowServerIds.size() > (slowServerIds.contains(nodeId) ? 1 : 0);
  }
}
