package io.sealflow.testkit.cli;

import io.sealflow.api.FieldType;
import io.sealflow.cli.CommandException;
import io.sealflow.cli.DurationConverter;
import io.sealflow.cli.ExitStatus;
import io.sealflow.model.text.ValueText;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadKind;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options, as a picocli mixin, that determine a workload's events. */
final class WorkloadOptions {
  private static final long MAIN_TIME_SCALE = 360;
  private static final long VELOCITY_TIME_SCALE = 60;
  private static final long MIN_DEFAULT_SEAL_INTERVAL_MILLIS = 100;

  /** The default batch interval, so that every batch has a mark. */
  private static final long REALTIME_SEAL_INTERVAL_MILLIS = 10;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES}. Default: main.")
  private WorkloadKind kind = WorkloadKind.MAIN;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Card events per second. Default: ${DEFAULT-VALUE}.")
  private long rate = 2_000_000;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Producers of card events. Default: ${DEFAULT-VALUE}.")
  private int producerCount = 120;

  @Option(names = "--merchants", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int merchantCount = 300_000;

  @Option(names = "--cards", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
  private int cardCount = 20_000_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines events and faults. Default: ${DEFAULT-VALUE}.")
  private long seed = 1;

  @Option(
      names = "--hot-merchant-share",
      paramLabel = "FRACTION",
      description = "The share of merchant 1. Default: its Zipf share.")
  private double hotMerchantShare;

  @Option(
      names = "--time-scale",
      paramLabel = "N",
      description = "Event time per clock time. Default: 360 for main, 60 for velocity, else 1.")
  private @Nullable Long timeScale;

  @Option(
      names = "--event-start",
      paramLabel = "TIME",
      converter = InstantConverter.class,
      description =
          "The first event time. Default: 2026-01-01T23:54:00Z for pivara and realtime, else 2020-01-01T00:00:00Z.")
  private @Nullable Instant eventStart;

  @Option(
      names = "--seal-interval",
      paramLabel = "DURATION",
      converter = MillisConverter.class,
      description =
          "The clock time between marks, such as 100ms or 10s. Default: 100ms; for pivara, a second of event time; for realtime, 10ms.")
  private @Nullable Duration sealInterval;

  WorkloadKind getKind() {
    return kind;
  }

  long getTimeScale() {
    return Objects.requireNonNullElse(
        timeScale,
        switch (kind) {
          case MAIN, HISTORY -> MAIN_TIME_SCALE;
          case VELOCITY -> VELOCITY_TIME_SCALE;
          case PIVARA, REALTIME, SEQUENCE -> 1L;
        });
  }

  Workload createWorkload(Duration warmUp, Duration duration) {
    long defaultIntervalMillis =
        kind == WorkloadKind.REALTIME
            ? REALTIME_SEAL_INTERVAL_MILLIS
            : Math.max(
                MIN_DEFAULT_SEAL_INTERVAL_MILLIS,
                kind.isPivara() ? 1_000 / Math.max(1, getTimeScale()) : 0);
    WorkloadSettings settings;
    try {
      settings =
          new WorkloadSettings(
              kind,
              seed,
              rate,
              producerCount,
              merchantCount,
              cardCount,
              hotMerchantShare,
              getTimeScale(),
              eventStart != null
                  ? eventStart.toEpochMilli()
                  : WorkloadSettings.getDefaultStartMillis(kind),
              sealInterval != null ? sealInterval.toMillis() : defaultIntervalMillis,
              warmUp.toMillis(),
              duration.toMillis());
    } catch (IllegalArgumentException exception) {
      throw new CommandException(ExitStatus.USAGE, String.valueOf(exception.getMessage()));
    }
    return new Workload(settings);
  }

  /** Reads epoch milliseconds, or ISO 8601 with an offset. */
  static final class InstantConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      return Instant.ofEpochMilli((Long) ValueText.parseValue(FieldType.TIMESTAMP, text));
    }
  }

  /** Reads a duration whose default unit is milliseconds. */
  static final class MillisConverter implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return new DurationConverter().convert(text.matches("\\d+") ? text + "ms" : text);
    }
  }
}
