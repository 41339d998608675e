package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.MetadataScope;
import io.sealflow.protocol.metadata.SnapshotParts;
import io.sealflow.protocol.metadata.Timeline;
import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;
import java.util.List;

/** The distribution of committed metadata, from any node to nodes and clients. */
public final class MetadataMessages implements MessageCatalog {
  /**
   * Starts or renews a subscription to the changes after {@code version}.
   *
   * @param clusterId 0 if the sender has no metadata yet
   * @param timeline the latest timeline that the sender has
   * @param hasGap whether the sender has missed an update
   */
  @MessageType(
      id = 220,
      senders = {Role.PRODUCER, Role.CONSUMER})
  public record Follow(
      long clusterId, MetadataScope scope, Timeline timeline, long version, boolean hasGap)
      implements Message {}

  /** Answers the {@link Follow} of a node that has metadata which the sender lacks. */
  @MessageType(id = 229)
  public record HistoryMismatch() implements Message {}

  /** Asks for a {@link LeaderStatus} without subscribing. */
  @MessageType(
      id = 221,
      senders = {Role.PRODUCER, Role.CONSUMER})
  public record Probe() implements Message {}

  /**
   * Answers {@link Follow} and {@link Probe}. A new leader also sends it unasked.
   *
   * @param contactAgeMillis the time since the sender's path to the leader last worked in both
   *     directions; 0 on the leader
   */
  @MessageType(id = 222)
  public record LeaderStatus(int leaderId, long term, long contactAgeMillis) implements Message {}

  /** All deltas in the subscriber's scope after {@code fromVersion} up to {@code toVersion}. */
  @MessageType(id = 223)
  public record MetadataUpdate(long fromVersion, long toVersion, List<EncodedDelta> deltas)
      implements Message {}

  /** The {@link MetadataDelta} that creates {@code version}. */
  public record EncodedDelta(long version, byte[] bytes) {}

  /** Bytes of one of the {@link SnapshotParts} of {@code version}. */
  @MessageType(id = 224)
  public record SnapshotChunk(
      long version,
      int featureLevel,
      int offset,
      byte[] bytes,
      boolean endsPart,
      boolean isLastPart)
      implements Message {}

  /** Asks for the next chunk of the snapshot of {@code version}. */
  @MessageType(
      id = 225,
      senders = {Role.PRODUCER, Role.CONSUMER})
  public record FetchSnapshot(MetadataScope scope, long version, int offset) implements Message {}

  /** Returns the registered address of a node. Fails with NOT_FOUND unless the node is live. */
  @MessageType(
      id = 206,
      senders = {Role.PRODUCER, Role.CONSUMER})
  public record LocateNode(int nodeId) implements ControlRequest<NodeSpec> {
    @Override
    public Class<NodeSpec> getReplyType() {
      return NodeSpec.class;
    }
  }
}
