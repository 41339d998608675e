package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.model.SlidingWindow;
import io.sealflow.operators.Combiner;
import io.sealflow.operators.OperatorFactory;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.StatefulOperator;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.KeyedOperator;
import io.sealflow.operators.keyed.OperatorContext;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * The factory of a sliding aggregate.
 *
 * @param resultColumns the columns that the gate and the results read
 */
record SlidingFactory(
    Component.Aggregate component, SlidingWindow sliding, AggregateList list, BitSet resultColumns)
    implements OperatorFactory {
  /** The bounds of a window can overflow. */
  @Override
  public boolean canFail() {
    return true;
  }

  @Override
  public List<String> getGateFields() {
    return component.by();
  }

  @Override
  public BitSet getReadColumns(int input) {
    BitSet columns = (BitSet) resultColumns.clone();
    columns.set(createPanes().timeColumn());
    return columns;
  }

  @Override
  public Optional<Combiner> createCombiner() {
    Panes panes = createPanes();
    return list.isCombinable()
        ? Optional.of(
            new GroupCombiner(
                Gate.of(Panes.extendSignature(component.signature())),
                list.withRecordCount(component.rules()),
                rows -> panes.appendPane(rows, 0),
                rows -> panes.findOverflows(rows).isEmpty()))
        : Optional.empty();
  }

  @Override
  public StatefulOperator createOperator(OperatorOptions options, OperatorOutput output) {
    OperatorContext context =
        new OperatorContext(
            Panes.extendSignature(component.signature()),
            options.withWindowFields(List.of(Panes.FIELD)),
            output);
    return new KeyedOperator(
        context,
        List.of(getReadColumns(0)),
        new SlidingLogic(component, list, createPanes(), context));
  }

  private Panes createPanes() {
    return new Panes(
        sliding, component.getInputs().getFirst().schema().requireIndex(sliding.timeField()));
  }
}
