package io.sealflow.worker;

import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.handover.Predecessors;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads state into a new replica in slices. It creates the replica once the files are verified. */
final class Restoration {
  private final Supplier<ShardReplica> replicaFactory;
  private final SlicedIo slices;
  private final boolean isInheriting;
  private @Nullable ShardReplica replica;

  /** Restores {@code manifest}, the checkpoint of {@code store}. */
  Restoration(CheckpointStore store, Manifest manifest, Supplier<ShardReplica> replicaFactory) {
    this.replicaFactory = replicaFactory;
    slices =
        store.readStateFile(manifest.getStateFile(), input -> createReplica().readState(input));
    isInheriting = false;
  }

  /** Restores the final checkpoints of {@code predecessors}, which must be on this node. */
  Restoration(Predecessors predecessors, Supplier<ShardReplica> replicaFactory) {
    this.replicaFactory = replicaFactory;
    slices = predecessors.readCheckpoints(handover -> createReplica().inheritState(handover));
    isInheriting = true;
  }

  boolean isInheriting() {
    return isInheriting;
  }

  @Nullable ShardReplica getReplica() {
    return replica;
  }

  /** Returns true after the last slice. */
  boolean restoreSlice() {
    try {
      return slices.proceed();
    } catch (IOException e) {
      throw new IllegalStateException("the state file cannot be decoded: " + e, e);
    }
  }

  private ShardReplica createReplica() {
    replica = replicaFactory.get();
    return replica;
  }
}
