package io.sealflow.operators.state;

import io.sealflow.protocol.batch.Batch;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state that one component has in one table, as a snapshot stores it: a {@link Description},
 * and blocks.
 *
 * <pre>
 * block:   bytes(batch of keys and words) objects...     one list for each object field
 * objects: bytes((row(4) bytes(value))...)
 * bytes:   byteCount(4) byte...
 * </pre>
 *
 * @param name identifies the table among those of the component
 */
public record NamedTable(String name, PartitionTable table, StateLayout layout) {
  /**
   * The names of the key columns of the blocks, and the positions of the fields among their words
   * and objects.
   */
  public record Description(List<String> keyFields, List<StateField> fields) {}

  /** Selects the partitions to restore. */
  public interface KeyFilter {
    KeyFilter ALL = keys -> IntStream.range(0, keys.rowCount()).toArray();

    /** Returns ascending rows of {@code keys}, whose first columns are the gate. */
    int[] findRows(Batch keys);
  }

  /** Returns the description of the blocks of {@link #encodeBlocks}. */
  public Description describe() {
    return new BlockEncoder(this).describe();
  }

  /** Returns a supplier of the blocks, and then of null. The table must not change meanwhile. */
  public Supplier<byte @Nullable []> encodeBlocks() {
    return new BlockEncoder(this)::encodeNextBlock;
  }

  /**
   * Returns a reader of blocks with the description {@code stored}. It drops the stored fields that
   * the layout lacks; fields that are not stored start as in a new partition.
   */
  public BlockRestorer createRestorer(Description stored, KeyFilter filter) {
    return new BlockRestorer(this, stored, filter);
  }

  /** Restores all partitions into {@code target}, through their encoding. */
  public void copyTo(NamedTable target) throws IOException {
    BlockRestorer restorer = target.createRestorer(describe(), KeyFilter.ALL);
    Supplier<byte @Nullable []> blocks = encodeBlocks();
    for (byte[] block = blocks.get(); block != null; block = blocks.get()) {
      restorer.restoreBlock(block);
    }
  }
}
