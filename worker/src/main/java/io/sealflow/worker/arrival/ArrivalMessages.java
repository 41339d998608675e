package io.sealflow.worker.arrival;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.worker.shard.Frontier;
import io.sealflow.worker.shard.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of a shard in mode ARRIVAL. */
public final class ArrivalMessages implements MessageCatalog {
  /** States that the sender writes the output logs {@code logs}. */
  @MessageType(id = 410)
  public record WriterHeartbeat(List<LogId> logs) implements Message {}

  /**
   * Tells the writer of rows that the sender has produced.
   *
   * @param sequence numbers the messages of a stream, which names each produced copy at most once
   * @param start present in the first message of a stream
   * @param hashes eight bytes for each row
   */
  @MessageType(id = 411)
  public record Confirmation(
      LogId log, long streamId, long sequence, @Nullable StreamStart start, byte[] hashes)
      implements Message {}

  /**
   * States that a stream omits the sender's rows that it has matched below {@code logOffset}.
   *
   * @param loggedHashes the other rows below {@code logOffset}, with their {@code counts}; empty if
   *     the stream omits those too
   */
  public record StreamStart(long logOffset, long[] loggedHashes, long[] counts) {}

  /**
   * Describes the sender's output of the input up to {@code frontier}.
   *
   * @param digests in the order of the stage's outputs
   * @param isRequest asks for the receiver's digests, once it has reached {@code frontier}
   */
  @MessageType(id = 419)
  public record OutputDigests(
      ShardId shard, Frontier frontier, List<Digest> digests, boolean isRequest)
      implements Message {}

  /** The sum of the hashes of a replica's rows, less that of the log below {@code logOffset}. */
  public record Digest(long logOffset, long hashSum) {}

  /** Asks for confirmations of all pending and future rows; sent by a new writer. */
  @MessageType(id = 412)
  public record ConfirmationRequest(LogId log) implements Message {}

  /**
   * Asks about a row that the sender has produced and that does not reach the log.
   *
   * @param frontier input that suffices to produce the row
   * @param isFromWriter whether the sender needs a confirmation of the row
   */
  @MessageType(id = 413)
  public record RowQuery(
      LogId log, long queryId, long hash, Frontier frontier, boolean isFromWriter)
      implements Message {}

  /**
   * States that the sender has processed the query's frontier, and has produced no more copies of
   * the row than the log holds below {@code logOffset}.
   */
  @MessageType(id = 414)
  public record RowMissing(LogId log, long queryId, long logOffset) implements Message {}

  /**
   * Tells a standby the order in which the writer reads a backlog.
   *
   * @param frontier the input that the writer has processed; null when the backlog has ended
   * @param hasCredit false if the writer waits for its log or for confirmations
   */
  @MessageType(id = 416)
  public record WriterFrontier(LogId log, @Nullable Frontier frontier, boolean hasCredit)
      implements Message {}

  /** Asks for an {@link OrderReply}, before the sender reads its first input. */
  @MessageType(id = 480)
  public record OrderRequest(ShardId shard) implements Message {}

  /**
   * Tells a starting replica in which order to read.
   *
   * @param points the frontiers that the sender has passed around its bursts of output, the oldest
   *     first; null unless it writes that output
   */
  @MessageType(id = 481)
  public record OrderReply(ShardId shard, @Nullable List<Frontier> points) implements Message {}

  /** Asks about a step marker that the sender has produced and that does not reach the log. */
  @MessageType(id = 417)
  public record MarkerQuery(LogId log, long queryId, long step) implements Message {}

  /**
   * States that the sender is the writer, could write, and has not reached the query's frontier or
   * step.
   */
  @MessageType(id = 415)
  public record WriterBehind(LogId log, long queryId) implements Message {}

  /**
   * States that the writer of {@code log}, which is on a cycle, uses the reserve of a full journal.
   */
  @MessageType(id = 418)
  public record CycleFull(LogId log) implements Message {}

  /**
   * Asks for the input up to {@code frontier} to be processed, even without credit. The sender has
   * stopped at a poison record in it, and confirms no rows that would give the receiver credit.
   */
  @MessageType(id = 409)
  public record InputRequest(LogId log, Frontier frontier) implements Message {}
}
