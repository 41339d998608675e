package io.sealflow.testkit.cli;

import io.sealflow.testkit.history.HistoryChecker;
import io.sealflow.testkit.history.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The command {@code sealflow check}. */
@Command(
    name = "check",
    description = "Checks a history from 'bench --history' against the runtime's promises.")
@SuppressWarnings("NullAway.Init")
final class CheckCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private BenchFormatOption formatOption;

  @Parameters(paramLabel = "HISTORY", description = "The history file.")
  private Path historyFile;

  @Override
  public Integer call() throws IOException {
    Verdict verdict = HistoryChecker.checkFile(historyFile);
    formatOption.printValue(spec, verdict);
    return BenchFormatOption.getExitStatus(verdict);
  }
}
