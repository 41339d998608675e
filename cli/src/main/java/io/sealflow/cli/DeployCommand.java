package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The command {@code sealflow deploy}. */
@Command(name = "deploy", description = "Deploys a pipeline on a running cluster.")
@SuppressWarnings("NullAway.Init")
final class DeployCommand implements Callable<Integer> {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);

  @Spec private CommandSpec spec;
  @Mixin private PipelineOptions pipelineOptions;
  @Mixin private ClusterOptions clusterOptions;

  @Override
  public Integer call() throws IOException {
    int workerCount =
        ClusterFile.read(clusterOptions.getClusterPath()).getNodeIds(NodeRole.WORKER).size();
    Bundle bundle = pipelineOptions.loadBundle(Math.max(1, workerCount / 3));
    Topology topology = new PipelineCompiler().compile(bundle).getTopology();
    try (SealflowClient client = clusterOptions.connect()) {
      MemoryCheck.checkBundle(client, bundle);
      client.getAdminClient().deploy(bundle, topology).join();
      client.getAdminClient().waitUntilReady(READY_TIMEOUT).join();
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Deployed %s in %s. Sinks: %s%n",
            topology.name(),
            Counts.formatCount(topology.stages().size(), "stage"),
            String.join(", ", topology.sinks().stream().map(Sink::name).toList()));
    return ExitStatus.SUCCESS;
  }
}
