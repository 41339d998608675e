package io.sealflow.operators.state;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Moves the least recently used windows of one engine to disk while the node's window state exceeds
 * its limit. A table loads a window when it is next used, so spilling changes no result.
 */
public final class WindowSpiller implements AutoCloseable {
  /** The bytes that each probed row allows to be loaded, which bounds the cost of thrashing. */
  static final int LOADED_BYTES_PER_ROW = 64;

  private final List<List<NamedTable>> sharersByTable;
  private final Disk directory;
  private final MemoryBudget budget;
  private final List<ScratchFile> files = new ArrayList<>();
  private long nextFileNumber;

  /**
   * Creates the spiller. The owner of {@code directory} deletes the scratch files of an earlier
   * run.
   *
   * @param tables all tables of the engine, in the order in which its snapshots list them
   */
  public WindowSpiller(List<NamedTable> tables, Disk directory, MemoryBudget budget) {
    this.directory = directory;
    this.budget = budget;
    sharersByTable =
        List.copyOf(
            tables.stream()
                .filter(named -> named.table().getWindowColumns().length > 0)
                .collect(
                    Collectors.groupingBy(
                        NamedTable::table, LinkedHashMap::new, Collectors.toList()))
                .values());
  }

  /** Spills what the budget asks for. No {@link Slots} of the tables may be in use. */
  public void spillExcess() {
    long remainingBytes = budget.getExcessWindowBytes();
    if (remainingBytes <= 0) {
      return;
    }
    files.removeIf(file -> !file.isReferenced());
    ScratchFile file = new ScratchFile(directory, MemoryBudget.SCRATCH_PREFIX + nextFileNumber++);
    files.add(file);
    for (List<NamedTable> sharers : sharersByTable) {
      PartitionTable table = sharers.getFirst().table();
      if (table.isThrashing() && !budget.isWindowHeapFull()) {
        continue;
      }
      for (WindowTable window : table.findIdleWindows(budget.getMinSpilledWindowBytes())) {
        long windowBytes = window.estimateBytes();
        if (remainingBytes <= 0 || !budget.requestSpillSpace(directory, windowBytes)) {
          return;
        }
        table.spillWindow(window, SpilledPartitions.writeWindow(sharers, window, file));
        remainingBytes -= windowBytes;
      }
    }
  }

  @Override
  public void close() {
    files.stream().filter(ScratchFile::isReferenced).forEach(ScratchFile::delete);
    files.clear();
    budget.cancelSpillRequest(directory);
  }
}
