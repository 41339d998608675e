package io.sealflow.store;

import java.util.List;

/** A lookup on another thread, whose only effect is that the page cache has what it has read. */
final class Prefetch {
  private final RunDirectory directory;
  private final List<Run> runs;
  private final BackgroundTask<Boolean> task;

  /** {@code lookup} has its keys, and belongs to the other thread from now on. */
  Prefetch(RunDirectory directory, List<Run> currentRuns, BatchLookup lookup) {
    this.directory = directory;
    runs = currentRuns.stream().map(Run::copyRun).toList();
    task =
        new BackgroundTask<>(
            directory.getExecutors().reads(),
            () -> {
              lookup.searchRuns(runs);
              return true;
            });
  }

  boolean isDone() {
    return task.isDone();
  }

  /** Ignores a failure, which the owner's own lookup repeats. */
  void releaseFiles() {
    task.cancelWork();
    runs.forEach(run -> run.releaseFiles(directory));
  }
}
