package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FeedTest extends FeedFixture {
  @Test
  void deliversEachRowOnceInOrderUnderFaults() {
    for (int seed = 0; seed < 60; seed++) {
      Feeds feeds = startCluster(seed, Principal.Role.NODE);
      List<List<Long>> evenValues = subscribeToShard(feeds, 0);
      List<List<Long>> oddValues = subscribeToShard(feeds, 1);
      simulation.getNetwork().setFaults(0.1, 0.1, 0.1);
      var random = simulation.getRandom();
      for (int offset = 1; offset <= 200; offset++) {
        committedOffsets[random.nextInt(3)] = offset;
        if (offset % 20 == 0) {
          simulation.getNetwork().heal();
          simulation.getNetwork().isolate(random.nextInt(3));
          var restarted = simulation.getNode(random.nextInt(3));
          restarted.crash();
          restarted.restart();
        }
        simulation.runFor(Duration.ofMillis(15));
      }
      simulation.getNetwork().heal();
      simulation.runUntil(
          () -> countValues(evenValues) + countValues(oddValues) >= 200 * ROW_COUNT * LOG_COUNT,
          TIMEOUT);
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(evenValues).as("seed %d", seed).containsOnly(listValues(0, 200));
      assertThat(oddValues).as("seed %d", seed).containsOnly(listValues(1, 200));
    }
  }

  @Test
  void deliversChunksAboveTheWindowOnceInOrderUnderFaults() {
    paddingLength = FeedMessages.MAX_CHUNK_BYTES * 3 / 2;
    for (int seed = 0; seed < 12; seed++) {
      List<List<Long>> evenValues = subscribeToShard(startCluster(seed, Principal.Role.NODE), 0);
      simulation.getNetwork().setFaults(0.05, 0.1, 0.05);
      for (int offset = 1; offset <= 4; offset++) {
        Arrays.fill(committedOffsets, offset);
        simulation.runFor(Duration.ofMillis(simulation.getRandom().nextInt(40, 200)));
        simulation.getNode(simulation.getRandom().nextInt(3)).restart();
      }
      simulation.runUntil(() -> countValues(evenValues) >= 2 * ROW_COUNT * LOG_COUNT, TIMEOUT);
      simulation.runFor(Duration.ofSeconds(1));
      assertThat(evenValues).as("seed %d", seed).containsOnly(listValues(0, 4));
    }
  }

  @Test
  void deliversAChunkAboveTheMessageLimitOnlyAsItsReaderGrantsCredit() {
    paddingLength = Network.MAX_MESSAGE_BYTES;
    Feeds feeds = startCluster(1, Principal.Role.NODE);
    List<Long> endOffsets = new ArrayList<>();
    Feeds.Subscription subscription =
        feeds.subscribe(
            SINK_LOGS,
            0,
            new FeedView.Rows(0, 0),
            new long[0],
            chunk -> endOffsets.add(chunk.ranges().getLast().toOffset()));
    simulation.runFor(Duration.ofSeconds(1));
    subscription.setPaused(true);
    Arrays.fill(committedOffsets, 2);
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(firstShardChunkCount).isEqualTo(1);

    paddingLength = 0;
    subscription.setPaused(false);
    simulation.runUntil(() -> endOffsets.size() == 2, TIMEOUT);
    assertThat(endOffsets).containsExactly(1L, 2L);
    assertThat(firstShardChunkCount).isEqualTo(2);
  }

  @Test
  void takesOnlyTheChunksOfServersThatLackTheRequiredOffsets() {
    FeedReader reader = openReader(startCluster(1, Principal.Role.NODE));
    long[] endOffsets = new long[LOG_COUNT];
    long[] requiredOffsets = {0, 0, 200};
    Arrays.fill(committedOffsets, 100);
    simulation.runFor(Duration.ofSeconds(1));
    takeChunks(() -> reader.pollChunkBelow(requiredOffsets), endOffsets);
    assertThat(endOffsets).containsExactly(0, 0, 100, 0, 0);

    // Log 2 fails over to node 0, whose stream is replaced while it has chunks.
    simulation.getNode(2).crash();
    Arrays.fill(committedOffsets, 200);
    simulation.runFor(Duration.ofSeconds(3));
    takeChunks(() -> reader.pollChunkBelow(requiredOffsets), endOffsets);
    assertThat(endOffsets).containsExactly(200, 0, 200, 200, 0);
  }

  @Test
  void sendsRangesInOrderAndNothingBeyondThemUnderFaults() {
    for (int seed = 0; seed < 30; seed++) {
      FeedReader reader = openReader(startCluster(seed, Principal.Role.NODE));
      reader.setReadAhead(false);
      simulation.getNetwork().setFaults(0.1, 0.1, 0.1);
      Arrays.fill(committedOffsets, 1_000);
      var random = simulation.getRandom();
      long[] endOffsets = new long[LOG_COUNT];
      long[] rangeEnd = new long[LOG_COUNT];
      for (int round = 0; round < 4; round++) {
        List<long[]> rangeEnds = new ArrayList<>();
        for (int count = random.nextInt(1, 10); count > 0; count--) {
          Arrays.setAll(rangeEnd, logIndex -> rangeEnd[logIndex] + random.nextInt(20));
          rangeEnds.add(rangeEnd.clone());
          reader.requestRange(rangeEnd);
        }
        simulation.runUntil(
            () -> {
              for (FeedChunk chunk; (chunk = reader.pollChunk()) != null; ) {
                assertWithinOneRange(chunk, rangeEnds);
                advanceOffsets(chunk, endOffsets);
              }
              return Arrays.equals(endOffsets, rangeEnd);
            },
            TIMEOUT);
        assertThat(reader.getPendingRangeCount()).isZero();
        simulation.runFor(Duration.ofMillis(300));
        assertThat(reader.hasChunk()).isFalse();
      }
    }
  }

  @Test
  void sendsManyRangesInOneRoundTrip() {
    FeedReader reader = openReader(startCluster(1, Principal.Role.NODE));
    reader.setReadAhead(false);
    Arrays.fill(committedOffsets, 1_000);
    simulation.runFor(Duration.ofSeconds(1));
    for (long end = 1; end <= 50; end++) {
      reader.requestRange(new long[] {end, end, end, end, end});
    }
    simulation.runUntil(() -> reader.getPendingRangeCount() == 0, Duration.ofMillis(10));
  }

  @Test
  void aServerThatLacksALogSendsNoLaterRangeAndIsLeft() {
    FeedReader reader = openReader(startCluster(1, Principal.Role.NODE));
    reader.setReadAhead(false);
    missingLogIndex = 3;
    Arrays.fill(committedOffsets, 1_000);
    long[] firstEnd = {10, 10, 10, 10, 10};
    for (long end = 10; end <= 100; end += 10) {
      reader.requestRange(new long[] {end, end, end, end, end});
    }
    long[] endOffsets = new long[LOG_COUNT];

    simulation.runUntil(
        () -> {
          takeChunks(() -> reader.pollChunkBelow(firstEnd), endOffsets);
          return endOffsets[missingLogIndex] >= 10;
        },
        Duration.ofMillis(600));

    assertThat(endOffsets[0]).isEqualTo(10);
  }

  private static FeedReader openReader(Feeds feeds) {
    return feeds.openReader(
        SINK_LOGS, Feeds.ALL_LOGS, new FeedView.Rows(0, 0), new long[0], 0, () -> {});
  }

  private static void takeChunks(Supplier<FeedChunk> source, long[] endOffsets) {
    for (FeedChunk chunk; (chunk = source.get()) != null; ) {
      advanceOffsets(chunk, endOffsets);
    }
  }

  private static void advanceOffsets(FeedChunk chunk, long[] endOffsets) {
    for (FeedChunk.Range range : chunk.ranges()) {
      assertThat(range.fromOffset()).isEqualTo(endOffsets[range.logIndex()]);
      endOffsets[range.logIndex()] = range.toOffset();
    }
  }

  private static void assertWithinOneRange(FeedChunk chunk, List<long[]> rangeEnds) {
    for (long[] end : rangeEnds) {
      assertThat(
              chunk.ranges().stream()
                  .map(range -> range.toOffset() <= end[range.logIndex()])
                  .distinct())
          .hasSize(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void deliversTheLastEntryAfterADuplicatedPollHasRestartedItsStream(int earlierChunkCount) {
    startCluster(1, Principal.Role.NODE);
    SimulatedClient reader = simulation.addClient(new Principal(Principal.Role.NODE, "reader"));
    List<FeedMessages.Poll> polls = new ArrayList<>();
    simulation
        .getNetwork()
        .setFilter(
            (_, _, message) -> !(message instanceof FeedMessages.Poll poll) || polls.add(poll));
    List<LogEntry> entries = new ArrayList<>();
    new FeedClient(reader.getLoop(), reader.getNetwork(), new FixedLocator())
        .subscribe(
            SINK_LOGS,
            0,
            new FeedView.Entries(),
            new long[0],
            chunk -> entries.addAll(chunk.entries()));
    while (entries.size() < earlierChunkCount) {
      Arrays.fill(committedOffsets, entries.size() + 1);
      simulation.runUntil(() -> entries.size() == committedOffsets[0], TIMEOUT);
    }

    simulation.getNode(0).restart();
    Arrays.fill(committedOffsets, earlierChunkCount + 1);
    reader.getNetwork().getPeer(0).send(polls.getFirst());

    simulation.runUntil(() -> entries.size() == earlierChunkCount + 1, TIMEOUT);
  }

  @Test
  void stopsSendingToAPausedReader() {
    Feeds feeds = startCluster(1, Principal.Role.CONSUMER);
    long[] entryCount = {0};
    Feeds.Subscription subscription =
        feeds.subscribe(
            SINK_LOGS,
            0,
            new FeedView.Entries(),
            new long[0],
            chunk -> entryCount[0] += chunk.entries().size());
    subscription.setPaused(true);
    Arrays.fill(committedOffsets, 500_000);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(entryCount[0]).isZero();
    assertThat(simulation.getNetwork().getByteCount())
        .isBetween(1L << 20, 2L * FeedMessages.MAX_CHUNK_BYTES);
    subscription.setPaused(false);
    simulation.runUntil(() -> entryCount[0] == 500_000, TIMEOUT);
  }

  @Test
  void servesAConsumerOnlyTheEntriesOfSinks() {
    Feeds feeds = startCluster(1, Principal.Role.CONSUMER);
    Arrays.fill(committedOffsets, 10);
    List<FeedChunk> chunks = new ArrayList<>();
    for (LogGroup group :
        List.of(new LogGroup(LogGroup.Kind.SOURCE, 0), new LogGroup(LogGroup.Kind.OUTPUT, 1))) {
      feeds.subscribe(group, 0, new FeedView.Entries(), new long[0], chunks::add);
    }
    feeds.subscribe(SINK_LOGS, 0, new FeedView.Rows(0, 0), new long[0], chunks::add);
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(chunks).isEmpty();
  }
}
