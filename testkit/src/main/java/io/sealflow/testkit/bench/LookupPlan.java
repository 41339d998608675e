package io.sealflow.testkit.bench;

import io.sealflow.testkit.workload.Workload;
import java.util.stream.Stream;

/**
 * The lookups of a run, which ask for the merchants of the card events with their skew.
 *
 * @param rate keys a second
 * @param batchSize the keys of one call
 * @param usesHttp whether single keys go through a gateway instead of the Java client
 */
public record LookupPlan(String sink, long rate, int batchSize, boolean usesHttp) {
  static final String KEY_FIELD = "merchant_id";

  /** Returns the sink of {@code workload} that answers whether a merchant is on hold. */
  public static String findHoldSink(Workload workload) {
    return Stream.of("fast_holds", "fraud_holds")
        .filter(
            name ->
                workload.getPipeline().sinks().stream()
                    .anyMatch(sink -> sink.stream().equals(name)))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "the workload " + workload.getSettings().kind() + " has no holds to look up"));
  }

  /** Returns {@code workload} with a key on the sink. */
  public Workload declareTable(Workload workload) {
    return workload.withSinkKey(sink, KEY_FIELD);
  }

  /** Returns the time since the start of the load at which call {@code index} is due. */
  long getCallNanos(long index) {
    return (long) ((double) index * batchSize * 1e9 / (double) rate);
  }
}
