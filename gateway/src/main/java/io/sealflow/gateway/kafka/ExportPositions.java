package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.ConsumerException;
import io.sealflow.client.Cursor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one export, in a compacted topic. Consumer group offsets would not do, because
 * Kafka expires them.
 */
record ExportPositions(KafkaClients kafka, String topic, String exportId) {
  /**
   * Where an export continues.
   *
   * @param partitionCount the modulus that maps shards to partitions; null after an earlier
   *     release, or after the loss of the topic
   * @param topicId that of the topic that holds the records before {@code cursor}; null likewise
   */
  record Position(Cursor cursor, @Nullable Integer partitionCount, @Nullable String topicId) {
    /**
     * Returns whether the records before the cursor went to a deleted topic. Without an id, that is
     * assumed of an empty topic, unless an operator has written the position.
     */
    boolean belongsToDeletedTopic(String currentTopicId, boolean isTopicEmpty) {
      return topicId == null
          ? isTopicEmpty && partitionCount != null
          : !topicId.equals(currentTopicId);
    }
  }

  /** Creates the topic, or throws if Kafka's retention would delete the latest position. */
  void prepareTopic(TopicCreator topics) throws InterruptedException, ExecutionException {
    String expected = TopicConfig.CLEANUP_POLICY_COMPACT;
    topics.createCompactedTopic(topic);
    String policy =
        kafka.findTopicSetting(topic, TopicConfig.CLEANUP_POLICY_CONFIG).orElse(expected);
    if (!policy.equals(expected)) {
      throw new IllegalStateException(
          ("the topic '%s' has cleanup.policy=%s, so Kafka could delete the cursor of the export;"
                  + " set cleanup.policy=%s")
              .formatted(topic, policy, expected));
    }
  }

  /** The count has its own key, so that it outlives a cursor that an operator replaces. */
  String getPartitionCountKey() {
    return exportId + ":partition-count";
  }

  String getTopicIdKey() {
    return exportId + ":topic-id";
  }

  ProducerRecord<byte[], byte[]> createTopicIdRecord(String topicId) {
    return createRecord(getTopicIdKey(), topicId);
  }

  ProducerRecord<byte[], byte[]> createCursorRecord(Cursor cursor) {
    return createRecord(exportId, cursor.toString());
  }

  ProducerRecord<byte[], byte[]> createPartitionCountRecord(int partitionCount) {
    return createRecord(getPartitionCountKey(), String.valueOf(partitionCount));
  }

  @Nullable Position readLatest(Producer<byte[], byte[]> writer)
      throws InterruptedException, ExecutionException {
    Map<String, @Nullable String> values = new HashMap<>();
    readRecords(confirmEndOffset(writer), values::put);
    String cursor = values.get(exportId);
    String count = values.get(getPartitionCountKey());
    return cursor == null
        ? null
        : new Position(
            Cursor.parse(cursor),
            count == null ? null : parsePartitionCount(count),
            values.get(getTopicIdKey()));
  }

  /** Returns whether {@code cursor} is among the positions that Kafka has not yet compacted. */
  boolean hasStoredCursor(Cursor cursor) throws InterruptedException, ExecutionException {
    AtomicBoolean isStored = new AtomicBoolean();
    readRecords(
        kafka.sumEndOffsets(topic, 1),
        (key, value) -> {
          if (key.equals(exportId) && value != null && isTextOf(value, cursor)) {
            isStored.set(true);
          }
        });
    return isStored.get();
  }

  private static boolean isTextOf(String text, Cursor cursor) {
    try {
      return Cursor.parse(text).equals(cursor);
    } catch (ConsumerException _) {
      // An operator has written an invalid cursor, and corrected it since.
      return false;
    }
  }

  private int parsePartitionCount(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw new IllegalStateException(
          "the key %s of the topic '%s' must have a positive number, but has '%s'"
              .formatted(getPartitionCountKey(), topic, text));
    }
    return Integer.parseInt(text);
  }

  private ProducerRecord<byte[], byte[]> createRecord(String key, String value) {
    return new ProducerRecord<>(topic, 0, key.getBytes(UTF_8), value.getBytes(UTF_8));
  }

  /**
   * Returns the offset of a new, aborted record. A former leader would answer a query of the end
   * from its old log, but cannot acknowledge a write.
   */
  long confirmEndOffset(Producer<byte[], byte[]> writer)
      throws InterruptedException, ExecutionException {
    writer.beginTransaction();
    long offset = writer.send(createRecord(exportId + ":barrier", "")).get().offset();
    writer.abortTransaction();
    return offset;
  }

  private void readRecords(long endOffset, BiConsumer<String, @Nullable String> consumer) {
    try (var reader = kafka.createConsumer(exportId)) {
      readRecords(reader, endOffset, consumer);
    }
  }

  void readRecords(
      Consumer<byte[], byte[]> reader,
      long endOffset,
      BiConsumer<String, @Nullable String> consumer) {
    TopicPartition partition = new TopicPartition(topic, 0);
    reader.assign(List.of(partition));
    reader.seekToBeginning(List.of(partition));
    while (reader.position(partition) < endOffset) {
      for (var record : reader.poll(Duration.ofMillis(100))) {
        if (record.key() != null) {
          consumer.accept(
              new String(record.key(), UTF_8),
              record.value() == null ? null : new String(record.value(), UTF_8));
        }
      }
    }
  }
}
