package io.sealflow.plan;

import io.sealflow.model.Component;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.RecordVersions;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.StatelessOperator;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.factory.Operators;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import java.util.BitSet;
import java.util.List;

/** Runs a stateless built-in as a task: under {@code force_order}, or to close a cycle. */
record StatelessOperatorFactory(Component component, RecordVersions versions)
    implements OperatorFactory {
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
    return Operators.createStateless(component, versions).values().stream()
        .anyMatch(StatelessOperator::canFail);
  }

  @Override
  public StatefulOperator createOperator(OperatorOptions options, OperatorOutput output) {
    return new Adapter(Operators.createStateless(component, versions), output);
  }

  private static final class Adapter implements StatefulOperator {
    private final Versioned<StatelessOperator> operators;
    private final OperatorOutput output;
    private StatelessOperator operator;

    Adapter(Versioned<StatelessOperator> operators, OperatorOutput output) {
      this.operators = operators;
      this.output = output;
      operator = operators.getCurrent();
    }

    @Override
    public void selectVersion(long version) {
      operator = operators.getValue(version);
    }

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
