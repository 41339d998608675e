package io.sealflow.protocol.env;

import io.sealflow.protocol.wire.Message;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Unreliable messaging. A message usually arrives once and in order, but may be lost, duplicated or
 * reordered. All messages for one peer from one event loop iteration share a frame.
 */
public interface Network {
  /** The limit on the encoded size of one message; sending a larger one is an error. */
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Returns the peer for a node of the cluster; connects and reconnects on demand. */
  Peer getPeer(int nodeId);

  /** Makes known the address of a node that the cluster file may lack. */
  default void addNode(NodeSpec node) {}

  /** Returns the cluster's feature level as far as it is known. Messages are encoded at it. */
  int getFeatureLevel();

  /** Records that the controllers have committed {@code level}; a lower one has no effect. */
  void raiseFeatureLevel(int level);

  /** Describes the connected clients whose release does not support {@code featureLevel}. */
  default List<String> findOutdatedClients(int featureLevel) {
    return List.of();
  }

  /** Sets the only handler of {@code type}. A message without a handler is dropped. */
  <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler);

  /** Handles {@code message} as if it had arrived from {@code sender}, which must be a node. */
  void dispatchMessage(Peer sender, Message message);
}
