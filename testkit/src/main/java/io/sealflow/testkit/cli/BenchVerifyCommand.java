package io.sealflow.testkit.cli;

import static java.util.Objects.requireNonNull;

import io.sealflow.testkit.bench.PartialReport;
import io.sealflow.testkit.bench.Reports;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** The command {@code sealflow bench verify}. */
@Command(
    name = "verify",
    description = "Reads the sinks, verifies a slice of the merchants and prints a partial report.",
    sortOptions = false,
    abbreviateSynopsis = true)
@SuppressWarnings("NullAway.Init")
final class BenchVerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private BenchPartOptions partOptions;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    PartialReport report =
        partOptions
            .createBenchmark(partOptions.createWorkload())
            .runVerifier(partOptions.getSlice());
    spec.commandLine().getOut().println(Reports.formatJson(report));
    return BenchFormatOption.getExitStatus(requireNonNull(report.verification()).verdict());
  }
}
