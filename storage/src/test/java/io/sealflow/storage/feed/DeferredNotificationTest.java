package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.wire.Principal;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A reader of three servers whose owner takes chunks only when it is notified. */
class DeferredNotificationTest extends FeedFixture {
  /** A little more than a server's period. */
  private static final Duration PERIOD = Duration.ofMillis(45);

  private final long[] takenOffsets = new long[LOG_COUNT];
  private FeedReader reader;
  private int notificationCount;

  @BeforeEach
  void startReader() {
    reader =
        startCluster(1, Principal.Role.NODE)
            .openReader(
                SINK_LOGS,
                Feeds.ALL_LOGS,
                new FeedView.Rows(0, 0),
                new long[0],
                1 << 20,
                this::takeChunks);
    reader.deferNotifications(_ -> true);
    simulation.runFor(Duration.ofSeconds(1));
  }

  @Test
  void notifiesOnceOfSeveralSmallChunks() {
    for (int count = 0; count < 100; count++) {
      appendEntry();
    }
    simulation.runFor(Duration.ofMillis(320));

    assertThat(takenOffsets).containsOnly(100);
    assertThat(notificationCount).as("for 300 chunks").isLessThan(20);
  }

  @Test
  void notifiesAtOnceOfEachRequestedRange() {
    for (int count = 1; count <= 20; count++) {
      long[] endOffsets = new long[LOG_COUNT];
      Arrays.fill(endOffsets, count);
      reader.requestRange(endOffsets);
      appendEntry();

      assertThat(takenOffsets).containsOnly(count);
    }
  }

  @Test
  void notifiesAtOnceOfALargeChunk() {
    paddingLength = 32 << 10;
    appendEntry();

    assertThat(takenOffsets).containsOnly(1);
  }

  @Test
  void notifiesAtOnceOfAChunkThatFailsTheCondition() {
    reader.deferNotifications(chunk -> chunk.batch().length == 0);
    appendEntry();

    assertThat(takenOffsets).containsOnly(1);
  }

  private void appendEntry() {
    Arrays.fill(committedOffsets, committedOffsets[0] + 1);
    simulation.runFor(PERIOD);
  }

  private void takeChunks() {
    notificationCount++;
    for (FeedChunk chunk; (chunk = reader.pollChunk()) != null; ) {
      chunk.ranges().forEach(range -> takenOffsets[range.logIndex()] = range.toOffset());
    }
  }
}
