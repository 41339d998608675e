package io.sealflow.cli;

import io.sealflow.client.SealflowClient;
import io.sealflow.protocol.control.ArchiveRequests.PointSummary;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Waits for a restore point. */
@Command(
    name = "backup",
    description =
        "Returns once a restore point in the archive covers everything that was acknowledged or committed before.")
final class ClusterBackupCommand implements Callable<Integer> {
  @Mixin private final ClusterOptions options = new ClusterOptions();
  @Spec private @Nullable CommandSpec spec;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long to wait. Default: 2m.")
  private Duration timeout = Duration.ofMinutes(2);

  @Override
  public Integer call() {
    try (SealflowClient client = options.connect()) {
      PointSummary point = ArchiveReports.awaitRestorePoint(client.getAdminClient(), timeout);
      Objects.requireNonNull(spec)
          .commandLine()
          .getOut()
          .printf(
              "The restore point %s covers everything before %s.%n",
              point.url(), Instant.ofEpochMilli(point.timeMillis()));
    }
    return ExitStatus.SUCCESS;
  }
}
