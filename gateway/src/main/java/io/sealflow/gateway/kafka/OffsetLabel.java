package io.sealflow.gateway.kafka;

import io.sealflow.protocol.log.ProducerState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * The metadata of a committed offset.
 *
 * @param topicId empty if Kafka's tools have set the offset
 * @param source that of the import; empty also if an earlier release has set the offset
 * @param lastSequence the producer's last sequence number before the offset; {@link
 *     ProducerState#NO_SEQUENCE} also if those tools or an earlier release have set it
 */
record OffsetLabel(String topicId, String source, long lastSequence) {
  static OffsetLabel parse(OffsetAndMetadata committed) {
    String[] parts = committed.metadata().split(":", 2);
    String[] names = parts[0].split("/", 2);
    return new OffsetLabel(
        names[0],
        names.length == 1 ? "" : names[1],
        parts.length == 1 ? ProducerState.NO_SEQUENCE : Long.parseLong(parts[1]));
  }

  /** Returns whether Kafka's tools or an earlier release have set {@code committed}. */
  static boolean lacksSequence(OffsetAndMetadata committed) {
    return !committed.metadata().contains(":");
  }

  OffsetAndMetadata attachTo(OffsetAndMetadata position) {
    return new OffsetAndMetadata(
        position.offset(), position.leaderEpoch(), topicId + "/" + source + ":" + lastSequence);
  }
}
