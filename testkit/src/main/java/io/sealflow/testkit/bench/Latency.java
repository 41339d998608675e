package io.sealflow.testkit.bench;

import java.util.Locale;

/** The measured latencies. Each starts at a scheduled time, not at the actual send. */
public enum Latency {
  /** From a card event to its acknowledgement. */
  ACK,
  /** From the last mark that closes a record's window to the record's delivery. */
  SEAL_TO_DELIVERY,
  /**
   * As {@link #SEAL_TO_DELIVERY}, for the cards' sinks of the workload {@code history}. They can
   * have too few records to affect a percentile of all sinks.
   */
  CARD_SEAL_TO_DELIVERY,

  /** From a crossing event to the delivery of its hold. */
  CROSSING_TO_HOLD;

  boolean startsAtSeal() {
    return this == SEAL_TO_DELIVERY || this == CARD_SEAL_TO_DELIVERY;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
