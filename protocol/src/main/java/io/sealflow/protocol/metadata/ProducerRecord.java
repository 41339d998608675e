package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.SinceRevision;
import org.jspecify.annotations.Nullable;

/**
 * A present or former member of a source's producer set.
 *
 * @param index the index of the producer's log
 * @param floor a region in which the producer has written no event since it last joined. Nor has it
 *     in the closed region, which a large floor does not repeat.
 * @param endOffset the end of its log when it was last removed, or 0
 * @param hasSessionTimeout false if its last session has waived the source's timeout, because its
 *     input waits for a successor
 * @param mayBeShortSession true until the member has renewed its lease beyond one timeout. Records
 *     before revision 3 decode to false, so that an upgrade expires no silent majority.
 * @param unusedMarkPeriodMillis keeps the layout of revision 3, which estimated seal periods
 * @param isProxied whether a gateway holds the session, which then outlasts its client. Maintained
 *     only until the member is established.
 * @param isDeclared whether the pipeline declared the name when a replacement last added or dropped
 *     it; null if none has
 * @param stallCause why a stall alarm names the member, or null if none does
 * @param hasProxiedWriter whether a gateway's session has last opened the log. The transaction of
 *     that opening stores it from {@link #PROXIED_WRITER_LEVEL} on, so it is exact, unlike {@code
 *     isProxied}. An earlier session rolls its log at that level, which stores it too.
 * @param stateBeforeJoin null unless the member has joined only so that a gateway can run a request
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
    @SinceRevision(3) long unusedMarkPeriodMillis,
    @SinceRevision(3) boolean isProxied,
    @SinceRevision(4) @Nullable Boolean isDeclared,
    @SinceRevision(4) @Nullable StallCause stallCause,
    @SinceRevision(ProducerRecord.PROXIED_WRITER_LEVEL) boolean hasProxiedWriter,
    @SinceRevision(value = 5, isOptional = true) @Nullable State stateBeforeJoin)
    implements MetadataRecord {
  /** The feature level from which {@link #hasProxiedWriter} is stored. */
  public static final int PROXIED_WRITER_LEVEL = 5;

  /** The membership of a producer. */
  public enum State {
    MEMBER,
    /** Removed by its session timeout. The time of all keys closes only up to the wall clock. */
    EXPIRED,
    /** Removed by an operator, or by a replacement that no longer declares it. */
    REMOVED
  }

  /** Why windows have waited too long for a member. */
  public enum StallCause {
    SILENT,
    /** It has not sealed what another member has. */
    BEHIND,
    /** No member has sealed a window that the events have left. */
    NOT_SEALING
  }

  public ProducerRecord(
      int source,
      int index,
      String name,
      State state,
      SealMap floor,
      long endOffset,
      boolean hasSessionTimeout) {
    this(
        source,
        index,
        name,
        state,
        floor,
        endOffset,
        hasSessionTimeout,
        true,
        0,
        false,
        null,
        null,
        false,
        null);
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
        0,
        isProxied,
        isDeclared,
        stallCause,
        hasProxiedWriter,
        stateBeforeJoin);
  }

  public ProducerRecord withFloor(SealMap newFloor) {
    return new ProducerRecord(
        source,
        index,
        name,
        state,
        newFloor,
        endOffset,
        hasSessionTimeout,
        mayBeShortSession,
        0,
        isProxied,
        isDeclared,
        stallCause,
        hasProxiedWriter,
        stateBeforeJoin);
  }

  public ProducerRecord withStallCause(@Nullable StallCause cause) {
    return new ProducerRecord(
        source,
        index,
        name,
        state,
        floor,
        endOffset,
        hasSessionTimeout,
        mayBeShortSession,
        0,
        isProxied,
        isDeclared,
        cause,
        hasProxiedWriter,
        stateBeforeJoin);
  }

  public ProducerRecord withProxiedWriter(boolean isWriterProxied) {
    return new ProducerRecord(
        source,
        index,
        name,
        state,
        floor,
        endOffset,
        hasSessionTimeout,
        mayBeShortSession,
        0,
        isProxied,
        isDeclared,
        stallCause,
        isWriterProxied,
        stateBeforeJoin);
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
