package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;

/** The calls with which a producer changes its own membership. */
public final class MembershipRequests implements MessageCatalog {
  /**
   * Undoes the join of a gateway's session whose first request has saved nothing. Has no effect if
   * the name was a member before that request, or if another session has used it since.
   *
   * @param isLate whether the request was valid but behind the closed region. An expired name then
   *     stays a member, because only a member stops that region from advancing ahead of it.
   */
  @MessageType(id = 347, senders = Principal.Role.PRODUCER)
  public record WithdrawJoin(String source, String producer, long sessionId, boolean isLate)
      implements ControlRequest<Membership> {
    @Override
    public Class<Membership> getReplyType() {
      return Membership.class;
    }
  }

  /**
   * Announces that a session of a self-sealing source has ended. Its log is fenced and its name
   * expires without a timeout, unless another session has opened the log since.
   */
  @MessageType(id = 348, senders = Principal.Role.PRODUCER)
  public record EndSession(String source, String producer, long sessionId)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** The state of a name after a call. */
  public record Membership(boolean isMember) {}
}
