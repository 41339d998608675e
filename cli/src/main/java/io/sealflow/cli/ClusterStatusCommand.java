package io.sealflow.cli;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.BlockedLogs.BlockedLog;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.control.RestartAdvice;
import io.sealflow.protocol.control.StallRequests;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.transport.ClusterFile;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Prints the controller leader's view of the nodes, or their own answers if none leads. */
@Command(
    name = "status",
    description =
        "Lists the nodes. Exits with 3 if one is down or full, no controller leads, a log is blocked, a shard has an alarm, or a source or stage is stalled.")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-16s %-10s %-22s %-9s %6s %8s  %s%n";
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration MIN_QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** Covers the TLS handshake with one more node. */
  private static final Duration QUERY_TIMEOUT_PER_NODE = Duration.ofMillis(30);

  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() {
    ClusterFile cluster = ClusterFile.read(options.getClusterPath());
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    try (SealflowClient client = options.connect()) {
      AdminClient admin = client.getAdminClient();
      ClusterStatus status = findStatus(admin.getStatus(LEADER_TIMEOUT));
      if (status == null) {
        Map<Integer, NodeStatus> answers = queryNodes(admin, cluster.nodes().stream());
        // If all controllers answer, they are electing a leader.
        if (answers.keySet().containsAll(cluster.getNodeIds(NodeRole.CONTROLLER))) {
          status = findStatus(admin.getStatus());
        }
        if (status == null) {
          printWithoutLeader(output, cluster, answers.keySet());
          return ExitStatus.CLUSTER_FAILURE;
        }
      }
      return printStatus(output, admin, status);
    }
  }

  private static @Nullable ClusterStatus findStatus(CompletableFuture<ClusterStatus> call) {
    try {
      return call.join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ControlException refusal
          && refusal.getCode() == ControlException.Code.UNAVAILABLE) {
        return null;
      }
      throw failure;
    }
  }

  private static Map<Integer, NodeStatus> queryNodes(AdminClient admin, Stream<NodeSpec> nodes) {
    Set<Integer> nodeIds = nodes.map(NodeSpec::id).collect(Collectors.toSet());
    Duration timeout = MIN_QUERY_TIMEOUT.plus(QUERY_TIMEOUT_PER_NODE.multipliedBy(nodeIds.size()));
    return admin.getNodeStatuses(nodeIds, timeout).join();
  }

  private static void printWithoutLeader(
      PrintWriter output, ClusterFile cluster, Set<Integer> runningNodeIds) {
    printHeader(output);
    for (NodeSpec node : cluster.nodes()) {
      printRow(output, node, runningNodeIds.contains(node.id()) ? "running" : "down", "-", "-", "");
    }
    output.println("No controller leads, so seals, failover and new producers wait.");
    List<String> absentControllers =
        cluster.nodes().stream()
            .filter(node -> node.roles().contains(NodeRole.CONTROLLER))
            .filter(node -> !runningNodeIds.contains(node.id()))
            .map(NodeSpec::name)
            .toList();
    if (absentControllers.isEmpty()) {
      output.println("All controllers run. Check their logs and the network between them.");
    }
    absentControllers.forEach(
        name -> output.printf("They wait for %s. %s%n", name, RestartAdvice.describeRestart(name)));
  }

  private static int printStatus(PrintWriter output, AdminClient admin, ClusterStatus status) {
    List<BlockedLog> blockedLogs = admin.getBlockedLogs().join().logs();
    List<String> storageAlarms = admin.getStorageAlarms().join();
    // The leader's view can be older than the replacement of a disk, so each node is asked.
    Map<Integer, NodeStatus> answers =
        queryNodes(
            admin,
            status.nodes().stream()
                .map(ClusterStatus.Node::record)
                .filter(NodeRecord::live)
                .map(NodeRecord::spec));
    printHeader(output);
    for (ClusterStatus.Node node : status.nodes()) {
      int nodeId = node.record().spec().id();
      printRow(
          output,
          node.record().spec(),
          describeState(node, answers.get(nodeId)),
          String.valueOf(node.shardCount()),
          String.valueOf(node.segmentCount()),
          nodeId == status.leaderId() ? " (leader)" : "");
    }
    status.missingNodes().forEach(name -> output.println(name + " has never joined"));
    Deployment deployment = status.deployment();
    output.println(
        deployment == null
            ? "No pipeline is deployed."
            : "Pipeline %s, last seal step %d."
                .formatted(deployment.topology().name(), status.lastStep()));
    for (ClusterStatus.Alarm alarm : status.alarms()) {
      output.printf(
          "Alarm on node %d, stage %d, shard %d: %s%n",
          alarm.nodeId(), alarm.stage(), alarm.shard(), alarm.message());
    }
    for (BlockedLog blocked : blockedLogs) {
      output.printf("Log %s is blocked: %s%n", blocked.log(), blocked.reason());
    }
    storageAlarms.forEach(output::println);
    List<StallRequests.Stall> stalls = admin.getStalls().join();
    stalls.forEach(stall -> output.println(stall.cause() + " " + stall.remedy()));
    boolean isHealthy =
        status.missingNodes().isEmpty()
            && status.alarms().isEmpty()
            && blockedLogs.isEmpty()
            && storageAlarms.isEmpty()
            && stalls.isEmpty()
            && status.nodes().stream()
                .allMatch(node -> node.record().live() || node.record().draining());
    return isHealthy ? ExitStatus.SUCCESS : ExitStatus.CLUSTER_FAILURE;
  }

  private static void printHeader(PrintWriter output) {
    output.printf(ROW_FORMAT, "NODE", "ZONE", "ADDRESS", "STATE", "SHARDS", "SEGMENTS", "ROLES");
  }

  private static void printRow(
      PrintWriter output,
      NodeSpec node,
      String state,
      String shards,
      String segments,
      String note) {
    String roles =
        node.roles().stream()
            .sorted()
            .map(role -> role.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", "));
    output.printf(
        ROW_FORMAT,
        node.name(),
        node.zone(),
        node.host() + ":" + node.port(),
        state,
        shards,
        segments,
        roles + note);
  }

  private static String describeState(ClusterStatus.Node node, @Nullable NodeStatus answer) {
    if (node.record().draining()) {
      return node.shardCount() + node.segmentCount() == 0 ? "drained" : "draining";
    }
    if (answer == null) {
      return node.record().live() ? "unknown" : "down";
    }
    return answer.isRepairing() ? "repairing" : "live";
  }
}
