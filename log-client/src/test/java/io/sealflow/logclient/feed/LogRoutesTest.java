package io.sealflow.logclient.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LogRoutesTest {
  private static final long SEGMENT_END = 100;

  private final TwoSegmentLocator locator = new TwoSegmentLocator();
  private final LogRoutes routes =
      new LogRoutes(locator, new LogGroup(LogGroup.Kind.SOURCE, 0), 0, new long[0], false);

  @Test
  void replicasOfASourceLogAreLookedUpOnceForEachSegment() {
    for (long offset = 1; offset < 2 * SEGMENT_END; offset++) {
      assertThat(advanceAndChooseServers(offset)).containsExactly(offset < SEGMENT_END ? 1 : 4);
    }
    assertThat(locator.lookupCount).isEqualTo(2);
  }

  @Test
  void changedPlacementReplacesTheReplicasWithinASegment() {
    assertThat(advanceAndChooseServers(1)).containsExactly(1);

    locator.firstReplicas = List.of(7, 2, 3);
    locator.version++;

    assertThat(advanceAndChooseServers(2)).containsExactly(7);
  }

  private Set<Integer> advanceAndChooseServers(long offset) {
    FeedChunk.Range range = new FeedChunk.Range(0, routes.getOffset(0), offset, 0, 0);
    assertThat(routes.tryAdvance(new FeedChunk(List.of(range), new byte[0], List.of()))).isTrue();
    routes.chooseServers(LogRoutes.Review.ALL, nodeId -> true, nodeId -> false);
    return routes.getPositionsByServer().keySet();
  }

  private static final class TwoSegmentLocator implements LogLocator {
    List<Integer> firstReplicas = List.of(1, 2, 3);
    long version = 1;
    int lookupCount;

    @Override
    public int getLogCount(LogGroup group) {
      return 1;
    }

    @Override
    public List<Integer> getReplicaNodes(LogId log, long offset) {
      lookupCount++;
      return offset < SEGMENT_END ? firstReplicas : List.of(4, 5, 6);
    }

    @Override
    public long getPlacementEnd(LogId log, long offset) {
      return offset < SEGMENT_END ? SEGMENT_END : Long.MAX_VALUE;
    }

    @Override
    public long getPlacementVersion(LogId log) {
      return version;
    }

    @Override
    public long getTruncationOffset(LogId log) {
      return 0;
    }
  }
}
