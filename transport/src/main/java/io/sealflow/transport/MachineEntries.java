package io.sealflow.transport;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Expands an entry of a cluster file into several nodes, and checks which share a process. */
final class MachineEntries {
  static final int MAX_COUNT = 256;

  /** A derived id is this times the entry's, plus a number that no change of a count affects. */
  private static final int ID_FACTOR = 1000;

  private static final int INGEST_ID_OFFSET = 500;
  private static final int MAX_PORT = 65_535;

  private MachineEntries() {}

  /**
   * Returns the nodes of {@code entry}. The first has its id, name and ports.
   *
   * @param workerCount 0 to leave the role worker, if there is one, on the first node
   */
  static List<NodeSpec> expandEntry(NodeSpec entry, int ingestCount, int workerCount) {
    requireRole(entry, NodeRole.INGEST, ingestCount, "ingest_count");
    requireRole(entry, NodeRole.WORKER, workerCount, "worker_count");
    if (workerCount > 0 && entry.roles().contains(NodeRole.LOOKUP)) {
      throw new IllegalArgumentException(
          entry.name() + " has the role lookup, which excludes worker_count");
    }
    Set<NodeRole> otherRoles = EnumSet.copyOf(entry.roles());
    otherRoles.remove(NodeRole.WORKER);
    boolean separatesWorkers = workerCount > 0 && !otherRoles.isEmpty();
    List<NodeSpec> nodes =
        new ArrayList<>(List.of(separatesWorkers ? entry.withRoles(otherRoles) : entry));
    for (int number = 2; number <= ingestCount; number++) {
      addNode(nodes, NodeRole.INGEST, number, entry.process());
    }
    for (int number = separatesWorkers ? 1 : 2; number <= workerCount; number++) {
      addNode(
          nodes, NodeRole.WORKER, number, entry.process() + (separatesWorkers ? "-workers" : ""));
    }
    return nodes;
  }

  private static void requireRole(NodeSpec entry, NodeRole role, int count, String key) {
    if (count > 0 && !entry.roles().contains(role)) {
      throw new IllegalArgumentException(
          "%s has %s, but not the role %s".formatted(entry.name(), key, getRoleName(role)));
    }
  }

  private static void addNode(List<NodeSpec> nodes, NodeRole role, int number, String process) {
    NodeSpec entry = nodes.get(0);
    long id =
        (long) ID_FACTOR * entry.id() + number + (role == NodeRole.INGEST ? INGEST_ID_OFFSET : 0);
    int port = entry.port() + 2 * nodes.size();
    if (id >= Integer.MAX_VALUE || port >= MAX_PORT) {
      throw new IllegalArgumentException(
          "%s needs a lower id or port, because one of its nodes would have the id %d and the ports %d and %d"
              .formatted(entry.name(), id, port, port + 1));
    }
    String name = entry.name() + "-" + getRoleName(role) + "-" + number;
    nodes.add(
        new NodeSpec(
            (int) id, name, entry.zone(), entry.host(), port, port + 1, Set.of(role), process));
  }

  private static String getRoleName(NodeRole role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  static void checkProcesses(List<NodeSpec> nodes) {
    Map<String, NodeSpec> firstNodes = new HashMap<>();
    for (NodeSpec node : nodes) {
      NodeSpec first = firstNodes.putIfAbsent(node.process(), node);
      if (first != null) {
        checkPair(first, node);
      }
    }
    for (NodeSpec node : nodes) {
      if (firstNodes.containsKey(node.name()) && !node.process().equals(node.name())) {
        throw new IllegalArgumentException(
            "%s names both a process and a node of another one".formatted(node.name()));
      }
    }
    for (NodeRole role : List.of(NodeRole.CONTROLLER, NodeRole.INGEST, NodeRole.WORKER)) {
      checkProcessCount(nodes.stream().filter(node -> node.roles().contains(role)).toList(), role);
    }
  }

  private static void checkPair(NodeSpec first, NodeSpec node) {
    String prefix =
        "%s and %s share the process %s, ".formatted(first.name(), node.name(), node.process());
    if (!first.host().equals(node.host()) || !first.zone().equals(node.zone())) {
      throw new IllegalArgumentException(prefix + "so they need the same host and zone");
    }
    Set<NodeRole> roles = EnumSet.copyOf(first.roles());
    roles.addAll(node.roles());
    if (roles.contains(NodeRole.WORKER) && roles.size() > 1) {
      throw new IllegalArgumentException(
          prefix + "but workers share one only with workers; worker_count separates them");
    }
  }

  private static void checkProcessCount(List<NodeSpec> nodes, NodeRole role) {
    long count = nodes.stream().map(NodeSpec::process).distinct().count();
    long minCount = role == NodeRole.CONTROLLER ? nodes.size() : Math.min(3, nodes.size());
    if (count < minCount) {
      throw new IllegalArgumentException(
          "the nodes with the role %s need at least %d processes, so that their replicas fail separately, but have %d"
              .formatted(getRoleName(role), minCount, count));
    }
  }
}
