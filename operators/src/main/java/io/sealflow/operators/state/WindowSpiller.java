package io.sealflow.operators.state;

import io.sealflow.protocol.engine.MemoryBudget;
import io.sealflow.protocol.env.Disk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Moves the least recently used windows of one engine to disk while the node's window state exceeds
 * its limit. A table loads a partition when it is next used, so spilling changes no result.
 */
public final class WindowSpiller implements AutoCloseable {
  /** The bytes that each probed row allows to be loaded, which bounds the cost of thrashing. */
  static final int LOADED_BYTES_PER_ROW = 64;

  /** A file takes no further window from this size on, because one window can retain all of it. */
  private static final long FILE_BYTES = 4 << 20;

  private record Candidate(List<NamedTable> sharers, WindowTable window) {}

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

  /**
   * Spills what the budget asks for. No {@link Slots} of the tables may be in use.
   *
   * @param includesActiveWindows must be false if a sliced task may hold slot numbers
   */
  public void spillExcess(boolean includesActiveWindows) {
    long remainingBytes = budget.getExcessWindowBytes();
    if (remainingBytes <= 0) {
      return;
    }
    files.removeIf(file -> !file.isReferenced());
    ScratchFile file = null;
    for (Candidate candidate : findCandidates(includesActiveWindows)) {
      WindowTable window = candidate.window;
      if (remainingBytes <= 0 || !budget.requestSpillSpace(directory, estimateTotalBytes(window))) {
        return;
      }
      if (file == null || file.getSizeBytes() >= FILE_BYTES) {
        file = new ScratchFile(directory, MemoryBudget.SCRATCH_PREFIX + nextFileNumber++);
        files.add(file);
      }
      remainingBytes -= window.estimateBytes();
      candidate.sharers.getFirst().table().spillWindow(window, candidate.sharers, file);
    }
  }

  /** Returns the idle windows of all tables before the active ones. */
  private List<Candidate> findCandidates(boolean includesActiveWindows) {
    List<Candidate> candidates = new ArrayList<>();
    List<Candidate> active = new ArrayList<>();
    for (List<NamedTable> sharers : sharersByTable) {
      PartitionTable table = sharers.getFirst().table();
      for (WindowTable window : table.findSpillableWindows(budget.getMinSpilledWindowBytes())) {
        if (table.isIdle(window)) {
          candidates.add(new Candidate(sharers, window));
        } else if (includesActiveWindows
            && budget.allowsActiveWindowSpill(table.estimateBytes(), estimateTotalBytes(window))) {
          active.add(new Candidate(sharers, window));
        }
      }
    }
    candidates.addAll(active);
    return candidates;
  }

  private static long estimateTotalBytes(WindowTable window) {
    return window.estimateBytes() + window.estimateSpilledBytes();
  }

  @Override
  public void close() {
    files.stream().filter(ScratchFile::isReferenced).forEach(ScratchFile::delete);
    files.clear();
    budget.cancelSpillRequest(directory);
  }
}
