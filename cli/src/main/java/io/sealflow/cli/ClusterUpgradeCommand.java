package io.sealflow.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import io.sealflow.client.SealflowClient;
import io.sealflow.client.health.HealthCheck;
import io.sealflow.protocol.control.AdminRequests.NodeStatus;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.metadata.NodeRecord;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Shows the progress of a rolling upgrade, and finishes it. */
@Command(
    name = "upgrade",
    description = "Lists the releases of the nodes and the feature level, or raises that level.")
final class ClusterUpgradeCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--finish",
      description = "Raise the feature level to that of the new release. No node can then go back.")
  private boolean isFinishing;

  @Option(
      names = "--disconnect-clients",
      description = "Finish although clients of an earlier release are connected. They will fail.")
  private boolean disconnectsClients;

  @Override
  public Integer call() {
    if (disconnectsClients && !isFinishing) {
      throw new IllegalArgumentException("--disconnect-clients needs --finish");
    }
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    try (SealflowClient client = options.connect()) {
      ClusterStatus status = client.getAdminClient().getStatus().join();
      printReleases(output, status);
      int level = status.getHighestLevel();
      if (level == status.featureLevel()) {
        output.printf("The feature level is %d, and no upgrade is in progress.%n", level);
        return ExitStatus.SUCCESS;
      }
      Map<Integer, NodeStatus> answers = new HealthCheck(client).queryLiveNodes(status);
      List<String> clients =
          answers.values().stream()
              .flatMap(answer -> answer.outdatedClients().stream())
              .distinct()
              .sorted()
              .toList();
      clients.forEach(description -> output.printf("The client %s.%n", description));
      if (!isFinishing) {
        output.println(describeProgress(status));
        return ExitStatus.SUCCESS;
      }
      if (!disconnectsClients && status.isSupportedByAllNodes(level)) {
        checkClients(status, answers, clients);
      }
      client.getAdminClient().raiseFeatureLevel(level).join();
      output.printf("Raised the feature level from %d to %d.%n", status.featureLevel(), level);
    }
    return ExitStatus.SUCCESS;
  }

  /** Describes an upgrade that is in progress. */
  static String describeProgress(ClusterStatus status) {
    return "An upgrade is in progress: the feature level is still %d, so nodes can go back. %s"
        .formatted(
            status.featureLevel(),
            status.isSupportedByAllNodes(status.getHighestLevel())
                ? "Upgrade the clients, and run 'sealflow cluster upgrade --finish'."
                : "Restart the other nodes with the new release.");
  }

  private static void printReleases(PrintWriter output, ClusterStatus status) {
    status.getPresentNodes().stream()
        .collect(
            groupingBy(
                NodeRecord::describeRelease,
                TreeMap::new,
                mapping(node -> node.spec().name() + (node.live() ? "" : " (down)"), toList())))
        .forEach((release, names) -> output.printf("%s: %s%n", release, String.join(", ", names)));
  }

  private static void checkClients(
      ClusterStatus status, Map<Integer, NodeStatus> answers, List<String> outdatedClients) {
    for (NodeRecord node : status.getPresentNodes()) {
      if (node.live() && !answers.containsKey(node.spec().id())) {
        throw new ControlException(
            ControlException.Code.UNAVAILABLE,
            "node %s has not listed its clients; repeat the command".formatted(node.spec().name()));
      }
    }
    if (!outdatedClients.isEmpty()) {
      throw new ControlException(
          ControlException.Code.CONFLICT,
          "the clients above would fail at the feature level %d. Upgrade them, or pass --disconnect-clients"
              .formatted(status.getHighestLevel()));
    }
  }
}
