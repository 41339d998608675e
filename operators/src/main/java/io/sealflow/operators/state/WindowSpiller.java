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

  /** Input in time order has a current and a previous window. */
  private static final int PINNED_WINDOW_COUNT = 2;

  private record Candidate(SpillTarget target, WindowTable window) {}

  private final List<SpillTarget> targets;
  private final Disk directory;
  private final MemoryBudget budget;
  private final List<ScratchFile> files = new ArrayList<>();
  private long nextFileNumber;

  /** Whether the last search found the heap full, so that the shard has had the chance to wait. */
  private boolean wasHeapFull;

  /**
   * Creates the spiller. The owner of {@code directory} deletes the scratch files of an earlier
   * run.
   *
   * @param tables all tables of the engine, in the order in which its snapshots list them
   */
  public WindowSpiller(List<NamedTable> tables, Disk directory, MemoryBudget budget) {
    this.directory = directory;
    this.budget = budget;
    targets =
        tables.stream()
            .filter(named -> named.table().getWindowColumns().length > 0)
            .collect(
                Collectors.groupingBy(NamedTable::table, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(sharers -> new SpillTarget(sharers, budget, this::selectFile))
            .toList();
  }

  /** Calls {@link PartitionTable#splitOversizedRanges} for each table, with its precondition. */
  public void splitOversizedRanges() {
    targets.forEach(target -> target.getTable().splitOversizedRanges());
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
    for (Candidate candidate : findCandidates(includesActiveWindows)) {
      WindowTable window = candidate.window;
      if (remainingBytes <= 0
          || !budget.requestSpillSpace(directory, estimateWrittenBytes(window))) {
        return;
      }
      remainingBytes -= window.estimateBytes();
      PartitionTable table = candidate.target.getTable();
      table.getLoader().setTarget(candidate.target);
      table.getLoader().loadSmallSpills(window);
      table.spillWindow(window);
    }
  }

  private ScratchFile selectFile() {
    ScratchFile last = files.isEmpty() ? null : files.getLast();
    if (last == null || !last.isReferenced() || last.getSizeBytes() >= FILE_BYTES) {
      files.removeIf(file -> !file.isReferenced());
      files.add(new ScratchFile(directory, MemoryBudget.SCRATCH_PREFIX + nextFileNumber++));
    }
    return files.getLast();
  }

  /** Returns the idle windows of all tables before the active ones. */
  private List<Candidate> findCandidates(boolean includesActiveWindows) {
    List<Candidate> candidates = new ArrayList<>();
    List<Candidate> active = new ArrayList<>();
    for (SpillTarget target : targets) {
      PartitionTable table = target.getTable();
      List<WindowTable> windows = table.findSpillableWindows();
      for (int index = 0; index < windows.size(); index++) {
        WindowTable window = windows.get(index);
        if (window.estimateBytes() < budget.getMinSpilledWindowBytes()) {
          continue;
        }
        if (table.isIdle(window)) {
          candidates.add(new Candidate(target, window));
        } else if ((includesActiveWindows || window.isBeingRestored)
            && (index < windows.size() - PINNED_WINDOW_COUNT
                ? budget.allowsActiveWindowSpill(table.estimateBytes())
                : budget.allowsPinnedWindowSpill(
                    window.estimateBytes(), !window.spills.isEmpty(), wasHeapFull))) {
          active.add(new Candidate(target, window));
        }
      }
    }
    wasHeapFull = budget.isWindowHeapFull();
    candidates.addAll(active);
    return candidates;
  }

  private long estimateWrittenBytes(WindowTable window) {
    return window.estimateBytes()
        + Math.min(window.estimateSpilledBytes(), budget.getLoadableWindowBytes());
  }

  @Override
  public void close() {
    files.stream().filter(ScratchFile::isReferenced).forEach(ScratchFile::delete);
    files.clear();
    budget.cancelSpillRequest(directory);
    targets.forEach(target -> budget.endWindowClose(target.getTable()));
  }
}
