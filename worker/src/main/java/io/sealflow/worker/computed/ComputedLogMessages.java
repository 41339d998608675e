package io.sealflow.worker.computed;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.SinceRevision;
import io.sealflow.worker.shard.OutputPosition;
import java.util.List;

/** The messages between the replicas of computed logs. */
public final class ComputedLogMessages implements MessageCatalog {
  /**
   * States that the sender durably holds the retained entries below {@code end}.
   *
   * @param storedOffset the end of its entries, those from before its restart included
   * @param isStopped whether the sender has stopped; its vote then only reveals a mismatch
   * @param decisionCount the poison decisions under which the sender computes the log
   * @param storedHash if the sender has stopped before it has computed its stored entries again,
   *     and those are durable, their running hash; otherwise 0
   */
  public record Vote(
      LogId log,
      OutputPosition end,
      long committedOffset,
      long storedOffset,
      boolean isStopped,
      VoteHistory history,
      int decisionCount,
      @SinceRevision(value = 5, isOptional = true) long storedHash) {}

  /** An entry with the running hash that includes it. */
  public record HashedEntry(long hash, LogEntry entry) {}

  /**
   * The votes of one node for logs that the receiver also computes.
   *
   * @param receiverIncarnation the last one that the sender has heard from; if it is current, the
   *     votes were created after the receiver started
   */
  @MessageType(id = 400)
  public record Votes(long senderIncarnation, long receiverIncarnation, List<Vote> votes)
      implements Message {}

  /** Asks for committed entries that the sender lacks. */
  @MessageType(id = 401)
  public record RepairRequest(LogId log, long fromOffset, long toOffset) implements Message {}

  /** One or more consecutive committed entries. */
  @MessageType(id = 402)
  public record RepairReply(LogId log, long fromOffset, List<HashedEntry> entries)
      implements Message {}
}
