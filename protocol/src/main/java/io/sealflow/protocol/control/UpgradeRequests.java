package io.sealflow.protocol.control;

import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.call.Done;
import io.sealflow.protocol.wire.MessageCatalog;
import io.sealflow.protocol.wire.MessageType;
import io.sealflow.protocol.wire.Principal.Role;

/** The calls of a rolling upgrade. */
public final class UpgradeRequests implements MessageCatalog {
  /**
   * Fails with CONFLICT unless all nodes run a release that supports {@code level}. A level that
   * the cluster has reached has no effect.
   */
  @MessageType(id = 620, senders = Role.ADMIN)
  public record RaiseFeatureLevel(int level) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }

  /** Records a start of a node as down, without the timeout of its heartbeats. */
  @MessageType(id = 621)
  public record AnnounceStop(int nodeId, long incarnation) implements ControlRequest<Done> {
    @Override
    public Class<Done> getReplyType() {
      return Done.class;
    }
  }
}
