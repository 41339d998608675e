package io.sealflow.testkit.cli;

import io.sealflow.cli.ExitStatus;
import io.sealflow.testkit.bench.BenchReport;
import io.sealflow.testkit.bench.Reports;
import io.sealflow.testkit.history.Verdict;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The option {@code --format} of the commands that print a verdict, as a picocli mixin. */
final class BenchFormatOption {
  private enum Format {
    TEXT,
    JSON
  }

  @Option(names = "--format", paramLabel = "FORMAT", description = "text (default) or json.")
  private Format format = Format.TEXT;

  /** Prints {@code report} and returns the exit status. */
  int printReport(CommandSpec spec, BenchReport report) {
    printValue(spec, format == Format.JSON ? report.getValuesWithSeries() : report.getValues());
    return getExitStatus(report.getVerdict());
  }

  void printValue(CommandSpec spec, Object value) {
    spec.commandLine()
        .getOut()
        .println(format == Format.JSON ? Reports.formatJson(value) : Reports.formatText(value));
  }

  static int getExitStatus(Verdict verdict) {
    return verdict.verified() ? ExitStatus.SUCCESS : ExitStatus.INVALID_INPUT;
  }
}
