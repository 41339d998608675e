package io.sealflow.protocol.metadata;

import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The records of a sink with a key that are older than its retention. Its table hides their rows.
 *
 * @param positions for each log with expired entries, their end; it never decreases
 */
public record SinkExpiry(int sink, List<LogPosition> positions) implements MetadataRecord {
  public static RecordKey getKey(int sink) {
    return RecordKey.of(RecordKey.Kind.SINK_EXPIRY, sink, 0);
  }

  /** Returns by log the end of the expired entries of {@code sink}. */
  public static Map<LogId, Long> getOffsets(ClusterMetadata metadata, int sink) {
    SinkExpiry expiry = metadata.getRecord(getKey(sink), SinkExpiry.class);
    return expiry == null
        ? Map.of()
        : expiry.positions.stream()
            .collect(Collectors.toMap(LogPosition::log, LogPosition::offset));
  }

  @Override
  public RecordKey getKey() {
    return getKey(sink);
  }
}
