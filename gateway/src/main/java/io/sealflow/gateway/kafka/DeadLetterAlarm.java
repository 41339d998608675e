package io.sealflow.gateway.kafka;

import io.sealflow.protocol.control.HealthRequests.ReportDeadLetters;
import java.time.Duration;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs and reports an import that refuses a large share of its records. */
final class DeadLetterAlarm {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeadLetterAlarm.class);
  private static final long WINDOW_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int MIN_DEAD_LETTER_COUNT = 10;
  private static final int MIN_PERCENT = 10;

  private final String source;
  private final String deadLetterTopic;
  private final Consumer<ReportDeadLetters> reports;
  private long windowStartNanos;
  private long nextReportNanos;
  private long recordCount;
  private long deadLetterCount;
  private String lastReason = "";

  DeadLetterAlarm(
      String source, String deadLetterTopic, Consumer<ReportDeadLetters> reports, long nowNanos) {
    this.source = source;
    this.deadLetterTopic = deadLetterTopic;
    this.reports = reports;
    windowStartNanos = nowNanos;
    nextReportNanos = nowNanos;
  }

  void addDeadLetter(String reason) {
    deadLetterCount++;
    lastReason = reason;
  }

  /** Counts {@code addedCount} further records that have an outcome, dead letters included. */
  void checkShare(long addedCount, long nowNanos) {
    recordCount += addedCount;
    boolean isHigh =
        deadLetterCount >= MIN_DEAD_LETTER_COUNT
            && 100 * deadLetterCount >= MIN_PERCENT * recordCount;
    if (isHigh && nowNanos - nextReportNanos >= 0) {
      // A reason may quote a value, so only the import's own log has it.
      LOGGER.warn(
          "{} of the last {} records have gone to the topic '{}'. Check --format and the fields of"
              + " the source. The last reason: {}",
          deadLetterCount,
          recordCount,
          deadLetterTopic,
          lastReason);
      reports.accept(new ReportDeadLetters(source, deadLetterTopic, deadLetterCount, recordCount));
      nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
    } else if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    windowStartNanos = nowNanos;
    recordCount = 0;
    deadLetterCount = 0;
  }
}
