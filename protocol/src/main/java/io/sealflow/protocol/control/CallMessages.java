package io.sealflow.protocol.control;

import io.sealflow.protocol.metadata.ControllerSet;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;

/** The envelopes of calls to the controller leader. */
public final class CallMessages implements MessageCatalog {
  /**
   * A point in one term of a leader. The leader runs a call only while it remembers every call
   * since the call's stamp, so a copy that arrives after the answer has no effect.
   *
   * @param termId a random number, because term numbers repeat after a restart of all controllers
   * @param callCount the number of calls that the leader had accepted
   */
  public record CallStamp(long termId, long callCount, long metadataVersion) {
    public static final CallStamp NONE = new CallStamp(0, 0, 0);
  }

  /**
   * Carries an encoded {@link ControlRequest}, whose own sender roles the leader checks.
   *
   * @param earlierStamp the first stamp under which the call may already have run, or NONE
   */
  @MessageType(
      id = 200,
      senders = {Role.PRODUCER, Role.CONSUMER})
  public record Call(long callId, CallStamp stamp, CallStamp earlierStamp, byte[] request)
      implements Message {}

  /** Carries the encoded reply. */
  @MessageType(id = 201)
  public record CallReply(long callId, byte[] reply) implements Message {}

  /** Ends a call with an error. */
  @MessageType(id = 202)
  public record CallFailure(long callId, ControlException.Code code, String message)
      implements Message {}

  /** Says that the sender is not the leader. {@code leaderId} is its guess, or NO_LEADER. */
  @MessageType(id = 203)
  public record NotLeader(long callId, int leaderId) implements Message {
    public static final int NO_LEADER = -1;
  }

  /** Answers a retry of a call on which the leader is still working. */
  @MessageType(id = 204)
  public record CallPending(long callId) implements Message {}

  /** Refuses a copy of a call. A caller that still waits repeats it with {@code current}. */
  @MessageType(id = 205)
  public record StaleStamp(long callId, CallStamp refused, CallStamp current) implements Message {}

  /**
   * Asks any controller for its {@link ControllerSet}, if that is newer than {@code knownVersion}.
   */
  @MessageType(
      id = 255,
      senders = {Role.PRODUCER, Role.CONSUMER})
  public record GetControllers(int knownVersion) implements Message {}

  /** Answers {@link GetControllers}. */
  @MessageType(id = 256)
  public record ControllersUpdate(ControllerSet controllers) implements Message {}
}
