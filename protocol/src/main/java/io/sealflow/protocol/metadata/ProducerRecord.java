package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;

/**
 * A present or former member of a source's producer set.
 *
 * @param index the index of the producer's log
 * @param floor a region in which the producer has written no event since it last joined. Nor has it
 *     in the closed region, which a large floor does not repeat.
 * @param endOffset the end of its log when it was last removed, or 0
 * @param hasSessionTimeout false if only an operator may remove it, because its input waits for a
 *     successor
 * @param mayBeShortSession true until a leader has heard the member for longer than its session
 *     timeout. Records before revision 3 decode to false, so that an upgrade expires no silent
 *     majority.
 * @param markPeriodMillis the approximate interval between its seals, or 0 if short or unknown
 * @param isProxied whether a gateway holds the session, which then outlasts its client. Maintained
 *     only until the member is established.
 */
public record ProducerRecord(
    int source,
    int index,
    String name,
    State state,
    SealMap floor,
    long endOffset,
    boolean hasSessionTimeout,
    @SinceRevision(3) boolean mayBeShortSession,
    @SinceRevision(3) long markPeriodMillis,
    @SinceRevision(3) boolean isProxied)
    implements MetadataRecord {
  /** The membership of a producer. */
  public enum State {
    MEMBER,
    /** Removed by its session timeout. Time closes without it, but not beyond the wall clock. */
    EXPIRED,
    /** Removed by an operator. */
    REMOVED
  }

  public ProducerRecord(
      int source,
      int index,
      String name,
      State state,
      SealMap floor,
      long endOffset,
      boolean hasSessionTimeout) {
    this(source, index, name, state, floor, endOffset, hasSessionTimeout, true, 0, false);
  }

  public ProducerRecord toEstablished() {
    return new ProducerRecord(
        source,
        index,
        name,
        state,
        floor,
        endOffset,
        hasSessionTimeout,
        false,
        markPeriodMillis,
        isProxied);
  }

  public ProducerRecord withMarkPeriodMillis(long periodMillis) {
    return new ProducerRecord(
        source,
        index,
        name,
        state,
        floor,
        endOffset,
        hasSessionTimeout,
        mayBeShortSession,
        periodMillis,
        isProxied);
  }

  public boolean isEstablished() {
    return isMember() && !mayBeShortSession;
  }

  @Override
  public RecordKey getKey() {
    return RecordKey.of(RecordKey.Kind.PRODUCER, source, index);
  }

  public boolean isMember() {
    return state == State.MEMBER;
  }

  public LogId getLog() {
    return new LogGroup(LogGroup.Kind.SOURCE, source).getLog(index);
  }
}
