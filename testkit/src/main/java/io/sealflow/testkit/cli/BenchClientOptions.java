package io.sealflow.testkit.cli;

import io.sealflow.testkit.bench.ClientSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options, as a picocli mixin, of a benchmark's producers. */
final class BenchClientOptions {
  private static final long EVENTS_PER_CLIENT_SECOND = 3_000_000;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "Connections that the producers share. Default: one per 3M events/s.")
  private @Nullable Integer clientCount;

  @Option(
      names = "--batch-interval",
      paramLabel = "DURATION",
      converter = WorkloadOptions.MillisConverter.class,
      description = "The time between a producer's batches. Default: 10ms.")
  private Duration batchInterval = Duration.ofMillis(10);

  @Option(
      names = "--producer-credentials",
      description =
          "Send with a producer credential, whose entries the replicas compare by hashes. Needs the cluster's authority.pem.")
  private boolean usesProducerCredential;

  ClientSettings getSettings(long eventsPerSecond) {
    int defaultCount = (int) Math.max(1, Math.ceilDiv(eventsPerSecond, EVENTS_PER_CLIENT_SECOND));
    return new ClientSettings(
        clientCount != null ? clientCount : defaultCount, batchInterval, usesProducerCredential);
  }
}
