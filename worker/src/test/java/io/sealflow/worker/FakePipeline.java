package io.sealflow.worker;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A pipeline with a stage in every mode, two of them on cycles. Every stream has the columns of
 * {@link FakeRow}, stage i writes output i, and feeds shard by key.
 */
final class FakePipeline implements CompiledPipeline {
  static final int SEALED = 0;
  static final int RELAY = 1;
  static final int ORDERED = 2;
  static final int INHERITED = 3;
  static final int RESEALED = 4;
  static final int ARRIVAL_CYCLE = 5;
  static final int ORDERED_CYCLE = 6;
  static final LogGroup SOURCE = new LogGroup(LogGroup.Kind.SOURCE, 0);
  static final Topology TOPOLOGY = createTopology();

  /** Replaces each row that a stage emits; tests use it to make one replica misbehave. */
  interface OutputFilter {
    OutputFilter IDENTITY = (stage, row) -> List.of(row);

    List<FakeRow> filterRow(int stage, FakeRow row);
  }

  private final OutputFilter filter;

  /** The behavior with the runtime's libraries, or null if they make no difference. */
  private final OutputFilter runtimeFilter;

  FakePipeline(OutputFilter filter) {
    this(filter, null);
  }

  FakePipeline(OutputFilter filter, OutputFilter runtimeFilter) {
    this.filter = filter;
    this.runtimeFilter = runtimeFilter;
  }

  @Override
  public CompiledPipeline withRuntimeLibraries(int stage) {
    return runtimeFilter == null ? null : new FakePipeline(runtimeFilter);
  }

  static LogGroup getOutput(int stage) {
    return new LogGroup(LogGroup.Kind.OUTPUT, stage);
  }

  static int getShardCount(int stage) {
    return TOPOLOGY.stages().get(stage).shardCount();
  }

  @Override
  public Topology getTopology() {
    return TOPOLOGY;
  }

  @Override
  public FeedEvaluator createEvaluator(LogGroup origin) {
    return new FeedEvaluator() {
      @Override
      public Evaluation evaluate(List<byte[]> batches) {
        Batch input = BatchBuilder.concatenate(batches.stream().map(BatchCodec::decode).toList());
        return (feed, shard, _) -> {
          int stage = TOPOLOGY.feeds().get(feed).stage();
          int shardCount = getShardCount(stage);
          boolean takesAllRows = TOPOLOGY.stages().get(stage).mode().readsOneLog();
          int[] rows =
              IntStream.range(0, input.rowCount())
                  .filter(
                      row -> takesAllRows || input.getColumn(0).values()[row] % shardCount == shard)
                  .toArray();
          return new ShardRows(
              rows.length, BatchCodec.encode(input.gather(rows, 0, rows.length)), () -> rows);
        };
      }
    };
  }

  @Override
  public StageEngine createEngine(int stage, int shard, StageEngine.Context context) {
    return new FakeEngine(stage, context, filter);
  }

  private static Topology createTopology() {
    List<Feed> feeds =
        List.of(
            new Feed(SOURCE, SEALED, true),
            new Feed(SOURCE, RELAY, true),
            new Feed(SOURCE, ORDERED, true),
            new Feed(getOutput(RELAY), ORDERED, true),
            new Feed(SOURCE, ORDERED, true),
            new Feed(getOutput(ORDERED), INHERITED, true),
            new Feed(getOutput(RELAY), RESEALED, true),
            new Feed(getOutput(INHERITED), RESEALED, true),
            new Feed(SOURCE, ARRIVAL_CYCLE, false),
            new Feed(getOutput(ARRIVAL_CYCLE), ARRIVAL_CYCLE, false),
            new Feed(SOURCE, ORDERED_CYCLE, false),
            new Feed(getOutput(ORDERED_CYCLE), ORDERED_CYCLE, false));
    List<Stage.Mode> modes =
        List.of(
            Stage.Mode.SEAL,
            Stage.Mode.ARRIVAL,
            Stage.Mode.ORDER,
            Stage.Mode.INHERITED_ORDER,
            Stage.Mode.SEAL,
            Stage.Mode.ARRIVAL,
            Stage.Mode.ORDER);
    List<Stage> stages = new ArrayList<>();
    List<Output> outputs = new ArrayList<>();
    for (Stage.Mode mode : modes) {
      int stage = stages.size();
      boolean isSealed = stage < ARRIVAL_CYCLE;
      stages.add(
          new Stage(
              "stage_" + stage,
              mode,
              stage < RESEALED ? 2 : 1,
              List.of("component_" + stage),
              IntStream.range(0, feeds.size())
                  .filter(feed -> feeds.get(feed).stage() == stage)
                  .boxed()
                  .toList(),
              List.of(stage),
              isSealed ? List.of(0) : List.of()));
      outputs.add(new Output("output_" + stage, stage, FakeRow.SCHEMA, isSealed));
    }
    return new Topology("fake", List.of(), stages, feeds, outputs, List.of());
  }
}
