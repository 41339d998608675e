package io.sealflow.protocol.log;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.seal.SealKey;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import org.jspecify.annotations.Nullable;

/** The calls of a producer whose source's closed region is too large for one message. */
public final class ClosedRegionRequests implements MessageCatalog {
  /**
   * Returns a page of the closed region and the archived marks of {@code log}, as of the metadata
   * version {@code minVersion} or later.
   *
   * @param first null for the first page
   */
  @MessageType(id = 282, senders = Principal.Role.PRODUCER)
  public record FetchClosedRegion(LogId log, long minVersion, @Nullable SealKey first)
      implements ControlRequest<SealMap.Page> {
    @Override
    public Class<SealMap.Page> getReplyType() {
      return SealMap.Page.class;
    }
  }

  /** Returns {@code marks} without what steps have closed and what {@code log} has archived. */
  @MessageType(id = 283, senders = Principal.Role.PRODUCER)
  public record FilterMarks(LogId log, SealMap marks) implements ControlRequest<UnclosedMarks> {
    @Override
    public Class<UnclosedMarks> getReplyType() {
      return UnclosedMarks.class;
    }
  }

  /** The reply to {@link FilterMarks}. */
  public record UnclosedMarks(SealMap marks) {}
}
