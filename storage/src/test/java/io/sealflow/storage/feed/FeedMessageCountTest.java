package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedMessages.Poll;
import io.sealflow.protocol.feed.FeedMessages.Probe;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A reader of log 0 on node 0 sends few polls and probes, and still notices each fault. */
class FeedMessageCountTest extends FeedFixture {
  private static final FeedView ROWS = new FeedView.Rows(0, 0);
  private static final FeedView ENTRIES = new FeedView.Entries();
  private static final Duration MEASURED_DURATION = Duration.ofSeconds(64);

  private long endOffset;

  static List<FeedView> listViews() {
    return List.of(ROWS, ENTRIES);
  }

  @ParameterizedTest
  @MethodSource("listViews")
  void probesRarelyWhileTheServerIsUpToDate(FeedView view) {
    startReader(view);

    long probeCount = countMessages(Probe.class, Duration.ofSeconds(2));

    // Three replicas in every eighth probe round, and for rows a measurement of two of them.
    assertThat(probeCount).isBetween(1L, view.equals(ROWS) ? 70L : 105L);
  }

  @ParameterizedTest
  @MethodSource("listViews")
  void pollsInEveryFourthRoundWhileChunksArrive(FeedView view) {
    startReader(view);

    assertThat(countMessages(Poll.class, Duration.ofMillis(10))).isBetween(200L, 220L);
  }

  @ParameterizedTest
  @MethodSource("listViews")
  void leavesASteadyServerAfterItsTimeoutInEachPhaseOfThePolls(FeedView view) {
    for (int phase = 0; phase < 8; phase++) {
      startReader(view);
      appendEntries(Duration.ofSeconds(1).plusMillis(40 * phase), Duration.ofMillis(10));
      simulation.getNetwork().isolate(0);
      long isolationOffset = committedOffsets[0];

      appendEntries(Duration.ofMillis(view.equals(ROWS) ? 800 : 320), Duration.ofMillis(10));

      assertThat(endOffset).as("phase %d", phase).isGreaterThan(isolationOffset);
    }
  }

  @ParameterizedTest
  @MethodSource("listViews")
  void leavesAServerThatFallsBehindAnIdleLog(FeedView view) {
    startReader(view);
    committedOffsets[1] = 1;
    committedOffsets[2] = 1;

    simulation.runUntil(() -> endOffset == 1, Duration.ofMillis(view.equals(ROWS) ? 2000 : 1000));
  }

  @ParameterizedTest
  @MethodSource("listViews")
  void leavesAServerThatWronglyReportsBeingUpToDate(FeedView view) {
    misinformedNodeId = 0;
    startReader(view);
    committedOffsets[1] = 1;
    committedOffsets[2] = 1;

    simulation.runUntil(() -> endOffset == 1, Duration.ofSeconds(7));
  }

  @Test
  void learnsOfAFullJournalOfItsServerAtTheNextProbe() {
    Feeds feeds = startReader(ROWS);
    fullNodeId = 0;

    simulation.runUntil(feeds::hasFullServer, Duration.ofMillis(1100));
  }

  @Test
  void keepsProbingAnotherReplicaWhoseJournalIsFull() {
    Feeds feeds = startReader(ROWS);
    fullNodeId = 1;
    simulation.runUntil(feeds::hasFullServer, Duration.ofSeconds(6));

    assertThat(simulation.tryRunUntil(() -> !feeds.hasFullServer(), TIMEOUT)).isFalse();
  }

  private Feeds startReader(FeedView view) {
    endOffset = 0;
    Feeds feeds = startCluster(1, Principal.Role.NODE);
    feeds.subscribe(
        SINK_LOGS, 0, view, new long[0], chunk -> endOffset = chunk.ranges().getLast().toOffset());
    simulation.runFor(Duration.ofSeconds(7));
    return feeds;
  }

  private long countMessages(Class<? extends Message> type, Duration entryInterval) {
    long startCount = simulation.getNetwork().getMessageCount(type);
    appendEntries(MEASURED_DURATION, entryInterval);
    assertThat(endOffset).isGreaterThan(committedOffsets[0] - 10);
    return simulation.getNetwork().getMessageCount(type) - startCount;
  }

  private void appendEntries(Duration duration, Duration entryInterval) {
    for (long count = duration.dividedBy(entryInterval); count > 0; count--) {
      Arrays.fill(committedOffsets, committedOffsets[0] + 1);
      simulation.runFor(entryInterval);
    }
  }
}
