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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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

  /**
   * Returns the nodes of the process {@code name}, or of the one that runs the node {@code name}.
   */
  public static List<NodeSpec> getProcessNodes(ClusterFile cluster, String name) {
    NodeSpec member =
        cluster.nodes().stream()
            .filter(node -> node.process().equals(name))
            .findFirst()
            .orElseGet(() -> getNode(cluster, name));
    return cluster.nodes().stream().filter(member::sharesProcess).toList();
  }

  /** Returns whether a process has locked the node's data directory. */
  public static boolean isRunning(ClusterFile cluster, NodeSpec node) {
    return NodeSettings.parse(cluster).getDataDirectory(node).isLocked();
  }

  /**
   * Stops those of {@code nodes} that run on this host, and returns their count. Unless they are
   * the whole cluster, they make a {@link GracefulStop}.
   */
  public static int stopNodes(ClusterFile cluster, List<NodeSpec> nodes) {
    NodeSettings settings = NodeSettings.parse(cluster);
    Map<NodeSpec, ProcessHandle> processes = new LinkedHashMap<>();
    nodes.forEach(
        node ->
            settings
                .getDataDirectory(node)
                .findProcess()
                .ifPresent(process -> processes.put(node, process)));
    Supplier<List<ProcessHandle>> running =
        () ->
            processes.entrySet().stream()
                .filter(entry -> isRunning(cluster, entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    if (nodes.containsAll(cluster.nodes())) {
      processes.keySet().forEach(node -> settings.getDataDirectory(node).clearReady());
    }
    processes.values().forEach(ProcessHandle::destroy);
    if (!Polling.waitUntil(() -> running.get().isEmpty(), EXIT_TIMEOUT)) {
      running.get().forEach(ProcessHandle::destroyForcibly);
      if (!Polling.waitUntil(() -> running.get().isEmpty(), EXIT_TIMEOUT)) {
        throw new ClusterException("the processes " + running.get() + " have not ended");
      }
    }
    List<String> foreignNames =
        nodes.stream()
            .filter(node -> !processes.containsKey(node) && isRunning(cluster, node))
            .map(NodeSpec::name)
            .toList();
    if (!foreignNames.isEmpty()) {
      throw new ClusterException(
          "the nodes %s run in another container, on another host or under another user; stop them there"
              .formatted(foreignNames));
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
