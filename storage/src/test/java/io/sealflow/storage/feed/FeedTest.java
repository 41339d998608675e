package io.sealflow.storage.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.Network;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedMessages;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.feed.LogLocator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Entry {@code offset} of each log holds the values {@code offset * ROW_COUNT} and following. */
class FeedTest {
  private static final LogGroup SINK_LOGS = new LogGroup(LogGroup.Kind.OUTPUT, 0);
  static final int LOG_COUNT = 5;
  private static final int ROW_COUNT = 6;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  private final long[] committedOffsets = new long[3];

  /** The first value of each evaluated span. */
  private final List<Long> evaluatedSpans = new ArrayList<>();

  private int shardCount = 2;
  private long evaluatedRowCount;

  /** The characters of a string that the feed adds to each chunk. */
  private int paddingLength;

  private Simulation simulation;

  /** The time that the servers' tasks have taken, which the simulated clock does not count. */
  private long busyNanos;

  private long nanosPerChunk;
  private long chunkCount;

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
    paddingLength = FeedMessages.WINDOW_BYTES * 3 / 2;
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
    assertThat(chunkCount).isEqualTo(1);

    paddingLength = 0;
    subscription.setPaused(false);
    simulation.runUntil(() -> endOffsets.size() == 2, TIMEOUT);
    assertThat(endOffsets).containsExactly(1L, 2L);
    assertThat(chunkCount).isEqualTo(2);
  }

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
  void mergesNearbyStreamsThatShareABacklog() {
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
    assertThat(evaluatedRowCount).isLessThan(2 * entryCount * ROW_COUNT);
  }

  @Test
  void evaluatesABacklogAboutTwiceForAnyNumberOfScatteredReaders() {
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
    assertThat(evaluatedRowCount).isLessThan(3L * entryCount * ROW_COUNT);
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
    assertThat(evaluatedRowCount).isLessThan(3 * entryCount * logRowCount);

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
  void sliceLastsAsLongAsThePauseBeforeIt(long pauseMicros, long expectedChunkCount) {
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
                busyNanos += pauseMicros * 1_000;
              }
            });
    Arrays.fill(committedOffsets, 60_000);
    simulation.runUntil(() -> Arrays.stream(endOffsets).allMatch(end -> end == 60_000), TIMEOUT);

    sliceChunkCounts.sort(null);
    assertThat(sliceChunkCounts.get(sliceChunkCounts.size() / 2)).isEqualTo(expectedChunkCount);
    assertThat(evaluatedRowCount).isEqualTo(60_000 * ROW_COUNT);
  }

  @Test
  void servesCurrentReadersBeforeThoseThatCatchUp() {
    shardCount = 20;
    startCluster(1, Principal.Role.NODE);
    long burstOffset = 500_000;
    long endOffset = burstOffset + 30_000;
    Arrays.fill(committedOffsets, burstOffset);
    long[] endOffsets = new long[shardCount];
    endOffsets[0] = burstOffset;
    trackEndOffset(addReader(), 0, 0, endOffsets);
    simulation.runFor(Duration.ofSeconds(1));
    for (int shard = 1; shard < shardCount; shard++) {
      endOffsets[shard] = shard * 5_000L;
      // Node 0 serves logs 0 and 3, so half of the readers share no log with the first.
      trackEndOffset(addReader(), shard % 2 * 3, shard, endOffsets);
    }
    // The streams open, and the server finds both backlogs at its next tick.
    simulation.runFor(Duration.ofMillis(3));
    Arrays.fill(committedOffsets, endOffset);
    simulation.runUntil(() -> endOffsets[0] == endOffset, TIMEOUT);
    // The other readers reach the burst later, and their spans then repeat its values.
    List<Integer> burstTurns = new ArrayList<>();
    long lastValue = burstOffset * ROW_COUNT - 1;
    for (int turn = 0; burstTurns.size() < 20; turn++) {
      if (evaluatedSpans.get(turn) > lastValue) {
        lastValue = evaluatedSpans.get(turn);
        burstTurns.add(turn);
      }
    }
    assertThat(burstTurns.getLast() - burstTurns.getFirst() + 1).isBetween(21, 25);
  }

  @Test
  void deliversOnlyTheStreamOfTheRequiredLogWhilePaused() {
    Feeds feeds = startCluster(1, Principal.Role.NODE);
    long[] endOffsets = new long[LOG_COUNT];
    Feeds.Subscription subscription =
        feeds.subscribe(
            SINK_LOGS,
            Feeds.ALL_LOGS,
            new FeedView.Rows(0, 0),
            new long[0],
            chunk -> {
              for (FeedChunk.Range range : chunk.ranges()) {
                assertThat(range.fromOffset()).isEqualTo(endOffsets[range.logIndex()]);
                endOffsets[range.logIndex()] = range.toOffset();
              }
            });
    subscription.setPaused(true);
    Arrays.fill(committedOffsets, 100);
    simulation.runFor(Duration.ofSeconds(1));
    subscription.setRequiredLog(2);
    assertThat(endOffsets).containsExactly(0, 0, 100, 0, 0);

    // Log 2 fails over to node 0, whose stream is replaced while it has undelivered chunks.
    simulation.getNode(2).crash();
    Arrays.fill(committedOffsets, 200);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(endOffsets).containsExactly(200, 0, 200, 200, 0);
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
        .isBetween(1L << 20, 2L * FeedMessages.WINDOW_BYTES);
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

  private Feeds startCluster(long seed, Principal.Role readerRole) {
    simulation = new Simulation(seed);
    Arrays.fill(committedOffsets, 0);
    CompiledPipeline pipeline = new ModuloPipeline();
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      CommittedLogs logs = new GeneratedLogs(nodeId);
      simulation.addNode(
          nodeId,
          NodeRole.INGEST,
          node ->
              new FeedServer(
                  new NodeContext(
                      node.node(),
                      node.incarnation(),
                      new OffsetClockLoop(node.loop(), () -> busyNanos),
                      node.network(),
                      node.disk(),
                      node.metrics()),
                  logs,
                  () -> pipeline));
    }
    return addReader(readerRole);
  }

  private Feeds addReader() {
    return addReader(Principal.Role.NODE);
  }

  private Feeds addReader(Principal.Role readerRole) {
    SimulatedClient reader = simulation.addClient(new Principal(readerRole, "reader"));
    return new FeedClient(reader.getLoop(), reader.getNetwork(), new FixedLocator());
  }

  private static List<List<Long>> subscribeToShard(Feeds feeds, int shard) {
    List<List<Long>> valuesByLog =
        IntStream.range(0, LOG_COUNT).<List<Long>>mapToObj(_ -> new ArrayList<>()).toList();
    Consumer<FeedChunk> listener =
        chunk -> {
          long[] values = BatchCodec.decode(chunk.batch()).getColumn(0).values();
          int row = 0;
          for (FeedChunk.Range range : chunk.ranges()) {
            for (int count = 0; count < range.rowCount(); count++) {
              valuesByLog.get(range.logIndex()).add(values[row++]);
            }
          }
        };
    feeds.subscribe(SINK_LOGS, Feeds.ALL_LOGS, new FeedView.Rows(0, shard), new long[0], listener);
    return valuesByLog;
  }

  /** Reads log 0 once for each shard, and returns the offsets that the shards have reached. */
  private long[] subscribeToAllShards(Feeds feeds) {
    long[] endOffsets = new long[shardCount];
    IntStream.range(0, shardCount).forEach(shard -> trackEndOffset(feeds, 0, shard, endOffsets));
    simulation.runFor(Duration.ofSeconds(1));
    return endOffsets;
  }

  /** Reads one log from {@code endOffsets[shard]} on, and keeps that element up to date. */
  private static void trackEndOffset(Feeds feeds, int logIndex, int shard, long[] endOffsets) {
    long[] startOffsets = new long[LOG_COUNT];
    startOffsets[logIndex] = endOffsets[shard];
    feeds.subscribe(
        SINK_LOGS,
        logIndex,
        new FeedView.Rows(0, shard),
        startOffsets,
        chunk -> endOffsets[shard] = chunk.ranges().getLast().toOffset());
  }

  private static int countValues(List<List<Long>> valuesByLog) {
    return valuesByLog.stream().mapToInt(List::size).sum();
  }

  private static List<Long> listValues(int shard, int entryCount) {
    return LongStream.range(0, (long) entryCount * ROW_COUNT)
        .filter(value -> value % 2 == shard)
        .boxed()
        .toList();
  }

  private final class GeneratedLogs implements CommittedLogs {
    private final int nodeId;

    GeneratedLogs(int nodeId) {
      this.nodeId = nodeId;
    }

    @Override
    public LogEntry readCommitted(LogId log, long offset) {
      if (offset >= committedOffsets[nodeId]) {
        return null;
      }
      long[] values = LongStream.range(offset * ROW_COUNT, (offset + 1) * ROW_COUNT).toArray();
      return new LogEntry.Rows(
          BatchCodec.encode(Batch.of(ROW_COUNT, Column.of(FieldType.INT64, values))));
    }

    @Override
    public boolean isRecovering(LogId log) {
      return false;
    }

    @Override
    public long getCommittedOffset(LogId log) {
      return committedOffsets[nodeId];
    }
  }

  /** One stage whose shards receive the values by their remainder; ordered if it has two. */
  private final class ModuloPipeline implements CompiledPipeline, FeedEvaluator {
    @Override
    public Topology getTopology() {
      Stage.Mode mode = shardCount == 2 ? Stage.Mode.ORDER : Stage.Mode.SEAL;
      return new Topology(
          "modulo",
          List.of(),
          List.of(
              new Stage("stage", mode, shardCount, List.of(), List.of(0), List.of(), List.of())),
          List.of(new Feed(SINK_LOGS, 0, false)),
          List.of(),
          List.of(new Sink("sink", Schema.of(), List.of(0), Sink.UNTIL_CONSUMED)));
    }

    @Override
    public FeedEvaluator createEvaluator(LogGroup origin) {
      return this;
    }

    @Override
    public StageEngine createEngine(int stage, int shard, StageEngine.Context context) {
      throw new AssertionError("a feed server runs no stage");
    }

    @Override
    public Evaluation evaluate(List<byte[]> batches) {
      Batch input = BatchBuilder.concatenate(batches.stream().map(BatchCodec::decode).toList());
      evaluatedRowCount += input.rowCount();
      long[] values = input.getColumn(0).values();
      evaluatedSpans.add(values[0]);
      return (_, shard) -> {
        chunkCount++;
        busyNanos += nanosPerChunk;
        int[] rows =
            IntStream.range(0, input.rowCount())
                .filter(row -> values[row] % shardCount == shard)
                .toArray();
        Batch selected = input.gather(rows, 0, rows.length);
        if (paddingLength > 0) {
          Column padding =
              Column.ofStrings(new long[rows.length], new String[] {"x".repeat(paddingLength)});
          selected = Batch.of(rows.length, selected.getColumn(0), padding);
        }
        return new ShardRows(rows.length, BatchCodec.encode(selected), rows);
      };
    }
  }
}
