package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The topic settings that the connectors require, and those that they give new topics. */
class KafkaTopicsTest {
  private static final String PIPELINE =
      """
      pipeline: topics
      sources:
        compacted: {fields: {id: int64}}
        cleaned: {fields: {id: int64}}
        altered: {fields: {id: int64}}
        replicated: {fields: {id: int64}}
      sinks: [compacted, cleaned, altered, replicated]
      """;

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    broker.addSecondBroker(directory);
    pipeline =
        new DeployedPipeline(LocalCluster.start(directory, ClusterLayout.DEFAULT), PIPELINE, 2);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = pipeline) {}
  }

  @Test
  void importRefusesACompactedTopicUnlessAllowed() throws Exception {
    broker.createTopic("compacted", 1, Map.of("cleanup.policy", "delete,compact"));
    sendKeyedRecord("compacted");
    try (ChildProcess importer = startImport("compacted")) {
      assertThat(importer.waitForExit().error()).contains("delete,compact", "--allow-compacted");
    }
    try (var _ =
            broker.startConnector(
                directory, "import", "compacted", "compacted", "--no-seal", "--allow-compacted");
        SinkRecords records = pipeline.openSink("compacted")) {
      assertThat(records.readAtLeast(1)).hasSize(1);
    }
  }

  @Test
  void importStopsAtAnOffsetGapOnceItsTopicIsCompacted() throws Exception {
    broker.createTopic("altered", 1);
    sendKeyedRecord("altered");
    try (ChildProcess importer = startImport("altered");
        SinkRecords records = pipeline.openSink("altered")) {
      assertThat(records.readAtLeast(1)).hasSize(1);
      setCleanupPolicy("altered", "compact");
      Conditions.waitUntil(
          "the import exits",
          () -> {
            sendKeyedRecord("altered");
            return !importer.isAlive();
          });
      assertThat(importer.waitForExit().error()).contains("cleanup.policy=compact");
    }
  }

  @Test
  void importStopsAtRecordsThatAnEarlierPolicyHasCompacted() throws Exception {
    broker.createTopic(
        "cleaned",
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    sendKeyedRecord("cleaned");
    Conditions.waitUntil(
        "the first record is compacted",
        () -> {
          sendKeyedRecord("cleaned");
          return broker.readCommitted("cleaned").getFirst().offset() > 0;
        });
    setCleanupPolicy("cleaned", "delete");
    Conditions.waitUntil(
        "an import has found the gap",
        () -> {
          // A broker may still report the earlier policy.
          try (ChildProcess importer = startImport("cleaned")) {
            return importer.waitForExit().error().contains("cleaned-0 from offset 0");
          }
        });
  }

  private static void setCleanupPolicy(String topic, String policy) throws Exception {
    var change =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", policy), AlterConfigOp.OpType.SET);
    broker.admin.incrementalAlterConfigs(Map.of(getResource(topic), List.of(change))).all().get();
  }

  @Test
  void createdTopicsAreReplicatedLikeTheUsersTopic() throws Exception {
    NewTopic topic =
        new NewTopic("replicated", 1, (short) 2).configs(Map.of("min.insync.replicas", "2"));
    broker.admin.createTopics(List.of(topic)).all().get();
    Conditions.waitUntil("the topic is readable", () -> hasReplicas(List.of("replicated"), 2));
    List<String> names = List.of("replicated.dead-letter", "exported", "exported.sealflow-cursor");
    try (var _ = startImport("replicated");
        var _ = broker.startConnector(directory, "export", "replicated", "exported")) {
      Conditions.waitUntil("each created topic has 2 replicas", () -> hasReplicas(names, 2));
    }
    ConfigResource deadLetters = getResource(names.getFirst());
    var settings = broker.admin.describeConfigs(List.of(deadLetters)).all().get().get(deadLetters);
    assertThat(settings.get("min.insync.replicas").value()).isEqualTo("2");
  }

  /** Returns false also while a broker does not know one of {@code topics}. */
  private static boolean hasReplicas(List<String> topics, int replicaCount) {
    return broker
        .admin
        .describeTopics(topics)
        .allTopicNames()
        .toCompletionStage()
        .thenApply(
            found ->
                found.values().stream()
                    .allMatch(
                        each -> each.partitions().getFirst().replicas().size() == replicaCount))
        .exceptionally(_ -> false)
        .toCompletableFuture()
        .join();
  }

  private static ConfigResource getResource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  private static ChildProcess startImport(String topic) throws Exception {
    return broker.startConnector(directory, "import", topic, topic, "--no-seal");
  }

  /** The transaction's marker leaves an offset without a record. */
  private static void sendKeyedRecord(String topic) {
    try (var producer = broker.createTransactionalProducer(topic)) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, 0, "key", "{\"id\": 1}"));
      producer.commitTransaction();
    }
  }
}
