package io.sealflow.cli;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.HostNodes;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.RestoreRequest;
import io.sealflow.transport.ClusterFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts this host's nodes, generating a local cluster if there is no cluster file. */
@Command(
    name = "start",
    description = {
      "Starts the nodes of this host that are not running, and waits until they have joined.",
      "If the cluster's directory has no cluster.yaml, generates one on free loopback ports."
    })
final class ClusterStartCommand implements Callable<Integer> {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Mixin private final NodeSelection selection = new NodeSelection();
  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--controllers", paramLabel = "N", description = "In a new cluster. Default: 3.")
  private int controllerCount = 3;

  @Option(names = "--ingest", paramLabel = "N", description = "In a new cluster. Default: 3.")
  private int ingestCount = 3;

  @Option(names = "--workers", paramLabel = "N", description = "In a new cluster. Default: 3.")
  private int workerCount = 3;

  @Option(names = "--gateways", paramLabel = "N", description = "In a new cluster. Default: 1.")
  private int gatewayCount = 1;

  @Option(
      names = "--setting",
      paramLabel = "KEY=VALUE",
      description = "A setting of a new cluster, such as memory=1GiB.")
  private Map<String, String> settings = new LinkedHashMap<>();

  @Option(
      names = "--no-share-processes",
      description =
          "In a new cluster, give each node its own process. Default: a zone's workers share one, and its ingest nodes another.")
  private boolean separatesProcesses;

  @Option(names = "--foreground", description = "Stay running, and stop the nodes on exit.")
  private boolean isForeground;

  @Option(
      names = "--restore",
      description =
          "Start on empty data directories, from the latest restore point of the archive.")
  private boolean restores;

  @Override
  public Integer call() throws InterruptedException {
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    try (LocalCluster cluster = startCluster(command)) {
      command
          .getOut()
          .printf(
              "Started %s of %s%n",
              Counts.formatCount(cluster.getNodes().size(), "node"), cluster.getClusterFile());
      ClusterUrlCommand.getGatewayUrls(cluster.getNodes())
          .forEach(url -> command.getErr().println("HTTP gateway: " + url));
      if (restores) {
        ArchiveReports.awaitRestore(cluster, command.getOut());
      }
      while (isForeground
          && cluster.getNodes().stream().anyMatch(node -> cluster.isRunning(node.id()))) {
        Thread.sleep(CHECK_INTERVAL);
      }
      cluster.checkRunning();
      cluster.detach();
    }
    return ExitStatus.SUCCESS;
  }

  private LocalCluster startCluster(CommandLine command) {
    Path path = options.getClusterPath();
    boolean isFile = Files.isRegularFile(path) || path.toString().matches(".*\\.ya?ml");
    if (!isFile && Files.notExists(path.resolve(ClusterFile.DEFAULT_NAME))) {
      if (restores) {
        throw new CommandException(
            ExitStatus.USAGE,
            "--restore needs the cluster file and the credentials of the archived cluster, but "
                + path
                + " has no "
                + ClusterFile.DEFAULT_NAME);
      }
      command.getErr().println("Creating a cluster in " + path + "...");
      return LocalCluster.start(
          path,
          new ClusterLayout(
              controllerCount,
              ingestCount,
              workerCount,
              gatewayCount,
              settings,
              separatesProcesses ? ClusterLayout.Sharing.NONE : ClusterLayout.Sharing.PROCESSES,
              0));
    }
    ClusterFile cluster = ClusterFile.read(path);
    for (String option :
        List.of(
            "--controllers",
            "--ingest",
            "--workers",
            "--gateways",
            "--setting",
            "--no-share-processes")) {
      if (command.getParseResult().hasMatchedOption(option)) {
        throw new CommandException(
            ExitStatus.USAGE,
            option + " applies to a new cluster, but " + cluster.path() + " exists; edit it");
      }
    }
    if (restores) {
      RestoreRequest.createRequests(cluster, selection.selectNodes(cluster));
    }
    return LocalCluster.start(
        cluster,
        selection.selectNodes(cluster).stream()
            .filter(node -> !HostNodes.isRunning(cluster, node))
            .toList());
  }
}
