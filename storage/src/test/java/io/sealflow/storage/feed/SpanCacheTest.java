package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.FeedReader;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers at different offsets get exactly their rows, whatever happens to the cache. */
class SpanCacheTest extends FeedFixture {
  private static final int ENTRY_COUNT = 3_000;
  private static final long RESERVED_BYTES = 1L << 30;
  private static final String CACHE_BYTES = "sealflow_feed_cache_bytes";

  private enum Condition {
    NORMAL,
    ORDERED_STAGE,
    COMBINED_ROWS,
    CORRUPT_FILES,
    SMALL_DISK,
    FULL_DISK
  }

  /** Checks each chunk against its ranges. */
  private final class CheckedReader {
    private final int shard;
    private final long[] offsets;
    private final long[] requestedOffsets;
    private final FeedReader reader;

    CheckedReader(int shard, long[] startOffsets, int[] preferredNodes) {
      this.shard = shard;
      offsets = startOffsets.clone();
      requestedOffsets = startOffsets.clone();
      SimulatedClient process = simulation.addClient(new Principal(Principal.Role.NODE, "reader"));
      reader =
          new FeedClient(process.getLoop(), process.getNetwork(), new FixedLocator(preferredNodes))
              .openReader(
                  SINK_LOGS, Feeds.ALL_LOGS, new FeedView.Rows(0, shard), offsets, 0, () -> {});
    }

    void requestRandomRange() {
      Arrays.setAll(
          requestedOffsets,
          log ->
              Math.min(ENTRY_COUNT, requestedOffsets[log] + simulation.getRandom().nextInt(300)));
      reader.setReadAhead(false);
      reader.requestRange(requestedOffsets);
    }

    /** Returns whether the reader has reached the end of all logs. */
    boolean readChunks() {
      for (FeedChunk chunk; (chunk = reader.pollChunk()) != null; ) {
        LongStream.Builder expected = LongStream.builder();
        for (FeedChunk.Range range : chunk.ranges()) {
          assertThat(range.fromOffset()).isEqualTo(offsets[range.logIndex()]);
          offsets[range.logIndex()] = range.toOffset();
          long[] values =
              LongStream.range(range.fromOffset() * ROW_COUNT, range.toOffset() * ROW_COUNT)
                  .filter(value -> value % shardCount == shard)
                  .toArray();
          Arrays.stream(values).forEach(expected);
          assertThat(range.rowCount()).isEqualTo(shardCount == 2 ? values.length : 0);
        }
        assertThat(decodeValues(chunk)).isEqualTo(expected.build().toArray());
      }
      return Arrays.stream(offsets).allMatch(offset -> offset == ENTRY_COUNT);
    }
  }

  @ParameterizedTest
  @EnumSource(Condition.class)
  void readersWithRandomLogsOffsetsAndRangesGetExactlyTheirRows(Condition condition) {
    for (int seed = 0; seed < 5; seed++) {
      startBacklog(condition, seed);
      readRandomRanges(condition, seed);
      assertCost(condition);
    }
  }

  @ParameterizedTest
  @EnumSource(Condition.class)
  void oversizedSpansAreReadAgainWithFewerEntries(Condition condition) {
    isOversizedValue = value -> value / ROW_COUNT % 700 >= 690;
    for (int seed = 0; seed < Integer.getInteger("sealflow.seedCount", 2); seed++) {
      oversizedSpanCount = 0;
      startBacklog(condition, seed);

      readRandomRanges(condition, seed);

      assertThat(oversizedSpanCount).isPositive();
    }
  }

  @Test
  void currentReadersPassAnOversizedSpan() {
    isOversizedValue = value -> value / ROW_COUNT == 1_005;
    shardCount = 7;
    startCluster(1, Principal.Role.NODE);
    List<CheckedReader> readers = List.of(openReader(0, 0), openReader(shardCount - 1, 0));
    simulation.runFor(Duration.ofSeconds(1));

    for (int offset = 10; offset <= ENTRY_COUNT; offset += 10) {
      Arrays.fill(committedOffsets, offset);
      simulation.runFor(Duration.ofMillis(10));
      readers.forEach(CheckedReader::readChunks);
    }

    readers.forEach(reader -> simulation.runUntil(reader::readChunks, TIMEOUT));
    assertThat(oversizedSpanCount).isPositive();
  }

  @Test
  void shardsThatStartLaterCostNoEvaluation() {
    startBacklog(Condition.NORMAL, 1);

    for (int shard = 0; shard < shardCount; shard++) {
      simulation.runUntil(openReader(shard, 101L * shard)::readChunks, TIMEOUT);
      simulation.runFor(Duration.ofSeconds(1));
    }

    assertThat(evaluatedRowCount).isEqualTo(ENTRY_COUNT * LOG_COUNT * ROW_COUNT);
  }

  @Test
  void shardsThatReturnToEarlierOffsetsCostTwoFurtherEvaluationsInAll() {
    startBacklog(Condition.NORMAL, 1);
    List<CheckedReader> currentReaders = new ArrayList<>();
    for (int shard = 2; shard < shardCount; shard++) {
      currentReaders.add(openReader(shard, ENTRY_COUNT));
    }
    openReader(1, 0).reader.setReadAhead(false);
    simulation.runFor(Duration.ofSeconds(1));
    simulation.runUntil(openReader(0, 0)::readChunks, TIMEOUT);

    for (CheckedReader current : currentReaders) {
      current.reader.close();
      simulation.runUntil(openReader(current.shard, 0)::readChunks, TIMEOUT);
    }

    assertThat(evaluatedRowCount).isEqualTo(3 * ENTRY_COUNT * LOG_COUNT * ROW_COUNT);
  }

  @Test
  void shardsThatSliceCombinedRowsCostTwoFurtherEvaluationsInAll() {
    startBacklog(Condition.COMBINED_ROWS, 1);
    simulation.runUntil(openReader(0, 0)::readChunks, TIMEOUT);

    for (int shard = 1; shard < shardCount; shard++) {
      CheckedReader reader = openReader(shard, 0);
      for (int round = 0; round < 1_000 && !reader.readChunks(); round++) {
        reader.requestRandomRange();
        simulation.runFor(Duration.ofMillis(50));
      }
      assertThat(reader.readChunks()).isTrue();
    }

    assertThat(evaluatedRowCount).isLessThanOrEqualTo(3 * ENTRY_COUNT * LOG_COUNT * ROW_COUNT);
  }

  @Test
  void keepsRowsUntilTheirReaderHasThemAndThenDeletesItsFiles() {
    startBacklog(Condition.NORMAL, 1);
    CheckedReader stopped = openReader(1, 0);
    stopped.reader.setReadAhead(false);
    simulation.runUntil(openReader(0, 0)::readChunks, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(60));
    assertThat(simulation.getNode(0).getMetric(CACHE_BYTES)).isPositive();

    stopped.reader.setReadAhead(true);
    simulation.runUntil(stopped::readChunks, TIMEOUT);
    simulation.runFor(Duration.ofSeconds(21));

    assertThat(evaluatedRowCount).isEqualTo(ENTRY_COUNT * LOG_COUNT * ROW_COUNT);
    assertThat(simulation.getNode(0).getMetric(CACHE_BYTES)).isZero();
    assertThat(getDisk().getFileSizes()).isEmpty();
  }

  @Test
  void deletesItsFilesWhenTheDiskFillsAndAtAStart() {
    startBacklog(Condition.NORMAL, 1);
    simulation.runUntil(openReader(0, 0)::readChunks, TIMEOUT);
    assertThat(getDisk().getUsedBytes()).isPositive();
    simulation.getNode(0).restart();
    simulation.runFor(Duration.ofMillis(1));
    assertThat(getDisk().getUsedBytes()).isZero();

    simulation.runUntil(openReader(1, 0)::readChunks, TIMEOUT);
    assertThat(getDisk().getUsedBytes()).isPositive();
    getDisk().setCapacityBytes(RESERVED_BYTES);
    simulation.runFor(Duration.ofMillis(1_100));
    assertThat(getDisk().getUsedBytes()).isZero();
  }

  /** The budget is a quarter of {@code spareBytes}; the larger ones hold a few spans. */
  @ParameterizedTest
  @ValueSource(longs = {0, 400, 20_000, 100_000, 400_000, 1_600_000})
  void readersWithoutCacheCostFewerThanTwoEvaluationsEach(long spareBytes) {
    int readerCount = 2;
    nanosPerRow = 1_000;
    for (int seed = 0; seed < 5; seed++) {
      startBacklog(Condition.FULL_DISK, seed);
      getDisk().setCapacityBytes(RESERVED_BYTES + spareBytes);
      simulation.getNode(0).restart();
      List<CheckedReader> readers = new ArrayList<>();
      for (int shard = 0; shard < readerCount; shard++) {
        long[] startOffsets = simulation.getRandom().longs(LOG_COUNT, 0, ENTRY_COUNT / 2).toArray();
        readers.add(new CheckedReader(shard, startOffsets, new int[LOG_COUNT]));
      }

      simulation.runUntil(
          () -> readers.stream().filter(CheckedReader::readChunks).count() == readerCount, TIMEOUT);

      assertThat(evaluatedRowCount)
          .as("seed %d", seed)
          .isLessThan(2L * readerCount * ENTRY_COUNT * LOG_COUNT * ROW_COUNT);
    }
  }

  @Test
  void currentReadersCauseNoWrite() {
    startCluster(1, Principal.Role.NODE);
    shardCount = 7;
    CheckedReader reader = openReader(0, 0);
    simulation.runFor(Duration.ofSeconds(1));

    for (int offset = 10; offset <= ENTRY_COUNT; offset += 10) {
      Arrays.fill(committedOffsets, offset);
      simulation.runFor(Duration.ofMillis(10));
      reader.readChunks();
    }

    simulation.runUntil(reader::readChunks, TIMEOUT);
    assertThat(getDisk().getFileSizes()).isEmpty();
    assertThat(chunkCount).isEqualTo(firstShardChunkCount);
  }

  private void readRandomRanges(Condition condition, int seed) {
    var random = simulation.getRandom();
    List<CheckedReader> readers = new ArrayList<>();
    int readerCount = 10;
    for (int round = 0; round < 1_000; round++) {
      if (readers.size() < readerCount) {
        readers.add(
            new CheckedReader(
                readers.size() % shardCount,
                random.longs(LOG_COUNT, 0, ENTRY_COUNT / 2).toArray(),
                random.ints(LOG_COUNT, 0, 2).toArray()));
      }
      readers.stream().skip(2).forEach(CheckedReader::requestRandomRange);
      simulation.runFor(Duration.ofMillis(50));
      if (condition == Condition.CORRUPT_FILES && getDisk().getUsedBytes() > 0) {
        getDisk().corruptRandomByte();
      }
      if (readers.stream().filter(CheckedReader::readChunks).count() == readerCount) {
        break;
      }
    }

    assertThat(readers).as("seed %d", seed).allMatch(CheckedReader::readChunks);
  }

  private void startBacklog(Condition condition, int seed) {
    shardCount = condition == Condition.ORDERED_STAGE ? 2 : 7;
    combinesRows = condition == Condition.COMBINED_ROWS;
    evaluatedRowCount = 0;
    startCluster(seed, Principal.Role.NODE);
    if (condition == Condition.SMALL_DISK || condition == Condition.FULL_DISK) {
      getDisk().setCapacityBytes(condition == Condition.FULL_DISK ? 0 : RESERVED_BYTES + 100_000);
      simulation.getNode(0).restart();
    }
    Arrays.fill(committedOffsets, ENTRY_COUNT);
  }

  private void assertCost(Condition condition) {
    int serverCount = 2;
    if (condition == Condition.NORMAL) {
      // A span is evaluated again for a shard whose only stream had passed it.
      assertThat(evaluatedRowCount)
          .isLessThan(serverCount * ENTRY_COUNT * LOG_COUNT * ROW_COUNT * 3 / 2);
    } else if (condition == Condition.SMALL_DISK) {
      assertThat(getDisk().getUsedBytes()).isLessThanOrEqualTo(100_000 / 4);
    } else if (condition == Condition.FULL_DISK) {
      assertThat(getDisk().getUsedBytes()).isZero();
    }
  }

  /** Opens a reader of all logs on node 0. */
  private CheckedReader openReader(int shard, long startOffset) {
    long[] startOffsets = new long[LOG_COUNT];
    Arrays.fill(startOffsets, startOffset);
    return new CheckedReader(shard, startOffsets, new int[LOG_COUNT]);
  }

  private SimulatedDisk getDisk() {
    return simulation.getNode(0).getDisk();
  }

  private static long[] decodeValues(FeedChunk chunk) {
    return chunk.batch().length == 0
        ? new long[0]
        : BatchCodec.decode(chunk.batch()).getColumn(0).values();
  }
}
