package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.Batch;
import java.util.BitSet;
import java.util.List;

/** Delivers batches of one layout to one input of a task. */
final class InputPort {
  private final TaskRunner runner;
  private final Task.Input input;
  private final Layout layout;
  private final long maskBits;
  private final int[] columns;
  private final BitSet schemaColumns = new BitSet();
  private final int schemaSize;

  /** Creates a port for the rows that {@link Layout#findRows} finds for {@code maskBits}. */
  InputPort(Member member, Layout layout, long maskBits) {
    this(member, layout, maskBits, member.runner().getDeliveredFields(member.input()));
  }

  /** Creates a port that delivers {@code fields}, which are in schema order. */
  InputPort(Member member, Layout layout, long maskBits, List<String> fields) {
    runner = member.runner();
    input = member.input();
    this.layout = layout;
    this.maskBits = maskBits;
    columns = layout.getColumns(new Layout(fields, List.of()));
    Schema schema = runner.getSchema(input);
    fields.forEach(field -> schemaColumns.set(schema.requireIndex(field)));
    schemaSize = schema.size();
  }

  /** Returns the rows of {@code batch} that belong to the input, with the input's schema. */
  Rows selectRows(Batch batch) {
    return maskBits == 0 ? getRows(batch) : getRows(batch).filter(layout.findRows(batch, maskBits));
  }

  /** Delivers those of {@code rows} that belong to the input, in that order, as a copy. */
  void deliver(Batch batch, int[] rows) {
    int[] indexes = layout.retainRows(batch, rows, maskBits);
    deliver(getRows(batch).select(indexes, indexes.length));
  }

  private Rows getRows(Batch batch) {
    return Rows.of(batch.project(columns), schemaColumns, schemaSize);
  }

  void deliver(Rows rows) {
    if (rows.getRowCount() > 0) {
      runner.process(input, rows);
    }
  }

  void deliver(Batch batch) {
    deliver(selectRows(batch));
  }
}
