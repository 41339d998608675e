package io.sealflow.protocol.env;

import io.sealflow.protocol.wire.Message;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;

/** A node or a client's connection. One peer is always represented by the same object. */
public interface Peer {
  int CLIENT_NODE_ID = -1;

  /** Returns the peer's node id, or {@link #CLIENT_NODE_ID}. */
  int getNodeId();

  /** Returns the authenticated identity of a peer from which a message has arrived. */
  Principal getPrincipal();

  /** Queues {@code message} without blocking; drops it if the peer's bounded queue is full. */
  void send(Message message);

  /** Returns the feature level for a value that a message to this peer carries as bytes. */
  default int getFeatureLevel() {
    return SoftwareRelease.CURRENT.minLevel();
  }

  /** Returns false while so much is queued that a sender of bulk data should wait. */
  boolean isWritable();

  /** Connects unless a connection exists, so that the next message waits for no handshake. */
  void connect();

  /**
   * Returns whether the peer's host refuses connections, which shows that its process has ended.
   */
  default boolean isRefused() {
    return false;
  }

  /**
   * Returns the count of all bytes received on the connection if they end inside a frame, and
   * otherwise 0. A peer is not silent while this grows, although none of its messages arrives.
   */
  default long getPartialFramePosition() {
    return 0;
  }
}
