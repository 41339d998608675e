package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Moves all replicas off a node. */
@Command(
    name = "drain",
    description =
        "Moves all replicas off a node, and removes it from the controllers if three others"
            + " vote. It can be stopped once its state is 'drained'.")
final class ClusterDrainCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();

  @Parameters(paramLabel = "NAME", description = "The node's name.")
  private String nodeName = "";

  @Option(names = "--cancel", description = "Let the node receive replicas again.")
  private boolean isCancelled;

  @Override
  public Integer call() {
    try (SealflowClient client = options.connect()) {
      client.getAdminClient().setDraining(nodeName, !isCancelled).join();
    }
    return ExitStatus.SUCCESS;
  }
}
