package io.sealflow.engine.shard;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.buffer.RowBuffer;
import io.sealflow.engine.buffer.SortedRows;
import io.sealflow.engine.progress.Wait;
import io.sealflow.operators.expression.RowOrder;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.engine.StageEngine;
import io.sealflow.protocol.seal.SealMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Holds output until its partition closes, and then emits it in the order of its computation. */
final class HeldOutput {
  private final Wait wait;
  private final RowBuffer buffer;
  private final Rebatcher pending = new Rebatcher(this::store);
  private final Consumer<Batch> target;
  private long nextRowNumber;

  HeldOutput(
      Wait wait,
      Map<String, SealMap> sources,
      StageEngine.Context context,
      Consumer<Batch> target) {
    this.wait = wait;
    this.target = target;
    RowOrder byRowNumber = new RowOrder(List.of(new RowOrder.Key(wait.layout().size(), false)));
    buffer =
        new RowBuffer(
            byRowNumber,
            byRowNumber,
            wait.resolve(sources),
            context.spillDirectory(),
            context.memoryBudget());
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

  Work release(Map<String, SealMap> sources) {
    pending.flush();
    SortedRows rows = buffer.release(wait.resolve(sources));
    return Work.forEachSlice(
        rows, slice -> target.accept(Batches.removeLastColumn(slice.toBatch())));
  }

  RowBuffer getBuffer() {
    return buffer;
  }

  SlicedIo writeSnapshot(DataOutput output) throws IOException {
    output.writeLong(nextRowNumber);
    return buffer.writeSnapshot(output);
  }

  SlicedIo readSnapshot(DataInput input, Map<String, SealMap> sources) throws IOException {
    nextRowNumber = input.readLong();
    return buffer.readSnapshot(input, wait.resolve(sources));
  }
}
