package io.sealflow.gateway.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores one end offset for each partition in the consumer group {@code storageGroup}, where it
 * outlasts an operator's reset of the import's own group.
 */
record OffsetStore(KafkaClients kafka, String storageGroup) {
  private static final Logger LOGGER = LoggerFactory.getLogger(OffsetStore.class);

  /** The offsets that the import with {@code groupId} had committed before a restore. */
  static OffsetStore ofReplayEnds(KafkaClients kafka, String groupId) {
    // No topic name contains a colon.
    return new OffsetStore(kafka, groupId + ":replay");
  }

  /** The ends of the invalid dead letters whose records that import has validated again. */
  static OffsetStore ofRevalidatedEnds(KafkaClients kafka, String groupId) {
    return new OffsetStore(kafka, groupId + ":revalidated");
  }

  /** Raises the stored ends to {@code endOffsets}. */
  void storeEnds(Map<TopicPartition, OffsetAndMetadata> endOffsets) {
    Map<TopicPartition, Long> stored = readEnds(endOffsets.keySet());
    Map<TopicPartition, OffsetAndMetadata> raised = new HashMap<>();
    endOffsets.forEach(
        (partition, end) ->
            raised.put(
                partition,
                new OffsetAndMetadata(Math.max(end.offset(), stored.getOrDefault(partition, 0L)))));
    try (var consumer = kafka.createConsumer(storageGroup)) {
      consumer.commitSync(raised);
    } catch (GroupAuthorizationException _) {
      LOGGER.warn(
          "Without the permission Read on the consumer group '{}', records can get other outcomes when they are imported again after a restore",
          storageGroup);
    }
  }

  /** Returns the stored ends of those {@code partitions} that have one. */
  Map<TopicPartition, Long> readEnds(Set<TopicPartition> partitions) {
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    try (var consumer = kafka.createConsumer(storageGroup)) {
      consumer
          .committed(partitions)
          .forEach(
              (partition, stored) -> {
                if (stored != null) {
                  endOffsets.put(partition, stored.offset());
                }
              });
    } catch (GroupAuthorizationException exception) {
      LOGGER.debug("An ACL denies the group {}", storageGroup, exception);
    }
    return endOffsets;
  }
}
