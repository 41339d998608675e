package io.sealflow.operators.aggregate;

import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Computes and emits the rows of a sliding aggregate from the values of its aggregates. */
final class SlidingResults {
  private final OperatorContext context;
  private final Panes panes;
  private final Gate gate;
  private final int inputColumnCount;
  private final GroupProjection projection;
  private final HavingFilter having;

  /** Moves the bounds of the window, which are appended, before the computed fields. */
  private final int[] outputColumns;

  /** The fields that name a failed result: {@code by} and the bounds. */
  private final Schema resultKeySchema;

  SlidingResults(
      Component.Aggregate component, AggregateList list, Panes panes, OperatorContext context) {
    this.context = context;
    this.panes = panes;
    gate = Gate.of(component.signature());
    Schema input = component.getInputs().getFirst().schema();
    inputColumnCount = input.size();
    projection =
        new GroupProjection(
            input, component.by(), component.compute(), new ExpressionCompiler(list.declared()));
    having = new HavingFilter(component.having());
    int byCount = component.by().size();
    int end = byCount + component.compute().size();
    outputColumns =
        Stream.of(
                IntStream.range(0, byCount),
                IntStream.of(end, end + 1),
                IntStream.range(byCount, end))
            .flatMapToInt(columns -> columns)
            .toArray();
    resultKeySchema =
        new Schema(component.getOutputs().getFirst().schema().fields().subList(0, byCount + 2));
  }

  /** Returns the rows for which {@link #emitRows} would emit a result or an error. */
  int[] findVisibleRows(long window, Batch keys, List<ValueVector> values) {
    Failures failures = new Failures(keys.rowCount());
    int[] selected = having.selectRows(computeRows(window, keys, values, failures), failures);
    return failures.isEmpty()
        ? selected
        : IntStream.concat(Arrays.stream(selected), Arrays.stream(failures.getFailedRows()))
            .toArray();
  }

  /**
   * Emits the results of {@code window} for the groups whose {@code by} fields are {@code keys}.
   */
  void emitRows(long window, Batch keys, List<ValueVector> values) {
    Failures failures = new Failures(keys.rowCount());
    Rows output = computeRows(window, keys, values, failures);
    context.emitFinalRows(0, output.filter(having.selectRows(output, failures)).toBatch());
    context.reportResultFailures(
        panes.isInRange(window) ? resultKeySchema : gate.getSchema(), output, failures);
  }

  private Rows computeRows(long window, Batch keys, List<ValueVector> values, Failures failures) {
    int rowCount = keys.rowCount();
    for (int row = 0; row < rowCount && !panes.isInRange(window); row++) {
      failures.add(row, ErrorCode.OVERFLOW);
    }
    long start = window * panes.sliding().everyMillis();
    return projection
        .computeRows(new Scope(gate.expandKeys(keys, inputColumnCount), values), failures)
        .appendColumn(() -> createConstant(start, rowCount))
        .appendColumn(() -> createConstant(start + panes.sliding().sizeMillis(), rowCount))
        .project(outputColumns);
  }

  private static Column createConstant(long time, int rowCount) {
    return new Column(
        FieldType.TIMESTAMP,
        ArrayArena.HEAP.getConstant(time, rowCount),
        null,
        Column.NO_DICTIONARY,
        true);
  }
}
