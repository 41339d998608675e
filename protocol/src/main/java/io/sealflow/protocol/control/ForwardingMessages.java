package io.sealflow.protocol.control;

import io.sealflow.protocol.control.CallMessages.Call;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;

/**
 * The envelopes in which a controller forwards messages around a failed link of the leader.
 *
 * <p>{@code metadataVersion} is that controller's version when it accepted the message. A node
 * drops the envelope if it knows a later revocation, which may cover the original sender.
 */
public final class ForwardingMessages implements MessageCatalog {
  /** Asks a controller to send {@code call} to the controller {@code targetId}. */
  @MessageType(
      id = 273,
      senders = {Role.PRODUCER, Role.CONSUMER})
  public record ForwardCall(int targetId, Call call) implements Message {}

  /** A call whose caller the sending controller has authenticated as {@code principal}. */
  @MessageType(id = 274)
  public record ForwardedCall(Principal principal, int callerId, long metadataVersion, Call call)
      implements Message {}

  /**
   * Asks the sender of a {@link ForwardedCall} to send the encoded {@code answer} to the caller.
   */
  @MessageType(id = 275)
  public record ForwardAnswer(Principal principal, long callId, byte[] answer) implements Message {}

  /** Asks a controller to send the encoded {@code message} to the node {@code targetId}. */
  @MessageType(id = 276)
  public record ForwardMessage(int targetId, byte[] message) implements Message {}

  /** An encoded message or answer of the node {@code senderId}. */
  @MessageType(id = 277)
  public record ForwardedMessage(int senderId, long metadataVersion, byte[] message)
      implements Message {}

  /** Tests both directions of a direct link. It is never forwarded. */
  @MessageType(id = 278)
  public record LinkProbe() implements Message {}

  /** Answers a {@link LinkProbe}. */
  @MessageType(id = 279)
  public record LinkProbeReply() implements Message {}
}
