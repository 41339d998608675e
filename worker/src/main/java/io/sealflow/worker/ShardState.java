package io.sealflow.worker;

import io.sealflow.protocol.control.ShardStatus.PoisonStop;
import io.sealflow.protocol.engine.RetainedState;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.Checkpointer;
import io.sealflow.worker.handover.Predecessors;
import io.sealflow.worker.poison.Probe;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of a shard replica on this node.
 *
 * <pre>
 * Loading     to Restoring    the local checkpoint's input is retained
 * Loading     to Running      there is none, and the first version's whole input is retained
 * Loading     to Inheriting   there is none, and the previous version hands over its state
 * Loading     to Downloading  otherwise
 * Inheriting  to Restoring    the predecessors' checkpoints are on this node
 * Inheriting  to Loading      a peer's checkpoint has arrived first
 * Restoring   to Running      the state is in memory
 * Restoring   to Probing      the state is in memory, and the run only examines a poison record
 * Probing     to Loading      another run must follow
 * Running     to Running      a download starts or is cancelled beside the replay
 * Running     to Downloading  unread input has been truncated
 * Running     to Loading      the download has overtaken the replay
 * Downloading to Loading      the download is complete
 * any state   to Downloading  a local file is corrupt
 * any state   to Loading      a callback has exceeded its limits, or an operator has decided about it
 * Probing or Stopped to Downloading  both peers have processed its poison record
 * any state   to Stopped      a failure that a restart would repeat
 * </pre>
 */
sealed interface ShardState {
  /** Returns the reason of the stop that {@code failure} causes in this state. */
  default String describeFailure(Throwable failure) {
    return this instanceof Restoring
        ? "it cannot restore its state: %s. The state and the input are kept; if a custom component is the cause, deploy a corrected jar with --replace"
            .formatted(failure)
        : failure.toString();
  }

  /** Returns the replica, whose committed output is readable, if there is one. */
  default @Nullable ShardReplica replica() {
    return null;
  }

  default @Nullable CheckpointDownload download() {
    return null;
  }

  /** Returns the tables that equal the stored checkpoint. The replica can then only be closed. */
  default RetainedState retainState() {
    return this instanceof Running running
            && running.replica.isAtBoundary()
            && running.checkpointer.isCheckpointCurrent(List.of())
        ? running.replica.getEngine().retainState()
        : RetainedState.NONE;
  }

  /** A checkpoint is being verified or installed, or the outputs are being fenced. */
  record Loading() implements ShardState {}

  /** The replica cannot continue from its own checkpoint, and copies that of a peer. */
  record Downloading(CheckpointDownload download) implements ShardState {}

  /**
   * A new shard waits for the final checkpoints of its predecessors. If no node offers one of them,
   * it also downloads a peer's checkpoint.
   */
  record Inheriting(Predecessors predecessors, @Nullable CheckpointDownload download)
      implements ShardState {}

  /** Checkpoints are being read. */
  record Restoring(Restoration restoration) implements ShardState {
    @Override
    public @Nullable ShardReplica replica() {
      return restoration.getReplica();
    }
  }

  /** The replica runs a {@link Probe}. */
  record Probing(ShardReplica replica, Probe probe) implements ShardState {}

  /** The replica processes input. If it is far behind, it also downloads a peer's checkpoint. */
  record Running(
      ShardReplica replica,
      Checkpointer checkpointer,
      InputLimit limit,
      @Nullable CheckpointDownload download)
      implements ShardState {}

  /**
   * The replica has failed. It still serves its committed output.
   *
   * @param isPoisoned whether a callback has exceeded its limits, which may be the machine's fault
   * @param stop returns null unless an operator's decision can resume it
   */
  record Stopped(
      @Nullable ShardReplica replica,
      String alarm,
      boolean isPoisoned,
      boolean isDiverged,
      Supplier<@Nullable PoisonStop> stop)
      implements ShardState {}
}
