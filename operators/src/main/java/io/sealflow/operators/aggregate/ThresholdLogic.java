package io.sealflow.operators.aggregate;

import io.sealflow.model.Component;
import io.sealflow.model.RuleVersion;
import io.sealflow.operators.SharedTable;
import io.sealflow.operators.Speculation;
import io.sealflow.operators.StateHistory;
import io.sealflow.operators.Versioned;
import io.sealflow.operators.expression.Bitmaps;
import io.sealflow.operators.expression.ConditionEvaluator;
import io.sealflow.operators.expression.ExpressionCompiler;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.expression.Scope;
import io.sealflow.operators.expression.TruthVector;
import io.sealflow.operators.keyed.Gate;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.Slots;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The built-in {@code threshold}. Each accumulator writes its running value for every row, so that
 * {@code when} is evaluated over columns, like any other condition.
 */
final class ThresholdLogic implements OperatorLogic {
  /**
   * A compiled {@code when} and {@code select}.
   *
   * @param isSelectConstantInGroup if so, a failure of {@code select} names the group, because the
   *     crossing record may vary
   */
  private record Definition(
      ConditionEvaluator when, GroupProjection projection, boolean isSelectConstantInGroup) {}

  private final OperatorContext context;
  private final ThresholdPrefilter prefilter;
  private final AggregateState aggregates;
  private final StateLayout.Flag hasCrossed;
  private final SharedTable table;
  private final Versioned<Definition> definitions;
  private final Versioned<DefinitionInputs> inputs;
  private final @Nullable UnorderedVersions unorderedVersions;
  private final @Nullable ThresholdSpeculation speculation;

  /** Whether a record whose {@code select} fails leaves the crossing to a later record. */
  private final boolean retriesFailedSelect;

  private final boolean hasChangedCondition;
  private int definitionIndex;

  ThresholdLogic(
      Versioned<Component.Threshold> components,
      AggregateList list,
      boolean hasWideFunctions,
      StateHistory history,
      OperatorContext context) {
    this.context = context;
    Component.Threshold component = components.getCurrent();
    hasChangedCondition = history.changedThresholds().contains(component.getName());
    inputs = DefinitionInputs.of(components, list);
    prefilter = new ThresholdPrefilter(components.values());
    retriesFailedSelect = component.rules().isAtLeast(RuleVersion.V3);
    SharedTable sharedTable = findSpeculationTable();
    table = sharedTable == null ? new SharedTable(context.createJoiningLayout()) : sharedTable;
    hasCrossed = table.getLayout().addFlag("crossed");
    unorderedVersions =
        history.recordVersions().unorderedThresholds().contains(component.getName())
            ? new UnorderedVersions(components, list, table.getLayout(), context)
            : null;
    aggregates =
        unorderedVersions == null
            ? new AggregateState(list, table.getLayout(), "", context)
            : unorderedVersions.getCurrentAggregates();
    speculation =
        context.getOptions().isSpeculative()
            ? new ThresholdSpeculation(
                context.getGate(),
                RelaxedCondition.of(AggregateFactories.uniteConditions(components)).orElseThrow(),
                table,
                hasCrossed,
                aggregates)
            : null;
    if (sharedTable == null) {
      table.attachOwner(context.joinTable(table.getLayout()), (_, _) -> {});
    }
    enableMerging();
    ExpressionCompiler compiler = new ExpressionCompiler(list.declared());
    definitions =
        components.mapValues(
            each ->
                new Definition(
                    new ExpressionCompiler(list.declared(), hasWideFunctions)
                        .compileCondition(each.getStrictCondition()),
                    new GroupProjection(
                        context.getInputSchema(0), each.by(), each.select(), compiler),
                    AggregateFactories.isSelectConstant(each)));
    definitionIndex = definitions.endVersions().size();
  }

  private @Nullable SharedTable findSpeculationTable() {
    return context.getOptions().isSpeculative() ? context.getOptions().sharedTable() : null;
  }

  private void enableMerging() {
    StateLayout.Merger merger = aggregates.createMerger(table::getTable);
    table
        .getLayout()
        .setMerger(
            (target, source, key) -> {
              merger.mergePartition(target, source, key);
              hasCrossed.mergeFlag(target, source);
              if (speculation != null) {
                speculation.discardBounds(target);
              }
            });
  }

  @Override
  public void selectVersion(long version) {
    definitionIndex = definitions.findIndex(version);
  }

  private Definition getDefinition() {
    return definitions.values().get(definitionIndex);
  }

  @Override
  public void processChunk(int input, Rows chunk) {
    Rows rows = prefilter.apply(chunk);
    Failures failures = new Failures(rows.getRowCount());
    AggregateState.Arguments arguments = aggregates.evaluateArguments(rows, failures);
    DefinitionInputs usedInputs = inputs.values().get(definitionIndex);
    usedInputs.maskArguments(arguments);
    Batch keys = context.getGate().getKeys(0, arguments.rows()).toBatch();
    Failures selectFailures = new Failures(rows.getRowCount());
    if (keys.rowCount() > 0) {
      Slots slots = table.getTable().findOrInsert(keys).markPresent(table.getLayout());
      if (aggregates.hasDistinctCounts()) {
        excludeCrossedGroups(slots, arguments.masks());
      }
      long[] satisfiedRows;
      Scope scope;
      if (unorderedVersions == null) {
        satisfiedRows = hasChangedCondition ? findSatisfiedRows(slots, arguments.rows()) : null;
        scope = new Scope(arguments.rows(), aggregates.addRows(slots, arguments, true));
      } else {
        scope = unorderedVersions.addRows(definitionIndex, slots, arguments);
        satisfiedRows = unorderedVersions.findSatisfiedRows(definitionIndex, slots);
      }
      Failures whenFailures = new Failures(keys.rowCount());
      int[] crossings = findCrossings(slots, scope, satisfiedRows, whenFailures);
      failures.addSelected(whenFailures, arguments.inputRows());
      selectFailures.addSelected(emitCrossings(scope, crossings), arguments.inputRows());
    }
    reportFailures(rows.retainColumns(usedInputs.columns()), failures, selectFailures);
  }

  @Override
  public Speculation getSpeculation() {
    return Objects.requireNonNull(speculation);
  }

  @Override
  public SlicedIo onRestore() {
    if (speculation != null) {
      speculation.onRestore();
    }
    return SlicedIo.DONE;
  }

  @Override
  public void retractChunk(Rows rows) {
    aggregates.retractRows(
        table.getTable().find(context.getGate().getKeys(0, rows).toBatch()), rows);
  }

  @Override
  public List<NamedTable> getBorrowedTables() {
    return findSpeculationTable() == null
        ? List.of()
        : List.of(new NamedTable(OperatorContext.MAIN_TABLE, table.getTable(), table.getLayout()));
  }

  @Override
  public void mergeChunk(Rows partials) {
    Batch batch = partials.toBatch();
    Gate gate = context.getGate();
    int gateSize = gate.fields().size();
    Batch keys = new Batch(batch.rowCount(), batch.columns().subList(0, gateSize));
    Slots slots = table.getTable().findOrInsert(keys);
    Scope scope =
        new Scope(
            gate.expandKeys(keys, context.getInputSchema(0).size()),
            aggregates.mergePartials(slots, batch, gateSize, true));
    // A threshold has a combiner only if none of its expressions can fail.
    emitCrossings(scope, findCrossings(slots, scope, null, new Failures(keys.rowCount())));
  }

  /** Stops the value sets of groups that have emitted from growing. */
  private void excludeCrossedGroups(Slots slots, List<long[]> masks) {
    for (int row = 0; row < slots.getCount(); row++) {
      if (hasCrossed.isSet(slots.getWords(row), slots.getOffset(row))) {
        for (long[] mask : masks) {
          Bitmaps.clearBit(mask, row);
        }
      }
    }
  }

  /**
   * Returns the bitmap of the rows whose group satisfies {@code when} before the chunk. Under
   * {@code count(x) = 5}, its crossing would otherwise depend on whether its next row raises the
   * count.
   */
  private long[] findSatisfiedRows(Slots slots, Rows rows) {
    TruthVector truth =
        getDefinition().when.evaluate(new Scope(rows, aggregates.readValues(slots)));
    return truth.failures().removeFailedRows(truth.trueRows().clone());
  }

  /** Returns the failures of {@code select} that keep any of {@code rows} from crossing. */
  private Failures findSelectFailures(Slots slots, Scope scope, int[] rows) {
    Failures failures = new Failures(scope.getRowCount());
    if (!retriesFailedSelect || getDefinition().isSelectConstantInGroup || rows.length == 0) {
      return failures;
    }
    int[] candidates =
        Arrays.stream(rows)
            .filter(row -> !hasCrossed.isSet(slots.getWords(row), slots.getOffset(row)))
            .toArray();
    if (candidates.length > 0) {
      Failures selected = new Failures(candidates.length);
      getDefinition().projection.computeRows(scope.select(candidates), selected);
      failures.addSelected(selected, candidates);
    }
    return failures;
  }

  /**
   * Returns each group's rows that make {@code when} true, up to the one that crosses. Later rows
   * cannot fail.
   */
  private int[] findCrossings(
      Slots slots, Scope scope, long @Nullable [] satisfiedRows, Failures failures) {
    TruthVector truth = getDefinition().when.evaluate(scope);
    long[] trueRows =
        truth
            .failures()
            .removeFailedRows(
                satisfiedRows == null
                    ? truth.trueRows()
                    : Bitmaps.unite(satisfiedRows, truth.trueRows()));
    if (unorderedVersions != null) {
      // Whether another definition has crossed before a failing row depends on the arrival order.
      failures.addAll(truth.failures());
      trueRows = Bitmaps.unite(Objects.requireNonNull(satisfiedRows), trueRows);
    }
    int rowCount = scope.getRowCount();
    int[] rows =
        truth.failures().isEmpty()
            ? Bitmaps.toIndexes(trueRows, rowCount)
            : IntStream.range(0, rowCount).toArray();
    Failures selectFailures = findSelectFailures(slots, scope, rows);
    int count = 0;
    for (int row : rows) {
      long[] words = slots.getWords(row);
      if (!hasCrossed.isSet(words, slots.getOffset(row))) {
        failures.add(row, truth.failures().getCode(row));
        if (Bitmaps.isSet(trueRows, row)) {
          if (selectFailures.getCode(row) == null) {
            hasCrossed.setIfClear(words, slots.getOffset(row));
          }
          rows[count++] = row;
        }
      }
    }
    return Arrays.copyOf(rows, count);
  }

  /** Returns the rows of {@code scope} for which {@code select} failed. */
  private Failures emitCrossings(Scope scope, int[] crossings) {
    Failures failures = new Failures(scope.getRowCount());
    if (crossings.length > 0) {
      Scope selected = scope.select(crossings);
      Failures selectFailures = new Failures(crossings.length);
      Rows output = getDefinition().projection.computeRows(selected, selectFailures);
      int[] successful = selectFailures.getSuccessfulRows();
      context.emitRows(
          0,
          output.filter(successful).toBatch(),
          context.getGate().getKeys(0, selected.rows()).filter(successful));
      failures.addSelected(selectFailures, crossings);
    }
    return failures;
  }

  private void reportFailures(Rows rows, Failures failures, Failures selectFailures) {
    int from = 0;
    for (int row : selectFailures.getFailedRows()) {
      context.reportFailures(0, rows.slice(from, row), failures.slice(from, row));
      Rows crossing = rows.slice(row, row + 1);
      context.reportFailures(
          0,
          getDefinition().isSelectConstantInGroup
              ? crossing.retainColumns(context.getGate().getColumns(0))
              : crossing,
          selectFailures.slice(row, row + 1));
      from = row + 1;
    }
    int to = rows.getRowCount();
    context.reportFailures(0, rows.slice(from, to), failures.slice(from, to));
  }
}
