package io.sealflow.node.security;

import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.CredentialsLock;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;

/**
 * Orders the credentials and the revocations by name of one credentials directory, even if the
 * clocks of the commands differ by up to {@link Credential#MAX_CLOCK_SKEW}.
 */
public final class IssueTimes {
  private IssueTimes() {}

  /** Returns a whole second after {@code now} and after every recorded issue. */
  public static Instant findRevocationTime(ClusterFile cluster, Instant now) throws IOException {
    // A later time would keep the name's next credential from being valid at once.
    Instant latest =
        Collections.min(List.of(readLatestTime(cluster), now.plus(Credential.MAX_CLOCK_SKEW)));
    return Collections.max(List.of(now, latest)).truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
  }

  /**
   * Records and returns an issue time. It follows {@code revocationMillis}, the time of the name's
   * last revocation, unless that is later than a revocation in this directory would be.
   */
  static Instant allocateIssueTime(ClusterFile cluster, long revocationMillis, Instant now)
      throws IOException {
    long boundedMillis =
        Math.min(revocationMillis, findRevocationTime(cluster, now).toEpochMilli());
    Instant issueTime = Instant.ofEpochMilli(Math.max(now.toEpochMilli(), boundedMillis));
    CredentialsLock.runOptionalUpdate(
        cluster,
        "A revocation by name may miss this credential if the clock is set back",
        () -> recordIssueTime(cluster, issueTime));
    return issueTime;
  }

  private static void recordIssueTime(ClusterFile cluster, Instant issueTime) throws IOException {
    if (issueTime.isAfter(readLatestTime(cluster))) {
      DurableFiles.replaceFile(
          getFile(cluster), issueTime.toString().getBytes(StandardCharsets.UTF_8));
    }
  }

  private static Instant readLatestTime(ClusterFile cluster) throws IOException {
    Path file = getFile(cluster);
    try {
      return Files.exists(file) ? Instant.parse(Files.readString(file)) : Instant.EPOCH;
    } catch (DateTimeParseException malformed) {
      throw new IOException(file + " does not hold a time; delete it", malformed);
    }
  }

  private static Path getFile(ClusterFile cluster) {
    return cluster.getCredentialFile("node").resolveSibling("latest-issue-time");
  }
}
