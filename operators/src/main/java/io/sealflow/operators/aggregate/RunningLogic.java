package io.sealflow.operators.aggregate;

import io.sealflow.model.AggregateTiming;
import io.sealflow.model.Component;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.ValueVector;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.operators.time.ExpirySweep;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An {@code aggregate} that computes a result for each record: over all earlier records of its
 * group, or over a rolling window. A record whose arguments fail changes no aggregate.
 */
final class RunningLogic implements OperatorLogic {
  private final OperatorContext context;
  private final RunningAggregates aggregates;
  private final StateLayout layout;
  private final PartitionTable table;
  private final @Nullable ExpirySweep sweep;
  private final @Nullable PeriodicResults periodicResults;
  private final Versioned<GroupResult> definitions;
  private final Versioned<DefinitionInputs> inputs;

  /** An earlier definition may compute further fields, which only its {@code having} reads. */
  private final int[] outputColumns;

  private GroupResult definition;
  private DefinitionInputs usedInputs;

  RunningLogic(
      Versioned<Component.Aggregate> components, AggregateList list, OperatorContext context) {
    this.context = context;
    Component.Aggregate component = components.getCurrent();
    AggregateTiming timing = component.timing();
    layout = context.createJoiningLayout();
    if (timing.isRolling()) {
      RollingState rolling = new RollingState(list, layout, timing.rollingMillis(), context);
      aggregates = rolling;
      table = context.createTable(layout, null);
      sweep = rolling.attachTable(table);
    } else {
      AggregateState state = new AggregateState(list, layout, "", context);
      aggregates = state;
      PartitionTable groups = context.joinTable(layout);
      table = groups;
      sweep = null;
      layout.setMerger(state.createMerger(() -> groups));
    }
    periodicResults =
        timing.isPeriodic()
            ? new PeriodicResults(context.getDeclaredContext(), timing.everyMillis())
            : null;
    definitions = components.mapValues(each -> GroupResult.of(each, list, context));
    definition = definitions.getCurrent();
    inputs = DefinitionInputs.of(components, list);
    usedInputs = inputs.getCurrent();
    outputColumns = IntStream.range(0, component.getOutputs().getFirst().schema().size()).toArray();
  }

  @Override
  public void selectVersion(long version) {
    definition = definitions.getValue(version);
    usedInputs = inputs.getValue(version);
  }

  @Override
  public void processChunk(int input, Rows rows) {
    Failures failures = new Failures(rows.getRowCount());
    AggregateState.Arguments arguments = aggregates.evaluateArguments(rows, failures);
    usedInputs.maskArguments(arguments);
    Batch keys = context.getGate().getKeys(0, arguments.rows()).toBatch();
    if (keys.rowCount() > 0) {
      List<ValueVector> running =
          aggregates.addRunningRows(table.findOrInsert(keys).markPresent(layout), arguments);
      Failures outputFailures = new Failures(keys.rowCount());
      Rows output =
          definition.projection().computeRows(new Scope(arguments.rows(), running), outputFailures);
      int[] selected = definition.having().selectRows(output, outputFailures);
      if (periodicResults == null) {
        context.emitRows(
            0,
            output.project(outputColumns).filter(selected).toBatch(),
            Rows.of(keys).filter(selected));
        failures.addSelected(outputFailures, arguments.inputRows());
      } else {
        periodicResults.replaceResults(arguments.rows(), output, selected, outputFailures);
      }
    }
    context.reportFailures(0, rows.retainColumns(usedInputs.columns()), failures);
  }

  @Override
  public boolean advanceTime(long timeMillis) {
    return (periodicResults == null || periodicResults.advanceTime(timeMillis))
        && (sweep == null || sweep.advanceTime(timeMillis));
  }
}
