package io.sealflow.protocol.env;

import io.sealflow.protocol.wire.Message;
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

  /** Sets the only handler of {@code type}. A message without a handler is dropped. */
  <M extends Message> void setHandler(Class<M> type, BiConsumer<Peer, M> handler);

  /** Handles {@code message} as if it had arrived from {@code sender}, which must be a node. */
  void dispatchMessage(Peer sender, Message message);
}
