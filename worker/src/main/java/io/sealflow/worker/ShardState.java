package io.sealflow.worker;

import io.sealflow.protocol.engine.SlicedIo;
import io.sealflow.worker.checkpoint.CheckpointDownload;
import io.sealflow.worker.checkpoint.Checkpointer;
import org.jspecify.annotations.Nullable;

/**
 * The state of a shard replica on this node.
 *
 * <pre>
 * Loading     to Restoring    the local checkpoint's input is retained
 * Loading     to Running      there is no checkpoint, and no input has been truncated
 * Loading     to Downloading  otherwise
 * Restoring   to Running      the state is in memory
 * Running     to Running      a download starts or is cancelled beside the replay
 * Running     to Downloading  unread input has been truncated
 * Running     to Loading      the download has overtaken the replay
 * Downloading to Loading      the download is complete
 * any state   to Downloading  a local file is corrupt
 * any state   to Loading      a callback has exceeded its limits, or a record is skipped
 * Stopped     to Downloading  both peers have processed its poison record
 * any state   to Stopped      a failure that a restart would repeat
 * </pre>
 */
sealed interface ShardState {
  /** Returns the replica, whose committed output is readable, if there is one. */
  default @Nullable ShardReplica replica() {
    return null;
  }

  default @Nullable CheckpointDownload download() {
    return null;
  }

  /** The local checkpoint is being verified, or a downloaded one is being installed. */
  record Loading() implements ShardState {}

  /** The replica cannot continue from its own checkpoint, and copies that of a peer. */
  record Downloading(CheckpointDownload download) implements ShardState {}

  /** The checkpoint is being read. The replica is created once the state file is verified. */
  record Restoring(SlicedIo slices, @Nullable ShardReplica replica) implements ShardState {}

  /** The replica processes input. If it is far behind, it also downloads a peer's checkpoint. */
  record Running(
      ShardReplica replica, Checkpointer checkpointer, @Nullable CheckpointDownload download)
      implements ShardState {}

  /**
   * The replica has failed, at the poison record {@code marker} if there is one. It still serves
   * its committed output.
   */
  record Stopped(
      @Nullable ShardReplica replica, String alarm, PoisonRecords.@Nullable Marker marker)
      implements ShardState {}
}
