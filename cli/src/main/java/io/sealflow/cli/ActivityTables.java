package io.sealflow.cli;

import io.sealflow.client.health.LoadRanking;
import io.sealflow.protocol.control.ActivityRequests.ActivityHistory;
import io.sealflow.protocol.control.ActivityRequests.ActivitySample;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Prints the rankings and the plots of {@code cluster status}. */
final class ActivityTables {
  private static final String BARS = "▁▂▃▄▅▆▇█";
  private static final double BYTES_PER_MIB = 1 << 20;

  private ActivityTables() {}

  static void printRanking(PrintWriter output, String title, List<LoadRanking.Entry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    // Indented, so that no line starts with a name that a node may have too.
    output.printf("  %-40s %8s %6s %13s %13s%n", title, "DELAY", "CORES", "IN MEMORY", "ON DISK");
    for (LoadRanking.Entry entry : entries) {
      output.printf(
          Locale.ROOT,
          "  %-40s %6.1f s %6.2f %,9.1f MiB %,9.1f MiB%n",
          entry.name(),
          (double) entry.delayMillis() / 1000,
          entry.cores(),
          (double) entry.memoryBytes() / BYTES_PER_MIB,
          (double) entry.diskBytes() / BYTES_PER_MIB);
    }
  }

  static void printHotKeys(PrintWriter output, List<LoadRanking.HotKey> keys) {
    output.println(keys.isEmpty() ? "No key has a large share of a shard's rows." : "Hot keys:");
    for (LoadRanking.HotKey key : keys) {
      output.printf(
          Locale.ROOT,
          "  %s has about %.0f%% of the rows of %s in shard %s%n",
          key.key(),
          100 * key.share(),
          key.component(),
          key.shard());
    }
  }

  static void printHistory(PrintWriter output, ActivityHistory history) {
    List<ActivitySample> samples = history.samples();
    if (samples.size() < 2) {
      return;
    }
    output.printf("The last %d s:%n", samples.size() * history.periodMillis() / 1000);
    printPlot(output, "events/s", samples, ActivitySample::eventsPerSecond, "%,.0f");
    printPlot(output, "delay", samples, each -> (double) each.delayMillis() / 1000, "%.0f s");
    printPlot(output, "busiest node", samples, each -> 100 * each.busyShare(), "%.0f%%");
  }

  private static void printPlot(
      PrintWriter output,
      String title,
      List<ActivitySample> samples,
      ToDoubleFunction<ActivitySample> measure,
      String format) {
    double max = samples.stream().mapToDouble(measure).max().orElseThrow();
    String bars =
        samples.stream()
            .mapToDouble(measure)
            .mapToInt(value -> max == 0 ? 0 : (int) Math.round(value / max * (BARS.length() - 1)))
            .mapToObj(index -> BARS.substring(index, index + 1))
            .collect(Collectors.joining());
    output.printf(Locale.ROOT, "  %-13s %s  up to " + format + "%n", title, bars, max);
  }
}
