package io.sealflow.operators.keyed;

import io.sealflow.api.Field;
import io.sealflow.api.Schema;
import io.sealflow.model.Signature;
import io.sealflow.operators.ErrorReporter;
import io.sealflow.operators.OperatorOptions;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.SharedTable;
import io.sealflow.operators.expression.Failures;
import io.sealflow.operators.row.PartitionSelector;
import io.sealflow.operators.row.Rows;
import io.sealflow.operators.state.NamedTable;
import io.sealflow.operators.state.PartitionCloser;
import io.sealflow.operators.state.PartitionTable;
import io.sealflow.operators.state.StateLayout;
import io.sealflow.protocol.batch.Batch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The tables and outputs of one operator. Holds output back if the options say so. */
public final class OperatorContext {
  public static final String MAIN_TABLE = "state";

  private final Signature signature;
  private final Gate gate;
  private final OperatorOptions options;
  private final OperatorOutput output;
  private final ErrorReporter reporter;
  private final List<RegisteredTable> tables;
  private final List<NamedTable> borrowedTables = new ArrayList<>();
  private final @Nullable OperatorContext parent;
  private final @Nullable HeldOutput heldOutput;

  /** The destination of what the current input causes, or null if that is emitted at once. */
  private @Nullable HeldOutput currentHold;

  /** A table, and the code that emits its final output, if it has any. */
  record RegisteredTable(NamedTable named, PartitionCloser.@Nullable Finisher finisher) {}

  public OperatorContext(Signature signature, OperatorOptions options, OperatorOutput output) {
    this(signature, options, output, null);
  }

  private OperatorContext(
      Signature signature,
      OperatorOptions options,
      OperatorOutput output,
      @Nullable OperatorContext parent) {
    this.parent = parent;
    tables = parent == null ? new ArrayList<>() : parent.tables;
    this.signature = signature;
    this.options = options;
    this.output = output;
    gate = Gate.of(signature);
    reporter = new ErrorReporter(signature.name());
    heldOutput = options.heldInputs().isEmpty() ? null : new HeldOutput(this, output);
  }

  /**
   * Returns a context whose inputs and gate end with {@code field}. Its tables are those of this
   * operator too.
   */
  public OperatorContext extendGate(Field field, OperatorOutput newOutput) {
    return new OperatorContext(signature.appendGateField(field), options, newOutput, this);
  }

  /** Returns the context with the gate that the component declares. */
  public OperatorContext getDeclaredContext() {
    return parent == null ? this : parent;
  }

  /** Returns the tables that have {@code field} in their key. */
  public List<PartitionTable> findTables(Field field) {
    return tables.stream()
        .map(each -> each.named().table())
        .filter(table -> table.getFields().contains(field))
        .toList();
  }

  /** Declares that the following rows belong to {@code input}. */
  void selectInput(int input) {
    currentHold = options.heldInputs().contains(input) ? heldOutput : null;
  }

  public Signature getSignature() {
    return signature;
  }

  public OperatorOptions getOptions() {
    return options;
  }

  public OperatorOutput getOutput() {
    return output;
  }

  public Gate getGate() {
    return gate;
  }

  public Schema getInputSchema(int input) {
    return signature.inputs().get(input).schema();
  }

  /** Creates the operator's main table, which is keyed by the gate. */
  public PartitionTable createTable(
      StateLayout layout, PartitionCloser.@Nullable Finisher finisher) {
    return createTable(MAIN_TABLE, layout, finisher);
  }

  /**
   * Creates a table keyed by the gate and {@code extraFields}, to be closed, and checkpointed under
   * {@code name}.
   */
  public PartitionTable createTable(
      String name,
      StateLayout layout,
      PartitionCloser.@Nullable Finisher finisher,
      Field... extraFields) {
    return createTable(name, layout, finisher, List.of(extraFields), false);
  }

  /**
   * If {@code areWindowFields}, then {@code extraFields} divide the windows of the gate further.
   */
  public PartitionTable createTable(
      String name,
      StateLayout layout,
      PartitionCloser.@Nullable Finisher finisher,
      List<Field> extraFields,
      boolean areWindowFields) {
    List<Field> fields = Stream.concat(gate.fields().stream(), extraFields.stream()).toList();
    int[] windowColumns =
        IntStream.concat(
                options.windowFields().stream().mapToInt(gate.getSchema()::requireIndex),
                areWindowFields
                    ? IntStream.range(gate.fields().size(), fields.size())
                    : IntStream.empty())
            .toArray();
    PartitionTable table =
        new PartitionTable(fields, windowColumns, options.coalescesWindows(), layout);
    tables.add(new RegisteredTable(new NamedTable(name, table, layout), finisher));
    return table;
  }

  /** Returns the layout for {@link #joinTable}. */
  public StateLayout createJoiningLayout() {
    SharedTable sharedTable = options.sharedTable();
    if (sharedTable == null) {
      return new StateLayout();
    }
    StateLayout layout = sharedTable.getLayout().createSharingLayout();
    layout.addPresenceFlag();
    return layout;
  }

  /**
   * Returns the main table of a built-in whose partitions never close. If it is shared, the first
   * component creates it, and the others borrow it.
   */
  public PartitionTable joinTable(StateLayout layout) {
    SharedTable sharedTable = options.sharedTable();
    if (sharedTable == null) {
      return createTable(layout, null);
    }
    if (sharedTable.hasTable()) {
      borrowedTables.add(new NamedTable(MAIN_TABLE, sharedTable.getTable(), layout));
    }
    sharedTable.join(
        sharedTable.hasTable() ? sharedTable.getTable() : createTable(layout, null), layout, false);
    return sharedTable.getTable();
  }

  List<NamedTable> getBorrowedTables() {
    return borrowedTables;
  }

  /** Emits rows that records caused; {@code keys} has the gate values of each row. */
  public void emitRows(int outputIndex, Batch rows, Rows keys) {
    if (rows.rowCount() > 0 && currentHold != null) {
      currentHold.holdRows(outputIndex, rows, keys.toBatch());
    } else {
      emitFinalRows(outputIndex, rows);
    }
  }

  /** Emits rows that are never held back. */
  public void emitFinalRows(int outputIndex, Batch rows) {
    if (rows.rowCount() > 0) {
      output.emit(outputIndex, rows);
    }
  }

  /** Reports the failed records of a chunk. Call it once per chunk, so that they stay in order. */
  public void reportFailures(int input, Rows rows, Failures failures) {
    if (currentHold == null) {
      reporter.reportFailures(getInputSchema(input), rows, failures, output);
    } else if (!failures.isEmpty()) {
      currentHold.holdErrors(
          reporter.createErrors(getInputSchema(input), rows, failures),
          gate.getKeys(input, rows).filter(failures.getFailedRows()).toBatch());
    }
  }

  /** Reports the partitions whose final output or timer failed. */
  public void reportPartitionFailures(Batch keys, Failures failures) {
    reporter.reportFailures(gate.getSchema(), Rows.of(keys), failures, output);
  }

  /** Reports failed results that are described by other fields than those of the gate. */
  public void reportResultFailures(Schema schema, Rows rows, Failures failures) {
    reporter.reportFailures(schema, rows, failures, output);
  }

  /**
   * Returns the work of closing the matching partitions of all tables; it returns true when it is
   * complete.
   */
  public BooleanSupplier closePartitions(PartitionSelector selector, boolean isStateRetained) {
    Queue<PartitionCloser> closers = new ArrayDeque<>();
    for (RegisteredTable each : tables) {
      closers.add(
          new PartitionCloser(
              each.named().table(),
              gate.fields().size(),
              each.finisher(),
              selector,
              isStateRetained));
    }
    return () -> {
      while (!closers.isEmpty() && closers.element().continueClose()) {
        closers.remove();
      }
      return closers.isEmpty();
    };
  }

  /** See {@link OperatorOutput#releaseErrorsBefore}. */
  public BooleanSupplier releaseErrorsBefore(LongUnaryOperator firstOpenPane) {
    return output.releaseErrorsBefore(firstOpenPane);
  }

  void onRestore() {
    if (heldOutput != null) {
      heldOutput.handOverErrors();
    }
  }

  List<RegisteredTable> getTables() {
    return tables;
  }
}
