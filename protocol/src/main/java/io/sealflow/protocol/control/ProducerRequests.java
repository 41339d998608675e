package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.metadata.KnownFiles;
import io.sealflow.protocol.metadata.ProducerInputs.ExternalInput;
import io.sealflow.protocol.metadata.ProducerInputs.Input;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls about one producer name that open no session and change no producer set. */
public final class ProducerRequests implements MessageCatalog {
  /** Describes a name, which need not be known. */
  @MessageType(id = 260, senders = Principal.Role.PRODUCER)
  public record DescribeProducer(String source, String producer)
      implements ControlRequest<ProducerDescription> {
    @Override
    public Class<ProducerDescription> getReplyType() {
      return ProducerDescription.class;
    }
  }

  /**
   * What the controllers know of a name.
   *
   * @param lastSequence the last saved sequence number; for a member, only a lower bound
   * @param sealedBefore the time before which a new session starts with all keys sealed; for a
   *     member, only a lower bound
   * @param externalInput that of the name's last reservation, even if it has been released
   */
  public record ProducerDescription(
      boolean isMember,
      boolean hasSessionTimeout,
      long lastSequence,
      long sealedBefore,
      InputHistory history,
      @Nullable ExternalInput externalInput,
      boolean isSourceSelfSealing) {}

  /** Reads the exact position of a name, which need not be known. Fences no session. */
  @MessageType(id = 309, senders = Principal.Role.PRODUCER)
  public record GetProducerPosition(String source, String producer)
      implements ControlRequest<ProducerPosition> {
    @Override
    public Class<ProducerPosition> getReplyType() {
      return ProducerPosition.class;
    }
  }

  /**
   * What a name has committed, including all that was acknowledged before the call.
   *
   * @param epoch the number of its openings
   */
  public record ProducerPosition(
      boolean isMember, long epoch, long lastSequence, long sealedBefore) {}

  /**
   * The inputs of a name, oldest first.
   *
   * @param isResumable whether the name has sent nothing but the last input since that began; known
   *     once a later session has opened
   */
  public record InputHistory(
      long revision, List<Input> inputs, boolean isResumable, KnownFiles knownFiles) {
    public InputHistory(long revision, List<Input> inputs, boolean isResumable) {
      this(revision, inputs, isResumable, KnownFiles.EMPTY);
    }
  }

  /**
   * Replaces the history of a name with an open session. Fails with CONFLICT if either is outdated.
   */
  @MessageType(id = 261, senders = Principal.Role.PRODUCER)
  public record StoreInputs(String source, String producer, long sessionId, InputHistory history)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /**
   * Lets only {@code owner} open a member's name until that member is removed. Fails with CONFLICT
   * if the session is fenced.
   */
  @MessageType(id = 297, senders = Principal.Role.PRODUCER)
  public record ReserveProducer(
      String source, String producer, long sessionId, String owner, @Nullable ExternalInput input)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /**
   * Removes the members whose external input that of {@code producer} {@link ExternalInput#replaces
   * replaces}, if the caller may write under their names.
   */
  @MessageType(id = 298, senders = Principal.Role.PRODUCER)
  public record RemoveObsoleteProducers(String source, String producer)
      implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }
}
