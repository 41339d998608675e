package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SpeculativeRows;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.operators.Speculation;
import io.sealflow.plan.Task;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Keeps out of a sorted buffer the rows that its only reader can apply on arrival. */
final class SpeculativeInput implements PreSortBuffer {
  private final Speculation speculation;
  private final TaskRunner runner;
  private final Task.Input input;
  private final RowBuffer buffer;
  private final MemoryBudget.Account budget;
  private final Layout shuffleLayout;
  private final long maskBits;

  /** The columns of a shuffled batch that are offered, and those of them that are buffered. */
  private final int[] offeredColumns;

  private final int[] bufferedColumns;
  private final InputPort offeredPort;
  private final InputPort bufferedPort;
  private final SpeculativeRows appliedRows;
  private final DeferredRows deferredRows;
  private final Rebatcher evictedRows = new Rebatcher(this::retractRows);

  SpeculativeInput(
      Speculation speculation,
      Member member,
      Layout shuffleLayout,
      Layout bufferLayout,
      RowBuffer buffer,
      MemoryBudget.Account budget) {
    this.speculation = speculation;
    this.shuffleLayout = shuffleLayout;
    this.buffer = buffer;
    this.budget = budget;
    runner = member.runner();
    input = member.input();
    maskBits = shuffleLayout.getMaskBits(List.of(member.input().stream()));
    List<String> fields =
        shuffleLayout.fields().stream()
            .filter(
                field ->
                    bufferLayout.fields().contains(field)
                        || runner.getOwnerFields().contains(field))
            .toList();
    Layout offeredLayout = new Layout(fields, List.of());
    offeredColumns = shuffleLayout.getColumns(offeredLayout);
    bufferedColumns = offeredLayout.getColumns(bufferLayout);
    offeredPort = new InputPort(member, offeredLayout, 0, fields);
    bufferedPort = new InputPort(member, bufferLayout, 0);
    deferredRows =
        new DeferredRows(
            buffer,
            bufferedPort,
            rows ->
                Batches.select(rows, speculation.findRelevantRows(bufferedPort.selectRows(rows))),
            budget);
    Layout gate = new Layout(runner.getTask().gate(), List.of());
    appliedRows = new SpeculativeRows(bufferLayout.getColumns(gate), budget);
  }

  @Override
  public void acceptRows(Batch shuffled) {
    Batch offered = shuffleLayout.selectRows(shuffled.project(offeredColumns), shuffled, maskBits);
    if (runner.mustAwaitState(input, offeredPort.selectRows(offered))) {
      Batch copy = offered.gather(Batches.getRange(0, offered.rowCount()), 0, offered.rowCount());
      runner.getPrefetchQueue().addRows(copy.rowCount(), () -> offerRows(copy));
    } else {
      offerRows(offered);
    }
  }

  private void offerRows(Batch offered) {
    Batch rows = offered.project(bufferedColumns);
    ClosedRegion region = buffer.getRegion();
    long[] minimums = region.getMinimums(rows);
    region.requireOpen(rows, minimums);
    Speculation.Outcome outcome =
        speculation.offerRows(offeredPort.selectRows(offered), budget.allowsMoreRows());
    appliedRows.addRows(
        rows.gather(outcome.applied(), 0, outcome.applied().length), minimums, region);
    appliedRows.addConflicts(Batches.select(rows, outcome.conflicting()), region);
    deferredRows.addRows(rows, outcome.deferred());
  }

  @Override
  public SlicedTask prepareRelease(ClosedRegion next) {
    if (next.equals(buffer.getRegion())) {
      return SlicedTask.DONE;
    }
    BooleanSupplier advance = appliedRows.advance(buffer.getRegion(), next, evictedRows::add);
    SlicedTask eviction =
        () -> {
          boolean isComplete = advance.getAsBoolean();
          if (isComplete) {
            evictedRows.flush();
          }
          return isComplete;
        };
    return eviction.andThen(deferredRows.prepareRelease(next));
  }

  private void retractRows(Batch rows) {
    runner.retractRows(bufferedPort.selectRows(rows));
    buffer.add(rows);
  }

  @Override
  public List<Supplier<Batch>> getWaitingBatches() {
    return deferredRows.getBatches();
  }

  @Override
  public List<Supplier<Batch>> getAppliedBatches() {
    return appliedRows.getBatches(buffer.getRegion());
  }

  @Override
  public void restoreRows(Batch rows) {
    speculation.includeRows(bufferedPort.selectRows(rows));
    deferredRows.addRows(rows, Batches.getRange(0, rows.rowCount()));
  }

  @Override
  public void close() {
    appliedRows.close();
    deferredRows.close();
  }
}
