package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers with limited speed catch up on one server, whose evaluation costs CPU time. */
class FeedCatchUpTest extends FeedFixture {
  private static final int ENTRIES_PER_SECOND = 5_000;
  private static final int BACKLOG_SECONDS = 20;
  private static final Duration PERIOD = Duration.ofMillis(10);

  /** Reads log 0 at up to {@code speed} times the rate at which it grows. */
  private final class PacedReader {
    private final FeedReader reader;
    private final double speed;
    private @Nullable SimulatedClient process;
    private long offset;
    private double allowedOffset;

    PacedReader(long startOffset, double speed) {
      this(addReader(), startOffset, speed);
    }

    PacedReader(Feeds feeds, long startOffset, double speed) {
      this.speed = speed;
      offset = startOffset;
      allowedOffset = startOffset;
      FeedView view = new FeedView.Rows(0, readers.size());
      reader = feeds.openReader(SINK_LOGS, 0, view, new long[] {offset}, 0, () -> {});
      readers.add(this);
    }

    void readChunks() {
      allowedOffset = Math.min(allowedOffset, offset) + speed * ENTRIES_PER_SECOND / 100;
      for (FeedChunk chunk; offset < allowedOffset && (chunk = reader.pollChunk()) != null; ) {
        if (process != null) {
          process.consumeCpu(
              (long) ((double) chunk.getEntryCount() * 1e9 / speed / ENTRIES_PER_SECOND));
        }
        offset = chunk.ranges().getLast().toOffset();
      }
    }

    double getLagSeconds() {
      return (double) (committedOffsets[0] - offset) / ENTRIES_PER_SECOND;
    }
  }

  private final List<PacedReader> readers = new ArrayList<>();

  /**
   * One evaluation of the arriving rows takes a fifth of the server, so one span takes 55 ms. A
   * window holds 8 spans.
   */
  @BeforeEach
  void startWithBacklog() {
    shardCount = 12;
    nanosPerRow = 200_000_000 / (ENTRIES_PER_SECOND * ROW_COUNT);
    paddingLength = 256 << 10;
    startCluster(1, Principal.Role.NODE);
    Arrays.fill(committedOffsets, BACKLOG_SECONDS * ENTRIES_PER_SECOND);
  }

  @Test
  void readersOfDifferentSpeedsShareOneEvaluation() {
    for (int index = 0; index < shardCount; index++) {
      new PacedReader(index * 100L, 2.5 + index * index);
    }

    runLoad(BACKLOG_SECONDS * 3 / 4);

    assertThat(readers).allMatch(reader -> reader.getLagSeconds() < 0.2);
    assertThat(evaluatedRowCount).isLessThan(committedOffsets[0] * ROW_COUNT * 12 / 10);
  }

  @Test
  void aProcessThatCannotCatchUpCostsOneEvaluationForAllItsStreams() {
    Feeds process = addReader();
    for (int index = 0; index < shardCount; index++) {
      new PacedReader(process, 0, 0.8 + index * 0.1);
    }

    runLoad(2 * BACKLOG_SECONDS);

    assertThat(readers.getFirst().offset)
        .isGreaterThan(BACKLOG_SECONDS * ENTRIES_PER_SECOND * 3 / 2);
    assertThat(evaluatedRowCount).isLessThan(readers.getLast().offset * ROW_COUNT * 13 / 10);
  }

  @Test
  void busyProcessesOfSimilarSpeedShareOneEvaluationAlthoughNoneCatchesUp() {
    for (int index = 0; index < 4; index++) {
      addComputingReader(0, 1 + index * 0.1);
    }

    runLoad(2 * BACKLOG_SECONDS);

    assertThat(readers.getFirst().offset)
        .isGreaterThan(BACKLOG_SECONDS * ENTRIES_PER_SECOND * 18 / 10);
    assertThat(evaluatedRowCount).isLessThan(readers.getLast().offset * ROW_COUNT * 13 / 10);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.9, 1.2})
  void aReaderThatCannotCatchUpHoldsNoOtherBack(double speed) {
    new PacedReader(0, speed);
    PacedReader fast = new PacedReader(0, 4);

    runLoad(BACKLOG_SECONDS * 3 / 4);

    assertThat(fast.getLagSeconds()).isLessThan(0.2);
  }

  @Test
  void afterAStartTheOldestReplayDoesNotWaitForLaterOnes() {
    PacedReader oldest = new PacedReader(0, 2.5);
    for (int index = 1; index < shardCount; index++) {
      new PacedReader((7L + index) * ENTRIES_PER_SECOND, 100);
    }

    runLoad(18);

    // At its speed it needs 13 s. With the later replays first, it needs 21 s.
    assertThat(oldest.getLagSeconds()).isLessThan(0.2);
  }

  @Test
  void currentReadersDoNotPayForThoseThatCatchUp() {
    PacedReader current = new PacedReader(committedOffsets[0], 100);
    runLoad(1);
    for (int index = 1; index < shardCount; index++) {
      new PacedReader(index * 5_000L, 100);
    }

    for (int second = 0; second < BACKLOG_SECONDS / 2; second++) {
      runLoad(1);
      assertThat(current.getLagSeconds()).isLessThan(0.3);
    }
    assertThat(readers).allMatch(reader -> reader.getLagSeconds() < 0.2);
  }

  @Test
  void aReaderThatWasBrieflyDelayedGoesBeforeThoseWithALongBacklog() {
    Arrays.fill(committedOffsets, 20L * BACKLOG_SECONDS * ENTRIES_PER_SECOND);
    PacedReader delayed = new PacedReader(committedOffsets[0], 100);
    runLoad(10);
    for (int index = 1; index < shardCount; index++) {
      new PacedReader(index * 100_000L, 100);
    }

    Arrays.fill(committedOffsets, committedOffsets[0] + 8 * ENTRIES_PER_SECOND);
    runLoad(5);

    assertThat(delayed.getLagSeconds()).isLessThan(1);
  }

  /** Adds a process with a reader whose speed is limited by its CPU time. */
  private void addComputingReader(long startOffset, double speed) {
    SimulatedClient process = simulation.addClient(new Principal(Principal.Role.NODE, "reader"));
    Feeds feeds = new FeedClient(process.getLoop(), process.getNetwork(), new FixedLocator());
    new PacedReader(feeds, startOffset, speed).process = process;
  }

  private void runLoad(int seconds) {
    for (int count = 0; count < 100 * seconds; count++) {
      Arrays.fill(committedOffsets, committedOffsets[0] + ENTRIES_PER_SECOND / 100);
      simulation.runFor(PERIOD);
      readers.forEach(PacedReader::readChunks);
    }
  }
}
