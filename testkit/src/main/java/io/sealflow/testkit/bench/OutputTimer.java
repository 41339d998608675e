package io.sealflow.testkit.bench;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.SinkBatch;
import io.sealflow.testkit.workload.Schedule;
import io.sealflow.testkit.workload.SealedSink;
import java.util.Set;

/** Records how long after their scheduled causes records are delivered. */
final class OutputTimer {
  /** In a sink that waits for no seal, the latency of one record stands for this many. */
  private static final int UNSEALED_SAMPLE_PERIOD = 16;

  private static final Set<String> CARD_SINKS = Set.of("card_profiles", "card_limits");

  private final RunContext context;
  private final Schedule cardSchedule;

  /** The sink of the holds that are emitted soonest. */
  private final String holdSink;

  OutputTimer(RunContext context) {
    this.context = context;
    cardSchedule = context.workload().getCardEvents().getSchedule();
    holdSink = context.getSettings().kind().isPivara() ? "fast_holds" : "fraud_holds";
  }

  void recordDelivery(String sink, SinkBatch batch, long nanos) {
    SealedSink sealedSink = SealedSink.findSink(context.getSettings().kind(), sink);
    if (sealedSink != null) {
      Latency latency =
          CARD_SINKS.contains(sink) ? Latency.CARD_SEAL_TO_DELIVERY : Latency.SEAL_TO_DELIVERY;
      sealedSink
          .countRowsByWindowEnd(batch.getSchema(), batch.getRows())
          .forEach(
              (endMillis, count) ->
                  context
                      .recorder()
                      .recordLatency(
                          latency, findClosingNanos(sealedSink, endMillis), nanos, count));
    }
    if (sink.equals(holdSink)) {
      recordFromEvents(Latency.CROSSING_TO_HOLD, batch, "crossing_event_id", 1, nanos);
    } else if (sink.equals("event_numbers")) {
      recordFromEvents(Latency.SEAL_TO_DELIVERY, batch, "event_id", UNSEALED_SAMPLE_PERIOD, nanos);
    }
  }

  /** Records each group of {@code groupSize} rows with the latency of its earliest event. */
  private void recordFromEvents(
      Latency latency, SinkBatch batch, String idField, int groupSize, long nanos) {
    long[] eventIds = batch.getColumn(idField).values();
    for (int start = 0; start < batch.getRowCount(); start += groupSize) {
      int end = Math.min(start + groupSize, batch.getRowCount());
      long earliestId = eventIds[start];
      for (int row = start; row < end; row++) {
        earliestId = Math.min(earliestId, eventIds[row]);
      }
      context
          .recorder()
          .recordLatency(latency, cardSchedule.getNanos(earliestId), nanos, end - start);
    }
  }

  private long findClosingNanos(SealedSink sink, long endMillis) {
    long markNanos =
        sink.sources().stream()
            .mapToLong(
                source ->
                    requireNonNull(context.workload().getSource(source).marks())
                        .getClosingNanos(endMillis))
            .max()
            .orElseThrow();
    return Math.min(markNanos, context.getSettings().getEndNanos());
  }
}
