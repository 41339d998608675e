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
 * Stores up to which offsets the import with the consumer group {@code groupId} had committed
 * before a restore. The operator then overwrites that group's offsets, so a second group holds
 * them.
 */
record ReplayEnds(KafkaClients kafka, String groupId) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplayEnds.class);

  /** Raises the stored ends to {@code committedOffsets}. */
  void storeEnds(Map<TopicPartition, OffsetAndMetadata> committedOffsets) {
    Map<TopicPartition, Long> stored = readEnds(committedOffsets.keySet());
    Map<TopicPartition, OffsetAndMetadata> raised = new HashMap<>();
    committedOffsets.forEach(
        (partition, committed) ->
            raised.put(
                partition,
                new OffsetAndMetadata(
                    Math.max(committed.offset(), stored.getOrDefault(partition, 0L)))));
    try (var consumer = kafka.createConsumer(getStorageGroup())) {
      consumer.commitSync(raised);
    } catch (GroupAuthorizationException _) {
      LOGGER.warn(
          "Without the permission Read on the consumer group '{}', records that were saved before the restore can be late when they are imported again",
          getStorageGroup());
    }
  }

  /** Returns the stored ends of those {@code partitions} that have one. */
  Map<TopicPartition, Long> readEnds(Set<TopicPartition> partitions) {
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    try (var consumer = kafka.createConsumer(getStorageGroup())) {
      consumer
          .committed(partitions)
          .forEach(
              (partition, stored) -> {
                if (stored != null) {
                  endOffsets.put(partition, stored.offset());
                }
              });
    } catch (GroupAuthorizationException exception) {
      LOGGER.debug("An ACL names exactly the group {}", groupId, exception);
    }
    return endOffsets;
  }

  /** No topic name contains a colon. */
  private String getStorageGroup() {
    return groupId + ":replay";
  }
}
