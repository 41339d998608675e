package io.sealflow.operators.relational;

import static io.sealflow.operators.relational.JoinOutput.LEFT;
import static io.sealflow.operators.relational.JoinOutput.RIGHT;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Component;
import io.sealflow.model.Component.JoinKind;
import io.sealflow.model.JoinInterval;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.Signature;
import io.sealflow.model.SortKey;
import io.sealflow.operators.InputTimes;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.keyed.BuiltInFactory;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.RowList;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.state.TableSweep;
import io.sealflow.protocol.batch.Batch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The built-in {@code join}. An inner join stores both sides; the other kinds store only the right
 * side and emit for left records. Matches are emitted in the order in which they were stored.
 */
public final class JoinLogic implements OperatorLogic {

  private final OperatorContext context;
  private final JoinKind kind;

  /** For each side, the columns that it stores and contributes to the output. */
  private final int[][] outputColumns;

  private final JoinSide[] sides = new JoinSide[2];
  private final PartitionTable table;
  private final JoinOutput[] outputs = new JoinOutput[2];

  /** Null unless this is a {@code latest} join with sorted input. */
  private final @Nullable SortedLatestRows latestRows;

  /** For each side, whether its stream has ended, so that the other side need not be stored. */
  private final boolean[] hasEnded = new boolean[2];

  public JoinLogic(OperatorContext context, JoinKind kind) {
    this.context = context;
    this.kind = kind;
    outputColumns = JoinOutput.getOutputColumns(context, kind);
    StateLayout layout = new StateLayout();
    if (kind != JoinKind.ANTI) {
      Schema key = context.getGate().getSchema();
      int leftList = layout.addRowList("left rows", getOutputFields(LEFT));
      int rightList = layout.addRowList("right rows", getOutputFields(RIGHT));
      if (kind == JoinKind.INNER) {
        sides[LEFT] =
            new JoinSide(
                layout,
                "left",
                getOutputFields(LEFT),
                key,
                leftList,
                () -> new RowPages(context, layout, "left", getOutputFields(LEFT), List.of()));
        outputs[RIGHT] = new JoinOutput(context, outputColumns, RIGHT, sides[LEFT]);
      }
      sides[RIGHT] =
          new JoinSide(
              layout,
              "right",
              getOutputFields(RIGHT),
              key,
              rightList,
              () -> new RowPages(context, layout, "right", getOutputFields(RIGHT), List.of()));
      outputs[LEFT] = new JoinOutput(context, outputColumns, LEFT, sides[RIGHT]);
    }
    List<SortKey> orderBy = context.getOptions().orderBy();
    if (kind != JoinKind.LATEST) {
      layout.setMerger(
          (target, source, key) ->
              Arrays.stream(sides)
                  .filter(Objects::nonNull)
                  .forEach(side -> side.mergeRows(target, source, key)));
    } else if (!orderBy.isEmpty()) {
      layout.setMerger(
          (target, source, key) -> sides[RIGHT].mergeLatestRow(target, source, key, orderBy));
    }
    latestRows =
        kind == JoinKind.LATEST
                && !orderBy.isEmpty()
                && context.getOptions().rules().isAtLeast(RuleVersion.V3)
            ? new SortedLatestRows(context, sides[RIGHT], new Schema(getOutputFields(RIGHT)))
            : null;
    table = context.createTable(layout, null);
  }

  private List<Field> getOutputFields(int side) {
    return JoinOutput.getFields(context, side, outputColumns[side]);
  }

  /**
   * Returns the factory of a join. An anti-join reads only the keys and the time of its right side.
   */
  public static OperatorFactory createFactory(Component.Join join) {
    Signature signature = join.signature();
    JoinInterval interval = join.interval();
    BuiltInFactory factory =
        BuiltInFactory.createCopying(
            signature,
            context ->
                interval == null
                    ? new JoinLogic(context, join.kind())
                    : new IntervalJoinLogic(context, join.kind(), interval));
    if (join.kind() != JoinKind.ANTI) {
      return factory;
    }
    BitSet rightColumns = Gate.of(signature).getColumns(RIGHT);
    if (interval != null) {
      rightColumns.set(signature.inputs().get(RIGHT).schema().requireIndex(interval.rightField()));
    }
    return new BuiltInFactory(
        signature,
        List.of(factory.getReadColumns(LEFT), rightColumns),
        false,
        false,
        null,
        factory.logic());
  }

  @Override
  public void processChunk(int input, Rows rows) {
    if (kind == JoinKind.INNER ? hasEnded[1 - input] : input == LEFT) {
      Slots slots = table.find(context.getGate().getKeys(input, rows).toBatch());
      if (kind == JoinKind.ANTI) {
        JoinOutput.emitUnmatched(context, rows, slots::isPresent);
      } else {
        emitMatches(input, rows, slots);
      }
      return;
    }
    Rows keyed = JoinOutput.removeNulls(rows, context.getGate().getColumns(input));
    if (keyed.getRowCount() == 0) {
      return;
    }
    Rows keys = context.getGate().getKeys(input, keyed);
    Slots slots = table.findOrInsert(keys.toBatch());
    Batch stored = keyed.project(outputColumns[input]).toBatch();
    if (latestRows != null) {
      latestRows.replaceRows(slots, keys, stored);
    } else if (kind == JoinKind.LATEST) {
      sides[input].replaceRows(slots, stored);
    } else if (kind != JoinKind.ANTI) {
      sides[input].appendRows(slots, keys, stored);
    }
    if (kind == JoinKind.INNER) {
      emitMatches(input, keyed, slots);
    }
  }

  /** Only an inner join stores a side that the end of the other makes useless. */
  @Override
  public BooleanSupplier advanceInput(int input, InputTimes previous, InputTimes times) {
    hasEnded[input] = kind == JoinKind.INNER && times.getMinMillis() == Long.MAX_VALUE;
    if (!hasEnded[input] || previous.getMinMillis() == Long.MAX_VALUE) {
      return () -> true;
    }
    sides[1 - input].getPages().clear();
    return new TableSweep(table)
        .advance(
            1,
            slots -> {
              for (int row = 0; row < slots.getCount(); row++) {
                sides[1 - input].removeList(slots, row);
                sides[1 - input].getPages().forgetPages(slots, row);
                if (!sides[input].hasInlineRow(slots, row)
                    && sides[input].findList(slots, row) == null) {
                  slots.removePartition(row);
                }
              }
            });
  }

  private void addPageMatches(int input, Rows rows, Slots slots, int row) {
    JoinOutput output = outputs[input];
    sides[1 - input]
        .getPages()
        .visitPages(
            slots,
            context.getGate().getKeys(input, rows),
            row,
            page -> {
              output.addPageMatches(
                  rows,
                  slots,
                  page,
                  () ->
                      IntStream.range(0, page.size())
                          .forEach(index -> output.addMatch(rows, slots, row, row, index)));
              return true;
            });
  }

  private void emitMatches(int input, Rows rows, Slots slots) {
    JoinSide side = sides[1 - input];
    JoinOutput output = outputs[input];
    for (int row = 0; row < rows.getRowCount(); row++) {
      RowList list = side.findList(slots, row);
      if (latestRows != null && list != null && side.hasInlineRow(slots, row)) {
        Rows keys = context.getGate().getKeys(input, rows);
        output.addMatch(
            rows, slots, row, row, latestRows.findMatchPosition(slots, keys, rows.toBatch(), row));
        continue;
      }
      if (side.hasInlineRow(slots, row)) {
        output.addMatch(rows, slots, row, row, JoinSide.INLINE);
      } else if (list == null && kind != JoinKind.INNER) {
        output.addMatch(rows, slots, row, row, JoinSide.MISSING);
      }
      if (side.getPages().hasPages(slots, row)) {
        addPageMatches(input, rows, slots, row);
      }
      for (int index = 0; list != null && index < list.size(); index++) {
        output.addMatch(rows, slots, row, row, index);
      }
    }
    output.flush(rows, slots);
  }
}
