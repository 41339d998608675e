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

  private long refreshNanos;
  private boolean hasOversizedTopic;

  ExportRouter(KafkaClients kafka, String topic) throws InterruptedException, ExecutionException {
    this.kafka = kafka;
    this.topic = topic;
    oversizedTopic = topic + ".sealflow-oversized";
    refreshLimit();
  }

  ProducerRecord<byte[], byte[]> createRecord(int partition, byte[] value)
      throws InterruptedException, ExecutionException {
    if (!isWithinLimit(value) && System.nanoTime() - refreshNanos >= 0) {
      refreshLimit();
    }
    if (isWithinLimit(value)) {
      largestValueBytes = Math.max(largestValueBytes, value.length);
      return new ProducerRecord<>(topic, partition, null, value);
    }
    if (!hasOversizedTopic) {
      kafka.createTopicIfAbsent(KafkaClients.defineLargeRecordTopic(oversizedTopic));
      hasOversizedTopic = true;
    }
    LOGGER.warn(
        "A record of {} bytes exceeds max.message.bytes of the topic '{}', and is written to '{}'",
        value.length,
        topic,
        oversizedTopic);
    return new ProducerRecord<>(oversizedTopic, 0, null, value);
  }

  void beginTransaction() {
    largestValueBytes = 0;
  }

  /**
   * Handles a transaction that Kafka has refused for the size of a record. If the limit may not be
   * read, it is taken to lie just below the largest value. Returns whether that value is diverted
   * from now on.
   */
  boolean lowerLimit() throws InterruptedException, ExecutionException {
    int refusedBytes = largestValueBytes + BATCH_OVERHEAD_BYTES;
    maxMessageBytes = refusedBytes - 1;
    refreshLimit();
    return largestValueBytes > 0 && maxMessageBytes < refusedBytes;
  }

  private boolean isWithinLimit(byte[] value) {
    return value.length <= maxMessageBytes - BATCH_OVERHEAD_BYTES;
  }

  private void refreshLimit() throws InterruptedException, ExecutionException {
    maxMessageBytes = kafka.findMaxMessageBytes(topic).orElse(maxMessageBytes);
    refreshNanos = System.nanoTime() + LIMIT_REFRESH_PERIOD.toNanos();
  }
}
