package io.sealflow.cli;

import io.sealflow.node.HostNodes;
import io.sealflow.transport.ClusterFile;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Stops this host's nodes. */
@Command(name = "stop", description = "Stops the nodes of this host. Their data stays.")
final class ClusterStopCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Mixin private final NodeSelection selection = new NodeSelection();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() {
    ClusterFile cluster = ClusterFile.read(options.getClusterPath());
    int stoppedCount = HostNodes.stopNodes(cluster, selection.selectNodes(cluster));
    Objects.requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf("Stopped %s of %s%n", Counts.formatCount(stoppedCount, "node"), cluster.path());
    return ExitStatus.SUCCESS;
  }
}
