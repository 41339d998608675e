package io.sealflow.engine.buffer;

import io.sealflow.engine.batch.Batches;
import io.sealflow.engine.progress.ClosedRegion;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.seal.SealKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides the open rows of some spilled runs into ranges of a seal key. Each part stays sorted. */
final class RunSplitter {
  private static final int PART_COUNT = 4;
  private static final int SAMPLED_BLOCK_COUNT = 16;
  private static final int SAMPLE_STRIDE = 16;

  /** Bounds the number of files, and the heap of their lists of blocks. */
  private static final int MIN_ROW_COUNT = 16_384;

  private final Disk directory;
  private final List<SpilledRun> runs;
  private final List<Integer> keyColumns;
  private final List<SealKey> pivots;

  RunSplitter(Disk directory, List<SpilledRun> runs, List<Integer> keyColumns) {
    this.directory = directory;
    this.runs = runs;
    this.keyColumns = keyColumns;
    pivots = choosePivots();
  }

  private List<SealKey> choosePivots() {
    List<Supplier<Batch>> blocks = new ArrayList<>();
    for (SpilledRun run : runs) {
      run.blocks().forEach(block -> blocks.add(() -> run.readBlock(directory, block)));
    }
    int blockCount = blocks.size();
    int sampledCount = Math.min(SAMPLED_BLOCK_COUNT, blockCount);
    List<SealKey> sample = new ArrayList<>();
    long rowCount = 0;
    for (int index = 0; index < sampledCount; index++) {
      Batch block = blocks.get(index * blockCount / sampledCount).get();
      List<Column> keys = keyColumns.stream().map(block::getColumn).toList();
      for (int row = 0; row < block.rowCount(); row += SAMPLE_STRIDE) {
        Stream.ofNullable(SealKey.ofNullableRow(keys, row)).forEach(sample::add);
      }
      rowCount += block.rowCount();
    }
    if (sample.isEmpty() || rowCount * blockCount / sampledCount < MIN_ROW_COUNT) {
      return List.of();
    }
    Collections.sort(sample);
    return IntStream.range(1, PART_COUNT)
        .mapToObj(part -> sample.get(part * sample.size() / PART_COUNT))
        .filter(pivot -> !pivot.equals(sample.getFirst()))
        .distinct()
        .toList();
  }

  /** Returns 1 if the runs are not worth a split. */
  int getPartCount() {
    return pivots.size() + 1;
  }

  /**
   * Returns the rows of {@code part} that are open in {@code region}; reading them updates {@code
   * statistics}.
   */
  Run readPart(SpilledRun run, int part, ClosedRegion region, KeyStatistics statistics) {
    Iterator<SpilledRun.Block> remaining = run.blocks().iterator();
    return new Run(
        () -> {
          if (!remaining.hasNext()) {
            return null;
          }
          Batch rows = selectPart(run.readBlock(directory, remaining.next()), part);
          Batch open = Batches.select(rows, Batches.findRows(region.findClosed(rows), false));
          statistics.includeRows(open);
          return open;
        });
  }

  private Batch selectPart(Batch block, int part) {
    List<Column> keys = keyColumns.stream().map(block::getColumn).toList();
    boolean[] isInPart = new boolean[block.rowCount()];
    for (int row = 0; row < isInPart.length; row++) {
      SealKey key = SealKey.ofNullableRow(keys, row);
      isInPart[row] =
          part == (key == null ? 0 : Math.abs(Collections.binarySearch(pivots, key) + 1));
    }
    return Batches.select(block, Batches.findRows(isInPart, true));
  }
}
