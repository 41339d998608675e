package io.sealflow.operators.custom;

import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.keyed.OperatorContext;
import java.util.BitSet;
import java.util.List;

/** The operator of a custom component. */
public final class CustomOperator extends KeyedOperator {
  private final CustomLogic logic;

  CustomOperator(OperatorContext context, List<BitSet> readColumns, CustomLogic logic) {
    super(context, readColumns, logic);
    this.logic = logic;
  }

  /** Adds the state of {@code source} through {@link MergeableComponent#merge}. */
  public void mergeState(CustomOperator source) {
    logic.mergeState(source.logic);
  }
}
