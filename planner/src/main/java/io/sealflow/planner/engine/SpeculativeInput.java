package io.sealflow.planner.engine;

import io.sealflow.operators.Speculation;
import io.sealflow.planner.buffer.Batches;
import io.sealflow.planner.buffer.RowBuffer;
import io.sealflow.planner.buffer.SpeculativeRows;
import io.sealflow.planner.progress.ClosedRegion;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.function.BooleanSupplier;

/** Keeps out of a sorted buffer the rows that its only reader can apply on arrival. */
final class SpeculativeInput implements AutoCloseable {
  private final Speculation speculation;
  private final InputPort port;
  private final RowBuffer buffer;
  private final MemoryBudget budget;
  private final SpeculativeRows appliedRows;
  private final Rebatcher evictedRows = new Rebatcher(this::retractRows);

  SpeculativeInput(
      Speculation speculation,
      InputPort port,
      int[] keyColumns,
      RowBuffer buffer,
      MemoryBudget budget) {
    this.speculation = speculation;
    this.port = port;
    this.buffer = buffer;
    this.budget = budget;
    appliedRows = new SpeculativeRows(keyColumns, budget);
  }

  /** Accepts rows in the layout of the buffer. */
  void acceptRows(Batch rows) {
    ClosedRegion region = buffer.getRegion();
    region.requireOpen(rows, region.getMinimums(rows));
    Speculation.Outcome outcome =
        speculation.offerRows(port.selectRows(rows), budget.allowsUnspillableRows());
    appliedRows.addRows(Batches.select(rows, outcome.applied()), region);
    appliedRows.addConflicts(Batches.select(rows, outcome.conflicting()), region);
    buffer.add(rows, outcome.deferred());
  }

  /** Returns the work that must precede the buffer's release of {@code next}. */
  Work prepareRelease(ClosedRegion next) {
    if (next.equals(buffer.getRegion())) {
      return Work.DONE;
    }
    BooleanSupplier advance = appliedRows.advance(buffer.getRegion(), next, evictedRows::add);
    return () -> {
      boolean isComplete = advance.getAsBoolean();
      if (isComplete) {
        evictedRows.flush();
      }
      return isComplete;
    };
  }

  private void retractRows(Batch rows) {
    speculation.retractRows(port.selectRows(rows));
    buffer.add(rows);
  }

  void writeSnapshot(DataOutput output) throws IOException {
    appliedRows.writeSnapshot(output, buffer.getRegion());
  }

  /** Restores the applied rows, after the buffer. */
  void readSnapshot(DataInput input) throws IOException {
    appliedRows.readSnapshot(input, buffer.getRegion());
  }

  @Override
  public void close() {
    appliedRows.close();
  }
}
