package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.BlockedLogs.BlockedLog;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.Deployment;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Prints the controller leader's view of the nodes. */
@Command(
    name = "status",
    description =
        "Lists the nodes. Exits with 3 if one is down or full, a log is blocked or a shard has an alarm.")
final class ClusterStatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-16s %-10s %-22s %-9s %6s %8s  %s%n";

  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() {
    ClusterStatus status;
    List<BlockedLog> blockedLogs;
    List<String> storageAlarms;
    try (SealflowClient client = options.connect()) {
      status = client.getAdminClient().getStatus().join();
      blockedLogs = client.getAdminClient().getBlockedLogs().join().logs();
      storageAlarms = client.getAdminClient().getStorageAlarms().join();
    }
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    output.printf(ROW_FORMAT, "NODE", "ZONE", "ADDRESS", "STATE", "SHARDS", "SEGMENTS", "ROLES");
    status.nodes().forEach(node -> printNode(output, node, status.leaderId()));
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
    boolean isHealthy =
        status.missingNodes().isEmpty()
            && status.alarms().isEmpty()
            && blockedLogs.isEmpty()
            && storageAlarms.isEmpty()
            && status.nodes().stream()
                .allMatch(node -> node.record().live() || node.record().draining());
    return isHealthy ? ExitStatus.SUCCESS : ExitStatus.CLUSTER_FAILURE;
  }

  private static void printNode(PrintWriter output, ClusterStatus.Node node, int leaderId) {
    NodeSpec spec = node.record().spec();
    String roles =
        spec.roles().stream()
            .sorted()
            .map(role -> role.name().toLowerCase(Locale.ROOT))
            .collect(Collectors.joining(", "));
    output.printf(
        ROW_FORMAT,
        spec.name(),
        spec.zone(),
        spec.host() + ":" + spec.port(),
        describeState(node),
        node.shardCount(),
        node.segmentCount(),
        roles + (spec.id() == leaderId ? " (leader)" : ""));
  }

  private static String describeState(ClusterStatus.Node node) {
    if (node.record().draining()) {
      return node.shardCount() + node.segmentCount() == 0 ? "drained" : "draining";
    }
    return node.record().live() ? "live" : "down";
  }
}
