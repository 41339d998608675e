package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FeedSharingTest extends FeedFixture {
  @Test
  void evaluatesEachEntryOnceForAllShards() {
    Feeds feeds = startCluster(1, Principal.Role.NODE);
    subscribeToShard(feeds, 0);
    List<List<Long>> oddValues = subscribeToShard(feeds, 1);
    for (int offset = 1; offset <= 100; offset++) {
      simulation.runFor(Duration.ofMillis(10));
      Arrays.fill(committedOffsets, offset);
    }
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(oddValues).containsOnly(listValues(1, 100));
    assertThat(evaluatedRowCount).isEqualTo(100 * ROW_COUNT * LOG_COUNT);
  }

  @Test
  void evaluatesABacklogOnceForStreamsOfOneView() {
    Feeds feeds = startCluster(1, Principal.Role.NODE);
    int entryCount = 40_000;
    Arrays.fill(committedOffsets, entryCount);
    long[] endOffsets = new long[10];
    for (int index = 0; index < endOffsets.length; index++) {
      int reader = index;
      feeds.subscribe(
          SINK_LOGS,
          0,
          new FeedView.Rows(0, 0),
          new long[] {7L * reader},
          chunk -> endOffsets[reader] = chunk.ranges().getLast().toOffset());
    }
    simulation.runUntil(
        () -> Arrays.stream(endOffsets).allMatch(offset -> offset == entryCount), TIMEOUT);
    assertThat(evaluatedRowCount).isEqualTo(entryCount * ROW_COUNT);
  }

  @Test
  void evaluatesABacklogOnceForAnyNumberOfScatteredReaders() {
    shardCount = 272;
    startCluster(1, Principal.Role.NODE);
    int entryCount = 60_000;
    Arrays.fill(committedOffsets, entryCount);
    long[] endOffsets = new long[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      endOffsets[shard] = simulation.getRandom().nextInt(entryCount);
      trackEndOffset(addReader(), 0, shard, endOffsets);
    }
    simulation.runUntil(
        () -> Arrays.stream(endOffsets).allMatch(offset -> offset == entryCount), TIMEOUT);
    assertThat(evaluatedRowCount).isLessThanOrEqualTo((long) entryCount * ROW_COUNT);
  }

  @Test
  void sharesEvaluationAmongReadersOfDifferentLogsAtDifferentOffsets() {
    shardCount = 40;
    int logCount = 12;
    int entryCount = 20_000;
    startCluster(1, Principal.Role.NODE);
    Arrays.fill(committedOffsets, entryCount);
    var random = simulation.getRandom();
    long[][] endOffsets = new long[shardCount][];
    for (int shard = 0; shard < shardCount; shard++) {
      long[] offsets = random.longs(logCount, 0, entryCount).toArray();
      endOffsets[shard] = offsets;
      SimulatedClient reader = simulation.addClient(new Principal(Principal.Role.NODE, "reader"));
      LogLocator locator = new FixedLocator(random.ints(logCount, 0, 2).toArray());
      new FeedClient(reader.getLoop(), reader.getNetwork(), locator)
          .subscribe(
              SINK_LOGS,
              Feeds.ALL_LOGS,
              new FeedView.Rows(0, shard),
              offsets,
              chunk ->
                  chunk.ranges().forEach(range -> offsets[range.logIndex()] = range.toOffset()));
    }
    simulation.runUntil(
        () ->
            Arrays.stream(endOffsets)
                .flatMapToLong(Arrays::stream)
                .allMatch(end -> end == entryCount),
        TIMEOUT);
    int serverCount = 2;
    long logRowCount = (long) serverCount * logCount * ROW_COUNT;
    assertThat(evaluatedRowCount).isLessThanOrEqualTo(entryCount * logRowCount);

    evaluatedRowCount = 0;
    Arrays.fill(committedOffsets, entryCount + 100);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(evaluatedRowCount).isEqualTo(100 * logRowCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {19, 60, 272})
  void boundsTheFramesOfAServerForAnyNumberOfReaders(int readerCount) {
    shardCount = readerCount;
    startCluster(1, Principal.Role.NODE);
    long[] endOffsets = new long[shardCount];
    for (int shard = 0; shard < shardCount; shard++) {
      trackEndOffset(addReader(), 0, shard, endOffsets);
    }
    simulation.runFor(Duration.ofSeconds(1));
    long startFrameCount = simulation.getNetwork().getFrameCount();
    int seconds = 2;
    int entryCount = 60_000;
    for (int tick = 1; tick <= 100; tick++) {
      Arrays.fill(committedOffsets, tick * entryCount / 100);
      simulation.runFor(Duration.ofSeconds(seconds).dividedBy(100));
    }
    assertThat(simulation.getNetwork().getFrameCount() - startFrameCount)
        .isLessThan(2_000L * seconds);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(endOffsets).containsOnly(entryCount);
    assertThat(evaluatedRowCount).isEqualTo((long) entryCount * ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 120})
  void boundsTheChunksOfAGroupWithManyStreams(int streamCount) {
    shardCount = streamCount;
    long[] endOffsets = subscribeToAllShards(startCluster(1, Principal.Role.NODE));
    for (int offset = 1; offset <= 400; offset++) {
      Arrays.fill(committedOffsets, offset);
      simulation.runFor(Duration.ofMillis(5));
      assertThat(Arrays.stream(endOffsets).min().orElseThrow()).isGreaterThan(offset - 20);
    }
    assertThat(chunkCount).isLessThanOrEqualTo(2 * 1_500 + streamCount);
  }

  /** The competing task stands for the appends that a node handles between two slices. */
  @ParameterizedTest
  @CsvSource({"0, 4", "1000, 11", "5000, 51", "40000, 101"})
  void sliceOfAnOverduePassLastsAsLongAsThePauseBeforeIt(
      long pauseMicros, long expectedChunkCount) {
    shardCount = 40;
    long[] endOffsets = subscribeToAllShards(startCluster(1, Principal.Role.NODE));
    nanosPerChunk = Duration.ofMillis(1).toNanos() / 10;
    List<Long> sliceChunkCounts = new ArrayList<>();
    simulation
        .addClient()
        .getLoop()
        .scheduleRepeating(
            Duration.ofNanos(10_000),
            () -> {
              if (chunkCount > 0) {
                sliceChunkCounts.add(chunkCount);
                chunkCount = 0;
                addServerTime(pauseMicros * 1_000);
              }
            });
    Arrays.fill(committedOffsets, 60_000);
    simulation.runUntil(() -> Arrays.stream(endOffsets).allMatch(end -> end == 60_000), TIMEOUT);

    int firstTickSliceCount = (int) (40_000 / (pauseMicros + 420));
    assertThat(sliceChunkCounts.subList(0, firstTickSliceCount)).allMatch(count -> count <= 4);
    List<Long> overdueCounts =
        sliceChunkCounts.stream().skip(firstTickSliceCount + 1).sorted().toList();
    assertThat(overdueCounts.get(overdueCounts.size() / 2)).isEqualTo(expectedChunkCount);
    assertThat(evaluatedRowCount).isEqualTo(60_000 * ROW_COUNT);
  }
}
