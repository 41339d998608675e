package io.sealflow.cli;

import io.sealflow.cli.backtest.EventSelection;
import io.sealflow.objectstore.ObjectStores;
import io.sealflow.objectstore.S3Settings;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.seal.SealMap;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code sealflow run --archive}, as a picocli argument group. */
@SuppressWarnings("NullAway.Init")
final class BacktestOptions {
  private static final int NANOS_PER_MILLI = 1_000_000;

  @Option(
      names = "--archive",
      required = true,
      paramLabel = "URL",
      description =
          "Read the sources from a cluster's archive: file:///PATH or s3://BUCKET/PREFIX.")
  private String url;

  @Option(
      names = "--archive-endpoint",
      paramLabel = "URL",
      description = "The S3 server, if it is not Amazon's.")
  private @Nullable String endpoint;

  @Option(names = "--archive-region", paramLabel = "REGION", description = "The S3 region.")
  private @Nullable String region;

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "Skip events before this event time: ISO 8601 with an offset.")
  private @Nullable String fromTime;

  @Option(names = "--to", paramLabel = "TIME", description = "Skip events from this event time on.")
  private @Nullable String toTime;

  @Option(
      names = "--seal-all",
      description = "End the sources after the last event, which also emits incomplete windows.")
  private boolean sealsAll;

  @Option(
      names = "--allow-missing",
      description = "Read the remaining events, although some of the time range have expired.")
  private boolean allowsMissingEvents;

  ObjectStore openStore() {
    return ObjectStores.open(url, new S3Settings(endpoint, region));
  }

  EventSelection parseSelection() {
    long fromMillis = fromTime == null ? SealMap.OPEN : parseTime("--from", fromTime);
    long toMillis = toTime == null ? SealMap.CLOSED : parseTime("--to", toTime);
    if (fromMillis >= toMillis) {
      throw new CommandException(
          ExitStatus.USAGE, "--from %s is not before --to %s".formatted(fromTime, toTime));
    }
    return new EventSelection(fromMillis, toMillis, allowsMissingEvents, sealsAll);
  }

  private static long parseTime(String option, String text) {
    try {
      OffsetDateTime time = OffsetDateTime.parse(text);
      if (time.getNano() % NANOS_PER_MILLI != 0) {
        throw new CommandException(
            ExitStatus.USAGE,
            "%s must be a whole millisecond, but is '%s'".formatted(option, text));
      }
      return time.toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException _) {
      throw new CommandException(
          ExitStatus.USAGE,
          "%s needs a time with an offset, such as 2026-01-31T09:00:00Z, but is '%s'"
              .formatted(option, text));
    }
  }
}
