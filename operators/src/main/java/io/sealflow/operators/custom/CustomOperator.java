package io.sealflow.operators.custom;

import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.engine.EqualRecordCounts;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/** The operator of a custom component. */
public final class CustomOperator extends KeyedOperator {
  private final CustomLogic logic;

  CustomOperator(OperatorContext context, List<BitSet> readColumns, CustomLogic logic) {
    super(context, readColumns, logic);
    this.logic = logic;
  }

  @Override
  public int processPrefix(int input, Rows rows) {
    return processUntilStop(input, rows);
  }

  /** Returns the timer that ends {@link #processPrefix}, and the slices of timers and closes. */
  public SliceTimer getSliceTimer() {
    return logic.getSliceTimer();
  }

  /** Returns the counts of poison records by hash. A snapshot must keep them. */
  public Map<Long, EqualRecordCounts> getEqualRecordCounts() {
    return Collections.unmodifiableMap(logic.getEqualRecordCounts());
  }

  public void restoreEqualRecordCounts(long hash, EqualRecordCounts counts) {
    logic.getEqualRecordCounts().put(hash, counts);
  }

  /** Adds the state of {@code source} through {@link MergeableComponent#merge}. */
  public void mergeState(CustomOperator source) {
    logic.mergeState(source.logic);
  }
}
