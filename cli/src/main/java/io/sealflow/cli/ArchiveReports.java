package io.sealflow.cli;

import io.sealflow.client.AdminClient;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.control.ArchiveRequests.ArchiveStatus;
import io.sealflow.protocol.control.ArchiveRequests.PointSummary;
import io.sealflow.protocol.control.ArchiveRequests.RestoreStatus;
import io.sealflow.protocol.control.ControlException;
import io.sealflow.protocol.env.NodeSpec;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Waits for backups and restores, and describes the state of the archive. */
final class ArchiveReports {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RESTORE_QUERY_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration POLL_DELAY = Duration.ofMillis(100);
  private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(10);

  private ArchiveReports() {}

  /** After a timeout, the error has the cause that the leader knows. */
  static PointSummary awaitRestorePoint(AdminClient admin, Duration timeout) {
    try {
      return admin.createRestorePoint(timeout).join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ControlException cause
          && cause.getCode() == ControlException.Code.UNAVAILABLE) {
        ArchiveStatus status = admin.getArchiveStatus(QUERY_TIMEOUT).join();
        throw new CommandException(
            ExitStatus.CLUSTER_FAILURE,
            "no restore point was written within %d s: %s"
                .formatted(
                    timeout.toSeconds(),
                    Objects.requireNonNullElse(status.failure(), "its uploads are still running")));
      }
      throw failure;
    }
  }

  /** Returns the lines of {@code cluster status}; none without an archive or a leader. */
  static String describeArchive(SealflowClient client) {
    ArchiveStatus status =
        client
            .getAdminClient()
            .getArchiveStatus(QUERY_TIMEOUT)
            .exceptionally(_ -> ArchiveStatus.NONE)
            .join();
    if (status.url() == null) {
      return "";
    }
    return status.latest() == null
        ? "Archive %s: no restore point yet.%n".formatted(status.url())
        : String.format(
            Locale.ROOT,
            "Archive %s: the latest restore point is %,.1f s old.%n",
            status.url(),
            status.ageMillis() / 1e3);
  }

  /** Waits until the nodes of {@code cluster} have downloaded their data. */
  static void awaitRestore(LocalCluster cluster, PrintWriter output) throws InterruptedException {
    List<String> localNames = cluster.getNodes().stream().map(NodeSpec::name).toList();
    try (SealflowClient client = cluster.connect()) {
      RestoreStatus status = queryRestore(client);
      status.warnings().forEach(output::println);
      for (long count = 1; !Collections.disjoint(status.downloadingNodes(), localNames); count++) {
        if (count % PROGRESS_PERIOD.dividedBy(POLL_DELAY) == 0) {
          output.println("Still downloading: " + String.join(", ", status.downloadingNodes()));
          output.flush();
        }
        Thread.sleep(POLL_DELAY);
        cluster.checkRunning();
        status = queryRestore(client);
      }
      output.printf(
          "Restored everything before %s from %s.%n",
          Instant.ofEpochMilli(status.point().timeMillis()), status.point().url());
      if (!status.awaitedProducers().isEmpty()) {
        output.printf(
            "Windows wait for %s to resend later events.%n",
            Counts.formatCount(status.awaitedProducers().size(), "producer"));
      }
    }
  }

  private static RestoreStatus queryRestore(SealflowClient client) {
    RestoreStatus status =
        client.getAdminClient().getArchiveStatus(RESTORE_QUERY_TIMEOUT).join().restore();
    if (status == null) {
      throw new CommandException(
          ExitStatus.CLUSTER_FAILURE,
          "nothing was restored, because a controller had data or was started without --restore."
              + " Stop all nodes, empty their data directories, and use --restore on every host");
    }
    if (!status.failures().isEmpty()) {
      throw new CommandException(
          ExitStatus.CLUSTER_FAILURE,
          status.failures().getFirst()
              + " Put an intact copy of the object there and repeat the command. Or move it out of"
              + " the archive, empty the data directories and repeat the command, which then takes"
              + " an earlier restore point if one does without the object");
    }
    return status;
  }
}
