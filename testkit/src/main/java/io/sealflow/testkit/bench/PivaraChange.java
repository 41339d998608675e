package io.sealflow.testkit.bench;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.SinkBatch;
import io.sealflow.model.load.PipelineFiles;
import io.sealflow.testkit.history.HistoryRecord;
import io.sealflow.testkit.workload.Workload;
import io.sealflow.testkit.workload.WorkloadSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The change that {@code bench --replace} makes to Pivara, and the check of its outputs. The first
 * version has a further threshold. The second one halves it and adds an aggregate. Both are
 * compared with {@code merchant_minutes}, on which the verified daily totals rest.
 */
final class PivaraChange {
  static final String ADDED_SINK = "minute_counts";
  private static final String THRESHOLD_SINK = "busy_merchants";
  private static final String REFERENCE_SINK = "merchant_minutes";
  private static final long MINUTE_MILLIS = 60_000;
  private static final String THRESHOLD =
      """
        busy_merchants:
          type: threshold
          input: valid_events
          by: [merchant_id, minute]
          when: count(*) >= LIMIT
      """;
  private static final String ADDED_COMPONENT =
      """
        minute_counts:
          type: aggregate
          input: valid_events
          by: [merchant_id, minute]
          compute: {event_count: count(*)}
      """;

  private record Group(long merchantId, long minute) {}

  private final PipelineFiles files;
  private final long firstThreshold;

  /** By sink, the event count of each group; 0 for the threshold. */
  private final Map<String, Map<Group, Long>> counts =
      Map.of(
          ADDED_SINK,
          new HashMap<>(),
          THRESHOLD_SINK,
          new HashMap<>(),
          REFERENCE_SINK,
          new HashMap<>());

  private long duplicateCount;

  PivaraChange(Workload workload) {
    WorkloadSettings settings = workload.getSettings();
    files = workload.getFiles();
    long meanCount = settings.rate() * 60 / settings.timeScale() / settings.merchantCount();
    firstThreshold = 4 * Math.max(1, meanCount);
  }

  PipelineFiles getFiles(boolean isChanged) {
    String components =
        THRESHOLD.replace("LIMIT", String.valueOf(isChanged ? firstThreshold / 2 : firstThreshold))
            + (isChanged ? ADDED_COMPONENT : "");
    String sinks =
        Stream.of(REFERENCE_SINK, THRESHOLD_SINK, ADDED_SINK)
            .limit(isChanged ? 3 : 2)
            .map(sink -> "  - " + sink + "\n")
            .collect(Collectors.joining());
    return new PipelineFiles(
        files.fileName(),
        files.text().replace("\nsinks:\n", "\n" + components + "sinks:\n" + sinks),
        files.tables());
  }

  boolean hasSink(String sink) {
    return counts.containsKey(sink);
  }

  synchronized void addBatch(String sink, SinkBatch batch) {
    long[] merchantIds = batch.getColumn("merchant_id").values();
    long[] minutes = batch.getColumn("minute").values();
    long[] eventCounts =
        sink.equals(THRESHOLD_SINK)
            ? new long[batch.getRowCount()]
            : batch.getColumn("event_count").values();
    Map<Group, Long> groups = requireNonNull(counts.get(sink));
    for (int row = 0; row < batch.getRowCount(); row++) {
      duplicateCount +=
          groups.put(new Group(merchantIds[row], minutes[row]), eventCounts[row]) == null ? 0 : 1;
    }
  }

  /**
   * Returns the outcomes of the comparisons.
   *
   * @param earlierTime every event before this time precedes the switch to the second version
   * @param lastEventTime no event that precedes the switch is later
   */
  synchronized List<HistoryRecord.Probe> compareSinks(long earlierTime, long lastEventTime) {
    Map<Group, Long> reference = requireNonNull(counts.get(REFERENCE_SINK));
    Map<Group, Long> alerts = requireNonNull(counts.get(THRESHOLD_SINK));
    Map<Group, Long> completeWindows = new HashMap<>(reference);
    completeWindows.keySet().removeIf(group -> group.minute() <= lastEventTime);
    long wrongAlertCount =
        alerts.keySet().stream().filter(group -> !reference.containsKey(group)).count();
    for (Map.Entry<Group, Long> entry : reference.entrySet()) {
      long minute = entry.getKey().minute();
      boolean isRequired =
          entry.getValue() >= (minute > lastEventTime ? firstThreshold / 2 : firstThreshold);
      boolean isAllowed =
          entry.getValue()
              >= (minute + MINUTE_MILLIS <= earlierTime ? firstThreshold : firstThreshold / 2);
      wrongAlertCount += (alerts.containsKey(entry.getKey()) ? isAllowed : !isRequired) ? 0 : 1;
    }
    return List.of(
        createProbe("a complete minute after the switch", !completeWindows.isEmpty()),
        createProbe(
            "the added component has exactly the complete minutes",
            completeWindows.equals(counts.get(ADDED_SINK))),
        createProbe(
            "the changed threshold applies from the switch on",
            !alerts.isEmpty() && wrongAlertCount == 0),
        createProbe("each group is delivered once", duplicateCount == 0));
  }

  private static HistoryRecord.Probe createProbe(String claim, boolean holds) {
    return new HistoryRecord.Probe(claim, "true", String.valueOf(holds));
  }
}
