package io.sealflow.testkit.workload;

import io.sealflow.api.Schema;
import io.sealflow.protocol.batch.Batch;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sink whose records each belong to one window, which all producers of {@code sources} must have
 * sealed before the record is emitted.
 *
 * @param timeField a timestamp in the record's window
 */
public record SealedSink(String timeField, long windowMillis, List<String> sources) {
  private static final long SECOND_MILLIS = 1_000;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long DAY_MILLIS = 86_400_000;
  private static final List<String> CARDS = List.of(Workload.CARD_EVENTS);

  /**
   * Returns the description of the sink {@code name} of a workload, or null if it is not sealed.
   */
  public static @Nullable SealedSink findSink(WorkloadKind kind, String name) {
    return switch (name) {
      case "fast_holds" ->
          new SealedSink("event_time", kind == WorkloadKind.REALTIME ? 1 : SECOND_MILLIS, CARDS);
      case "card_profiles" -> new SealedSink("last_time", SECOND_MILLIS, CARDS);
      case "card_limits" -> new SealedSink("event_time", SECOND_MILLIS, CARDS);
      case "data_quality", "merchant_baseline.anomalies", "review_queue" ->
          new SealedSink("minute", MINUTE_MILLIS, CARDS);
      case "currency_positions", "busy_cards" ->
          new SealedSink("last_minute", MINUTE_MILLIS, CARDS);
      case "hourly_totals",
          "fraud_holds",
          "amount_profile.profiles",
          "suspect_card_merchants",
          "top_merchants_hourly" ->
          new SealedSink("hour", HOUR_MILLIS, CARDS);
      case "overcapture_totals", "uncaptured_totals" ->
          new SealedSink("hour", HOUR_MILLIS, List.of(Workload.CARD_EVENTS, "captures"));
      case "daily_totals", "top_merchants_daily" -> new SealedSink("day", DAY_MILLIS, CARDS);
      case "monitored_merchants" ->
          new SealedSink("day", DAY_MILLIS, List.of(Workload.CARD_EVENTS, "chargebacks"));
      default -> null;
    };
  }

  /** Returns the number of {@code rows} in each window, by the window's end. */
  public NavigableMap<Long, Integer> countRowsByWindowEnd(Schema schema, Batch rows) {
    long[] times = rows.getColumn(schema.requireIndex(timeField)).values();
    NavigableMap<Long, Integer> counts = new TreeMap<>();
    int runStart = 0;
    for (int row = 1; row <= rows.rowCount(); row++) {
      if (row == rows.rowCount() || times[row] != times[runStart]) {
        long endMillis = (Math.floorDiv(times[runStart], windowMillis) + 1) * windowMillis;
        counts.merge(endMillis, row - runStart, Integer::sum);
        runStart = row;
      }
    }
    return counts;
  }
}
