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

  private final ShardContext context;
  private final CheckpointStore store;
  private boolean isSelected;
  private boolean usesRuntimeLibraries;
  private boolean canRetry;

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
      canRetry =
          usesRuntimeLibraries
              || (!isMarked
                  && ClusterIdentity.getFeatureLevel(context.metadata()) == UNMARKED_REVISION);
    }
    return new ShardProgram(
        program.fingerprint() + (usesRuntimeLibraries ? "" : Manifest.LIBRARY_MARK),
        usesRuntimeLibraries ? alternative : program.pipeline(),
        program.switchPoint(),
        program.pendingCorrections());
  }

  /** Selects the other libraries after a divergence. Returns false if none are left to try. */
  public boolean selectAlternative() {
    if (!canRetry) {
      return false;
    }
    canRetry = false;
    usesRuntimeLibraries = !usesRuntimeLibraries;
    return true;
  }

  /** Lets the checkpoint of a peer decide. */
  public void clearSelection() {
    isSelected = false;
  }
}
