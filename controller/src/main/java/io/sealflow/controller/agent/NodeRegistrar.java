package io.sealflow.controller.agent;

import io.sealflow.controller.agent.NodeMessages.RegisterNode;
import io.sealflow.controller.agent.NodeMessages.Registration;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.NodeContext;
import java.util.HexFormat;
import java.util.List;

/**
 * Registers this start of a node, and binds the node's disk to the cluster. The cluster id is the
 * name of a directory, whose creation is atomic.
 */
final class NodeRegistrar {
  private final NodeContext context;
  private final ControllerClient controllers;
  private final Runnable onRegistered;
  private final Disk clusterIdDirectory;

  NodeRegistrar(NodeContext context, ControllerClient controllers, Runnable onRegistered) {
    this.context = context;
    this.controllers = controllers;
    this.onRegistered = onRegistered;
    clusterIdDirectory = context.disk().openDirectory("cluster-id");
  }

  void registerNode(long previousIncarnation) {
    List<String> names = clusterIdDirectory.listNames();
    long clusterId = names.isEmpty() ? 0 : HexFormat.fromHexDigitsToLong(names.getFirst());
    controllers.call(
        new RegisterNode(context.node(), clusterId, context.incarnation(), previousIncarnation),
        ControllerClient.NO_TIMEOUT,
        this::handleRegistration,
        failure -> {
          throw failure;
        });
  }

  private void handleRegistration(Registration registration) {
    if (registration.incarnation() != context.incarnation()) {
      registerNode(registration.incarnation());
      return;
    }
    clusterIdDirectory.openDirectory(HexFormat.of().toHexDigits(registration.clusterId()));
    onRegistered.run();
  }
}
