package io.sealflow.client;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Truncation;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The records that a sink had deleted before a consumer without a cursor could read them.
 *
 * @param emittedBefore the consumer misses no record that the sink has got since then, by the clock
 *     of the controllers
 */
public record MissedRecords(String sink, Instant emittedBefore) {
  /**
   * Returns what {@code sink} has deleted until {@code nowMillis}, or null if that is no record.
   */
  static @Nullable MissedRecords findDeleted(
      ClusterMetadata metadata, String sink, long nowMillis) {
    long endMillis = Long.MIN_VALUE;
    for (LogId log : metadata.getVersions().getSinkLogs(sink)) {
      Truncation truncation = metadata.getTruncation(log.group());
      if (truncation.getRecordEnd(log.index()).offset() > 0) {
        long millis = truncation.emittedBeforeMillis();
        endMillis = Math.max(endMillis, millis == 0 ? nowMillis : millis);
      }
    }
    return endMillis == Long.MIN_VALUE
        ? null
        : new MissedRecords(sink, Instant.ofEpochMilli(endMillis));
  }

  @Override
  public String toString() {
    return ("the sink '%s' has deleted records that were emitted before %s, because its retention"
            + " had ended or all its subscriptions had passed them")
        .formatted(sink, emittedBefore);
  }
}
