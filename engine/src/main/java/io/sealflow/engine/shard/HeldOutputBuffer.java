package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.engine.progress.ClosingCondition;
import io.sealflow.engine.snapshot.Section;
import io.sealflow.engine.snapshot.SnapshotFormat;
import io.sealflow.model.Signature;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Holds output until its partition closes, and then emits it in the order of its computation. */
final class HeldOutputBuffer {
  private final Section.Owner owner;
  private final Signature.Output output;
  private final ClosingCondition condition;
  private final RowBuffer buffer;
  private final Rebatcher pending = new Rebatcher(this::store);
  private final Consumer<Batch> target;
  private long nextRowNumber;

  HeldOutputBuffer(
      Section.Owner owner,
      Signature.Output output,
      ClosingCondition condition,
      Map<String, SealMap> sources,
      StageEngine.Context context,
      Consumer<Batch> target) {
    this.owner = owner;
    this.output = output;
    this.condition = condition;
    this.target = target;
    RowOrder.Key rowNumber = new RowOrder.Key(condition.layout().size(), false);
    // Rows that were restored from different shards can have the same number.
    List<RowOrder.Key> keys = new ArrayList<>(List.of(rowNumber));
    IntStream.range(0, rowNumber.column())
        .forEach(column -> keys.add(new RowOrder.Key(column, false)));
    buffer =
        new RowBuffer(
            new RowOrder(keys),
            condition.resolve(sources),
            context.spillDirectory(),
            context.memoryBudget());
    buffer.setTerms(condition.terms());
  }

  void add(Batch rows) {
    pending.add(rows);
  }

  private void store(Batch rows) {
    long[] rowNumbers = new long[rows.rowCount()];
    Arrays.setAll(rowNumbers, row -> nextRowNumber + row);
    nextRowNumber += rows.rowCount();
    buffer.add(Batches.appendColumn(rows, rowNumbers));
  }

  SlicedTask release(Map<String, SealMap> sources) {
    pending.flush();
    SortedRows rows = buffer.release(condition.resolve(sources));
    return SlicedTask.forEachSlice(
        rows, slice -> target.accept(Batches.removeLastColumn(slice.toBatch())));
  }

  RowBuffer getBuffer() {
    return buffer;
  }

  Signature.Output getOutput() {
    return output;
  }

  /** Returns for each field of the output the input field that it copies, or "". */
  List<String> getCopiedFields() {
    return condition.layout();
  }

  Section.HeldRows describe() {
    return new Section.HeldRows(
        owner,
        output.stream(),
        output.schema().getNames(),
        nextRowNumber,
        Section.Spill.of(buffer));
  }

  SnapshotFormat.Contents getContents() {
    return SnapshotFormat.Contents.ofBatches(describe(), buffer.getBatches());
  }

  void restoreRegion(Map<String, SealMap> sources) {
    buffer.restoreRegion(condition.resolve(sources));
  }

  /** Makes new rows follow the restored ones that are numbered below {@code rowNumber}. */
  void skipRowNumbers(long rowNumber) {
    nextRowNumber = Math.max(nextRowNumber, rowNumber);
  }
}
