package io.sealflow.protocol.log;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SinceRevision;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls of a writer to the controller leader. Opening takes two calls, so that the second can
 * name the writer that it replaces; a delayed copy of it therefore never fences a later writer.
 */
public final class LogRequests implements MessageCatalog {
  /**
   * Makes a producer a member of its source and describes its log. Fails with INVALID_REQUEST if
   * the name is reserved for another {@code owner}, and with CONFLICT if {@code start} names an
   * outdated epoch.
   */
  @MessageType(id = 120, senders = Principal.Role.PRODUCER)
  public record JoinSource(
      String source,
      String producer,
      boolean hasSessionTimeout,
      @Nullable String owner,
      SessionStart start)
      implements ControlRequest<LogDescription> {
    public JoinSource(String source, String producer, boolean hasSessionTimeout) {
      this(source, producer, hasSessionTimeout, null, SessionStart.OPENING);
    }

    /** Returns whether a gateway starts the session for a request that is no opening. */
    public boolean isContinuation() {
      return start instanceof SessionStart.Continuation;
    }

    /** Returns whether a gateway holds the session, which then outlasts its client. */
    public boolean isProxied() {
      return !(start instanceof SessionStart.Opening);
    }

    public boolean requiresMembership() {
      return start instanceof SessionStart.Opening opening && opening.requiresMembership();
    }

    @Override
    public Class<LogDescription> getReplyType() {
      return LogDescription.class;
    }
  }

  /**
   * Describes a log to its writer. During a replacement, a source has the lower {@code
   * max_seal_lead} of the two versions.
   */
  @MessageType(id = 121, senders = Principal.Role.PRODUCER)
  public record DescribeLog(LogId log) implements ControlRequest<LogDescription> {
    @Override
    public Class<LogDescription> getReplyType() {
      return LogDescription.class;
    }
  }

  /**
   * A log and its latest writer.
   *
   * @param source present for a producer's log
   * @param wallClockMillis the leader's time
   * @param token that of the caller's session, in the reply to {@link JoinSource}
   */
  public record LogDescription(
      LogId log,
      long lastWriterId,
      @Nullable Source source,
      long wallClockMillis,
      @Nullable SessionToken token) {}

  /**
   * Identifies the caller.
   *
   * @param segmentNumber the latest segment that the writer knows, or 0
   * @param token that of the writer's {@link LogDescription}
   * @param proxiedInputRevision the {@link Source#getInputRevision} by which a gateway parses the
   *     requests of the session; null for any other writer
   */
  public record Session(
      LogId log,
      long writerId,
      long segmentNumber,
      @Nullable SessionToken token,
      @SinceRevision(value = 5, isOptional = true) @Nullable Integer proxiedInputRevision) {
    public Session(LogId log, long writerId, long segmentNumber) {
      this(log, writerId, segmentNumber, null, null);
    }

    public boolean isProxied() {
      return proxiedInputRevision != null;
    }
  }

  /**
   * Returns the caller's open segment, after recovering the log if necessary. Fails with CONFLICT
   * if the latest writer is neither the caller nor {@code previousWriterId}, if the producer is not
   * a member, or if its source has another version than its token or another input revision than
   * its session.
   */
  @MessageType(id = 122, senders = Principal.Role.PRODUCER)
  public record OpenLog(Session session, long previousWriterId)
      implements ControlRequest<OpenedSegment> {
    @Override
    public Class<OpenedSegment> getReplyType() {
      return OpenedSegment.class;
    }
  }

  /**
   * The segment that a writer appends to, and the state at its start.
   *
   * @param metadataVersion 0, or the metadata version whose closed region and archived marks the
   *     state's marks may lack
   * @param restoreMillis 0, or the time of a restore whose losses the producer has yet to resend
   * @param isAtRestoredPosition null unless a restore has stored the last sequence number of the
   *     producer's name
   */
  public record OpenedSegment(
      Segment segment,
      ProducerState startState,
      long metadataVersion,
      long restoreMillis,
      @SinceRevision(5) @Nullable Boolean isAtRestoredPosition) {
    public OpenedSegment(Segment segment, ProducerState startState, long metadataVersion) {
      this(segment, startState, metadataVersion, 0, null);
    }

    /** Returns whether the producer's name has saved nothing since a restore. */
    public boolean isResendDue() {
      return isAtRestoredPosition != null ? isAtRestoredPosition : restoreMillis != 0;
    }
  }

  /** Asks whether a roll would give better replicas, without stopping acknowledgements. */
  @MessageType(id = 123, senders = Principal.Role.PRODUCER)
  public record CheckRoll(Session session, List<Integer> suspectedNodes)
      implements ControlRequest<RollAdvice> {
    @Override
    public Class<RollAdvice> getReplyType() {
      return RollAdvice.class;
    }
  }

  /**
   * Whether the writer should send {@link RollLog}.
   *
   * @param keptNodes the nodes of the open segment that the next one would list with the same
   *     incarnation
   */
  public record RollAdvice(boolean advised, List<Integer> keptNodes) {
    public static final RollAdvice NONE = new RollAdvice(false, List.of());
  }

  /**
   * Ends the session's segment at {@code endOffset} unless it has ended or a recovery ends it, then
   * acts like {@link OpenLog}. From the first copy on, the writer commits in that segment only what
   * both {@code keptNodes} have synced.
   *
   * @param keptNodes none, if the writer has stopped committing, or two. With two, the segment
   *     stays open unless the next one lists both with the same incarnation, and no seal step or
   *     truncation has passed {@code endOffset}.
   */
  @MessageType(id = 124, senders = Principal.Role.PRODUCER)
  public record RollLog(
      Session session,
      long endOffset,
      ProducerState endState,
      List<Integer> suspectedNodes,
      List<Integer> keptNodes)
      implements ControlRequest<OpenedSegment> {
    @Override
    public Class<OpenedSegment> getReplyType() {
      return OpenedSegment.class;
    }
  }

  /**
   * States the final offset of a writer that has been closed, for a recovery that lacks replicas.
   * It is answered when the session's segment has ended, so a new leader gets it again.
   */
  @MessageType(id = 129)
  public record ReleaseLog(Session session, long endOffset) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }
}
