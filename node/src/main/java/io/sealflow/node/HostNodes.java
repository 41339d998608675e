package io.sealflow.node;

import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds and stops the nodes of a cluster file on this host, whichever process started them. */
public final class HostNodes {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  private HostNodes() {}

  /** Returns the nodes whose {@code host} is an address of this machine. */
  public static List<NodeSpec> findLocalNodes(ClusterFile cluster) {
    Map<String, Boolean> localHosts = new HashMap<>();
    return cluster.nodes().stream()
        .filter(node -> localHosts.computeIfAbsent(node.host(), HostNodes::isLocalHost))
        .toList();
  }

  public static NodeSpec getNode(ClusterFile cluster, String name) {
    return cluster.nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s has no node '%s'; its nodes are %s"
                        .formatted(
                            cluster.path(),
                            name,
                            cluster.nodes().stream().map(NodeSpec::name).toList())));
  }

  /** Returns the process that has locked the node's data directory. */
  public static Optional<ProcessHandle> findProcess(ClusterFile cluster, NodeSpec node) {
    return NodeSettings.parse(cluster).getDataDirectory(node).findProcess();
  }

  /** Stops those of {@code nodes} that run on this host, and returns their count. */
  public static int stopNodes(ClusterFile cluster, List<NodeSpec> nodes) {
    Supplier<List<ProcessHandle>> running =
        () -> nodes.stream().flatMap(node -> findProcess(cluster, node).stream()).toList();
    List<ProcessHandle> processes = running.get();
    processes.forEach(ProcessHandle::destroy);
    if (!Polling.waitUntil(() -> running.get().isEmpty(), EXIT_TIMEOUT)) {
      running.get().forEach(ProcessHandle::destroyForcibly);
      if (!Polling.waitUntil(() -> running.get().isEmpty(), EXIT_TIMEOUT)) {
        throw new ClusterException("the processes " + running.get() + " have not ended");
      }
    }
    return processes.size();
  }

  private static boolean isLocalHost(String host) {
    try {
      InetAddress address = InetAddress.getByName(host);
      return address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null;
    } catch (UnknownHostException unresolved) {
      return false;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
