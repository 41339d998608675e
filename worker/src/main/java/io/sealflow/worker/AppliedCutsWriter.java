package io.sealflow.worker;

import io.sealflow.protocol.log.LogDependency;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.LogDependencies;
import io.sealflow.worker.shard.ShardContext;

/** Stores the cuts from which an ordered shard's output stems. */
final class AppliedCutsWriter {
  /** The first feature level at which the journal stores them. */
  private static final int WATERMARK_LEVEL = 5;

  private final ShardContext context;
  private final CheckpointStore store;
  private final LogDependencies dependencies;
  private long storedCutOffset;

  AppliedCutsWriter(ShardContext context, CheckpointStore store, LogDependencies dependencies) {
    this.context = context;
    this.store = store;
    this.dependencies = dependencies;
  }

  /** A replay must not lower the stored offset while output of later cuts is in the journal. */
  void storeAppliedCuts(ShardReplica replica) {
    if (context.getStage().mode().readsCuts()) {
      long cutOffset = replica.getFrontier().cutOffset() + (replica.isAtBoundary() ? 0 : 1);
      dependencies.recordAppliedCuts(context.getCutGroup().getLog(0), cutOffset);
    }
    LogDependency cuts = dependencies.findCuts(context);
    if (cuts != null
        && cuts.endOffset() > storedCutOffset
        && !replica.isRecomputing()
        && tryStoreCuts(cuts)) {
      storedCutOffset = cuts.endOffset();
    }
  }

  private boolean tryStoreCuts(LogDependency cuts) {
    if (context.node().disk().getFeatureLevel() < WATERMARK_LEVEL) {
      store.writeAppliedCuts(cuts);
      return true;
    }
    // The logs of a shard are deleted together, so one watermark covers them all.
    return context.getOutputLogs().stream()
        .limit(1)
        .allMatch(log -> dependencies.tryStoreCuts(log, cuts));
  }
}
