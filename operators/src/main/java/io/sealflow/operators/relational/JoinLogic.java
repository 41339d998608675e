package io.sealflow.operators.relational;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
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

  private final JoinSide[] sides = new JoinSide[2];
  private final PartitionTable table;
  private final Matches matches = new Matches();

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
      Schema key = context.getGate().getSchema();
      int leftList = layout.addRowList("left rows", getOutputFields(LEFT));
      int rightList = layout.addRowList("right rows", getOutputFields(RIGHT));
      if (kind == JoinKind.INNER) {
        sides[LEFT] = new JoinSide(layout, "left", getOutputFields(LEFT), key, leftList);
      }
      sides[RIGHT] = new JoinSide(layout, "right", getOutputFields(RIGHT), key, rightList);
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
    Batch stored = keyed.project(outputColumns[input]).toBatch();
    if (kind == JoinKind.LATEST) {
      sides[input].replaceRows(slots, stored);
    } else if (kind != JoinKind.ANTI) {
      sides[input].appendRows(slots, stored);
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
    int[] unmatched = new int[rows.getRowCount()];
    int count = 0;
    for (int row = 0; row < unmatched.length; row++) {
      unmatched[count] = row;
      count += slots.isPresent(row) ? 0 : 1;
    }
    Rows output = rows.select(unmatched, count);
    context.emitRows(0, output.toBatch(), context.getGate().getKeys(LEFT, output));
  }

  /** Emits in bounded batches, however many rows match. */
  private void emitMatches(int input, Rows rows, Slots slots) {
    JoinSide side = sides[1 - input];
    matches.count = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      RowList list = side.findList(slots, row);
      if (side.hasInlineRow(slots, row)) {
        addMatch(input, rows, slots, row, JoinSide.INLINE);
      } else if (list == null && kind != JoinKind.INNER) {
        addMatch(input, rows, slots, row, JoinSide.MISSING);
      }
      for (int index = 0; list != null && index < list.size(); index++) {
        addMatch(input, rows, slots, row, index);
      }
    }
    flushMatches(input, rows, slots);
  }

  private void addMatch(int input, Rows rows, Slots slots, int row, int position) {
    matches.inputRows[matches.count] = row;
    matches.positions[matches.count++] = position;
    if (matches.count == Slots.CHUNK_ROW_COUNT) {
      flushMatches(input, rows, slots);
    }
  }

  private void flushMatches(int input, Rows rows, Slots slots) {
    if (matches.count == 0) {
      return;
    }
    int[] inputRows = Arrays.copyOf(matches.inputRows, matches.count);
    matches.count = 0;
    Rows causes = rows.select(inputRows, inputRows.length);
    Rows keys = context.getGate().getKeys(input, causes);
    List<Column> columns =
        new ArrayList<>(causes.project(outputColumns[input]).toBatch().columns());
    columns.addAll(
        input == LEFT ? columns.size() : 0,
        sides[1 - input].readRows(slots.select(inputRows), keys, matches.positions));
    context.emitRows(0, new Batch(inputRows.length, columns), keys);
  }

  /** Pairs of an input row and the position of a stored row, which are not emitted yet. */
  private static final class Matches {
    final int[] inputRows = new int[Slots.CHUNK_ROW_COUNT];
    final int[] positions = new int[Slots.CHUNK_ROW_COUNT];
    int count;
  }
}
