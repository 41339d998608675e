package io.sealflow.testkit.bench;

import java.time.Duration;

/**
 * How the producers of one process send.
 *
 * @param clientCount the number of connections, each with its own thread
 * @param batchInterval each producer sends its due events once per interval
 * @param usesProducerCredential whether they are restricted writers, as in production
 */
public record ClientSettings(
    int clientCount, Duration batchInterval, boolean usesProducerCredential) {
  public ClientSettings {
    if (clientCount < 1 || !batchInterval.isPositive()) {
      throw new IllegalArgumentException(
          "clients ("
              + clientCount
              + ") and the batch interval ("
              + batchInterval.toMillis()
              + " ms) must be positive");
    }
  }
}
