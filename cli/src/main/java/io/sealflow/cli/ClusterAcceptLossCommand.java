package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Unblocks a log by giving up the entries that no replica holds. */
@Command(
    name = "accept-loss",
    description =
        "Gives up the entries of a blocked log that no replica holds. It cannot be undone.")
final class ClusterAcceptLossCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();

  @Parameters(paramLabel = "LOG", description = "The log, as 'cluster status' names it.")
  private String logName = "";

  @Override
  public Integer call() {
    try (SealflowClient client = options.connect()) {
      client.getAdminClient().acceptLoss(logName).join();
    }
    return ExitStatus.SUCCESS;
  }
}
