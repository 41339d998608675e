package io.sealflow.cli;

import io.sealflow.node.HostNodes;
import io.sealflow.node.NodeJvm;
import io.sealflow.node.NodeServer;
import io.sealflow.node.RestoreRequest;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one node in the foreground, for a service manager. */
@Command(
    name = "node",
    description = "Runs a node of a cluster file, and those that share its process.")
final class NodeCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "NAME", description = "The name of a node or of a process.")
  private String nodeName = "";

  /** The launcher script asks for the options first, because they depend on the node's roles. */
  @Option(names = "--print-java-options", hidden = true)
  private boolean printsJavaOptions;

  @Option(
      names = "--restore",
      description =
          "Start on an empty data directory, from the latest restore point of the archive.")
  private boolean restores;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeServer.configureLogging();
    ClusterFile file = ClusterFile.read(cluster.getClusterPath());
    if (printsJavaOptions) {
      NodeJvm.createServiceOptions(file, nodeName).forEach(System.out::println);
    } else {
      if (restores) {
        RestoreRequest.createRequests(file, HostNodes.getProcessNodes(file, nodeName));
      }
      NodeServer.run(file, nodeName);
    }
    return ExitStatus.SUCCESS;
  }
}
