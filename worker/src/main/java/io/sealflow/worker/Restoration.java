package io.sealflow.worker;

import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.worker.checkpoint.CheckpointStore;
import io.sealflow.worker.checkpoint.Manifest;
import io.sealflow.worker.handover.Predecessors;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads state into a new replica in slices. It creates the replica once the files are verified.
 * Slices that allow it may run on another thread, so that the shards of a node restore in parallel.
 */
final class Restoration {
  /** Bounds a run on another thread to a fraction of a second, so that its progress is reported. */
  private static final int MAX_DETACHED_SLICE_COUNT = 1024;

  private static final Duration DISK_RETRY_DELAY = Duration.ofMillis(200);

  private final EventLoop loop;
  private final Supplier<ShardReplica> replicaFactory;
  private final SlicedIo slices;
  private final boolean isInheriting;
  private @Nullable ShardReplica replica;
  private EventLoop.@Nullable Timer retryTimer;

  /** Whether another thread runs slices. It alone then uses the following two fields. */
  private boolean isDetached;

  private boolean isComplete;
  private @Nullable Throwable failure;

  /** Restores {@code manifest}, the checkpoint of {@code store}. */
  Restoration(
      EventLoop loop,
      CheckpointStore store,
      Manifest manifest,
      Supplier<ShardReplica> replicaFactory) {
    this.loop = loop;
    this.replicaFactory = replicaFactory;
    slices =
        store.readStateFile(
            manifest.getStateFile(),
            input -> createReplica().readState(input, manifest.getFileNames()));
    isInheriting = false;
  }

  /** Restores the final checkpoints of {@code predecessors}, which must be on this node. */
  Restoration(EventLoop loop, Predecessors predecessors, Supplier<ShardReplica> replicaFactory) {
    this.loop = loop;
    this.replicaFactory = replicaFactory;
    slices = predecessors.readCheckpoints(inherited -> createReplica().inheritState(inherited));
    isInheriting = true;
  }

  boolean isInheriting() {
    return isInheriting;
  }

  @Nullable ShardReplica getReplica() {
    return replica;
  }

  /** Returns whether another thread runs slices. Neither method below may be called meanwhile. */
  boolean isDetached() {
    return isDetached;
  }

  /** Returns whether the restored state fills the memory, and the disk has no space for it. */
  boolean awaitsDiskSpace() {
    return !isDetached && !isComplete && replica != null && replica.awaitsRestoreSpace();
  }

  /** Returns {@link #awaitsDiskSpace}, and if that holds runs {@code retry} after a delay. */
  boolean pauseIfDiskIsFull(Runnable retry) {
    if (retryTimer != null) {
      retryTimer.cancel();
    }
    retryTimer = awaitsDiskSpace() ? loop.schedule(DISK_RETRY_DELAY, retry) : null;
    return retryTimer != null;
  }

  /** Runs a slice, unless the last one has run, and returns whether it has. */
  boolean restoreSlice() {
    if (failure instanceof Error error) {
      throw error;
    } else if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    if (!isComplete) {
      runSlice();
    }
    return isComplete;
  }

  /**
   * Runs the next slices on {@code executor}, if they allow it, and then {@code onReturn} on the
   * event loop. The next {@link #restoreSlice} throws what they have thrown.
   */
  void detach(Executor executor, Runnable onReturn) {
    if (isComplete || !slices.isDetachable()) {
      return;
    }
    isDetached = true;
    var unused =
        CompletableFuture.runAsync(this::runDetachedSlices, executor)
            .whenComplete(
                (_, thrown) ->
                    loop.execute(
                        () -> {
                          failure = thrown == null ? null : thrown.getCause();
                          isDetached = false;
                          onReturn.run();
                        }));
  }

  private void runDetachedSlices() {
    for (int count = 0;
        count < MAX_DETACHED_SLICE_COUNT && !isComplete && slices.isDetachable();
        count++) {
      runSlice();
    }
  }

  private void runSlice() {

    try {
      isComplete = slices.proceed();
    } catch (IOException e) {
      throw new IllegalStateException("the state file cannot be decoded: " + e, e);
    }
  }

  private ShardReplica createReplica() {
    replica = replicaFactory.get();
    return replica;
  }
}
