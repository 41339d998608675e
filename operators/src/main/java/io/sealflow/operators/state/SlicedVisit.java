package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.SlicedIo;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Visits all partitions of a table without blocking the event loop. */
public final class SlicedVisit {
  private SlicedVisit() {}

  /** Each slice passes about {@code sliceSize} partitions to {@code visitor}. */
  public static SlicedIo visitPartitions(
      PartitionTable table, long sliceSize, BiConsumer<Slots, Supplier<Batch>> visitor) {
    int sliceCount = (int) Math.ceilDiv(table.getPartitionCount(), sliceSize);
    return SlicedIo.forEach(
        IntStream.range(0, sliceCount).boxed().toList(),
        slice ->
            SlicedIo.of(
                () ->
                    table.visitPartitions(
                        (double) slice / sliceCount, (slice + 1.0) / sliceCount, visitor)));
  }
}
