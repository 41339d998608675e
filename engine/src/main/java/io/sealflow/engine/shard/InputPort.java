package io.sealflow.engine.shard;

import io.sealflow.api.Schema;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.row.Rows;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.ArrayArena;
import io.sealflow.protocol.batch.Batch;
import java.util.BitSet;
import java.util.List;

/** Delivers batches of one layout to one input of a task. */
final class InputPort {
  /** Holds the indexes of the rows of one delivery. */
  private static final ThreadLocal<ArrayArena> INDEX_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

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
    return selectRows(batch, ArrayArena.HEAP);
  }

  private Rows selectRows(Batch batch, ArrayArena arena) {
    long[] rows = layout.findRows(batch, maskBits);
    int rowCount = batch.rowCount();
    return rows == null
        ? getRows(batch)
        : getRows(batch)
            .filter(Bitmaps.toIndexes(rows, rowCount, arena), Bitmaps.countRows(rows, rowCount));
  }

  /**
   * Delivers those of {@code rows[from]} to {@code rows[to - 1]} that belong to the input, in that
   * order.
   */
  void deliver(Batch batch, int[] rows, int from, int to) {
    int[] indexes = resetArena().allocateInts(to - from);
    deliver(
        getRows(batch)
            .select(indexes, layout.retainRows(batch, rows, from, to, maskBits, indexes)));
  }

  private static ArrayArena resetArena() {
    ArrayArena arena = INDEX_ARENA.get();
    arena.reset();
    return arena;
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
    deliver(selectRows(batch, resetArena()));
  }
}
