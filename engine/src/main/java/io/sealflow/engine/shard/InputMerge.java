package io.sealflow.engine.shard;

import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Delivers the closed rows of several inputs of a task by {@code order_by}, then by input. */
final class InputMerge implements SlicedTask {
  private static final int MAX_RUNS_PER_CALL = 4096;

  private static final class Cursor {
    final BufferedInput input;
    final SortedRows released;
    Batch batch = Batch.of(0);
    Rows rows = Rows.of(batch);
    int position;

    Cursor(BufferedInput input, SortedRows released) {
      this.input = input;
      this.released = released;
    }

    /** Returns whether {@code row} of this cursor precedes the current row of {@code other}. */
    boolean precedes(int row, Cursor other) {
      int order =
          input
              .getLeadingOrder()
              .compare(batch, row, other.input.getLeadingOrder(), other.batch, other.position);
      return order < 0 || (order == 0 && getTieRank() < other.getTieRank());
    }

    private int getTieRank() {
      return input.getFirstMember().input().tieRank();
    }
  }

  private final List<Cursor> cursors = new ArrayList<>();
  private int loadedSliceCount;

  InputMerge(List<BufferedInput> inputs, Map<String, SealMap> sources) {
    inputs.forEach(input -> cursors.add(new Cursor(input, input.release(sources))));
  }

  @Override
  public boolean proceed() {
    loadedSliceCount = 0;
    for (int run = 0; run < MAX_RUNS_PER_CALL && loadedSliceCount < SLICES_PER_CALL; run++) {
      cursors.removeIf(cursor -> !loadSlice(cursor));
      if (cursors.isEmpty()) {
        return true;
      }
      deliverRun();
    }
    return false;
  }

  /** Returns false if the cursor has no row left. */
  private boolean loadSlice(Cursor cursor) {
    if (cursor.position == cursor.batch.rowCount()) {
      SortedRows.Slice next = cursor.released.nextSlice();
      if (next == null) {
        return false;
      }
      cursor.batch = next.toBatch();
      cursor.rows = cursor.input.getPort().selectRows(cursor.batch);
      cursor.position = 0;
      loadedSliceCount++;
    }
    return true;
  }

  /** Delivers the rows of one input that precede the current rows of all others. */
  private void deliverRun() {
    cursors.sort((left, right) -> left.precedes(left.position, right) ? -1 : 1);
    Cursor first = cursors.getFirst();
    int end = cursors.size() == 1 ? first.batch.rowCount() : first.position + 1;
    while (end < first.batch.rowCount() && first.precedes(end, cursors.get(1))) {
      end++;
    }
    first.input.getPort().deliver(first.rows.slice(first.position, end));
    first.position = end;
  }
}
