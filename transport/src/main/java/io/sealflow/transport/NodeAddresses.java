package io.sealflow.transport;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The addresses at which nodes are dialed. One from the metadata is not trusted by itself, because
 * a restored copy of a cluster has the addresses and the credentials of the original.
 */
final class NodeAddresses {
  private final Map<Integer, NodeSpec> declaredNodes = new HashMap<>();
  private final Map<Integer, NodeSpec> registeredNodes = new HashMap<>();

  /** The nodes that were last dialed at their registered address. */
  private final Set<Integer> redirectedIds = new HashSet<>();

  /** The controllers' addresses in the local cluster file and in those of trusted nodes. */
  private final Set<String> controllerAddresses = new TreeSet<>();

  NodeAddresses(List<NodeSpec> nodes) {
    for (NodeSpec node : nodes) {
      declaredNodes.put(node.id(), node);
      if (node.roles().contains(NodeRole.CONTROLLER)) {
        controllerAddresses.add(formatAddress(node));
      }
    }
  }

  void addRegisteredNode(NodeSpec node) {
    NodeSpec declared = declaredNodes.get(node.id());
    if (declared != null && formatAddress(declared).equals(formatAddress(node))) {
      registeredNodes.remove(node.id());
    } else {
      registeredNodes.put(node.id(), node);
    }
  }

  /** Returns the address for a dial: first the declared one, and after a failure the other one. */
  @Nullable NodeSpec selectAddress(int nodeId, boolean hasFailed) {
    boolean isRedirected =
        registeredNodes.containsKey(nodeId)
            && (!declaredNodes.containsKey(nodeId) || redirectedIds.contains(nodeId) != hasFailed);
    if (isRedirected) {
      redirectedIds.add(nodeId);
      return registeredNodes.get(nodeId);
    }
    redirectedIds.remove(nodeId);
    return declaredNodes.get(nodeId);
  }

  Set<String> getControllerAddresses() {
    return controllerAddresses;
  }

  /**
   * Returns whether the node that has answered the last dial belongs to this copy of the cluster.
   */
  boolean isSameCopy(int nodeId, Set<String> peerControllerAddresses) {
    return !redirectedIds.contains(nodeId)
        || !Collections.disjoint(controllerAddresses, peerControllerAddresses);
  }

  void addControllerAddresses(Set<String> peerControllerAddresses) {
    controllerAddresses.addAll(peerControllerAddresses);
  }

  private static String formatAddress(NodeSpec node) {
    return node.host() + ":" + node.port();
  }
}
