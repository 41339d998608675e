package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the topic of each exported value. Kafka would fail every transaction that holds a value
 * above its topic's limit, so such a value goes to a topic with a higher one.
 */
final class ExportRouter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ExportRouter.class);

  /** An upper bound of what a record batch adds to its only value. */
  private static final int BATCH_OVERHEAD_BYTES = 96;

  private static final Duration LIMIT_REFRESH_PERIOD = Duration.ofSeconds(10);

  private final KafkaClients kafka;
  private final String topic;
  private final String oversizedTopic;
  private int maxMessageBytes = Integer.MAX_VALUE;

  /** The size of the largest value that the open transaction has sent to {@link #topic}. */
  private int largestValueBytes;

  /**
   * The last {@code max.message.bytes} that was read. Refusals lower the limit until it changes.
   */
  private int configuredBytes = Integer.MAX_VALUE;

  private long refreshNanos;
  private boolean hasOversizedTopic;

  ExportRouter(KafkaClients kafka, String topic) throws InterruptedException, ExecutionException {
    this.kafka = kafka;
    this.topic = topic;
    oversizedTopic = topic + ".sealflow-oversized";
    refreshLimit();
  }

  ProducerRecord<byte[], byte[]> createRecord(ExportEncoder.EncodedRecord record)
      throws InterruptedException, ExecutionException {
    int byteCount = record.value().length + (record.key() == null ? 0 : record.key().length);
    if (!isWithinLimit(byteCount) && System.nanoTime() - refreshNanos >= 0) {
      refreshLimit();
    }
    if (isWithinLimit(byteCount)) {
      largestValueBytes = Math.max(largestValueBytes, byteCount);
      return new ProducerRecord<>(topic, record.partition(), record.key(), record.value());
    }
    if (!hasOversizedTopic) {
      new TopicCreator(kafka, topic).createLargeRecordTopic(oversizedTopic);
      hasOversizedTopic = true;
    }
    LOGGER.warn(
        "A record of {} bytes exceeds max.message.bytes of the topic '{}', and is written to '{}'",
        byteCount,
        topic,
        oversizedTopic);
    return new ProducerRecord<>(oversizedTopic, 0, record.key(), record.value());
  }

  void beginTransaction() {
    largestValueBytes = 0;
  }

  /**
   * Handles a transaction that Kafka has refused for the size of a record, because the limit may
   * not be read or compression has enlarged the record. The limit is then taken to lie just below
   * the largest value. Returns whether repeating the transaction can succeed.
   */
  boolean lowerLimit() throws InterruptedException, ExecutionException {
    maxMessageBytes = largestValueBytes + BATCH_OVERHEAD_BYTES - 1;
    refreshLimit();
    boolean isLimitKnown = configuredBytes != Integer.MAX_VALUE;
    return largestValueBytes > 0
        && (!isLimitKnown || getCompressedBound(largestValueBytes) > configuredBytes);
  }

  /** Snappy has the worst expansion of Kafka's codecs: a sixth, and the headers of its frames. */
  private static long getCompressedBound(long valueBytes) {
    return valueBytes + valueBytes / 6 + 2 * BATCH_OVERHEAD_BYTES;
  }

  private boolean isWithinLimit(int byteCount) {
    return byteCount <= maxMessageBytes - BATCH_OVERHEAD_BYTES;
  }

  private void refreshLimit() throws InterruptedException, ExecutionException {
    int latestBytes = kafka.findMaxMessageBytes(topic).orElse(configuredBytes);
    if (latestBytes != configuredBytes) {
      configuredBytes = latestBytes;
      maxMessageBytes = latestBytes;
    }
    refreshNanos = System.nanoTime() + LIMIT_REFRESH_PERIOD.toNanos();
  }
}
