package io.sealflow.gateway.kafka;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Stops an import that could skip compacted records. To a consumer, the offsets that they leave
 * unused look like those of transaction markers and aborted records, but the broker still stores
 * the latter.
 */
final class CompactionCheck implements AutoCloseable {
  /** Bounds a fetch, which covers several gaps only where they are dense. */
  private static final int MAX_FETCH_BYTES = 1 << 20;

  private static final int FETCH_BYTES_PER_GAP = 4 << 10;

  private final KafkaClients kafka;
  private final Admin admin;
  private final ImportOptions options;
  private @Nullable RecordBatchReader reader;

  CompactionCheck(KafkaClients kafka, Admin admin, ImportOptions options) {
    this.kafka = kafka;
    this.admin = admin;
    this.options = options;
  }

  /** Throws if the topic is compacted now. Passes if its policy may not be read. */
  void checkPolicy() throws InterruptedException, ExecutionException {
    if (options.allowsCompaction()) {
      return;
    }
    Optional<String> policy =
        KafkaClients.findTopicSetting(admin, options.topic(), TopicConfig.CLEANUP_POLICY_CONFIG);
    if (policy.isPresent() && policy.get().contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new IllegalArgumentException(
          ("the Kafka topic '%s' has cleanup.policy=%s, so Kafka may delete records before they are"
                  + " imported. If the last record of each key is enough, pass --allow-compacted")
              .formatted(options.topic(), policy.get()));
    }
  }

  /**
   * Throws unless the broker stores each offset that the consumer has passed without a record.
   *
   * @param gaps the end offset of each gap by its first offset; this method consumes them
   */
  void checkGaps(Map<TopicPartition, NavigableMap<Long, Long>> gaps)
      throws InterruptedException, ExecutionException {
    if (options.allowsCompaction() || gaps.isEmpty()) {
      return;
    }
    checkPolicy();
    if (reader == null) {
      reader = new RecordBatchReader(kafka, admin);
    }
    for (var entry : gaps.entrySet()) {
      checkPartition(reader, entry.getKey(), entry.getValue());
    }
  }

  private static void checkPartition(
      RecordBatchReader reader, TopicPartition partition, NavigableMap<Long, Long> gaps)
      throws InterruptedException, ExecutionException {
    while (!gaps.isEmpty()) {
      long offset = gaps.firstKey();
      long maxBytes = FETCH_BYTES_PER_GAP * (gaps.size() + gaps.firstEntry().getValue() - offset);
      try {
        for (RecordBatch batch :
            reader.fetchBatches(partition, offset, (int) Math.min(maxBytes, MAX_FETCH_BYTES))) {
          if (!gaps.isEmpty() && batch.lastOffset() >= gaps.firstKey()) {
            removeStoredOffsets(partition, gaps, batch);
          }
        }
      } catch (OffsetOutOfRangeException _) {
        throw createDeletionError(partition, offset);
      }
    }
  }

  /** Markers and aborted records fill whole batches, so a batch reaches into one gap at most. */
  private static void removeStoredOffsets(
      TopicPartition partition, NavigableMap<Long, Long> gaps, RecordBatch batch) {
    Map.Entry<Long, Long> gap = gaps.pollFirstEntry();
    Integer recordCount = batch.countOrNull();
    if (batch.baseOffset() > gap.getKey()
        || recordCount == null
        || recordCount < batch.nextOffset() - batch.baseOffset()) {
      throw createDeletionError(partition, gap.getKey());
    }
    if (batch.nextOffset() < gap.getValue()) {
      gaps.put(batch.nextOffset(), gap.getValue());
    }
  }

  private static IllegalStateException createDeletionError(TopicPartition partition, long offset) {
    return new IllegalStateException(
        ("Kafka has deleted records of %s from offset %d on before they were imported, as"
                + " compaction does. To continue without them, pass --allow-compacted")
            .formatted(partition, offset));
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
  }
}
