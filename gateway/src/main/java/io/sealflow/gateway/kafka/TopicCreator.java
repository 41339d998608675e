package io.sealflow.gateway.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry.ConfigSource;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the topics of a connector, replicated like {@code userTopic}, which it imports or
 * exports. Kafka's default is one replica without fsync, which loses committed records at a power
 * loss.
 */
record TopicCreator(KafkaClients kafka, String userTopic) {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopicCreator.class);

  /** That of Kafka's own topics of offsets and transactions. */
  private static final int DEFAULT_REPLICA_COUNT = 3;

  private static final Set<String> REPLICATION_SETTINGS =
      Set.of(
          TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG,
          TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG);

  private static final Map<String, String> LARGE_RECORD_SETTINGS =
      Map.of(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, String.valueOf(KafkaClients.MAX_RECORD_BYTES));

  /**
   * Gives an absent {@code userTopic} three replicas or Kafka's higher default, as brokers allow.
   */
  void createUserTopic() throws InterruptedException, ExecutionException {
    if (kafka.hasTopic(userTopic)) {
      return;
    }
    try (Admin admin = kafka.createAdmin()) {
      for (int count = Math.max(DEFAULT_REPLICA_COUNT, getBrokerDefault(admin)); ; count--) {
        try {
          createTopic(admin, userTopic, Optional.empty(), count, LARGE_RECORD_SETTINGS);
          return;
        } catch (ExecutionException exception) {
          if (count == 1 || !(exception.getCause() instanceof InvalidReplicationFactorException)) {
            throw exception;
          }
        }
      }
    }
  }

  /** Creates, unless it exists, a topic that accepts every record that the connectors write. */
  void createLargeRecordTopic(String name) throws InterruptedException, ExecutionException {
    createAuxiliaryTopic(name, Optional.empty(), LARGE_RECORD_SETTINGS);
  }

  /** Creates, unless it exists, a compacted topic with one partition. */
  void createCompactedTopic(String name) throws InterruptedException, ExecutionException {
    createAuxiliaryTopic(
        name,
        Optional.of(1),
        Map.of(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_COMPACT));
  }

  private void createAuxiliaryTopic(
      String name, Optional<Integer> partitionCount, Map<String, String> ownSettings)
      throws InterruptedException, ExecutionException {
    try (Admin admin = kafka.createAdmin()) {
      int replicaCount = getReplicaCount(admin, userTopic);
      if (!kafka.hasTopic(name)) {
        Map<String, String> settings = new HashMap<>(ownSettings);
        KafkaClients.readTopicSettings(admin, userTopic).stream()
            .filter(entry -> REPLICATION_SETTINGS.contains(entry.name()))
            .filter(entry -> entry.source() == ConfigSource.DYNAMIC_TOPIC_CONFIG)
            .forEach(entry -> settings.put(entry.name(), entry.value()));
        createTopic(admin, name, partitionCount, replicaCount, settings);
      } else if (getReplicaCount(admin, name) < replicaCount) {
        LOGGER.warn(
            "The topic '{}' has fewer than the {} replicas of '{}', so a broker's failure can lose"
                + " its records. Add replicas with kafka-reassign-partitions.sh",
            name,
            replicaCount,
            userTopic);
      }
    }
  }

  /** Takes the minimum, because a partition has additional replicas while it is reassigned. */
  private static int getReplicaCount(Admin admin, String topic)
      throws InterruptedException, ExecutionException {
    return KafkaClients.queryTopic(() -> admin.describeTopics(List.of(topic)).allTopicNames())
        .values()
        .stream()
        .flatMap(description -> description.partitions().stream())
        .mapToInt(partition -> partition.replicas().size())
        .min()
        .orElseThrow();
  }

  /** Returns {@code default.replication.factor}, or 1 if Kafka does not reveal it. */
  private int getBrokerDefault(Admin admin) throws InterruptedException {
    try {
      return admin
          .createTopics(
              List.of(new NewTopic(userTopic, Optional.empty(), Optional.empty())),
              new CreateTopicsOptions().validateOnly(true))
          .replicationFactor(userTopic)
          .get();
    } catch (ExecutionException _) {
      return 1;
    }
  }

  private static void createTopic(
      Admin admin,
      String name,
      Optional<Integer> partitionCount,
      int replicaCount,
      Map<String, String> settings)
      throws InterruptedException, ExecutionException {
    NewTopic topic = new NewTopic(name, partitionCount, Optional.of((short) replicaCount));
    try {
      admin.createTopics(List.of(topic.configs(settings))).all().get();
    } catch (ExecutionException exception) {
      if (!(exception.getCause() instanceof TopicExistsException)) {
        throw exception;
      }
    }
  }
}
