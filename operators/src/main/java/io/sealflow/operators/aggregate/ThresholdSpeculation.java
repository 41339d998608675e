package io.sealflow.operators.aggregate;

import io.sealflow.operators.Rows;
import io.sealflow.operators.Speculation;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueEvaluator;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import java.util.Arrays;
import java.util.List;

/**
 * Adds a group's rows to a threshold's aggregates on arrival, for as long as the {@link
 * RelaxedCondition} over all its rows shows that it cannot cross. Most groups never come near the
 * threshold, and those that have crossed ignore their rows, so few rows are left to sort.
 */
final class ThresholdSpeculation implements Speculation {
  /** The state that {@link ThresholdLogic} also uses. */
  record SharedState(
      PartitionTable table, StateLayout.Flag hasCrossed, AggregateState aggregates) {}

  private final Gate gate;
  private final ThresholdPrefilter prefilter;
  private final SharedState state;
  private final AggregateState bounds;
  private final ConditionEvaluator mayCross;
  private final List<ValueEvaluator> overflowChecks;

  /** Creates the speculation; {@code bounds} accumulates the aggregates of {@code relaxed}. */
  ThresholdSpeculation(
      Gate gate,
      ThresholdPrefilter prefilter,
      SharedState state,
      RelaxedCondition relaxed,
      AggregateState bounds) {
    this.gate = gate;
    this.prefilter = prefilter;
    this.state = state;
    this.bounds = bounds;
    ExpressionCompiler compiler = new ExpressionCompiler(relaxed.getAggregates().declared());
    mayCross = compiler.compileCondition(relaxed.condition());
    overflowChecks = relaxed.overflowChecks().stream().map(compiler::compileValue).toList();
  }

  @Override
  public Outcome offerRows(Rows input, boolean isApplyAllowed) {
    int[] inputRows = prefilter.findRows(input);
    Rows rows = input.filter(inputRows);
    IndexList applied = new IndexList();
    IndexList deferred = new IndexList();
    IndexList conflicting = new IndexList();
    for (int from = 0; from < inputRows.length; from += Slots.CHUNK_ROW_COUNT) {
      Rows chunk = rows.slice(from, Math.min(inputRows.length, from + Slots.CHUNK_ROW_COUNT));
      Slots allSlots = state.table.findOrInsert(gate.getKeys(0, chunk).toBatch());
      int[] uncrossed = findUncrossedRows(allSlots);
      if (uncrossed.length == 0) {
        continue;
      }
      Slots slots = allSlots.select(uncrossed);
      Rows uncrossedRows = chunk.filter(uncrossed);
      long[] conflicts = extendBounds(slots, uncrossedRows);
      long[] deferrals =
          isApplyAllowed
              ? state.aggregates.addReversibleRows(slots, uncrossedRows, conflicts)
              : Bitmaps.createFull(uncrossed.length);
      long[] applications = Bitmaps.subtract(Bitmaps.createFull(uncrossed.length), deferrals);
      applied.addRows(applications, uncrossed, from, inputRows);
      deferred.addRows(deferrals, uncrossed, from, inputRows);
      conflicting.addRows(conflicts, uncrossed, from, inputRows);
    }
    return new Outcome(applied.toArray(), deferred.toArray(), conflicting.toArray());
  }

  @Override
  public void retractRows(Rows rows) {
    KeyedOperator.visitChunks(
        rows,
        chunk ->
            state.aggregates.retractRows(
                state.table.find(gate.getKeys(0, chunk).toBatch()), chunk));
  }

  private int[] findUncrossedRows(Slots slots) {
    int[] rows = new int[slots.getCount()];
    int count = 0;
    for (int row = 0; row < rows.length; row++) {
      rows[count] = row;
      long flag = slots.getWords(row)[slots.getOffset(row) + state.hasCrossed.word()];
      count += Long.bitCount(~flag & state.hasCrossed.mask());
    }
    return Arrays.copyOf(rows, count);
  }

  /** Returns the bitmap of the rows with which some order of their group may cross or fail. */
  private long[] extendBounds(Slots slots, Rows rows) {
    int rowCount = rows.getRowCount();
    Failures failures = new Failures(rowCount);
    AggregateState.Arguments arguments = bounds.evaluateArguments(rows, failures);
    Scope scope = new Scope(rows, bounds.addRows(slots, Batch.of(rowCount), arguments, true));
    overflowChecks.forEach(check -> failures.addAll(check.evaluate(scope).failures()));
    long[] all = Bitmaps.createFull(rowCount);
    long[] safe =
        failures.removeFailedRows(Bitmaps.subtract(all, mayCross.evaluate(scope).trueRows()));
    return Bitmaps.subtract(all, safe);
  }

  /** Collects indexes of the offered rows. */
  private static final class IndexList {
    private int[] indexes = {};
    private int count;

    /** Adds {@code inputRows[offset + chunkRows[i]]} for each i in the bitmap {@code selected}. */
    void addRows(long[] selected, int[] chunkRows, int offset, int[] inputRows) {
      int[] positions = Bitmaps.toIndexes(selected, chunkRows.length);
      if (count + positions.length > indexes.length) {
        indexes =
            Arrays.copyOf(indexes, Math.min(inputRows.length, 4 * (count + positions.length)));
      }
      for (int position : positions) {
        indexes[count++] = inputRows[offset + chunkRows[position]];
      }
    }

    int[] toArray() {
      return Arrays.copyOf(indexes, count);
    }
  }
}
