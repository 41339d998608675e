package io.sealflow.cli;

import io.sealflow.protocol.control.SealExplanation.ProducerStatus;
import io.sealflow.protocol.seal.SealMap;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Prints producers and their sealed times. */
final class ProducerTable {
  private static final String ROW_FORMAT = "%-20s %-8s %-26s %-14s %-14s %s%n";

  private ProducerTable() {}

  static void printProducers(PrintWriter output, List<ProducerStatus> producers) {
    output.printf(
        ROW_FORMAT,
        "PRODUCER",
        "STATE",
        "SEALED BEFORE",
        "LAST MARK",
        "LAST HEARTBEAT",
        "LAST HTTP REQUEST");
    for (ProducerStatus producer : producers) {
      output.printf(
          ROW_FORMAT,
          producer.name(),
          producer.state().name().toLowerCase(Locale.ROOT),
          formatSealedTime(producer.sealedBefore()),
          formatAge(producer.millisSinceMark()),
          formatAge(producer.millisSinceContact()),
          producer.millisSinceRequest() == null ? "-" : formatAge(producer.millisSinceRequest()));
    }
  }

  static String formatSealedTime(long time) {
    if (time == SealMap.OPEN) {
      return "(nothing)";
    }
    return time == SealMap.CLOSED ? "(end of stream)" : Instant.ofEpochMilli(time).toString();
  }

  private static String formatAge(long millis) {
    return millis == ProducerStatus.NEVER
        ? "none"
        : String.format(Locale.ROOT, "%.1f s ago", millis / 1e3);
  }
}
