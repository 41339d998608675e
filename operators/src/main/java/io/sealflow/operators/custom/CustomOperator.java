package io.sealflow.operators.custom;

import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;

/** The operator of a custom component. */
public final class CustomOperator extends KeyedOperator {
  private final CustomLogic logic;

  CustomOperator(OperatorContext context, List<BitSet> readColumns, CustomLogic logic) {
    super(context, readColumns, logic);
    this.logic = logic;
  }

  @Override
  public SlicedIo writeSnapshot(DataOutput output) throws IOException {
    return super.writeSnapshot(output)
        .andThen(() -> SlicedIo.of(() -> logic.getStringPool().writeSnapshot(output)));
  }

  @Override
  public SlicedIo readSnapshot(DataInput input) throws IOException {
    return super.readSnapshot(input)
        .andThen(() -> SlicedIo.of(() -> logic.getStringPool().readSnapshot(input)));
  }

  /** Adds the state of {@code source} through {@link MergeableComponent#merge}. */
  public void mergeState(CustomOperator source) {
    logic.mergeState(source.logic);
  }
}
