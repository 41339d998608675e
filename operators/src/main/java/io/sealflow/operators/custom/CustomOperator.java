package io.sealflow.operators.custom;

import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.keyed.OperatorContext;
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

  /**
   * Returns, by hash, how many equal unordered writes have been skipped. A snapshot must keep that.
   */
  public Map<Long, Integer> getSkipCounts() {
    return Collections.unmodifiableMap(logic.getSkipCounts());
  }

  public void restoreSkipCount(long hash, int count) {
    logic.getSkipCounts().put(hash, count);
  }

  /** Adds the state of {@code source} through {@link MergeableComponent#merge}. */
  public void mergeState(CustomOperator source) {
    logic.mergeState(source.logic);
  }
}
