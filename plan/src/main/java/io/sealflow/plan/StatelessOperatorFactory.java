package io.sealflow.plan;

import io.sealflow.model.Component;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import java.util.BitSet;
import java.util.List;

/** Runs a stateless built-in as a task: under {@code force_order}, or to close a cycle. */
record StatelessOperatorFactory(Component component) implements OperatorFactory {
  @Override
  public List<String> getGateFields() {
    return List.of();
  }

  @Override
  public BitSet getReadColumns(int input) {
    BitSet columns = new BitSet();
    columns.set(0, component.getInputs().get(input).schema().size());
    return columns;
  }

  @Override
  public boolean canFail() {
    return Operators.createStateless(component).canFail();
  }

  @Override
  public StatefulOperator createOperator(OperatorOptions options, OperatorOutput output) {
    return new Adapter(Operators.createStateless(component), output);
  }

  private record Adapter(StatelessOperator operator, OperatorOutput output)
      implements StatefulOperator {
    @Override
    public void process(int input, Rows rows) {
      Rows result = operator.apply(input, rows, output).rows();
      if (result.getRowCount() > 0) {
        output.emit(0, result.toBatch());
      }
    }

    @Override
    public void beginClose(PartitionSelector selector, boolean isStateRetained) {}

    @Override
    public boolean continueClose() {
      return true;
    }

    @Override
    public List<NamedTable> getTables() {
      return List.of();
    }

    @Override
    public long getPartitionCount() {
      return 0;
    }
  }
}
