package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Lets the cursors of release 0.1.0 continue. */
@Command(
    name = "accept-cursors",
    description =
        "Accepts the cursors of release 0.1.0. One from before a restore of older disks would skip records.")
final class ClusterAcceptCursorsCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() {
    try (SealflowClient client = options.connect()) {
      client.getAdminClient().acceptLegacyCursors().join();
    }
    return ExitStatus.SUCCESS;
  }
}
