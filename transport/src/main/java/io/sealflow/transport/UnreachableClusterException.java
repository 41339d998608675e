package io.sealflow.transport;

/** No node has accepted a connection, so a later attempt may succeed. */
public final class UnreachableClusterException extends ClusterException {
  UnreachableClusterException(String connectionFailures) {
    super("the cluster is unreachable; " + connectionFailures);
  }
}
