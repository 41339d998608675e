package io.sealflow.engine.buffer;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.MemoryBudget;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Supplier;

/** Holds batches as they arrived, and returns them in the order of their least awaited time. */
public final class UnsortedRows implements AutoCloseable {
  private record Chunk(Batch batch, long minTime) {}

  private final MemoryBudget.Account budget;
  private final PriorityQueue<Chunk> chunks =
      new PriorityQueue<>(Comparator.comparingLong(Chunk::minTime));

  public UnsortedRows(MemoryBudget.Account budget) {
    this.budget = budget;
  }

  /** Retains at least one row. {@code region} is a prefix of one time column. */
  public void addRows(Batch rows, ClosedRegion region) {
    chunks.add(new Chunk(rows, Arrays.stream(region.getMinimums(rows)).min().orElseThrow()));
    budget.addUsage(Batches.getMemoryBytes(rows));
  }

  public boolean isEmpty() {
    return chunks.isEmpty();
  }

  /** Returns a time that no row is below. There must be a row. */
  public long getMinTime() {
    return chunks.element().minTime;
  }

  /** Removes the batch with {@link #getMinTime}. */
  public Batch removeBatch() {
    Batch rows = chunks.remove().batch;
    budget.addUsage(-Batches.getMemoryBytes(rows));
    return rows;
  }

  public List<Supplier<Batch>> getBatches() {
    return chunks.stream().<Supplier<Batch>>map(chunk -> chunk::batch).toList();
  }

  @Override
  public void close() {
    while (!isEmpty()) {
      removeBatch();
    }
  }
}
