package io.sealflow.testkit.cli;

import io.sealflow.cli.ClusterOptions;
import io.sealflow.cli.ExitStatus;
import io.sealflow.testkit.bench.BenchCluster;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The command {@code sealflow bench deploy}. */
@Command(
    name = "deploy",
    description = "Deploys a workload's pipeline to an empty cluster.",
    sortOptions = false,
    abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init")
final class BenchDeployCommand implements Callable<Integer> {
  @Mixin private BenchLoadOptions loadOptions;
  @Mixin private BenchPlanOptions planOptions;
  @Mixin private ClusterOptions clusterOptions;

  @Override
  public Integer call() {
    BenchCluster cluster = BenchCommand.openCluster(clusterOptions);
    cluster.deployWorkload(
        loadOptions.createWorkload(),
        planOptions.getPlannerOptions(cluster.file().countStageWorkers()));
    return ExitStatus.SUCCESS;
  }
}
