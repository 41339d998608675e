package io.sealflow.gateway.kafka;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;

/** Adds the offsets of any number of partitions to one transaction. */
final class TransactionOffsets {
  /**
   * Kafka stores a request as one batch, by default of at most 1 MiB. Each offset is below 2 KiB.
   */
  private static final int MAX_REQUEST_OFFSET_COUNT = 512;

  private TransactionOffsets() {}

  static void sendOffsets(
      Producer<?, ?> writer,
      Map<TopicPartition, OffsetAndMetadata> offsets,
      ConsumerGroupMetadata group) {
    offsets.entrySet().stream()
        .gather(Gatherers.windowFixed(MAX_REQUEST_OFFSET_COUNT))
        .map(
            entries ->
                entries.stream().collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
        .forEachOrdered(request -> writer.sendOffsetsToTransaction(request, group));
  }
}
