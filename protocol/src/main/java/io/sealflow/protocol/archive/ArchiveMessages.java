package io.sealflow.protocol.archive;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogMessages;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages by which the controller leader has other nodes write to the archive. */
public final class ArchiveMessages implements MessageCatalog {
  /**
   * Starts an upload, or asks for its result. The leader repeats it until then, and a node cancels
   * an upload that is no longer requested.
   *
   * @param incarnation the start of the node that is to run it, so that it runs at most once
   */
  @MessageType(id = 570)
  public record Upload(UploadId id, long incarnation, Task task) implements Message {}

  /** What to upload. */
  public sealed interface Task permits EntriesTask, CheckpointTask {}

  /**
   * Asks for a prefix of each range, as far as the node holds it and the size of an upload allows.
   */
  public record EntriesTask(String keyPrefix, LogGroup group, List<EntryObject.Range> ranges)
      implements Task {}

  /** Asks for the node's checkpoint of a shard. Files among {@code archivedFiles} are reused. */
  public record CheckpointTask(int stage, int shard, List<ArchivedCheckpoint.File> archivedFiles)
      implements Task {}

  /** The answer to {@link Upload}; {@code result} is null while it runs. */
  @MessageType(id = 571)
  public record UploadStatus(UploadId id, @Nullable Result result) implements Message {}

  /** The end of an upload. */
  public sealed interface Result permits EntriesResult, CheckpointResult, Failure {}

  public record EntriesResult(List<EntryObject> objects) implements Result {}

  public record CheckpointResult(ArchivedCheckpoint checkpoint) implements Result {}

  public record Failure(String message) implements Result {}

  /** Asks the replica of producers' logs for their committed states. */
  @MessageType(id = 572)
  public record QueryStates(long queryId, List<LogId> logs) implements Message {}

  /** The answer to {@link QueryStates} for one log. */
  @MessageType(id = 573)
  public record CommittedState(long queryId, LogId log, LogMessages.Checkpoint checkpoint)
      implements Message {}

  /** Asks a node where its replicas of {@code logs} end. */
  @MessageType(id = 575)
  public record QueryEnds(long queryId, List<LogId> logs) implements Message {}

  /** The answer to {@link QueryEnds}, for the logs of which the node has a replica. */
  @MessageType(id = 576)
  public record ReplicaEnds(long queryId, List<ReplicaEnd> ends) implements Message {}

  /**
   * The end of one replica.
   *
   * @param segmentNumber that of a written log's open segment; 0 for a computed log
   * @param isIntact whether {@code storedOffset} covers all that the replica has acknowledged. If
   *     not, that of a computed log is the end of the entries that are known to be in a journal
   * @param mayLackVotes whether the replica of a computed log may have voted for entries beyond
   *     {@code storedOffset}, with a disk that it has lost
   */
  public record ReplicaEnd(
      LogId log,
      long segmentNumber,
      boolean isIntact,
      long storedOffset,
      long committedOffset,
      @SinceRevision(value = 5, isOptional = true) boolean mayLackVotes) {
    public ReplicaEnd(
        LogId log, long segmentNumber, boolean isIntact, long storedOffset, long committedOffset) {
      this(log, segmentNumber, isIntact, storedOffset, committedOffset, false);
    }
  }

  /** Asks a sequencer to append no cut for {@code stages} for this long; 0 ends the pause. */
  @MessageType(id = 574)
  public record PauseCuts(List<Integer> stages, long durationMillis) implements Message {}
}
