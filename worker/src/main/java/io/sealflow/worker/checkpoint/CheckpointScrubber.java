package io.sealflow.worker.checkpoint;

import io.sealflow.worker.checkpoint.Manifest.StoredFile;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the checkpoints of a worker in the background, so that a corrupt one is replaced while its
 * peers' copies still exist.
 */
public final class CheckpointScrubber {
  /** With a tick every 160 ms, a pass over 64 GiB takes six hours. */
  private static final int BLOCKS_PER_TICK = 2;

  /** Ten minutes. */
  private static final int TICKS_BETWEEN_PASSES = 3750;

  /** A replica on this worker. */
  public interface Target {
    CheckpointStore getStore();

    /** As {@link CheckpointEndpoint#onCorruptionReport}. */
    void onCorruptionReport(StoredFile stateFile);

    void onCorruptManifest();
  }

  private record Task(Target target, StoredFile file) {}

  private final Supplier<Collection<? extends Target>> targets;
  private final Queue<Target> remainingTargets = new ArrayDeque<>();
  private final Queue<Task> remainingFiles = new ArrayDeque<>();

  /** Of the first of {@link #remainingFiles}. */
  private @Nullable FileScan scan;

  private int pauseTickCount = TICKS_BETWEEN_PASSES;

  public CheckpointScrubber(Supplier<Collection<? extends Target>> targets) {
    this.targets = targets;
  }

  public void onTick() {
    if (pauseTickCount > 0) {
      if (--pauseTickCount == 0) {
        remainingTargets.addAll(targets.get());
      }
      return;
    }
    for (int count = 0; count < BLOCKS_PER_TICK; count++) {
      if (!remainingFiles.isEmpty()) {
        scanNextBlock(remainingFiles.element());
      } else if (!remainingTargets.isEmpty()) {
        addFiles(remainingTargets.remove());
      } else {
        pauseTickCount = TICKS_BETWEEN_PASSES;
      }
    }
  }

  /** Returns null if {@code target} has no checkpoint, or has left the worker. */
  private @Nullable Manifest findManifest(Target target) {
    return targets.get().contains(target) ? target.getStore().getManifest() : null;
  }

  private void addFiles(Target target) {
    Manifest manifest = findManifest(target);
    if (manifest != null && target.getStore().readManifestRevision() == 0) {
      target.onCorruptManifest();
    } else if (manifest != null) {
      manifest.files().forEach(file -> remainingFiles.add(new Task(target, file)));
    }
  }

  private void scanNextBlock(Task task) {
    Manifest manifest = findManifest(task.target);
    // A file that has left the checkpoint may have been deleted.
    if (manifest != null && manifest.files().contains(task.file)) {
      if (scan == null) {
        scan = new FileScan(task.target.getStore().getDirectory(), List.of(task.file.name()), true);
      }
      if (!scan.scanBlocks(1)) {
        return;
      }
      if (!scan.getFiles().getFirst().hasSameContents(task.file)) {
        remainingFiles.clear();
        task.target.onCorruptionReport(manifest.getStateFile());
      }
    }
    remainingFiles.poll();
    scan = null;
  }
}
