package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.engine.batch.Batches;
import io.sealflow.model.Component;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.row.ErrorCode;
import io.sealflow.operators.row.ErrorSink;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.StreamGraph;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchSizes;

/** Sends the rows of one stream that are too large for an output log to {@code errors}. */
final class RowSizeFilter {
  private final Schema schema;
  private final ErrorReporter reporter;
  private final ErrorSink errors;

  RowSizeFilter(StreamGraph graph, String stream, ErrorSink errors) {
    this.errors = errors;
    schema = graph.getSchema(stream);
    Component producer = graph.findProducer(stream);
    reporter = new ErrorReporter(producer == null ? stream : producer.getName());
  }

  /** Returns the rows within {@link BatchSizes#MAX_ROW_CHARACTERS}, and reports the others. */
  Batch filterRows(Batch rows) {
    if (BatchSizes.getCharacterCount(rows, 0, rows.rowCount()) <= BatchSizes.MAX_ROW_CHARACTERS) {
      return rows;
    }
    Failures failures = new Failures(rows.rowCount());
    for (int row = 0; row < rows.rowCount(); row++) {
      if (BatchSizes.getCharacterCount(rows, row, row + 1) > BatchSizes.MAX_ROW_CHARACTERS) {
        failures.add(row, ErrorCode.RECORD_TOO_LARGE);
      }
    }
    reporter.reportFailures(
        schema, Rows.of(rows).project(Batches.getRange(0, schema.size())), failures, errors);
    return failures.isEmpty() ? rows : Batches.select(rows, failures.getSuccessfulRows());
  }
}
