package io.sealflow.testkit.cli;

import io.sealflow.testkit.workload.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options, as a picocli mixin, that all processes of one benchmark run must share. */
final class BenchLoadOptions {
  private static final Duration DEFAULT_DURATION = Duration.ofSeconds(40);

  /** Reaches ten seconds past the hour and the day that close after six minutes. */
  private static final Duration PIVARA_EVENT_SPAN = Duration.ofSeconds(370);

  @Mixin private final WorkloadOptions workloadOptions = new WorkloadOptions();

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description =
          "The measured interval. Default: 40; for pivara and realtime, until an hour and a day have closed.")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Load before the measured interval; the rate rises in its first half. Default: half of the duration, at most 20.")
  private @Nullable Double warmUpSeconds;

  Workload createWorkload() {
    Duration duration =
        durationSeconds != null ? convertSeconds(durationSeconds) : DEFAULT_DURATION;
    Duration warmUp =
        warmUpSeconds != null
            ? convertSeconds(warmUpSeconds)
            : Collections.min(List.of(duration, DEFAULT_DURATION)).dividedBy(2);
    if (durationSeconds == null && workloadOptions.getKind().isPivara()) {
      Duration remainder =
          PIVARA_EVENT_SPAN.dividedBy(Math.max(1, workloadOptions.getTimeScale())).minus(warmUp);
      duration = Collections.max(List.of(duration, remainder));
    }
    return workloadOptions.createWorkload(warmUp, duration);
  }

  static Duration convertSeconds(double seconds) {
    return Duration.ofMillis(Math.round(seconds * 1_000));
  }
}
