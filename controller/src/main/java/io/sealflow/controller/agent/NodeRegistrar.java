package io.sealflow.controller.agent;

import io.sealflow.controller.agent.NodeMessages.RegisterNode;
import io.sealflow.controller.agent.NodeMessages.Registration;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogDependency;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.util.List;
import java.util.function.Consumer;

/**
 * Registers this start of a node, and stops the node if its disk is not of the cluster's history.
 */
final class NodeRegistrar {
  private final NodeContext context;
  private final ControllerClient controllers;
  private final Runnable onRegistered;
  private final DiskIdentityStore identityStore;
  private final List<LogDependency> dependencies;
  private final List<LogPosition> outputEnds;
  private final long maxHeapBytes;
  private boolean isRegistered;
  private boolean isVerifying;

  NodeRegistrar(
      NodeContext context,
      ControllerClient controllers,
      DiskIdentityStore identityStore,
      List<LogDependency> dependencies,
      List<LogPosition> outputEnds,
      long maxHeapBytes,
      Runnable onRegistered) {
    this.maxHeapBytes = maxHeapBytes;
    this.outputEnds = outputEnds;
    this.dependencies = dependencies;
    this.context = context;
    this.controllers = controllers;
    this.onRegistered = onRegistered;
    this.identityStore = identityStore;
  }

  boolean isRegistered() {
    return isRegistered;
  }

  void registerNode(long previousIncarnation) {
    sendRegistration(previousIncarnation, this::handleRegistration);
  }

  /** Has the leader check the disk again, because the controllers may have been restored. */
  void verifyDisk() {
    if (isRegistered && !isVerifying) {
      isVerifying = true;
      sendRegistration(0, _ -> isVerifying = false);
    }
  }

  private void sendRegistration(long previousIncarnation, Consumer<Registration> onAccepted) {
    controllers.call(
        new RegisterNode(
            context.node(),
            identityStore.getIdentity(),
            dependencies,
            outputEnds,
            maxHeapBytes,
            context.incarnation(),
            previousIncarnation,
            SoftwareRelease.CURRENT),
        ControllerClient.NO_TIMEOUT,
        registration -> {
          if (registration.refusal() != null) {
            throw new ControlException(ControlException.Code.CONFLICT, registration.refusal());
          }
          onAccepted.accept(registration);
        },
        failure -> {
          throw failure;
        });
  }

  private void handleRegistration(Registration registration) {
    if (registration.incarnation() != context.incarnation()) {
      identityStore.acceptDisk(
          registration.position(), () -> registerNode(registration.incarnation()));
      return;
    }
    identityStore.storeClusterId(registration.clusterId());
    isRegistered = true;
    onRegistered.run();
  }
}
