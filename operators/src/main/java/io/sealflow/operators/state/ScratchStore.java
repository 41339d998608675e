package io.sealflow.operators.state;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps blocks that their owners can write again outside the heap, as far as the disk has space.
 * Owners do not free blocks. The store discards all of them when most must be unused, and starts a
 * new generation.
 */
public final class ScratchStore implements AutoCloseable {
  private static final long MIN_GENERATION_BYTES = 16 << 20;

  /** Bounds both the file, as a multiple of the used blocks, and the share of repeated writes. */
  private static final int GROWTH_FACTOR = 3;

  private final @Nullable ScratchFile file;
  private final LongPredicate hasDiskSpace;
  private long generation;
  private long writtenBytes;
  private long rewrittenBytes;
  private long maxSnapshotBytes;
  private long decodedBytes;

  /** Creates a store that keeps its blocks in the heap. */
  public ScratchStore() {
    file = null;
    hasDiskSpace = _ -> false;
  }

  /** The owner of {@code directory} deletes the scratch files of an earlier run. */
  public ScratchStore(Disk directory, MemoryBudget budget) {
    file = new ScratchFile(directory, MemoryBudget.SCRATCH_PREFIX + "blocks");
    hasDiskSpace = budget::hasSpillSpace;
  }

  /** Returns a reader of {@code bytes}, which is valid until the generation changes. */
  public Supplier<byte[]> storeBlock(byte[] bytes) {
    ScratchFile target = file;
    if (target == null || !hasDiskSpace.test(bytes.length)) {
      return () -> bytes;
    }
    ScratchFile.Block block = target.appendBlock(bytes);
    writtenBytes += bytes.length;
    return () -> target.readBlock(block);
  }

  public long getGeneration() {
    return generation;
  }

  /** Records that {@code byteCount} bytes of an earlier generation were still in use. */
  public void recordRewrite(long byteCount) {
    rewrittenBytes += byteCount;
  }

  /** Records the size of blocks that their owner can only decode together. */
  public void recordSnapshot(long byteCount) {
    maxSnapshotBytes = Math.max(maxSnapshotBytes, byteCount);
  }

  public long getMaxSnapshotBytes() {
    return maxSnapshotBytes;
  }

  public void recordDecoding(long byteCount) {
    decodedBytes += byteCount;
  }

  public long getDecodedBytes() {
    return decodedBytes;
  }

  /** Starts a new generation if the file has outgrown the blocks that are known to be in use. */
  public void discardIfOversized() {
    if (writtenBytes > MIN_GENERATION_BYTES + GROWTH_FACTOR * rewrittenBytes) {
      close();
    }
  }

  @Override
  public void close() {
    if (file != null && writtenBytes > 0) {
      file.delete();
    }
    generation++;
    writtenBytes = 0;
    rewrittenBytes = 0;
  }
}
