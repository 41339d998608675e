package io.sealflow.controller.log;

import static java.util.Objects.requireNonNull;

import io.sealflow.controller.leader.LeaderContext.IncomingCall;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.log.LogRequests.OpenedSegment;
import io.sealflow.protocol.log.LogRequests.RollLog;
import io.sealflow.protocol.log.LogRequests.Session;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.log.WrittenLog.Status;
import io.sealflow.protocol.metadata.ArchiveRestore;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.DigestArchive;
import io.sealflow.protocol.metadata.LogAccess;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.SourceClosure;
import io.sealflow.protocol.seal.SealLimits;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.RecordCodec;
import org.jspecify.annotations.Nullable;

/** A writer's call for the open segment of its log; {@code roll} asks for a new one. */
record OpenCall(
    Session session,
    long previousWriterId,
    @Nullable RollLog roll,
    IncomingCall<OpenedSegment> call) {
  /**
   * Returns whether {@code log} decides the call, and answers it in that case.
   *
   * @param awaitedOffset the lowest end offset that seal steps and truncation allow
   */
  boolean answerIfDecided(
      WrittenLog log, ClusterMetadata metadata, OpenSegmentMonitor monitor, long awaitedOffset) {
    ControlException refusal = findRefusal(log, metadata);
    if (refusal != null) {
      call.fail(refusal.getCode(), String.valueOf(refusal.getMessage()));
      return true;
    }
    if (isRollOf(log)
        && log.status() == Status.RECOVERING
        && !requireNonNull(roll).keptNodes().isEmpty()) {
      // The writer then stops committing, and names its final offset.
      call.reply(new OpenedSegment(requireNonNull(log.getOpenSegment()), log.baseState(), 0));
      return true;
    }
    if (log.status() != Status.OPEN || log.writerId() != session.writerId()) {
      return false;
    }
    Segment open = requireNonNull(log.getOpenSegment());
    if (roll == null
        || open.number() != session.segmentNumber()
        || isDeclined(roll, open, monitor, awaitedOffset)) {
      SourceClosure closure = metadata.getClosure(log.id());
      boolean isComplete =
          roll != null
              || (log.baseState().marks().covers(closure.region())
                  && metadata.getMarkArchive(log.id()).isEmpty());
      call.reply(
          new OpenedSegment(
              open,
              getStartState(log, metadata),
              isComplete ? 0 : metadata.getVersion(),
              LostSessions.getRestoreMillis(log, metadata),
              LostSessions.isAtRestoredPosition(log, metadata)));
      return true;
    }
    if (!hasValidEnd(roll, log, awaitedOffset)) {
      call.fail(
          ControlException.Code.INVALID_REQUEST,
          "log %s is committed up to offset %d and cannot roll at offset %d"
              .formatted(log.id(), Math.max(log.baseOffset(), awaitedOffset), roll.endOffset()));
      return true;
    }
    return false;
  }

  /**
   * Returns whether the writer of the open segment commits nothing beyond the roll's end offset.
   */
  boolean hasFinalOffset(WrittenLog log, long awaitedOffset) {
    return isRollOf(log)
        && requireNonNull(roll).keptNodes().isEmpty()
        && hasValidEnd(roll, log, awaitedOffset)
        && RecordCodec.of(ProducerState.class).encode(roll.endState()).length
            <= SealLimits.MAX_STORED_BYTES;
  }

  /**
   * Returns whether the end and the state in the caller's roll are recorded unchecked. A false one
   * would stall the readers of other logs, so the replicas determine them for a restricted
   * credential.
   */
  boolean isTrusted() {
    return call.getPrincipal().hasRole(Principal.Role.ADMIN);
  }

  /** A writer that rolls has had the archived digests since it opened the log. */
  private ProducerState getStartState(WrittenLog log, ClusterMetadata metadata) {
    ProducerRecord producer = metadata.getProducer(log.id());
    return roll != null || producer == null
        ? log.baseState()
        : DigestArchive.getRecord(metadata, producer.source(), producer.name())
            .addPagesTo(log.baseState());
  }

  private boolean isRollOf(WrittenLog log) {
    Segment open = log.getOpenSegment();
    return roll != null
        && open != null
        && open.number() == session.segmentNumber()
        && log.writerId() == session.writerId();
  }

  private static boolean hasValidEnd(RollLog roll, WrittenLog log, long awaitedOffset) {
    return roll.endOffset() >= Math.max(log.baseOffset(), awaitedOffset)
        && roll.endOffset() != Segment.NO_END;
  }

  /**
   * A writer that names kept nodes has committed on them beyond the end offset. They must hold the
   * next segment too, whose start state must not include a seal step that covers those entries.
   */
  private static boolean isDeclined(
      RollLog roll, Segment open, OpenSegmentMonitor monitor, long awaitedOffset) {
    return !roll.keptNodes().isEmpty()
        && (roll.endOffset() < awaitedOffset
            || !open.getSharedNodeIds(monitor.selectNextReplicas(open, roll.suspectedNodes()))
                .containsAll(roll.keptNodes()));
  }

  private @Nullable ControlException findRefusal(WrittenLog log, ClusterMetadata metadata) {
    if (log.version() < session.segmentNumber()) {
      return new ControlException(ControlException.Code.UNAVAILABLE, "this leader is outdated");
    }
    if (log.epoch() == WrittenLog.LOST_EPOCH) {
      return new ControlException(
          ControlException.Code.INVALID_REQUEST,
          "log "
              + log.id()
              + " has lost entries; remove its producer and continue under another name");
    }
    ProducerRecord producer = metadata.getProducer(log.id());
    String removal =
        producer == null ? null : LogAccess.describeRemoval(producer.source(), metadata);
    if (removal != null) {
      return new ControlException(ControlException.Code.NOT_FOUND, removal);
    }
    if (producer != null && !producer.isMember()) {
      return new ControlException(
          ControlException.Code.CONFLICT,
          "producer '%s' has left the producer set (%s)"
              .formatted(producer.name(), producer.state()));
    }
    String sourceChange =
        producer == null ? null : describeSourceChange(producer.source(), metadata);
    if (sourceChange != null) {
      return new ControlException(ControlException.Code.CONFLICT, sourceChange);
    }
    if (log.writerId() != session.writerId() && log.writerId() != previousWriterId) {
      return new ControlException(
          ControlException.Code.CONFLICT,
          ArchiveRestore.findLatest(metadata) == null
              ? "a successor has opened log " + log.id()
              : "a successor has opened the log, or " + LostSessions.REASON);
    }
    return null;
  }

  /** Returns the change of {@code source} that ends the session, or null. */
  private @Nullable String describeSourceChange(int source, ClusterMetadata metadata) {
    if (session.token() != null
        && SessionTokens.isSourceOutdated(session.token(), source, metadata)) {
      return SessionTokens.OUTDATED_SOURCE;
    }
    Integer inputRevision = session.proxiedInputRevision();
    return inputRevision != null && inputRevision != LogAccess.getInputRevision(source, metadata)
        ? "a replacement has changed the fields of the source"
        : null;
  }
}
