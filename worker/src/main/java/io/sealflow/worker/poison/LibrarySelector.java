package io.sealflow.worker.poison;

import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.shard.ShardContext;

/**
 * Selects the libraries of a deployment of 0.3.0 or earlier whose jars hold one that 0.4.0 added.
 * That release ran its own copy instead, so a checkpoint that it wrote continues with that copy.
 * Any other replica runs the jars' copy, and marks its checkpoints.
 *
 * <p>The output after an unmarked checkpoint may stem from either release. If the first selection
 * fails to reproduce it, the replica tries the other one.
 */
public final class LibrarySelector {
  /** The feature level of release 0.4.0, and the revision of its manifests. */
  private static final int UNMARKED_REVISION = 4;

  /** The other selection twice, the first one twice, the other twice, and the first one again. */
  private static final int MAX_RETRY_COUNT = 7;

  private final ShardContext context;
  private final CheckpointStore store;
  private boolean isSelected;
  private boolean usesRuntimeLibraries;
  private int remainingRetryCount;

  public LibrarySelector(ShardContext context, CheckpointStore store) {
    this.context = context;
    this.store = store;
  }

  /** Returns {@code program} with the libraries that continue the stored checkpoint. */
  public ShardProgram applyTo(ShardProgram program) {
    CompiledPipeline alternative = program.pipeline().withRuntimeLibraries(context.id().stage());
    if (alternative == null) {
      return program;
    }
    if (!isSelected) {
      Manifest manifest = store.getManifest();
      isSelected = true;
      boolean isMarked = manifest != null && manifest.hasLibraryMark();
      usesRuntimeLibraries = !isMarked && store.readManifestRevision() >= UNMARKED_REVISION;
      // A cluster that has skipped 0.4.0 starts at a higher level.
      boolean canRetry =
          usesRuntimeLibraries
              || (!isMarked
                  && ClusterIdentity.getFeatureLevel(context.metadata()) == UNMARKED_REVISION);
      remainingRetryCount = canRetry ? MAX_RETRY_COUNT : 0;
    }
    return new ShardProgram(
        program.fingerprint() + (usesRuntimeLibraries ? "" : Manifest.LIBRARY_MARK),
        usesRuntimeLibraries ? alternative : program.pipeline(),
        program.switchPoint(),
        program.pendingCorrections());
  }

  /**
   * Selects the libraries of the next run after a divergence, or returns false if none follows. A
   * selection is tried again, because two peers that are still wrong also stop a right replica.
   */
  public boolean selectAlternative() {
    if (remainingRetryCount == 0) {
      return false;
    }
    usesRuntimeLibraries ^= remainingRetryCount % 2 == 1;
    remainingRetryCount--;
    return true;
  }

  /** Lets the checkpoint of a peer decide. */
  public void clearSelection() {
    isSelected = false;
  }
}
