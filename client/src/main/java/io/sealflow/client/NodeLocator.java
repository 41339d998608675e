package io.sealflow.client;

import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.MetadataMessages.LocateNode;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.NodeRecord;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Finds the addresses of nodes that were added or moved after a client had read its cluster file.
 */
final class NodeLocator {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REPEAT_DELAY = Duration.ofSeconds(2);

  private final EventLoop loop;
  private final Supplier<ControllerClient> controllers;
  private final Consumer<NodeSpec> addressListener;
  private final Set<Integer> requestedNodeIds = new HashSet<>();

  NodeLocator(
      EventLoop loop, Supplier<ControllerClient> controllers, Consumer<NodeSpec> addressListener) {
    this.loop = loop;
    this.controllers = controllers;
    this.addressListener = addressListener;
  }

  /** Serves clients that follow the metadata, also while no controller leads. */
  void handleChange(MetadataChange change) {
    change.getUpdated(NodeRecord.class).forEach(node -> addressListener.accept(node.spec()));
  }

  /** Asks the leader for the address of a node that could not be dialed. */
  void locateNode(int nodeId) {
    if (!requestedNodeIds.add(nodeId)) {
      return;
    }

    Runnable allowRepeat = () -> loop.schedule(REPEAT_DELAY, () -> requestedNodeIds.remove(nodeId));
    controllers
        .get()
        .call(
            new LocateNode(nodeId),
            CALL_TIMEOUT,
            node -> {
              addressListener.accept(node);
              allowRepeat.run();
            },
            error -> allowRepeat.run());
  }
}
