package io.sealflow.storage.feed;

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
import io.sealflow.protocol.engine.SpanTooLargeException;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.feed.FeedChunk;
import io.sealflow.protocol.feed.FeedView;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.CommittedLogs;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.simulator.ScriptedLoadLoop;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Three servers. Entry {@code offset} of each log holds {@code offset * ROW_COUNT} and following.
 */
abstract class FeedFixture {
  static final LogGroup SINK_LOGS = new LogGroup(LogGroup.Kind.OUTPUT, 0);
  static final int LOG_COUNT = 5;
  static final int ROW_COUNT = 6;
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  final long[] committedOffsets = new long[3];

  int shardCount = 2;
  long evaluatedRowCount;

  /** The NUL characters that the feed adds to each chunk; a simulated disk does not store them. */
  int paddingLength;

  Simulation simulation;

  private final List<ScriptedLoadLoop> serverLoops = new ArrayList<>();

  long nanosPerChunk;

  /** The simulated CPU time of an evaluation. */
  long nanosPerRow;

  long chunkCount;

  /** The part of {@link #chunkCount} that is for shard 0. */
  long firstShardChunkCount;

  /** Whether the rows of an unordered stage do not tell the entry that they stem from. */
  boolean combinesRows;

  /** Tests for the values that the last shard can get only from a span of a single entry. */
  LongPredicate isOversizedValue = _ -> false;

  int oversizedSpanCount;

  /** A log that node 0 knows to be committed, and does not hold. */
  int missingLogIndex = -1;

  /** A node that reports being up to date whatever the other nodes have committed, or -1. */
  int misinformedNodeId = -1;

  /** A node whose journal is full, or -1. */
  int fullNodeId = -1;

  Feeds startCluster(long seed, Principal.Role readerRole) {
    simulation = new Simulation(seed);
    serverLoops.clear();
    Arrays.fill(committedOffsets, 0);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      CommittedLogs logs = new GeneratedLogs(nodeId);
      CompiledPipeline pipeline = new ModuloPipeline(nodeId);
      simulation.addNode(
          nodeId,
          NodeRole.INGEST,
          node ->
              new FeedServer(
                  addServerLoop(node),
                  logs,
                  () -> pipeline,
                  new ClusterMetadata(),
                  FeedServer.DEFAULT_PEERS_PER_TICK,
                  new TimeSharedExecutor(node.loop())));
    }
    return addReader(readerRole);
  }

  /** Lets the servers' current tasks take time, which the simulated clock does not count. */
  void addServerTime(long nanos) {
    serverLoops.forEach(loop -> loop.addClockNanos(nanos));
  }

  private NodeContext addServerLoop(NodeContext node) {
    node.network().raiseFeatureLevel(SoftwareRelease.CURRENT.maxLevel());
    serverLoops.add(new ScriptedLoadLoop(node.loop()));
    return serverLoops.getLast().replaceLoop(node);
  }

  Feeds addReader() {
    return addReader(Principal.Role.NODE);
  }

  Feeds addReader(Principal.Role readerRole) {
    SimulatedClient reader = simulation.addClient(new Principal(readerRole, "reader"));
    return new FeedClient(reader.getLoop(), reader.getNetwork(), new FixedLocator());
  }

  static List<List<Long>> subscribeToShard(Feeds feeds, int shard) {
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
  long[] subscribeToAllShards(Feeds feeds) {
    long[] endOffsets = new long[shardCount];
    IntStream.range(0, shardCount).forEach(shard -> trackEndOffset(feeds, 0, shard, endOffsets));
    simulation.runFor(Duration.ofSeconds(1));
    return endOffsets;
  }

  /** Reads one log from {@code endOffsets[shard]} on, and keeps that element up to date. */
  static void trackEndOffset(Feeds feeds, int logIndex, int shard, long[] endOffsets) {
    long[] startOffsets = new long[LOG_COUNT];
    startOffsets[logIndex] = endOffsets[shard];
    feeds.subscribe(
        SINK_LOGS,
        logIndex,
        new FeedView.Rows(0, shard),
        startOffsets,
        chunk -> endOffsets[shard] = chunk.ranges().getLast().toOffset());
  }

  static int countValues(List<List<Long>> valuesByLog) {
    return valuesByLog.stream().mapToInt(List::size).sum();
  }

  static List<Long> listValues(int shard, int entryCount) {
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
      if (offset >= committedOffsets[nodeId] || (nodeId == 0 && log.index() == missingLogIndex)) {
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
    public boolean isUpToDate(LogId log) {
      return nodeId == misinformedNodeId
          || Arrays.stream(committedOffsets).allMatch(end -> end <= committedOffsets[nodeId]);
    }

    @Override
    public boolean isJournalFull() {
      return nodeId == fullNodeId;
    }

    @Override
    public long getCommittedOffset(LogId log) {
      return committedOffsets[nodeId];
    }
  }

  /** One stage whose shards receive the values by their remainder; ordered if it has two. */
  private final class ModuloPipeline implements CompiledPipeline, FeedEvaluator {
    private final int nodeId;
    private boolean hasSpanLimit;

    ModuloPipeline(int nodeId) {
      this.nodeId = nodeId;
    }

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
      return startEvaluation(batches, combinesRows);
    }

    @Override
    public Evaluation evaluateUncombined(List<byte[]> batches) {
      return startEvaluation(batches, false);
    }

    @Override
    public void enableSpanLimit() {
      hasSpanLimit = true;
    }

    private Evaluation startEvaluation(List<byte[]> batches, boolean isCombined) {
      Batch input = BatchBuilder.concatenate(batches.stream().map(BatchCodec::decode).toList());
      evaluatedRowCount += input.rowCount();
      long[] values = input.getColumn(0).values();
      simulation.getNode(nodeId).consumeCpu(nanosPerRow * input.rowCount());
      return (_, shard, _) -> {
        if (hasSpanLimit
            && batches.size() > 1
            && shard == shardCount - 1
            && Arrays.stream(values, 0, input.rowCount()).anyMatch(isOversizedValue)) {
          oversizedSpanCount++;
          throw new SpanTooLargeException(1);
        }
        chunkCount++;
        firstShardChunkCount += shard == 0 ? 1 : 0;
        addServerTime(nanosPerChunk);
        int[] rows =
            IntStream.range(0, input.rowCount())
                .filter(row -> values[row] % shardCount == shard)
                .toArray();
        Batch selected = input.gather(rows, 0, rows.length);
        if (paddingLength > 0) {
          Column padding =
              Column.ofStrings(new long[rows.length], new String[] {"\0".repeat(paddingLength)});
          selected = Batch.of(rows.length, selected.getColumn(0), padding);
        }
        return new ShardRows(
            rows.length, BatchCodec.encode(selected), () -> isCombined ? null : rows);
      };
    }
  }
}
