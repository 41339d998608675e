package io.sealflow.operators.relational;

import io.sealflow.api.Field;
import io.sealflow.model.Component.JoinKind;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The output that the rows of one input cause in a join, emitted in bounded batches however many
 * rows match.
 */
final class JoinOutput {
  static final int LEFT = 0;
  static final int RIGHT = 1;

  private final OperatorContext context;
  private final int input;
  private final int[] ownColumns;
  private final JoinSide otherSide;
  private final int otherColumnCount;

  /**
   * For each pair that is not emitted yet: the input row, its row in the slots, and the position
   * there.
   */
  private final int[] inputRows = new int[Slots.CHUNK_ROW_COUNT];

  private final int[] slotRows = new int[Slots.CHUNK_ROW_COUNT];
  private final int[] positions = new int[Slots.CHUNK_ROW_COUNT];
  private int count;

  /** What the positions refer to, if not the lists in the slots. */
  private @Nullable RowList page;

  /**
   * Creates the output of {@code input}. The rows of {@code otherSide} start with its {@code
   * outputColumns}.
   */
  JoinOutput(OperatorContext context, int[][] outputColumns, int input, JoinSide otherSide) {
    this.context = context;
    this.input = input;
    this.otherSide = otherSide;
    ownColumns = outputColumns[input];
    otherColumnCount = outputColumns[1 - input].length;
  }

  /** Returns for each side the columns that it contributes to the output. */
  static int[][] getOutputColumns(OperatorContext context, JoinKind kind) {
    BitSet rightKeys = context.getGate().getColumns(RIGHT);
    return new int[][] {
      IntStream.range(0, context.getInputSchema(LEFT).size()).toArray(),
      IntStream.range(0, context.getInputSchema(RIGHT).size())
          .filter(column -> kind != JoinKind.ANTI && !rightKeys.get(column))
          .toArray()
    };
  }

  static List<Field> getFields(OperatorContext context, int side, int[] columns) {
    return Arrays.stream(columns).mapToObj(context.getInputSchema(side)::getField).toList();
  }

  /** Returns the rows that have no null in {@code columns}, without which they match nothing. */
  static Rows removeNulls(Rows rows, BitSet columns) {
    int rowCount = rows.getRowCount();
    long[] kept = Bitmaps.createFull(rowCount);
    for (Column column : rows.toBatch(columns).columns()) {
      kept = Bitmaps.subtract(kept, Bitmaps.fromFlags(column.nulls(), rowCount));
    }
    return rows.filter(Bitmaps.toIndexes(kept, rowCount));
  }

  /** Emits the rows that are not {@code isMatched}, as an anti-join does. */
  static void emitUnmatched(OperatorContext context, Rows rows, IntPredicate isMatched) {
    int[] unmatched = new int[rows.getRowCount()];
    int unmatchedCount = 0;
    for (int row = 0; row < unmatched.length; row++) {
      unmatched[unmatchedCount] = row;
      unmatchedCount += isMatched.test(row) ? 0 : 1;
    }
    Rows output = rows.filter(unmatched, unmatchedCount);
    context.emitRows(0, output.toBatch(), context.getGate().getKeys(LEFT, output));
  }

  /**
   * Adds {@code row} with the stored row at {@code position} of the slot at {@code slotRow}; see
   * {@link JoinSide#readRows}.
   */
  void addMatch(Rows rows, Slots slots, int row, int slotRow, int position) {
    inputRows[count] = row;
    slotRows[count] = slotRow;
    positions[count++] = position;
    if (count == Slots.CHUNK_ROW_COUNT) {
      flush(rows, slots);
    }
  }

  /** Runs {@code addMatches}, whose positions refer to {@code matchedPage}, and emits its pairs. */
  void addPageMatches(Rows rows, Slots slots, RowList matchedPage, Runnable addMatches) {
    flush(rows, slots);
    page = matchedPage;
    addMatches.run();
    flush(rows, slots);
    page = null;
  }

  /** Emits the added pairs. Call it before {@code rows} or {@code slots} change. */
  void flush(Rows rows, Slots slots) {
    if (count == 0) {
      return;
    }
    int rowCount = count;
    count = 0;
    Rows causes = rows.select(Arrays.copyOf(inputRows, rowCount), rowCount);
    Rows keys = context.getGate().getKeys(input, causes);
    List<Column> columns = new ArrayList<>(causes.project(ownColumns).toBatch().columns());
    columns.addAll(
        input == LEFT ? columns.size() : 0,
        otherSide
            .readRows(slots.select(Arrays.copyOf(slotRows, rowCount)), keys, positions, page)
            .subList(0, otherColumnCount));
    context.emitRows(0, new Batch(rowCount, columns), keys);
  }
}
