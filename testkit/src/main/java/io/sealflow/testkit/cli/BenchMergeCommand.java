package io.sealflow.testkit.cli;

import io.sealflow.testkit.bench.BenchReport;
import io.sealflow.testkit.bench.PartialReport;
import io.sealflow.testkit.bench.Reports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code sealflow bench merge}. */
@Command(
    name = "merge",
    description = "Merges the partial reports of one run, and checks them against each other.")
@SuppressWarnings("NullAway.Init")
final class BenchMergeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private BenchFormatOption formatOption;

  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "The output of each 'bench produce' and 'bench verify'.")
  private List<Path> files;

  @Override
  public Integer call() throws IOException {
    List<PartialReport> parts = new ArrayList<>();
    for (Path file : files) {
      parts.add(Reports.readPartialReport(file));
    }
    return formatOption.printReport(spec, new BenchReport(parts));
  }
}
