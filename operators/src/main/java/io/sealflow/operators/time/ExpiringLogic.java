package io.sealflow.operators.time;

import io.sealflow.model.Signature;
import io.sealflow.operators.OperatorOutput;
import io.sealflow.operators.keyed.OperatorContext;
import io.sealflow.operators.keyed.OperatorLogic;
import io.sealflow.operators.row.Rows;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Gives another logic a {@code ttl}, by running it on {@link Generations}. */
public final class ExpiringLogic implements OperatorLogic {
  private final List<Boolean> isWriter;
  private final Generations generations;
  private final OperatorLogic logic;

  public ExpiringLogic(
      OperatorContext context, Function<OperatorContext, OperatorLogic> logicFactory) {
    Signature signature = context.getSignature();
    isWriter = signature.inputs().stream().map(signature.getWriters()::contains).toList();
    generations = new Generations(context, signature.ttlMillis());
    generations.getSweep().enableDiskDeadline();
    logic = logicFactory.apply(context.extendGate(Generations.FIELD, new DeclaredOutput(context)));
    context.findTables(Generations.FIELD).forEach(generations::addDependentTable);
  }

  @Override
  public void processChunk(int input, Rows rows) {
    logic.processChunk(input, generations.appendGenerations(input, rows, isWriter.get(input)));
  }

  @Override
  public void selectVersion(long version) {
    logic.selectVersion(version);
  }

  @Override
  public boolean advanceTime(long timeMillis) {
    return logic.advanceTime(timeMillis) && generations.getSweep().advanceTime(timeMillis);
  }

  @Override
  public BooleanSupplier settleState(long timeMillis) {
    return generations.getSweep().settleState(timeMillis);
  }

  @Override
  public SlicedIo onRestore() {
    return logic.onRestore();
  }

  /** Removes the generation from the rows of a logic that copies all columns of its first input. */
  private record DeclaredOutput(OperatorContext context) implements OperatorOutput {
    @Override
    public void emit(int output, Batch rows) {
      List<Column> columns = new ArrayList<>(rows.columns());
      if (columns.size() > context.getSignature().outputs().get(output).schema().size()) {
        columns.remove(context.getInputSchema(0).size());
      }
      context.getOutput().emit(output, new Batch(rows.rowCount(), columns));
    }

    @Override
    public void emitErrors(Batch errors) {
      context.getOutput().emitErrors(errors);
    }
  }
}
