package io.sealflow.cli;

import io.sealflow.client.AdminClient;
import io.sealflow.client.ReplacementClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.migration.LegacyBundles;
import io.sealflow.node.pipeline.CheckedChange;
import io.sealflow.plan.StoredPlans;
import io.sealflow.planner.change.RetentionChanges;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The command {@code sealflow deploy}. */
@Command(
    name = "deploy",
    description = "Deploys a pipeline on a running cluster, or replaces the deployed one.")
@SuppressWarnings("NullAway.Init")
final class DeployCommand implements Callable<Integer> {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(1);

  @Spec private CommandSpec spec;
  @Mixin private PipelineOptions pipelineOptions;
  @Mixin private ReplaceOptions replaceOptions;
  @Mixin private ClusterOptions clusterOptions;

  @Override
  public Integer call() throws IOException {
    if (!replaceOptions.isReplacing() || !replacePipeline()) {
      deployPipeline();
    }
    return ExitStatus.SUCCESS;
  }

  /** Returns false if the cluster has no pipeline to replace. */
  private boolean replacePipeline() throws IOException {
    try (SealflowClient client = clusterOptions.connect()) {
      if (client.getAdminClient().getStatus().join().deployment() == null
          && !replaceOptions.isDryRun()) {
        return false;
      }
      PipelineReplacer replacer =
          new PipelineReplacer(client, replaceOptions, spec.commandLine().getOut());
      Bundle bundle =
          pipelineOptions.loadBundle(replacer.getActiveShardCount(), replacer.getRunningBundle());
      MemoryCheck.checkBundle(client, bundle);
      checkRetention(client, bundle);
      replacer.replacePipeline(bundle);
      return true;
    }
  }

  private void deployPipeline() throws IOException {
    int workerCount = ClusterFile.read(clusterOptions.getClusterPath()).countStageWorkers();
    Topology topology;
    try (SealflowClient client = clusterOptions.connect()) {
      Bundle bundle =
          pipelineOptions.loadBundle(Math.max(1, workerCount / 3), findDeployedBundle(client));
      topology = new PipelineCompiler().compile(bundle).getTopology();
      MemoryCheck.checkBundle(client, bundle);
      checkRetention(client, bundle);
      if (!hasDeployedInputs(client, bundle, topology)) {
        client.getAdminClient().deploy(bundle, topology).join();
      }
      client.getAdminClient().waitUntilReady(READY_TIMEOUT).join();
    }
    spec.commandLine()
        .getOut()
        .printf(
            "Deployed %s in %s. Sinks: %s%n",
            topology.name(),
            Counts.formatCount(topology.stages().size(), "stage"),
            String.join(", ", topology.sinks().stream().map(Sink::name).toList()));
  }

  private static @Nullable Bundle findDeployedBundle(SealflowClient client) {
    Deployment deployment = client.getAdminClient().getStatus().join().deployment();
    return deployment == null ? null : downloadBundle(client.getAdminClient(), deployment);
  }

  private static Bundle downloadBundle(AdminClient admin, Deployment deployment) {
    return LegacyBundles.addMissingPlan(admin.downloadBundle(deployment).join());
  }

  /** Only the archive keeps a source's events, so a user would otherwise lose them unawares. */
  private static void checkRetention(SealflowClient client, Bundle bundle) {
    for (Source source : StoredPlans.read(bundle).topology().sources()) {
      if (source.retentionMillis() > 0
          && client.getAdminClient().getArchiveStatus(READY_TIMEOUT).join().url() == null) {
        throw new CommandException(
            ExitStatus.INVALID_INPUT,
            "the source '%s' has a 'retention', but the cluster has no archive to keep its events; add the setting 'archive' to the cluster file and restart the nodes, or remove 'retention'"
                .formatted(source.name()));
      }
    }
  }

  /**
   * Ignores the plan, which differs after an upgrade or a replacement although the files do not.
   */
  private static boolean hasDeployedInputs(
      SealflowClient client, Bundle bundle, Topology topology) {
    AdminClient admin = client.getAdminClient();
    Deployment deployment = admin.getStatus().join().deployment();
    if (deployment == null) {
      return false;
    }
    Bundle deployed = downloadBundle(admin, deployment);
    Bundle running =
        CheckedChange.getRunningBundle(new ReplacementClient(client).getStatus().join(), deployed);
    boolean isEqual = RetentionChanges.areEqualApartFromRetention(running, bundle);
    if (!isEqual && RetentionChanges.areEqualApartFromRetention(deployed, bundle)) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "the pipeline runs with other shard counts; pass --replace to change them");
    }
    if (isEqual && !deployment.withRetentionsOf(topology).equals(deployment)) {
      throw new CommandException(
          ExitStatus.INVALID_INPUT,
          "the pipeline is deployed with another retention; pass --replace to change it");
    }
    return isEqual;
  }
}
