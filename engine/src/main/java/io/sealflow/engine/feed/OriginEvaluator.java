package io.sealflow.engine.feed;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.feed.FeedProgram.Combining;
import io.sealflow.engine.feed.FeedProgram.Output;
import io.sealflow.model.Component;
import io.sealflow.operators.Combiner;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.Plan;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.BatchDecoder;
import io.sealflow.protocol.batch.BatchEncoder;
import io.sealflow.protocol.batch.CharacterLimitException;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.batch.EncodedBatch;
import io.sealflow.protocol.engine.FeedEvaluator;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Computes the feeds of one origin: inline components, then pruning, combining and sharding. */
public final class OriginEvaluator implements FeedEvaluator {
  /** A node evaluates three spans at a time, and a character may take two bytes. */
  private static final long MAX_COMPUTED_CHARACTERS =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** A stage has two shard counts while it is being resharded. */
  private record Division(int feed, int shardCount) {}

  private final Plan plan;
  private final InlineProgram program;
  private final SlicedEvaluator slicedEvaluator;
  private final int columnCount;
  private final Schema stored;
  private final boolean isSource;
  private final Map<Integer, FeedProgram> feeds = new HashMap<>();
  private final List<Map.Entry<String, List<String>>> demands = new ArrayList<>();
  private final BitSet requiredColumns;

  /** The required columns among those of the log, which may have only some of the stream's. */
  private final BitSet decodedColumns = new BitSet();

  private final ArrayArena arena = new ArrayArena();
  private final BatchEncoder encoder = new BatchEncoder(0);
  private boolean hasSpanLimit;

  public OriginEvaluator(Plan plan, LogGroup origin) {
    this(plan, origin, MAX_COMPUTED_CHARACTERS);
  }

  /** Rows whose computed strings exceed {@code characterLimit} are evaluated in slices. */
  public OriginEvaluator(Plan plan, LogGroup origin, long characterLimit) {
    this.plan = plan;
    Topology topology = plan.topology();
    isSource = origin.kind() == LogGroup.Kind.SOURCE;
    int index = origin.index();
    String name =
        isSource ? topology.sources().get(index).name() : topology.outputs().get(index).name();
    stored =
        isSource ? topology.sources().get(index).schema() : topology.outputs().get(index).schema();
    program = new InlineProgram(plan.graph(), name);
    slicedEvaluator = new SlicedEvaluator(program, characterLimit);
    arena.setCharacterLimit(characterLimit);
    Schema schema = isSource ? stored : program.getOriginSchema();
    columnCount = schema.size();
    for (int feed = 0; feed < topology.feeds().size(); feed++) {
      if (topology.feeds().get(feed).origin().equals(origin) && topology.hasRowFeed(feed)) {
        feeds.put(feed, compileFeed(topology.feeds().get(feed), plan.feeds().get(feed).shuffle()));
      }
    }
    requiredColumns = program.getRequiredColumns(demands);
    requiredColumns.stream()
        .forEach(column -> decodedColumns.set(stored.requireIndex(schema.getField(column).name())));
  }

  private FeedProgram compileFeed(Feed feed, int shuffleIndex) {
    Stage stage = plan.topology().stages().get(feed.stage());
    StagePlan stagePlan = plan.stages().get(feed.stage());
    return switch (stagePlan.shuffles().get(shuffleIndex)) {
      case Shuffle.Records records -> compileRecords(records, stage);
      case Shuffle.Partials partials ->
          compilePartials(partials, stagePlan.tasks().get(partials.getTask()), stage);
      case Shuffle.SinkRecords sink -> {
        List<String> fields = plan.graph().getSchema(sink.stream()).getNames();
        // Only a table has its sink ordered, and one log must then hold each of its keys.
        List<String> shardFields = stage.mode().isOrdered() ? getSinkKey(sink.stream()) : fields;
        yield compileRecords(
            new Shuffle.Records(sink.stream(), fields, List.of(), shardFields, List.of(), false),
            stage);
      }
      case Shuffle.Errors _ ->
          (streams, _) ->
              new Output(getErrors(streams), Batches.getRange(0, ErrorSink.SCHEMA.size()), null);
    };
  }

  private List<String> getSinkKey(String stream) {
    return plan.graph().getPipeline().sinks().stream()
        .filter(sink -> sink.stream().equals(stream))
        .findAny()
        .orElseThrow()
        .key();
  }

  private FeedProgram compileRecords(Shuffle.Records records, Stage stage) {
    demands.add(
        Map.entry(
            records.stream(),
            records.fields().stream()
                .filter(field -> !field.equals(RecordVersions.FIELD.name()))
                .toList()));
    records.subsets().forEach(subset -> demands.add(Map.entry(subset, List.of())));
    Schema schema = RecordVersions.appendField(plan.graph().getSchema(records.stream()));
    int[] columns = records.fields().stream().mapToInt(schema::requireIndex).toArray();
    int[] shardColumns =
        records.shardFields().stream().mapToInt(records.fields()::indexOf).toArray();
    // An inheriting shard reads only the log of its upstream shard, and takes all of its rows.
    boolean isUndivided = stage.mode() == Stage.Mode.INHERITED_ORDER || records.isBroadcast();
    return (streams, _) -> {
      Rows rows = streams.getVersionedRows(records.stream()).project(columns);
      return new Output(
          records.subsets().isEmpty()
              ? rows
              : rows.appendColumn(() -> createMask(streams, records)),
          isUndivided ? null : shardColumns,
          () -> streams.getStoredIndexes(records.stream()));
    };
  }

  private FeedProgram compilePartials(Shuffle.Partials partials, Task task, Stage stage) {
    Shuffle.Records records = partials.records();
    FeedProgram uncombined = compileRecords(records, stage);
    Component component = task.component();
    Combiner combiner = plan.catalog().createFactory(component).createCombiner().orElseThrow();
    AdaptiveCombiner adaptive = new AdaptiveCombiner(combiner, records.fields().size());
    int[] shardColumns =
        records.shardFields().stream()
            .mapToInt(combiner.getPartialSchema()::requireIndex)
            .toArray();
    return (streams, combining) -> {
      Batch combined =
          switch (combining) {
            case NEVER -> null;
            case WHILE_EFFECTIVE -> adaptive.tryCombine(streams.getRows(records.stream()));
            case WHENEVER_POSSIBLE -> adaptive.combineRows(streams.getRows(records.stream()));
          };
      return combined == null
          ? uncombined.evaluate(streams, Combining.NEVER)
          : new Output(Rows.of(combined), shardColumns, null);
    };
  }

  private static Column createMask(InlineProgram.Evaluation evaluation, Shuffle.Records records) {
    Rows rows = evaluation.getRows(records.stream());
    long[] mask = rows.getArena().allocateZeros(rows.getRowCount());
    for (int bit = 0; bit < records.subsets().size(); bit++) {
      String subset = records.subsets().get(bit);
      int[] indexes = evaluation.getIndexes(subset, records.stream());
      setBit(mask, 1L << bit, indexes, evaluation.getRows(subset).getRowCount());
    }
    return Column.of(FieldType.INT64, mask);
  }

  private static void setBit(long[] mask, long bit, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      mask[rows[index]] |= bit;
    }
  }

  private static Rows getErrors(InlineProgram.Evaluation evaluation) {
    BatchBuilder errors = new BatchBuilder(ErrorSink.SCHEMA);
    evaluation.getErrors().forEach(batch -> errors.addRange(batch, 0, batch.rowCount()));
    return Rows.of(errors.build());
  }

  /** Returns the origin's columns that any feed reads; no other one is decoded. */
  public BitSet getRequiredColumns() {
    return requiredColumns;
  }

  @Override
  public Evaluation evaluate(List<byte[]> batches) {
    return startEvaluation(batches, true);
  }

  @Override
  public Evaluation evaluateUncombined(List<byte[]> batches) {
    return startEvaluation(batches, false);
  }

  @Override
  public void enableSpanLimit() {
    hasSpanLimit = true;
  }

  private Evaluation startEvaluation(List<byte[]> batches, boolean mayCombine) {
    arena.reset();
    Batch input =
        BatchDecoder.decodeAll(
            batches.stream().map(this::appendNullColumns).toList(), decodedColumns, arena);
    return new SpanEvaluation(
        Rows.of(input, requiredColumns, columnCount, arena),
        mayCombine,
        hasSpanLimit && batches.size() > 1);
  }

  /** Evaluates all rows together, until their computed strings exceed the limit of the arena. */
  private final class SpanEvaluation implements Evaluation {
    private final Rows input;
    private final boolean mayCombine;
    private final boolean limitsOutput;
    private final Map<Division, FeedRows> results = new HashMap<>();

    /** Null once the limit has been exceeded. */
    private InlineProgram.@Nullable Evaluation streams;

    SpanEvaluation(Rows input, boolean mayCombine, boolean limitsOutput) {
      this.limitsOutput = limitsOutput;
      this.input = input;
      this.mayCombine = mayCombine;
      streams = program.evaluate(input);
    }

    @Override
    public ShardRows getRows(int feed, int shard, int shardCount) {
      int count =
          shardCount == PLANNED_SHARD_COUNT
              ? plan.topology().stages().get(plan.topology().feeds().get(feed).stage()).shardCount()
              : shardCount;
      Division division = new Division(feed, count);
      try {
        return encodeShard(division, shard);
      } catch (CharacterLimitException _) {
        streams = null;
        results.clear();
        return encodeShard(division, shard);
      }
    }

    private ShardRows encodeShard(Division division, int shard) {
      return results.computeIfAbsent(division, this::divideFeed).encodeShard(shard, encoder);
    }

    private FeedRows divideFeed(Division division) {
      FeedProgram feed = Objects.requireNonNull(feeds.get(division.feed()));
      return FeedRows.divide(
          streams == null
              ? slicedEvaluator.evaluateFeed(feed, input, mayCombine, limitsOutput)
              : feed.evaluate(streams, mayCombine ? Combining.WHILE_EFFECTIVE : Combining.NEVER),
          division.shardCount());
    }
  }

  /** Replicas accept a producer's batch that lacks the last fields if those are optional. */
  private byte[] appendNullColumns(byte[] batch) {
    return isSource && EncodedBatch.readColumnCount(batch) < stored.size()
        ? EncodedBatch.selectColumns(batch, Batches.getRange(0, stored.size()), stored)
        : batch;
  }
}
