package io.sealflow.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealflow.client.Cursor;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one export, in a compacted topic. Consumer group offsets would not do, because
 * Kafka expires them.
 */
record ExportPositions(KafkaClients kafka, String topic, String exportId) {
  private static final String PARTITION_COUNT_HEADER = "sealflow-partition-count";

  /**
   * Where an export continues.
   *
   * @param partitionCount the modulus that maps shards to partitions; null if an earlier release or
   *     an operator has written the position
   */
  record Position(Cursor cursor, @Nullable Integer partitionCount) {}

  /** Creates the topic, or throws if Kafka's retention would delete the latest position. */
  void prepareTopic() throws InterruptedException, ExecutionException {
    String expected = TopicConfig.CLEANUP_POLICY_COMPACT;
    kafka.createTopicIfAbsent(
        new NewTopic(topic, Optional.of(1), Optional.empty())
            .configs(Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, expected)));
    String policy =
        kafka.findTopicSetting(topic, TopicConfig.CLEANUP_POLICY_CONFIG).orElse(expected);
    if (!policy.equals(expected)) {
      throw new IllegalStateException(
          ("the topic '%s' has cleanup.policy=%s, so Kafka could delete the cursor of the export;"
                  + " set cleanup.policy=%s")
              .formatted(topic, policy, expected));
    }
  }

  ProducerRecord<byte[], byte[]> createRecord(Cursor cursor, int partitionCount) {
    var record =
        new ProducerRecord<>(topic, 0, exportId.getBytes(UTF_8), cursor.toString().getBytes(UTF_8));
    record.headers().add(PARTITION_COUNT_HEADER, String.valueOf(partitionCount).getBytes(UTF_8));
    return record;
  }

  @Nullable Position readLatest() throws InterruptedException, ExecutionException {
    TopicPartition partition = new TopicPartition(topic, 0);
    // The end includes uncommitted records: a reader's own end stops at any open transaction.
    long endOffset = kafka.sumEndOffsets(topic, 1);
    ConsumerRecord<byte[], byte[]> latest = null;
    try (var reader = kafka.createConsumer(exportId)) {
      reader.assign(List.of(partition));
      reader.seekToBeginning(List.of(partition));
      while (reader.position(partition) < endOffset) {
        for (var record : reader.poll(Duration.ofMillis(100))) {
          if (Arrays.equals(record.key(), exportId.getBytes(UTF_8))) {
            latest = record;
          }
        }
      }
    }
    if (latest == null || latest.value() == null) {
      return null;
    }
    Header header = latest.headers().lastHeader(PARTITION_COUNT_HEADER);
    return new Position(
        Cursor.parse(new String(latest.value(), UTF_8)),
        header == null ? null : Integer.valueOf(new String(header.value(), UTF_8)));
  }
}
