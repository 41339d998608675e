package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DeleteConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the offsets of a consumer group. A former coordinator answers from its old state, so a
 * reply counts only if it includes a nonce that was just committed for {@code noncePartition}.
 */
record GroupOffsets(Consumer<byte[], byte[]> reader, TopicPartition noncePartition) {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupOffsets.class);
  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(5);

  /** Returns the committed offsets of those assigned partitions that have one. */
  Map<TopicPartition, OffsetAndMetadata> readOffsets() {
    Set<TopicPartition> partitions = new HashSet<>(reader.assignment());
    // A nonce must not overwrite the offset of an imported partition.
    boolean hasNonce = partitions.add(noncePartition);
    while (true) {
      String nonce = UUID.randomUUID().toString();
      if (hasNonce) {
        commitNonce(nonce);
      }
      var offsets = new LinkedHashMap<>(reader.committed(partitions));
      OffsetAndMetadata stored = hasNonce ? offsets.remove(noncePartition) : null;
      if (!hasNonce || (stored != null && stored.metadata().equals(nonce))) {
        offsets.values().removeIf(Objects::isNull);
        return offsets;
      }
    }
  }

  /** Kafka's tools would show a lag for the nonce. It has no other effect, so this may fail. */
  void deleteNonce(KafkaClients kafka) {
    if (reader.assignment().contains(noncePartition)) {
      return;
    }
    try (Admin admin = kafka.createAdmin()) {
      admin
          .deleteConsumerGroupOffsets(
              reader.groupMetadata().groupId(),
              Set.of(noncePartition),
              new DeleteConsumerGroupOffsetsOptions().timeoutMs((int) DELETE_TIMEOUT.toMillis()))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    } catch (CompletionException failure) {
      LOGGER.debug("The offset of {} was not deleted", noncePartition, failure);
    }
  }

  private void commitNonce(String nonce) {
    try {
      reader.commitSync(Map.of(noncePartition, new OffsetAndMetadata(0, nonce)));
    } catch (TopicAuthorizationException _) {
      throw new IllegalStateException(
          "the import needs the permission Read on the topic '%s' to confirm its start position"
              .formatted(noncePartition.topic()));
    }
  }
}
