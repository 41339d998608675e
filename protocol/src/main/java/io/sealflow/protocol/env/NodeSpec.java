package io.sealflow.protocol.env;

import io.sealflow.protocol.wire.SinceRevision;
import java.util.Objects;
import java.util.Set;

/**
 * A node as the cluster file declares it.
 *
 * @param httpPort metrics, health and, on a gateway, the HTTP API
 * @param process names the JVM that runs the node. Its nodes fail together, so they never hold two
 *     replicas of one log or shard
 */
public record NodeSpec(
    int id,
    String name,
    String zone,
    String host,
    int port,
    int httpPort,
    Set<NodeRole> roles,
    @SinceRevision(4) String process) {
  public NodeSpec {
    process = Objects.requireNonNullElse(process, name);
  }

  /** Declares a node with a process of its own. */
  public NodeSpec(
      int id, String name, String zone, String host, int port, int httpPort, Set<NodeRole> roles) {
    this(id, name, zone, host, port, httpPort, roles, name);
  }

  public NodeSpec withRoles(Set<NodeRole> newRoles) {
    return new NodeSpec(id, name, zone, host, port, httpPort, newRoles, process);
  }

  /** Returns whether {@code other} is this node, or runs in the same JVM. */
  public boolean sharesProcess(NodeSpec other) {
    return process.equals(other.process);
  }
}
