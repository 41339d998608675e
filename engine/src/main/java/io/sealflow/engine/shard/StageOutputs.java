package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.engine.feed.InlineProgram;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.EntryRowLimit;
import io.sealflow.plan.Shuffle;
import io.sealflow.plan.StagePlan;
import io.sealflow.plan.StreamGraph;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Batches a stage's output. It also computes the sinks and failures of the inline components that
 * read the stage's streams, so that these keep the stream's order and are reported once.
 */
final class StageOutputs {
  private record StreamWriter(int[] columns, Rebatcher rebatcher) {}

  private final StageEngine.Emitter emitter;
  private final StreamGraph graph;
  private final RecordVersions recordVersions;
  private final Map<String, Integer> errorOutputs;
  private final Map<String, StreamWriter> streams = new LinkedHashMap<>();
  private final Map<Integer, Rebatcher> directOutputs = new LinkedHashMap<>();

  /** By output. A plan has no error output where no row can be too large. */
  private final Map<Integer, RowSizeFilter> sizeFilters = new HashMap<>();

  StageOutputs(StreamGraph graph, StagePlan plan, StageEngine.Emitter emitter) {
    this.emitter = emitter;
    this.graph = graph;
    recordVersions = graph.getRecordVersions();
    errorOutputs = plan.errorOutputs();
    plan.streams()
        .forEach((name, stream) -> streams.put(name, createStreamWriter(graph, name, stream)));
    addSizeFilters(graph, plan);
  }

  private void addSizeFilters(StreamGraph graph, StagePlan plan) {
    plan.streams()
        .forEach(
            (name, stream) -> {
              addSizeFilter(graph, name, stream.output(), stream.errorOutput());
              stream
                  .sinkOutputs()
                  .forEach(
                      (sink, output) -> addSizeFilter(graph, sink, output, stream.errorOutput()));
            });
    int errorOutput = StagePlan.NO_OUTPUT;
    for (Shuffle shuffle : plan.shuffles().reversed()) {
      if (shuffle instanceof Shuffle.Errors errors) {
        errorOutput = errors.output();
      } else if (shuffle instanceof Shuffle.SinkRecords sink) {
        addSizeFilter(graph, sink.stream(), sink.output(), errorOutput);
      }
    }
  }

  private void addSizeFilter(StreamGraph graph, String stream, int output, int errorOutput) {
    if (output != StagePlan.NO_OUTPUT && errorOutput != StagePlan.NO_OUTPUT) {
      sizeFilters.put(
          output, new RowSizeFilter(graph, stream, errors -> emitter.emit(errorOutput, errors)));
    }
  }

  /** Emits the rows that fit the log of {@code output}, and returns them. */
  private Batch emitRows(int output, Batch rows) {
    RowSizeFilter filter = sizeFilters.get(output);
    Batch fitting = filter == null ? rows : filter.filterRows(rows);
    if (fitting.rowCount() > 0) {
      emitter.emit(output, fitting);
    }
    return fitting;
  }

  /** Rebatching copies the rows, so it leaves out the columns that reach no log. */
  private StreamWriter createStreamWriter(
      StreamGraph graph, String name, StagePlan.EmittedStream stream) {
    InlineProgram program = new InlineProgram(graph, name);
    Schema schema = program.getOriginSchema();
    int columnCount = schema.size();
    BitSet columns =
        program.getRequiredColumns(
            stream.sinkOutputs().keySet().stream()
                .map(sink -> Map.entry(sink, graph.getSchema(sink).getNames()))
                .toList());
    int[] stored = stream.storedFields().stream().mapToInt(schema::requireIndex).toArray();
    Arrays.stream(stored).forEach(columns::set);
    if (program.canFail() || columns.isEmpty()) {
      columns.set(0, columnCount);
    }
    int[] storedColumns =
        Arrays.stream(stored).map(column -> columns.get(0, column).cardinality()).toArray();
    return new StreamWriter(
        columns.stream().toArray(),
        new Rebatcher(
            EntryRowLimit.computeRowLimit(graph, name),
            createWriter(stream, program, columns, storedColumns, columnCount)));
  }

  private Consumer<Batch> createWriter(
      StagePlan.EmittedStream stream,
      InlineProgram program,
      BitSet columns,
      int[] storedColumns,
      int columnCount) {
    return written -> {
      Batch batch = written;
      if (storedColumns.length == written.columns().size()) {
        batch = emitRows(stream.output(), written);
      } else if (stream.output() != StagePlan.NO_OUTPUT) {
        // The plan narrows only streams whose rows all fit.
        emitRows(stream.output(), written.project(storedColumns));
      }
      if (batch.rowCount() > 0 && (program.canFail() || !stream.sinkOutputs().isEmpty())) {
        InlineProgram.Evaluation evaluation =
            program.evaluate(Rows.of(batch, columns, columnCount));
        for (Map.Entry<String, Integer> sink : stream.sinkOutputs().entrySet()) {
          Rows rows = evaluation.getRows(sink.getKey());
          if (rows.getRowCount() > 0) {
            emitRows(sink.getValue(), rows.toBatch());
          }
        }
        evaluation.getErrors().forEach(errors -> emitter.emit(stream.errorOutput(), errors));
      }
    };
  }

  void writeStream(String stream, Batch rows) {
    StreamWriter writer = Objects.requireNonNull(streams.get(stream));
    writer.rebatcher.add(rows.project(writer.columns));
  }

  void writeErrors(String component, Batch errors) {
    Integer errorOutput = errorOutputs.get(component);
    if (errorOutput == null) {
      throw new IllegalStateException("a component that cannot fail failed: " + errors.getRow(0));
    }
    writeOutput(errorOutput, errors);
  }

  StreamGraph getGraph() {
    return graph;
  }

  RecordVersions getRecordVersions() {
    return recordVersions;
  }

  boolean hasErrorOutput(String component) {
    return errorOutputs.containsKey(component);
  }

  /** Writes rows that no inline component reads. */
  void writeOutput(int output, Batch rows) {
    directOutputs
        .computeIfAbsent(output, _ -> new Rebatcher(batch -> emitRows(output, batch)))
        .add(rows);
  }

  void flush() {
    streams.values().forEach(writer -> writer.rebatcher.flush());
    directOutputs.values().forEach(Rebatcher::flush);
  }
}
