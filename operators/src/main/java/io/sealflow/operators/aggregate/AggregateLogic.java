package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.operators.SharedTable;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import org.jspecify.annotations.Nullable;

/**
 * An {@code aggregate} that emits when a group closes. A record whose arguments fail changes no
 * aggregate.
 */
final class AggregateLogic implements OperatorLogic {
  private final OperatorContext context;

  private final AggregateState aggregates;
  private final StateLayout layout;
  private final PartitionTable table;
  private final Versioned<GroupResult> definitions;
  private final Versioned<DefinitionInputs> inputs;

  /** In a shared table, a restore may have created slots for the other component alone. */
  private final StateLayout.@Nullable Flag isPresent;

  private GroupResult definition;
  private DefinitionInputs usedInputs;

  AggregateLogic(
      Versioned<Component.Aggregate> components, AggregateList list, OperatorContext context) {

    this.context = context;

    SharedTable sharedTable = context.getOptions().sharedTable();
    layout =
        sharedTable == null ? new StateLayout() : sharedTable.getLayout().createSharingLayout();
    isPresent = sharedTable == null ? null : layout.addPresenceFlag();
    aggregates = new AggregateState(list, layout, "", context);
    definitions = components.mapValues(each -> GroupResult.of(each, list, context));
    definition = definitions.getCurrent();
    inputs = DefinitionInputs.of(components, list);
    usedInputs = inputs.getCurrent();

    table = context.createTable(layout, this::finishPartitions);
    layout.setMerger(aggregates.createMerger(() -> table));
    if (sharedTable != null) {
      sharedTable.attachOwner(table, this::addRows);
    }
  }

  /** Adds rows whose arguments cannot fail. */
  private void addRows(Slots slots, Rows rows) {
    aggregates.addRows(
        slots, aggregates.evaluateArguments(rows, new Failures(rows.getRowCount())), false);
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
      aggregates.addRows(table.findOrInsert(keys), arguments, false);
    }
    context.reportFailures(0, rows.retainColumns(usedInputs.columns()), failures);
  }

  @Override
  public void mergeChunk(Rows partials) {
    Batch batch = partials.toBatch();
    aggregates.mergePartials(
        table.findOrInsert(batch).markPresent(layout),
        batch,
        context.getGate().fields().size(),
        false);
  }

  private void finishPartitions(Slots slots, Batch keys) {
    if (isPresent == null) {
      emitFinalRows(slots, keys);
      return;
    }
    int[] rows = Bitmaps.toIndexes(slots.findRowsWith(isPresent), slots.getCount());
    if (rows.length > 0) {
      emitFinalRows(slots.select(rows), Rows.of(keys).filter(rows).toBatch());
    }
  }

  private void emitFinalRows(Slots slots, Batch keys) {
    Rows groups = context.getGate().expandKeys(keys, context.getInputSchema(0).size());
    Failures failures = new Failures(keys.rowCount());
    Rows output =
        definition
            .projection()
            .computeRows(new Scope(groups, aggregates.readValues(slots)), failures);
    context.emitFinalRows(
        0, output.filter(definition.having().selectRows(output, failures)).toBatch());
    context.reportPartitionFailures(keys, failures);
  }
}
