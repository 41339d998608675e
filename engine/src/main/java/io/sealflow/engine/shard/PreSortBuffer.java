package io.sealflow.engine.shard;

import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.function.Supplier;

/**
 * Takes the rows of a {@link BufferedInput} and passes to its sorted buffer only those that it
 * cannot handle more cheaply. The operators' output is the same as without it.
 */
interface PreSortBuffer extends AutoCloseable {
  /** Accepts a batch in the layout of the shuffle, and retains none of its arrays. */
  void acceptRows(Batch shuffled);

  /** Returns the work that must precede the buffer's release of {@code next}. */
  SlicedTask prepareRelease(ClosedRegion next);

  /** Returns the rows that wait here, in the layout of the buffer. */
  List<Supplier<Batch>> getWaitingBatches();

  /** Returns the unsealed rows that are already in the reader's state. */
  default List<Supplier<Batch>> getAppliedBatches() {
    return List.of();
  }

  /** Accepts waiting rows of a snapshot, in the layout of the buffer. */
  void restoreRows(Batch rows);

  /** Returns the memory to the budget. */
  @Override
  void close();
}
