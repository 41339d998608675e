package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;

/** The call that lists everything that needs an operator. */
public final class HealthRequests implements MessageCatalog {
  /** Returns the problems that the leader knows, the most severe first. */
  @MessageType(id = 470, senders = Principal.Role.CONSUMER)
  public record GetProblems() implements ControlRequest<Problems> {
    @Override
    public Class<Problems> getReplyType() {
      return Problems.class;
    }
  }

  /** Says that an import has sent a large share of its latest records to {@code topic}. */
  @MessageType(id = 259, senders = Principal.Role.PRODUCER)
  public record ReportDeadLetters(
      String source, String topic, long deadLetterCount, long recordCount)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Empty if the cluster is healthy. */
  public record Problems(List<Problem> problems) {}

  /** {@code message} names the subject, the cause and the remedy. */
  public record Problem(Kind kind, String message) {
    /** The first feature level that has {@link Kind#SHARED_PROCESS}. */
    public static final int SHARED_PROCESS_LEVEL = 5;

    /** From the most severe to the least. */
    public enum Kind {
      /** Only a client can report this. */
      NO_LEADER,
      JOURNAL_FULL,
      LOG_BLOCKED,
      SHARD_STOPPED,
      STALL,
      OUTDATED_RULES,
      RULE_UPGRADE,
      LAG,
      DEAD_LETTERS,
      ARCHIVE,
      NODE_DOWN,
      @SinceRevision(SHARED_PROCESS_LEVEL)
      SHARED_PROCESS
    }
  }
}
