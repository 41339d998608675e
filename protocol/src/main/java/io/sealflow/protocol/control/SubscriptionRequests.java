package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.metadata.HistoryPosition;
import io.sealflow.protocol.metadata.LegacyCursorAcceptance;
import io.sealflow.protocol.metadata.SinkSubscription;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.Principal.Role;
import org.jspecify.annotations.Nullable;

/**
 * The calls of consumers to the controller leader. A gateway names its client as {@code delegator},
 * whose permissions then apply. That component is ignored in the call of a consumer.
 */
public final class SubscriptionRequests implements MessageCatalog {
  /**
   * Returns a subscription. If it is absent, creates it at the oldest retained entries with
   * revision 0, or fails with NOT_FOUND if {@code create} is false.
   *
   * @param expectedToken unless it is null or the current {@link LastDeletion#token}, a creation
   *     fails with UNAVAILABLE
   */
  @MessageType(id = 211, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record GetSubscription(
      String sink,
      String name,
      boolean create,
      @Nullable Long expectedToken,
      @Nullable Principal delegator)
      implements ControlRequest<SinkSubscription> {
    public GetSubscription(String sink, String name, boolean create) {
      this(sink, name, create, null, null);
    }

    @Override
    public Class<SinkSubscription> getReplyType() {
      return SinkSubscription.class;
    }
  }

  /**
   * Stores {@code subscription} if the stored one is {@code predecessor} or an earlier revision of
   * the same committer; returns the stored one. Fails with INVALID_REQUEST if the cluster lacks the
   * {@code history} of its cursor.
   */
  @MessageType(id = 212, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record CommitSubscription(
      SinkSubscription subscription,
      SinkSubscription.CommitId predecessor,
      HistoryPosition history,
      @Nullable Principal delegator)
      implements ControlRequest<SinkSubscription> {
    public CommitSubscription(
        SinkSubscription subscription,
        SinkSubscription.CommitId predecessor,
        HistoryPosition history) {
      this(subscription, predecessor, history, null);
    }

    @Override
    public Class<SinkSubscription> getReplyType() {
      return SinkSubscription.class;
    }
  }

  /** Asks when a subscription's deletion was last requested. */
  @MessageType(id = 217, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record GetLastDeletion(String sink, String name) implements ControlRequest<LastDeletion> {
    @Override
    public Class<LastDeletion> getReplyType() {
      return LastDeletion.class;
    }
  }

  /**
   * The reply to {@link GetLastDeletion}.
   *
   * @param token changes with each deletion and each leader
   * @param ageNanos a lower bound of the time since that deletion
   */
  public record LastDeletion(long token, long ageNanos) {}

  /**
   * Deletes a subscription if it exists.
   *
   * @param expectedToken unless it is null or the current {@link LastDeletion#token}, the call
   *     fails with UNAVAILABLE
   */
  @MessageType(id = 213, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record DeleteSubscription(
      String sink, String name, @Nullable Long expectedToken, @Nullable Principal delegator)
      implements ControlRequest<Done> {
    @Override
    public boolean needsCurrentStamp() {
      return true;
    }

    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Stores the {@link LegacyCursorAcceptance}. */
  @MessageType(id = 295, senders = Role.ADMIN)
  public record AcceptLegacyCursors() implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /**
   * Asks whether the cluster's history contains {@code position}. It contains {@link
   * HistoryPosition#UNKNOWN} after {@link AcceptLegacyCursors}.
   */
  @MessageType(id = 214, senders = Role.CONSUMER, allowsSinkReaders = true)
  public record CheckHistory(HistoryPosition position) implements ControlRequest<HistoryCheck> {
    @Override
    public Class<HistoryCheck> getReplyType() {
      return HistoryCheck.class;
    }
  }

  /** The answer to {@link CheckHistory}. */
  public record HistoryCheck(boolean isContained) {}
}
