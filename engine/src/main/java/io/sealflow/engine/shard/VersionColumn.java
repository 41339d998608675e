package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.model.Component;
import io.sealflow.model.Signature;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.Batch;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Removes the {@link RecordVersions version} from the input of one task, and gives its output the
 * version of the record that caused it.
 */
final class VersionColumn {
  private final RecordVersions versions;
  private final Component component;
  private long version;

  VersionColumn(RecordVersions versions, Component component) {
    this.versions = versions;
    this.component = component;
    version = versions.current();
  }

  boolean isInputVersioned(Task.Input input) {
    return versions.isInputVersioned(component.getName(), input.index());
  }

  Schema getSchema(Task.Input input) {
    Schema schema = component.getInputs().get(input.index()).schema();
    return isInputVersioned(input) ? RecordVersions.appendField(schema) : schema;
  }

  Signature.Output extendOutput(Signature.Output output) {
    return versions.isStreamVersioned(output.stream())
        ? new Signature.Output(
            output.name(), output.stream(), RecordVersions.appendField(output.schema()))
        : output;
  }

  /** Passes on each run of rows with one version, while {@code operator} has that version. */
  void visitRuns(Task.Input input, Rows rows, StatefulOperator operator, Consumer<Rows> consumer) {
    if (!isInputVersioned(input)) {
      consumer.accept(rows);
      return;
    }
    int column = rows.getColumnCount() - 1;
    long[] rowVersions = rows.getColumn(column).values();
    Rows fields = rows.project(Batches.getRange(0, column));
    int from = 0;
    for (int to = 1; to <= rows.getRowCount(); to++) {
      if (to == rows.getRowCount() || rowVersions[to] != rowVersions[from]) {
        version = rowVersions[from];
        operator.selectVersion(version);
        consumer.accept(fields.slice(from, to));
        from = to;
      }
    }
    version = versions.current();
    operator.selectVersion(version);
  }

  /** Returns {@code function} such that it has the version of the current run at any later time. */
  ToIntFunction<Rows> bindVersion(
      Task.Input input, StatefulOperator operator, ToIntFunction<Rows> function) {
    if (!isInputVersioned(input)) {
      return function;
    }
    long runVersion = version;
    return rows -> {
      long previousVersion = version;
      selectVersion(operator, runVersion);
      int result = function.applyAsInt(rows);
      selectVersion(operator, previousVersion);
      return result;
    };
  }

  private void selectVersion(StatefulOperator operator, long newVersion) {
    if (newVersion != version) {
      version = newVersion;
      operator.selectVersion(newVersion);
    }
  }

  boolean hasEarlierVersion() {
    return version != versions.current();
  }

  void emitWithCurrentVersion(Runnable emitter) {
    long recordVersion = version;
    version = versions.current();
    emitter.run();
    version = recordVersion;
  }

  Batch appendVersion(String stream, Batch rows) {
    return versions.isStreamVersioned(stream)
        ? Batches.appendColumn(rows, RecordVersions.createColumn(version, rows.rowCount()))
        : rows;
  }
}
