package io.sealflow.operators.relational;

import io.sealflow.api.Field;
import io.sealflow.model.Component.JoinKind;
import io.sealflow.model.Signature;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.keyed.BuiltInFactory;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.batch.Column;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The built-in {@code join}. An inner join stores both sides; the other kinds store only the right
 * side and emit for left records. Matches are emitted in the order in which they were stored.
 */
public final class JoinLogic implements OperatorLogic {
  private static final int LEFT = 0;
  private static final int RIGHT = 1;

  private final OperatorContext context;
  private final JoinKind kind;

  /** For each side, the columns that it stores and contributes to the output. */
  private final int[][] outputColumns;

  private final PartitionTable table;

  public JoinLogic(OperatorContext context, JoinKind kind) {
    this.context = context;
    this.kind = kind;
    BitSet rightKeys = context.getGate().getColumns(RIGHT);
    outputColumns =
        new int[][] {
          IntStream.range(0, context.getInputSchema(LEFT).size()).toArray(),
          IntStream.range(0, context.getInputSchema(RIGHT).size())
              .filter(column -> kind != JoinKind.ANTI && !rightKeys.get(column))
              .toArray()
        };
    StateLayout layout = new StateLayout();
    if (kind != JoinKind.ANTI) {
      layout.addRowList("left rows", getOutputFields(LEFT));
      layout.addRowList("right rows", getOutputFields(RIGHT));
    }
    table = context.createTable(layout, null);
  }

  private List<Field> getOutputFields(int side) {
    return Arrays.stream(outputColumns[side])
        .mapToObj(context.getInputSchema(side)::getField)
        .toList();
  }

  /** Returns the factory of a join. An anti-join reads only the keys of its right side. */
  public static OperatorFactory createFactory(Signature signature, JoinKind kind) {
    BuiltInFactory factory =
        BuiltInFactory.createCopying(signature, context -> new JoinLogic(context, kind));
    if (kind != JoinKind.ANTI) {
      return factory;
    }
    List<BitSet> readColumns =
        List.of(factory.getReadColumns(LEFT), Gate.of(signature).getColumns(RIGHT));
    return new BuiltInFactory(signature, readColumns, false, false, null, factory.logic());
  }

  @Override
  public void processChunk(int input, Rows rows) {
    if (input == LEFT && kind != JoinKind.INNER) {
      Slots slots = table.find(context.getGate().getKeys(LEFT, rows).toBatch());
      if (kind == JoinKind.ANTI) {
        emitUnmatched(rows, slots);
      } else {
        emitMatches(LEFT, rows, slots);
      }
      return;
    }
    Rows keyed = removeNullKeys(input, rows);
    if (keyed.getRowCount() == 0) {
      return;
    }
    Slots slots = table.findOrInsert(context.getGate().getKeys(input, keyed).toBatch());
    if (kind == JoinKind.INNER || kind == JoinKind.LEFT) {
      slots.prefetchRowLists(input);
    }
    Batch stored = keyed.project(outputColumns[input]).toBatch();
    for (int row = 0; kind != JoinKind.ANTI && row < stored.rowCount(); row++) {
      if (kind == JoinKind.LATEST) {
        slots.setObject(row, input, null);
      }
      RowList.appendToSlot(slots, input, stored, row);
    }
    if (kind == JoinKind.INNER) {
      emitMatches(input, keyed, slots);
    }
  }

  /** A key with a null is never stored, so it matches nothing. */
  private Rows removeNullKeys(int input, Rows rows) {
    int rowCount = rows.getRowCount();
    long[] kept = Bitmaps.createFull(rowCount);
    for (Column key : context.getGate().getKeys(input, rows).toBatch().columns()) {
      kept = Bitmaps.subtract(kept, Bitmaps.fromFlags(key.nulls(), rowCount));
    }
    return rows.filter(Bitmaps.toIndexes(kept, rowCount));
  }

  private void emitUnmatched(Rows rows, Slots slots) {
    Rows output =
        rows.filter(
            IntStream.range(0, rows.getRowCount()).filter(row -> !slots.isPresent(row)).toArray());
    context.emitRows(0, output.toBatch(), context.getGate().getKeys(LEFT, output));
  }

  private void emitMatches(int input, Rows rows, Slots slots) {
    slots.prefetchRowLists(1 - input);
    Matches matches = new Matches(input, rows);
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (slots.isPresent(row) && slots.getObject(row, 1 - input) instanceof RowList stored) {
        for (int index = 0; index < stored.size(); index++) {
          stored.copyRow(index, matches.storedSide);
          matches.addInputRow(row);
        }
      } else if (kind != JoinKind.INNER) {
        for (int column = 0; column < outputColumns[RIGHT].length; column++) {
          matches.storedSide.getColumn(column).addNull();
        }
        matches.storedSide.endRow();
        matches.addInputRow(row);
      }
    }
    matches.flush();
  }

  /** Output under construction, emitted in bounded batches however many rows match. */
  private final class Matches {
    private final int input;
    private final Rows rows;
    private final BatchBuilder storedSide;
    private final int[] inputRows = new int[Slots.CHUNK_ROW_COUNT];

    Matches(int input, Rows rows) {
      this.input = input;
      this.rows = rows;
      storedSide = new BatchBuilder(getOutputFields(1 - input).stream().map(Field::type).toList());
    }

    void addInputRow(int row) {
      inputRows[storedSide.getRowCount() - 1] = row;
      if (storedSide.getRowCount() == inputRows.length) {
        flush();
      }
    }

    void flush() {
      Batch stored = storedSide.build();
      Rows causes = rows.select(inputRows, stored.rowCount());
      List<Column> columns =
          new ArrayList<>(causes.project(outputColumns[input]).toBatch().columns());
      columns.addAll(input == LEFT ? columns.size() : 0, stored.columns());
      context.emitRows(
          0, new Batch(stored.rowCount(), columns), context.getGate().getKeys(input, causes));
    }
  }
}
