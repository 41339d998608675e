package io.sealflow.storage.feed;

import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import java.util.List;
import java.util.stream.IntStream;

/** Locates every log on three nodes, starting with a preferred one. */
final class FixedLocator implements LogLocator {
  private final int[] preferredNodes;

  FixedLocator() {
    this(IntStream.range(0, FeedFixture.LOG_COUNT).toArray());
  }

  FixedLocator(int[] preferredNodes) {
    this.preferredNodes = preferredNodes;
  }

  @Override
  public int getLogCount(LogGroup group) {
    return preferredNodes.length;
  }

  @Override
  public List<Integer> getReplicaNodes(LogId log, long offset) {
    int nodeId = preferredNodes[log.index()];
    return List.of(nodeId % 3, (nodeId + 1) % 3, (nodeId + 2) % 3);
  }

  @Override
  public long getTruncationOffset(LogId log) {
    return 0;
  }
}
