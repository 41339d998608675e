package io.sealflow.operators.aggregate;

import io.sealflow.operators.SharedTable;
import io.sealflow.operators.Speculation;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateField;
import io.sealflow.operators.state.StateLayout;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Adds a group's rows to a threshold's aggregates on arrival, for as long as the {@link
 * RelaxedCondition} over all its rows shows that it cannot cross. Most groups never come near the
 * threshold, and those that have crossed ignore their rows, so few rows are left to sort.
 */
final class ThresholdSpeculation implements Speculation {
  private static final String BOUND_PREFIX = StateField.INTERNAL_PREFIX + "bound ";
  private static final String UNBOUNDED_PREFIX = StateField.INTERNAL_PREFIX + "unbounded ";

  private final Gate gate;
  private final SharedTable table;
  private final StateLayout.Flag hasCrossed;
  private final AggregateState aggregates;
  private final AggregateState bounds;

  /** Set in a group that was restored without its bounds. All its rows then conflict. */
  private final StateLayout.Flag isUnbounded;

  private final ConditionEvaluator mayCross;
  private final List<ValueEvaluator> overflowChecks;

  private final int[] uncrossedRows = new int[Slots.CHUNK_ROW_COUNT];

  private final IndexList applied = new IndexList();
  private final IndexList deferred = new IndexList();
  private final IndexList conflicting = new IndexList();
  private int chunkStart;
  private boolean isRestored;

  /** Adds the bounds to the layout of {@code table}, which holds the other two arguments. */
  ThresholdSpeculation(
      Gate gate,
      RelaxedCondition relaxed,
      SharedTable table,
      StateLayout.Flag hasCrossed,
      AggregateState aggregates) {
    this.gate = gate;
    this.table = table;
    this.hasCrossed = hasCrossed;
    this.aggregates = aggregates;
    bounds = new AggregateState(relaxed.getAggregates(), table.getLayout(), BOUND_PREFIX, null);
    isUnbounded =
        table
            .getLayout()
            .addFlagSetIfMissing(
                relaxed.getAggregates().accumulated().stream()
                    .map(ExpressionText::format)
                    .sorted()
                    .collect(Collectors.joining(", ", UNBOUNDED_PREFIX, "")));
    ExpressionCompiler compiler = new ExpressionCompiler(relaxed.getAggregates().declared());
    mayCross = compiler.compileCondition(relaxed.condition());
    overflowChecks = relaxed.overflowChecks().stream().map(compiler::compileValue).toList();
  }

  @Override
  public Outcome offerRows(Rows rows, boolean isApplyAllowed) {
    visitChunks(rows, chunk -> offerChunk(chunk, isApplyAllowed));
    return new Outcome(applied.removeAll(), deferred.removeAll(), conflicting.removeAll());
  }

  @Override
  public int[] findRelevantRows(Rows rows) {
    visitChunks(
        rows,
        chunk -> {
          Slots slots = table.getTable().find(gate.getKeys(0, chunk).toBatch());
          int rowCount = slots.findRowsWithout(hasCrossed, uncrossedRows);
          deferred.addRows(Bitmaps.createFull(rowCount), rowCount);
        });
    return deferred.removeAll();
  }

  @Override
  public void includeRows(Rows rows) {
    KeyedOperator.visitChunks(
        rows,
        chunk ->
            extendBounds(table.getTable().findOrInsert(gate.getKeys(0, chunk).toBatch()), chunk));
  }

  void discardBounds(Slots slots) {
    slots.setFlag(isUnbounded);
  }

  void onRestore() {
    isRestored = true;
  }

  /** Visits chunks, with {@code chunkStart} at the index of each one's first row. */
  private void visitChunks(Rows rows, Consumer<Rows> consumer) {
    chunkStart = 0;
    KeyedOperator.visitChunks(
        rows,
        chunk -> {
          consumer.accept(chunk);
          chunkStart += chunk.getRowCount();
        });
  }

  private void offerChunk(Rows chunk, boolean isApplyAllowed) {
    Slots slots = table.getTable().findOrInsert(gate.getKeys(0, chunk).toBatch());
    table.foldRows(slots, chunk);
    int rowCount = slots.findRowsWithout(hasCrossed, uncrossedRows);
    if (rowCount == 0) {
      return;
    }
    Slots uncrossedSlots = slots.select(uncrossedRows, rowCount, chunk.getArena());
    Rows rows = chunk.filter(uncrossedRows, rowCount);
    long[] all = Bitmaps.createFull(rowCount);
    long[] conflicts = Bitmaps.subtract(all, extendBounds(uncrossedSlots, rows));
    long[] deferrals =
        isApplyAllowed ? aggregates.addReversibleRows(uncrossedSlots, rows, conflicts) : all;
    applied.addRows(Bitmaps.subtract(all, deferrals), rowCount);
    deferred.addRows(deferrals, rowCount);
    conflicting.addRows(conflicts, rowCount);
  }

  /** Returns the bitmap of the rows up to which no order of their group can cross or fail. */
  private long[] extendBounds(Slots slots, Rows rows) {
    Failures failures = new Failures(rows.getRowCount());
    AggregateState.Arguments arguments = bounds.evaluateArguments(rows, failures);
    Scope scope = new Scope(rows, bounds.addRows(slots, arguments, true));
    for (ValueEvaluator check : overflowChecks) {
      failures.addAll(check.evaluate(scope).failures());
    }
    long[] conflicts = mayCross.evaluate(scope).trueRows();
    if (isRestored) {
      conflicts = Bitmaps.unite(conflicts, slots.findRowsWith(isUnbounded));
    }
    return failures.removeFailedRows(
        Bitmaps.subtract(Bitmaps.createFull(rows.getRowCount()), conflicts));
  }

  /** Collects indexes of the offered rows. */
  private final class IndexList {
    private int[] indexes = {};
    private int count;

    /** Adds the chunk's uncrossed rows that are in the bitmap {@code selected}. */
    void addRows(long[] selected, int rowCount) {
      if (count + rowCount > indexes.length) {
        indexes = Arrays.copyOf(indexes, 2 * (count + rowCount));
      }
      int position = count;
      for (int word = 0; word < selected.length; word++) {
        long rest = Bitmaps.getDefinedBits(selected, word, rowCount);
        for (; rest != 0; rest &= rest - 1) {
          int row = word * Long.SIZE + Long.numberOfTrailingZeros(rest);
          indexes[position++] = chunkStart + uncrossedRows[row];
        }
      }
      count = position;
    }

    int[] removeAll() {
      int[] removed = Arrays.copyOf(indexes, count);
      count = 0;
      return removed;
    }
  }
}
