package io.sealflow.gateway.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Creates Kafka clients from the user's properties, overriding those that exactly-once delivery
 * depends on.
 */
public record KafkaClients(Map<String, String> properties) {
  /** Holds the largest record of a sink, even if JSON escapes each of its characters. */
  static final int MAX_RECORD_BYTES = 64 << 20;

  /** Without a timeout, a client waits forever for a transaction on a deleted topic. */
  static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration NEW_TOPIC_TIMEOUT = Duration.ofSeconds(30);

  /** Kafka's default would hide a new partition for 5 minutes, while the others seal. */
  private static final int DEFAULT_METADATA_AGE_MILLIS = 500;

  private static final int DEFAULT_BATCH_BYTES = 256 << 10;

  KafkaConsumer<byte[], byte[]> createConsumer(String groupId) {
    Map<String, Object> config = new HashMap<>(properties);
    config.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, DEFAULT_METADATA_AGE_MILLIS);
    // Kafka's 64 KiB would let a fetch advance only while the consumer is in a poll.
    config.putIfAbsent(ConsumerConfig.RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);
    config.putIfAbsent(
        ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
        (int)
            Math.min(
                ConsumerConfig.DEFAULT_FETCH_MAX_BYTES, Runtime.getRuntime().maxMemory() / 32));
    config.put(ConsumerConfig.GROUP_ID_CONFIG, groupId);
    config.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
    config.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
    config.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none");
    config.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  /**
   * Fences the earlier producers of a connector, and ends their open transaction.
   *
   * @param legacyId the transactional id of earlier releases, which other connectors may share
   * @param qualifier distinguishes those connectors; its separator occurs in no topic name
   */
  KafkaProducer<byte[], byte[]> createProducer(String legacyId, String qualifier, String topic)
      throws InterruptedException, ExecutionException {
    createProducer(legacyId, topic).close(CLOSE_TIMEOUT);
    try {
      return createProducer(formatTransactionalId(legacyId, qualifier), topic);
    } catch (TransactionalIdAuthorizationException _) {
      // An ACL names exactly the id of an earlier release.
      return createProducer(legacyId, topic);
    }
  }

  static String formatTransactionalId(String legacyId, String qualifier) {
    return legacyId + ":" + qualifier;
  }

  /**
   * Fences earlier producers with {@code transactionalId} and ends their open transaction. Batches
   * stay within the limit of {@code topic}, because the client may retry a larger one forever.
   */
  private KafkaProducer<byte[], byte[]> createProducer(String transactionalId, String topic)
      throws InterruptedException, ExecutionException {
    Map<String, Object> config = new HashMap<>(properties);
    findMaxMessageBytes(topic)
        .map(limit -> Math.min(limit, DEFAULT_BATCH_BYTES))
        .ifPresent(size -> config.putIfAbsent(ProducerConfig.BATCH_SIZE_CONFIG, size));
    config.putIfAbsent(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_RECORD_BYTES);
    config.putIfAbsent(ProducerConfig.BUFFER_MEMORY_CONFIG, 2L * MAX_RECORD_BYTES);
    config.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    var producer =
        new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
    try {
      producer.initTransactions();
    } catch (KafkaException exception) {
      producer.close(Duration.ZERO);
      throw exception;
    }
    return producer;
  }

  Admin createAdmin() {
    try {
      return Admin.create(new HashMap<String, Object>(properties));
    } catch (KafkaException exception) {
      throw new KafkaException(
          "cannot create a Kafka client: " + getRootCause(exception).getMessage(), exception);
    }
  }

  /** Returns the {@code max.message.bytes} of {@code topic}, or empty if it may not be read. */
  Optional<Integer> findMaxMessageBytes(String topic)
      throws InterruptedException, ExecutionException {
    return findTopicSetting(topic, TopicConfig.MAX_MESSAGE_BYTES_CONFIG).map(Integer::valueOf);
  }

  /** Returns the setting {@code name} of {@code topic}, or empty if it may not be read. */
  Optional<String> findTopicSetting(String topic, String name)
      throws InterruptedException, ExecutionException {
    try (Admin admin = createAdmin()) {
      return findTopicSetting(admin, topic, name);
    }
  }

  static Optional<String> findTopicSetting(Admin admin, String topic, String name)
      throws InterruptedException, ExecutionException {
    return readTopicSettings(admin, topic).stream()
        .filter(entry -> entry.name().equals(name))
        .map(ConfigEntry::value)
        .findFirst();
  }

  /** Returns the settings of {@code topic}, or none if they may not be read. */
  static List<ConfigEntry> readTopicSettings(Admin admin, String topic)
      throws InterruptedException, ExecutionException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      return queryTopic(() -> admin.describeConfigs(List.of(resource)).all()).values().stream()
          .flatMap(config -> config.entries().stream())
          .toList();
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof AuthorizationException) {
        return List.of();
      }
      throw exception;
    }
  }

  /** Sums the ends of the first {@code partitionCount} partitions, with uncommitted records. */
  long sumEndOffsets(String topic, int partitionCount)
      throws InterruptedException, ExecutionException {
    return listEndOffsets(topic, partitionCount).values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns the ends of the first {@code partitionCount} partitions, with uncommitted records. */
  Map<TopicPartition, Long> listEndOffsets(String topic, int partitionCount)
      throws InterruptedException, ExecutionException {
    Map<TopicPartition, OffsetSpec> partitions = new HashMap<>();
    for (int index = 0; index < partitionCount; index++) {
      partitions.put(new TopicPartition(topic, index), OffsetSpec.latest());
    }
    try (Admin admin = createAdmin()) {
      return queryTopic(() -> admin.listOffsets(partitions).all()).entrySet().stream()
          .collect(Collectors.toMap(Map.Entry::getKey, end -> end.getValue().offset()));
    }
  }

  /** Repeats {@code query} while a broker does not yet know a topic that was just created. */
  static <T> T queryTopic(Supplier<KafkaFuture<T>> query)
      throws InterruptedException, ExecutionException {
    long deadlineNanos = System.nanoTime() + NEW_TOPIC_TIMEOUT.toNanos();
    while (true) {
      try {
        return query.get().get();
      } catch (ExecutionException exception) {
        if (!(exception.getCause() instanceof UnknownTopicOrPartitionException)
            || System.nanoTime() - deadlineNanos >= 0) {
          throw exception;
        }
        Thread.sleep(Duration.ofMillis(100));
      }
    }
  }

  /** Returns the id that distinguishes {@code topic} from a deleted topic of the same name. */
  static String getTopicId(Admin admin, String topic)
      throws InterruptedException, ExecutionException {
    return queryTopic(() -> admin.describeTopics(List.of(topic)).allTopicNames())
        .values()
        .iterator()
        .next()
        .topicId()
        .toString();
  }

  String getClusterId() throws InterruptedException, ExecutionException {
    try (Admin admin = createAdmin()) {
      return admin.describeCluster().clusterId().get();
    }
  }

  /** A failed transaction reports only that the producer is in an error state. */
  static Throwable getRootCause(Throwable exception) {
    Throwable cause = exception.getCause();
    return cause == null ? exception : getRootCause(cause);
  }

  boolean hasTopic(String name) throws InterruptedException {
    try (Admin admin = createAdmin()) {
      return admin.listTopics().names().get().contains(name);
    } catch (ExecutionException exception) {
      throw new KafkaException(
          "cannot list the topics of %s: %s"
              .formatted(
                  properties.get(ProducerConfig.BOOTSTRAP_SERVERS_CONFIG), exception.getMessage()),
          exception);
    }
  }
}
