package io.sealflow.operators.state;

import io.sealflow.protocol.batch.ArrayArena;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Partitions of one window that are on disk, as blocks of a {@link TableSnapshot} of {@code
 * sharers}.
 *
 * @param heapBytes the estimate of the heap that they took
 */
record SpilledPartitions(
    List<NamedTable> sharers,
    ScratchFile file,
    List<ScratchFile.Block> blocks,
    int partitionCount,
    long heapBytes) {
  /** The restore of a snapshot's block can cause a load while its own arena is in use. */
  private static final ThreadLocal<ArrayArena> LOAD_ARENA =
      ThreadLocal.withInitial(ArrayArena::new);

  /** Writes the partitions of {@code window} that are in memory. */
  static SpilledPartitions writeWindow(
      List<NamedTable> sharers, WindowTable window, ScratchFile file) {
    List<ScratchFile.Block> blocks = new ArrayList<>();
    int[] slots = window.getLiveSlots(0);
    try {
      new BlockEncoder(sharers)
          .writeBlocks(window, slots, block -> blocks.add(file.appendBlock(block)));
    } catch (IOException exception) {
      throw new IllegalStateException("the state cannot be encoded: " + exception, exception);
    }
    file.addReference();
    return new SpilledPartitions(sharers, file, blocks, slots.length, window.estimateBytes());
  }

  /** Inserts the partitions into their table again, and releases the file. */
  void loadPartitions() {
    List<FieldCopier> copiers = new ArrayList<>();
    for (NamedTable.Description description : NamedTable.describeSharers(sharers)) {
      copiers.add(new FieldCopier(description, sharers.get(copiers.size())));
    }
    BlockRestorer restorer = new BlockRestorer(copiers, NamedTable.KeyFilter.ALL, 1);
    try {
      for (ScratchFile.Block block : blocks) {
        restorer.restoreBlock(file.readBlock(block), LOAD_ARENA.get());
      }
    } catch (IOException exception) {
      throw new IllegalStateException("the state cannot be decoded: " + exception, exception);
    }
    file.removeReference();
  }
}
