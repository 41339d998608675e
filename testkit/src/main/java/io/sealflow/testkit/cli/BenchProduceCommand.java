package io.sealflow.testkit.cli;

import io.sealflow.cli.ExitStatus;
import io.sealflow.testkit.bench.ClientSettings;
import io.sealflow.testkit.bench.Reports;
import io.sealflow.testkit.workload.Slice;
import io.sealflow.testkit.workload.Workload;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The command {@code sealflow bench produce}. */
@Command(
    name = "produce",
    description = "Runs a slice of the producers and prints a partial report.",
    sortOptions = false,
    abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init")
final class BenchProduceCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private BenchPartOptions partOptions;
  @Mixin private BenchClientOptions clientOptions;

  @Override
  public Integer call() throws InterruptedException {
    Slice slice = partOptions.getSlice();
    Workload workload = partOptions.createWorkload();
    ClientSettings clientSettings =
        clientOptions.getSettings(workload.getSettings().rate() / slice.count());
    spec.commandLine()
        .getOut()
        .println(
            Reports.formatJson(
                partOptions.createBenchmark(workload).runProducers(slice, clientSettings)));
    return ExitStatus.SUCCESS;
  }
}
