package io.sealflow.engine.shard;

import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.engine.SlicedIo;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Takes the rows of a {@link BufferedInput} and passes to its sorted buffer only those that it
 * cannot handle more cheaply. The operators' output is the same as without it.
 */
interface SortFront extends AutoCloseable {
  /** Accepts a batch in the layout of the shuffle, and retains none of its arrays. */
  void acceptRows(Batch shuffled);

  /** Returns the work that must precede the buffer's release of {@code next}. */
  Work prepareRelease(ClosedRegion next);

  SlicedIo writeSnapshot(DataOutput output) throws IOException;

  /** Restores the rows, after the buffer. */
  SlicedIo readSnapshot(DataInput input) throws IOException;

  /** Returns the memory to the budget. */
  @Override
  void close();
}
