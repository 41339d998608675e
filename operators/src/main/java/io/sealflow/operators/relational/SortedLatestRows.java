package io.sealflow.operators.relational;

import static io.sealflow.operators.relational.JoinOutput.LEFT;

import io.sealflow.api.Schema;
import io.sealflow.model.RuleVersion;
import io.sealflow.model.SortKey;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.Slots;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The right rows of a {@code latest} join with sorted input. State from a version in arrival order
 * can have a row that sorts after new input. That row moves to the list of its slot until the input
 * reaches it, and the inline row applies before it.
 */
final class SortedLatestRows {
  private final JoinSide side;
  private final RowOrder order;

  /** The same order, for a batch that has only its columns. */
  private final RowOrder projectedOrder;

  /** Null if a left row follows all right rows of its partition. */
  private final @Nullable RowOrder leftOrder;

  /** Creates the view of {@code side}, whose rows have {@code storedSchema}. */
  SortedLatestRows(OperatorContext context, JoinSide side, Schema storedSchema) {
    this.side = side;
    // The omitted fields are those of the join key, which are equal within a slot.
    List<SortKey> keys =
        context.getOptions().orderBy().stream()
            .filter(key -> storedSchema.indexOf(key.field()) >= 0)
            .toList();
    order = createOrder(context, keys, storedSchema.getNames()).appendExactTimes();
    projectedOrder =
        new RowOrder(
            IntStream.range(0, order.keys().size())
                .mapToObj(index -> order.keys().get(index).withColumn(index))
                .toList());
    leftOrder =
        context.getOptions().timeField() == null
            ? null
            : createOrder(context, keys, context.getInputSchema(LEFT).getNames());
  }

  /** Before V5, the exact times were compared, although the input is not sorted by them. */
  private static RowOrder createOrder(
      OperatorContext context, List<SortKey> keys, List<String> fields) {
    boolean roundsTimes = context.getOptions().rules().isAtLeast(RuleVersion.V5);
    return new RowOrder(
        keys.stream()
            .takeWhile(key -> fields.contains(key.field()))
            .map(
                key ->
                    new RowOrder.Key(
                        fields.indexOf(key.field()),
                        key.descending(),
                        roundsTimes && context.getSignature().hasMixedPrecisions(key.field())))
            .toList());
  }

  /** Keeps the last of {@code rows} for each key, and a stored row that sorts after it. */
  void replaceRows(Slots slots, Rows keys, Batch rows) {
    if (!mayHaveLaterRow(slots, rows)) {
      side.replaceRows(slots, rows);
      return;
    }
    int[] positions =
        IntStream.range(0, rows.rowCount()).map(row -> findNewestPosition(slots, row)).toArray();
    Batch newest = new Batch(rows.rowCount(), side.readRows(slots, keys, positions));
    side.replaceRows(slots, rows);
    for (int row = 0; row < rows.rowCount(); row++) {
      side.removeList(slots, row);
      if (positions[row] != JoinSide.MISSING && order.compare(newest, row, rows, row) > 0) {
        side.appendToList(slots, newest, row);
      }
    }
  }

  private int findNewestPosition(Slots slots, int row) {
    if (side.findList(slots, row) != null) {
      return 0;
    }
    return side.hasInlineRow(slots, row) ? JoinSide.INLINE : JoinSide.MISSING;
  }

  private boolean mayHaveLaterRow(Slots slots, Batch rows) {
    Batch inline =
        new Batch(
            rows.rowCount(),
            order.keys().stream().map(key -> side.readInlineColumn(slots, key.column())).toList());
    for (int row = 0; row < rows.rowCount(); row++) {
      if (side.findList(slots, row) != null
          || (side.hasInlineRow(slots, row)
              && projectedOrder.compare(inline, row, order, rows, row) > 0)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the position of the match of the left {@code row}, whose slot has both rows. */
  int findMatchPosition(Slots slots, Rows keys, Batch leftRows, int row) {
    if (leftOrder == null) {
      return 0;
    }
    int[] selected = {row};
    Batch later =
        new Batch(
            1, side.readRows(slots.select(selected), keys.select(selected, 1), new int[] {0}));
    return leftOrder.compare(leftRows, row, order, later, 0) < 0 ? JoinSide.INLINE : 0;
  }
}
