package io.sealflow.controller.seal;

import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ProducerRecord;
import io.sealflow.protocol.metadata.ProducerRecord.State;
import io.sealflow.protocol.seal.SealMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A pending change of one name to {@code state}.
 *
 * @param isDeclaration whether a replacement has added the name to a group, or dropped it
 * @param withdrawnSessionId if not null, the change lapses once another session has opened the log
 * @param stateBeforeJoin null unless the name joins only so that a gateway can run a request
 * @param onCommitted gets null for the removal of a name that has been retired meanwhile
 */
record MembershipRequest(
    State state,
    boolean hasSessionTimeout,
    boolean isProxied,
    boolean isDeclaration,
    @Nullable Long withdrawnSessionId,
    @Nullable State stateBeforeJoin,
    Consumer<@Nullable ProducerRecord> onCommitted) {

  static MembershipRequest createJoin(
      boolean hasSessionTimeout,
      boolean isProxied,
      @Nullable State stateBeforeJoin,
      Consumer<@Nullable ProducerRecord> onCommitted) {
    return new MembershipRequest(
        State.MEMBER, hasSessionTimeout, isProxied, false, null, stateBeforeJoin, onCommitted);
  }

  static MembershipRequest createRemoval(
      State state, Consumer<@Nullable ProducerRecord> onCommitted) {
    return new MembershipRequest(state, true, false, false, null, null, onCommitted);
  }

  static MembershipRequest createWithdrawal(
      State state, long sessionId, Consumer<@Nullable ProducerRecord> onCommitted) {
    return new MembershipRequest(state, true, false, false, sessionId, null, onCommitted);
  }

  static MembershipRequest createDeclaration(
      boolean isDeclared,
      boolean hasSessionTimeout,
      Consumer<@Nullable ProducerRecord> onCommitted) {
    State state = isDeclared ? State.MEMBER : State.REMOVED;
    return new MembershipRequest(
        state, hasSessionTimeout || !isDeclared, false, true, null, null, onCommitted);
  }

  /** A withdrawal restores an earlier state, so it neither waits for silence nor ends a token. */
  boolean changesTo(State target) {
    return state == target && withdrawnSessionId == null;
  }

  /** Returns {@code record}, whose log is {@code log}, after this change. */
  ProducerRecord applyTo(ProducerRecord record, SealMap floor, WrittenLog log) {
    boolean isJoin = state == State.MEMBER;
    return new ProducerRecord(
        record.source(),
        record.index(),
        record.name(),
        state,
        isJoin ? floor : SealMap.EMPTY,
        isJoin ? record.endOffset() : log.baseOffset(),
        hasSessionTimeout,
        !isJoin || !record.isEstablished(),
        0,
        isProxied,
        isDeclaration ? Boolean.valueOf(isJoin) : record.isDeclared(),
        isJoin ? record.stallCause() : null,
        isJoin && record.hasProxiedWriter(),
        stateBeforeJoin != null && record.isMember() ? record.stateBeforeJoin() : stateBeforeJoin);
  }

  /** Returns whether nothing is left to do for {@code record}, whose log is {@code log}. */
  boolean isSatisfiedBy(ProducerRecord record, ProducerGroups groups, WrittenLog log) {
    if (isDeclaration) {
      return groups.wasDeclared(record) == (state == State.MEMBER);
    }
    if (withdrawnSessionId != null) {
      return !record.isMember() || log.writerId() != withdrawnSessionId;
    }
    return switch (state) {
      case MEMBER ->
          record.isMember()
              && (stateBeforeJoin != null || record.stateBeforeJoin() == null)
              && record.hasSessionTimeout() == hasSessionTimeout
              && (record.isEstablished() || record.isProxied() == isProxied);
      case EXPIRED -> !record.isMember() || !groups.canExpire(record);
      case REMOVED -> record.state() == State.REMOVED;
    };
  }
}
