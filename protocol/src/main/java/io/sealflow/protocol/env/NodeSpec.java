package io.sealflow.protocol.env;

import java.util.Set;

/**
 * A node as the cluster file declares it.
 *
 * @param httpPort metrics, health and, on a gateway, the HTTP API
 */
public record NodeSpec(
    int id, String name, String zone, String host, int port, int httpPort, Set<NodeRole> roles) {
  public NodeSpec withRoles(Set<NodeRole> newRoles) {
    return new NodeSpec(id, name, zone, host, port, httpPort, newRoles);
  }
}
