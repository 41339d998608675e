package io.sealflow.engine.buffer;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.BatchSizes;
import io.sealflow.protocol.engine.CorruptFileException;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.DiskFile;
import io.sealflow.protocol.wire.Checksums;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of sorted rows: a sequence of encoded batches. Their positions and checksums
 * are in this record, which is stored in the engine's versioned snapshot.
 *
 * @param blocks the blocks that still have unreleased rows
 */
public record SpilledRun(String fileName, List<Block> blocks) {
  /** A merge holds up to one block of each run in memory. */
  private static final int BLOCK_ROW_COUNT = 2048;

  /** The size, as by {@link BatchSizes}, at which a block ends. */
  static final long BLOCK_BYTES = 256 << 10;

  /** About the heap that the list of a run's blocks takes in any case. */
  static final long MIN_PART_BYTES = 16 << 10;

  /** A step may release only a few rows of each group, and decodes a whole block for them. */
  private static final int GROUPED_BLOCK_ROW_COUNT = 512;

  /**
   * An encoded batch in the file.
   *
   * @param minimums as by {@link ClosedRegion#getMinimums}
   */
  public record Block(long position, int byteCount, int checksum, long[] minimums) {}

  /**
   * Writes {@code rows}.
   *
   * @param groupColumn a leading sort key within which the awaited time ascends, or -1. No block
   *     has two of its values, because it would span all times, and every release would decode it
   */
  static SpilledRun write(
      Disk directory, String fileName, SortedRows rows, ClosedRegion region, int groupColumn) {
    List<Block> blocks = new ArrayList<>();
    try (DiskFile file = directory.openFile(fileName)) {
      long position = 0;
      for (SortedRows.Slice slice = rows.nextSlice(); slice != null; slice = rows.nextSlice()) {
        int[] order = slice.rows();
        for (int from = 0, to; from < order.length; from = to) {
          Batch batch = slice.batch().gather(order, from, findBlockEnd(slice, from, groupColumn));
          batch = batch.slice(0, BatchSizes.findEnd(batch, 0, batch.rowCount(), BLOCK_BYTES));
          to = from + batch.rowCount();
          byte[] bytes = BatchCodec.encode(batch);
          file.write(position, ByteBuffer.wrap(bytes));
          blocks.add(
              new Block(
                  position,
                  bytes.length,
                  Checksums.computeCrc32c(bytes),
                  region.getMinimums(batch)));
          position += bytes.length;
        }
      }
    }
    return new SpilledRun(fileName, blocks);
  }

  private static int findBlockEnd(SortedRows.Slice slice, int from, int groupColumn) {
    int[] order = slice.rows();
    if (groupColumn < 0) {
      return Math.min(order.length, from + BLOCK_ROW_COUNT);
    }
    long[] groups = slice.batch().getColumn(groupColumn).values();
    int limit = Math.min(order.length, from + GROUPED_BLOCK_ROW_COUNT);
    int to = from + 1;
    while (to < limit && groups[order[to]] == groups[order[from]]) {
      to++;
    }
    return to;
  }

  /**
   * Returns a supplier of the rows that are closed in {@code region} and not in {@code previous}.
   * It removes each block that has no open row left.
   *
   * @param mayClose false for a block's minimums only if it has no such row
   * @param partBytes the size of a result. A larger block is read again for each of its parts
   */
  Supplier<@Nullable Batch> release(
      Disk directory,
      ClosedRegion previous,
      ClosedRegion region,
      Predicate<long[]> mayClose,
      long partBytes) {
    Iterator<Block> remaining = blocks.iterator();
    return new Supplier<@Nullable Batch>() {
      private @Nullable Block unfinishedBlock;
      private int position;

      @Override
      public @Nullable Batch get() {
        if (unfinishedBlock != null) {
          return readPart(unfinishedBlock);
        }
        while (remaining.hasNext()) {
          Block block = remaining.next();
          if (mayClose.test(block.minimums())) {
            position = 0;
            return readPart(block);
          }
        }
        return null;
      }

      private Batch readPart(Block block) {
        Batch batch = readBlock(directory, block);
        Batch closed = Batches.select(batch, Batches.findRows(region.findClosed(batch), true));
        Batch rows = Batches.select(closed, Batches.findRows(previous.findClosed(closed), false));
        int from = position;
        position =
            BatchSizes.findEnd(rows, from, rows.rowCount(), Math.max(MIN_PART_BYTES, partBytes));
        unfinishedBlock = position < rows.rowCount() ? block : null;
        if (unfinishedBlock == null && closed.rowCount() == batch.rowCount()) {
          remaining.remove();
        }
        return BatchSizes.trimDictionaries(Batches.select(rows, Batches.getRange(from, position)));
      }
    };
  }

  long getByteCount() {
    return blocks.stream().mapToLong(Block::byteCount).sum();
  }

  /** Returns a run whose list of blocks can be modified. */
  SpilledRun toMutable() {
    return new SpilledRun(fileName, new ArrayList<>(blocks));
  }

  public Batch readBlock(Disk directory, Block block) {
    byte[] bytes = new byte[block.byteCount()];
    // A merge may read thousands of runs, so no file stays open between blocks.
    try (DiskFile file = directory.openFile(fileName)) {
      int readCount = file.read(block.position(), ByteBuffer.wrap(bytes));
      if (readCount != bytes.length || Checksums.computeCrc32c(bytes) != block.checksum()) {
        throw new CorruptFileException(fileName, block.position());
      }
    }
    return BatchCodec.decode(bytes);
  }
}
