package io.sealflow.node;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The shape of a generated local cluster. The nodes of each role are spread over three zones, and
 * the first three ingest nodes are also sequencers.
 *
 * @param settings entries of the cluster file's {@code settings}, such as {@code memory: 1GiB}
 */
public record ClusterLayout(
    int controllerCount,
    int ingestCount,
    int workerCount,
    int gatewayCount,
    Map<String, String> settings,
    Sharing sharing,
    int lookupCount) {
  /** What the roles have in common. */
  public enum Sharing {
    /** Each node has its own process. */
    NONE,
    /** The workers of a zone share a process, and its ingest nodes another. */
    PROCESSES,
    /** The n-th node has every role whose count is at least n. */
    NODES
  }

  /** Three controllers, three ingest nodes and three workers. */
  public static final ClusterLayout DEFAULT = new ClusterLayout(3, 3, 3);

  private static final int ZONE_COUNT = 3;

  public ClusterLayout {
    if (controllerCount < 1 || ingestCount < 3 || workerCount < 3 || gatewayCount < 0) {
      throw new IllegalArgumentException(
          "a cluster needs at least 1 controller, 3 ingest nodes and 3 workers, but has %d, %d and %d"
              .formatted(controllerCount, ingestCount, workerCount));
    }
  }

  public ClusterLayout(
      int controllerCount,
      int ingestCount,
      int workerCount,
      int gatewayCount,
      Map<String, String> settings) {
    this(controllerCount, ingestCount, workerCount, gatewayCount, settings, Sharing.NONE, 0);
  }

  public ClusterLayout(int controllerCount, int ingestCount, int workerCount) {
    this(controllerCount, ingestCount, workerCount, 0, Map.of());
  }

  /** Declares the nodes, with ids from 1, on free loopback ports. */
  public List<NodeSpec> createNodes() {
    int nodeCount = controllerCount + ingestCount + workerCount + gatewayCount + lookupCount;
    Iterator<Integer> ports = LoopbackPorts.findFreePorts(2 * nodeCount).iterator();
    List<NodeSpec> nodes = new ArrayList<>();
    addNodes(nodes, NodeRole.CONTROLLER, controllerCount, ports);
    addNodes(nodes, NodeRole.INGEST, ingestCount, ports);
    addNodes(nodes, NodeRole.WORKER, workerCount, ports);
    addNodes(nodes, NodeRole.GATEWAY, gatewayCount, ports);
    addNodes(nodes, NodeRole.LOOKUP, lookupCount, ports);
    return nodes;
  }

  /** Returns this layout with fewer processes, which start sooner on few cores. */
  public ClusterLayout withSharedNodes() {
    return withSharing(Sharing.NODES);
  }

  public ClusterLayout withSharing(Sharing newSharing) {
    return new ClusterLayout(
        controllerCount, ingestCount, workerCount, gatewayCount, settings, newSharing, lookupCount);
  }

  public ClusterLayout withLookupCount(int newCount) {
    return new ClusterLayout(
        controllerCount, ingestCount, workerCount, gatewayCount, settings, sharing, newCount);
  }

  /**
   * Returns this layout for a cluster that lives for seconds, in which the optimizing JIT compiler
   * would cost more than it saves (journal/interface-speed.md).
   */
  public ClusterLayout withoutOptimizingCompiler() {
    Map<String, String> changed = new TreeMap<>(settings);
    changed.merge(
        NodeSettings.JAVA_OPTIONS,
        "-XX:TieredStopAtLevel=1",
        (first, second) -> first + " " + second);
    return new ClusterLayout(
        controllerCount, ingestCount, workerCount, gatewayCount, changed, sharing, lookupCount);
  }

  private void addNodes(List<NodeSpec> nodes, NodeRole role, int count, Iterator<Integer> ports) {
    boolean sharesNodes = sharing == Sharing.NODES && role != NodeRole.LOOKUP;
    boolean sharesProcesses =
        sharing == Sharing.PROCESSES
            && count > ZONE_COUNT
            && (role == NodeRole.WORKER || role == NodeRole.INGEST);
    for (int index = 0; index < count; index++) {
      Set<NodeRole> roles = EnumSet.of(role);
      if (role == NodeRole.INGEST && index < ZONE_COUNT) {
        roles.add(NodeRole.SEQUENCER);
      } else if (role == NodeRole.LOOKUP) {
        roles.add(NodeRole.WORKER);
      }
      if (sharesNodes && index < nodes.size()) {
        NodeSpec node = nodes.get(index);
        roles.addAll(node.roles());
        nodes.set(index, node.withRoles(roles));
        continue;
      }
      String name =
          (sharesNodes ? "node" : role.name().toLowerCase(Locale.ROOT)) + "-" + (index + 1);
      String zone = "zone-" + (index % ZONE_COUNT + 1);
      String process = sharesProcesses ? zone + "-" + role.name().toLowerCase(Locale.ROOT) : name;
      nodes.add(
          new NodeSpec(
              nodes.size() + 1,
              name,
              zone,
              "127.0.0.1",
              ports.next(),
              ports.next(),
              roles,
              process));
    }
  }
}
