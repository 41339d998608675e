package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Cursor;
import io.sealflow.client.Producer;
import io.sealflow.client.SinkConsumer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How {@code kafka export} continues when its topics are unusual or have changed. */
class KafkaExportTest {
  private static final String PIPELINE =
      """
      pipeline: exports
      sources:
        shared: {fields: {text: string}}
        orphaned: {fields: {text: string}}
        upgraded: {fields: {text: string}}
        contested: {fields: {text: string}}
        texts: {fields: {text: string}}
        batched: {fields: {text: string}}
        log: {fields: {text: string}}
        log-a: {fields: {text: string}}
        pending: {fields: {text: string}}
        literal: {fields: {text: string}}
        keys: {fields: {text: string}}
        truncated: {fields: {text: string}}
        recreated: {fields: {text: string}}
      components:
        numbered: {type: sequence, input: keys, by: [text]}
        restricted: {type: sequence, input: texts}
      sinks: [contested, shared, orphaned, upgraded, restricted, numbered, batched,
        log, log-a, truncated, recreated, pending, literal]
      """;

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    pipeline =
        new DeployedPipeline(LocalCluster.start(directory, ClusterLayout.DEFAULT), PIPELINE, 2);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = pipeline) {}
  }

  @Test
  void equallyNamedTopicsOfTwoClustersHaveSeparateSubscriptions() throws Exception {
    openSubscription("shared", "test").close();
    sendTexts("shared", List.of("first"));
    try (var second = new KafkaBroker(Files.createDirectory(directory.resolve("second")))) {
      exportRecords(second, "shared", 1);
      String name = "kafka-shared-" + second.admin.describeCluster().clusterId().get();
      Cursor committed = findCommittedCursor("shared", name).orElseThrow();
      for (int recordCount = 2; recordCount <= 3; recordCount++) {
        sendTexts("shared", List.of("later"));
        exportRecords(broker, "shared", recordCount);
      }

      assertThat(findCommittedCursor("shared", name)).contains(committed);
      assertThat(exportRecords(second, "shared", 3)).hasSize(3);
    }
  }

  @Test
  void newExportOfASinkThatHasDeletedRecordsMustAcceptThat() throws Exception {
    try (SinkConsumer consumer = openSubscription("truncated", "test")) {
      sendTexts("truncated", List.of("deleted"));
      assertThat(consumer.poll(DeployedPipeline.TIMEOUT)).isNotNull();
      consumer.commit(consumer.getCursor()).join();
    }
    sendTexts("truncated", List.of("retained"));
    waitUntil(
        "the first record is deleted",
        () -> {
          try (var reader = pipeline.client.openConsumer(ConsumerOptions.of("truncated")).join()) {
            return reader.getMissedRecords() != null;
          }
        });

    try (ChildProcess refused =
        broker.startConnector(directory, "export", "truncated", "truncated")) {
      assertThat(refused.waitForExit().error()).contains("has deleted", "--accept-missed-records");
    }
    assertThat(broker.readCommitted("truncated")).isEmpty();
    try (var _ =
        broker.startConnector(
            directory, "export", "truncated", "truncated", "--accept-missed-records")) {
      waitUntil("a record is exported", () -> !broker.readCommitted("truncated").isEmpty());
    }
    sendTexts("truncated", List.of("later"));

    assertThat(exportRecords(broker, "truncated", 2))
        .map(ConsumerRecord::value)
        .containsExactlyInAnyOrder("{\"text\":\"retained\"}", "{\"text\":\"later\"}");
  }

  @Test
  void recreatedTopicGetsAllRecordsAgain() throws Exception {
    openSubscription("recreated", "test").close();
    sendTexts("recreated", List.of("first"));
    exportRecords(broker, "recreated", 1);
    sendTexts("recreated", List.of("second"));
    // This start commits the cursor after the first record.
    exportRecords(broker, "recreated", 2);
    broker.deleteTopic("recreated");
    broker.deleteTopic("recreated.sealflow-cursor");
    broker.createTopic("recreated", 1);

    assertThat(exportRecords(broker, "recreated", 2)).hasSize(2);

    broker.deleteTopic("recreated");
    broker.createTopic("recreated", 3);
    assertThat(exportRecords(broker, "recreated", 2)).hasSize(2);

    broker.deleteTopic("recreated");
    broker.createTopic("recreated", 1);
    broker.sendIds("recreated", 0, 0, 1);
    Matcher remedy;
    try (var refused = broker.startConnector(directory, "export", "recreated", "recreated")) {
      remedy =
          Pattern.compile("was recreated.* key (\\S+) and the value (\\S+)")
              .matcher(refused.waitForExit().error());
    }
    assertThat(remedy.find()).isTrue();
    storeCursor("recreated", remedy.group(1), remedy.group(2));
    sendTexts("recreated", List.of("third"));
    assertThat(exportRecords(broker, "recreated", 2))
        .anyMatch(record -> record.value().contains("third"));
  }

  @Test
  void exportsWhoseNamesJoinToTheSameTextRunConcurrently() throws Exception {
    openSubscription("log", "test").close();
    openSubscription("log-a", "test").close();
    try (ChildProcess first = broker.startConnector(directory, "export", "log", "a-b");
        ChildProcess second = broker.startConnector(directory, "export", "log-a", "b")) {
      for (int recordCount : List.of(1, 2)) {
        sendTexts("log", List.of("text"));
        sendTexts("log-a", List.of("text"));
        waitUntil(
            "both records are exported",
            () -> {
              first.checkRunning();
              second.checkRunning();
              return broker.readCommitted("a-b").size() == recordCount
                  && broker.readCommitted("b").size() == recordCount;
            });
      }
    }
  }

  @Test
  void abortsTheOpenTransactionOfAnEarlierRelease() throws Exception {
    broker.createTopic("pending", 1);
    openSubscription("pending", "test").close();
    sendTexts("pending", List.of("first"));
    String legacyId = "sealflow-" + pipeline.client.getClusterId() + "-pending-pending";
    try (var producer = broker.createTransactionalProducer(legacyId)) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("pending", "{\"text\":\"first\"}")).get();
      try (var _ = broker.startConnector(directory, "export", "pending", "pending")) {
        waitUntil(
            "the export has started",
            () -> !broker.readCommitted("pending.sealflow-cursor").isEmpty());
      }

      assertThatThrownBy(producer::commitTransaction).isInstanceOf(KafkaException.class);
    }
    assertThat(exportRecords(broker, "pending", 1)).hasSize(1);
  }

  @Test
  void continuesWithAPermissionForOnlyTheReleasedTransactionalId() throws Exception {
    String legacyId = "sealflow-" + pipeline.client.getClusterId() + "-literal-literal";
    AclBinding denial =
        new AclBinding(
            new ResourcePattern(
                ResourceType.TRANSACTIONAL_ID, legacyId + ":", PatternType.PREFIXED),
            new AccessControlEntry("User:*", "*", AclOperation.ALL, AclPermissionType.DENY));
    broker.admin.createAcls(List.of(denial)).all().get();
    openSubscription("literal", "test").close();
    sendTexts("literal", List.of("first"));

    assertThat(exportRecords(broker, "literal", 1)).hasSize(1);
  }

  @Test
  void continuesAnExportOfAnEarlierReleaseAndDeletesItsSubscription() throws Exception {
    broker.createTopic("upgraded", 1);
    broker.sendIds("upgraded", 0, 0, 1);
    broker.createTopic("upgraded.sealflow-cursor", 1, Map.of("cleanup.policy", "compact"));
    try (SinkConsumer consumer = openSubscription("upgraded", "kafka-upgraded")) {
      sendTexts("upgraded", List.of("first"));
      assertThat(consumer.poll(DeployedPipeline.TIMEOUT)).isNotNull();
      consumer.commit(consumer.getCursor()).join();
      String key = "sealflow-" + pipeline.client.getClusterId() + "-upgraded-upgraded";
      storeCursor("upgraded", key, consumer.getCursor().toString());
    }
    sendTexts("upgraded", List.of("second"));

    assertThat(exportRecords(broker, "upgraded", 2))
        .map(ConsumerRecord::value)
        .containsExactly("{\"id\": 0}", "{\"text\":\"second\"}");
    assertThat(findCommittedCursor("upgraded", "kafka-upgraded")).isEmpty();
  }

  @Test
  void keepsTheEarlierSubscriptionIfAnotherExportHasCommittedToIt() throws Exception {
    broker.createTopic("contested.sealflow-cursor", 1, Map.of("cleanup.policy", "compact"));
    try (SinkConsumer other = openSubscription("contested", "kafka-contested")) {
      Cursor otherCursor = other.getCursor();
      other.commit(otherCursor).join();
      sendTexts("contested", List.of("first"));
      assertThat(other.poll(DeployedPipeline.TIMEOUT)).isNotNull();
      String key = "sealflow-" + pipeline.client.getClusterId() + "-contested-contested";
      storeCursor("contested", key, other.getCursor().toString());
      sendTexts("contested", List.of("second"));

      exportRecords(broker, "contested", 1);

      assertThat(findCommittedCursor("contested", "kafka-contested")).contains(otherCursor);
    }
  }

  @Test
  void stopsWithoutItsCursorUntilTheNamedOneIsStored() throws Exception {
    openSubscription("orphaned", "test").close();
    sendTexts("orphaned", List.of("first"));
    exportRecords(broker, "orphaned", 1);
    broker.deleteTopic("orphaned.sealflow-cursor");

    Matcher remedy =
        Pattern.compile("holds no cursor.* key (\\S+) and the value (\\S+)")
            .matcher(getExportError("orphaned"));

    assertThat(remedy.find()).isTrue();
    assertThat(broker.readCommitted("orphaned")).hasSize(1);
    storeCursor("orphaned", remedy.group(1), remedy.group(2));
    sendTexts("orphaned", List.of("second", "third"));
    assertThat(exportRecords(broker, "orphaned", 3))
        .anyMatch(record -> record.value().contains("second"));
  }

  @Test
  void shardsKeepTheirPartitionWhenTheTopicGrows() throws Exception {
    List<String> keys = IntStream.range(0, 50).mapToObj(String::valueOf).toList();
    openSubscription("numbered", "test").close();
    sendTexts("keys", keys);
    exportRecords(broker, "numbered", keys.size());
    broker.admin.createPartitions(Map.of("numbered", NewPartitions.increaseTo(2))).all().get();
    sendTexts("keys", keys);

    assertThat(exportRecords(broker, "numbered", 2 * keys.size()))
        .map(ConsumerRecord::partition)
        .containsOnly(0);

    var stored = broker.readCommitted("numbered.sealflow-cursor").getLast();
    storeCursor("numbered", stored.key(), stored.value());
    sendTexts("keys", keys);

    assertThat(exportRecords(broker, "numbered", 3 * keys.size()))
        .map(ConsumerRecord::partition)
        .containsOnly(0);
  }

  @Test
  void namesAnUnsuitableCleanupPolicy() throws Exception {
    broker.createTopic("compacted", 1, Map.of("cleanup.policy", "compact"));
    broker.createTopic("expiring.sealflow-cursor", 1);

    assertThat(getExportError("expiring"))
        .contains("'expiring.sealflow-cursor' has cleanup.policy=delete");
    assertThat(getExportError("compacted")).contains("'compacted' has cleanup.policy=compact");
  }

  @Test
  void divertsOversizedRecordsWithoutPermissionToReadTheLimit() throws Exception {
    broker.createTopic("restricted", 1, Map.of("max.message.bytes", "50000"));
    broker
        .admin
        .createAcls(
            List.of(
                createAcl(AclOperation.ALL, AclPermissionType.ALLOW),
                createAcl(AclOperation.DESCRIBE_CONFIGS, AclPermissionType.DENY)))
        .all()
        .get();
    openSubscription("restricted", "test").close();
    sendTexts(
        "texts",
        IntStream.of(30, 70, 40, 60, 20).mapToObj(size -> "x".repeat(1000 * size)).toList());

    assertThat(exportRecords(broker, "restricted", 3))
        .map(record -> record.value().length() / 1000)
        .containsExactly(30, 40, 20);
    waitUntil(
        "both records are diverted",
        () -> broker.readCommitted("restricted.sealflow-oversized").size() == 2);
  }

  @Test
  void fillsATopicWithASmallLimitAndStopsWithoutItsSubscription() throws Exception {
    broker.createTopic("batched", 1, Map.of("max.message.bytes", "5000"));
    openSubscription("batched", "test").close();
    sendTexts("batched", Collections.nCopies(1000, "x".repeat(100)));
    String name = "kafka-batched-" + broker.admin.describeCluster().clusterId().get();

    try (ChildProcess exporter = broker.startConnector(directory, "export", "batched", "batched")) {
      waitUntil("the records are exported", () -> broker.readCommitted("batched").size() == 1000);
      pipeline.client.getAdminClient().deleteSubscription("batched", name).join();

      assertThat(exporter.waitForExit().error()).contains(name);
    }
  }

  private static AclBinding createAcl(AclOperation operation, AclPermissionType permission) {
    return new AclBinding(
        new ResourcePattern(ResourceType.TOPIC, "restricted", PatternType.LITERAL),
        new AccessControlEntry("User:*", "*", operation, permission));
  }

  private static Optional<Cursor> findCommittedCursor(String sink, String name) {
    return pipeline.client.getAdminClient().findCommittedCursor(sink, name).join();
  }

  private static SinkConsumer openSubscription(String sink, String name) {
    return pipeline.client.openConsumer(ConsumerOptions.of(sink).withSubscription(name)).join();
  }

  private static void storeCursor(String topic, String key, String cursor) {
    try (var producer = broker.createTransactionalProducer(topic)) {
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic + ".sealflow-cursor", key, cursor));
      producer.commitTransaction();
    }
  }

  private static void sendTexts(String source, List<String> texts) {
    try (Producer producer = pipeline.openProducers(source, 1).getFirst()) {
      texts.stream()
          .map(text -> producer.send(List.of(text)))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static String getExportError(String topic) throws Exception {
    try (ChildProcess exporter = broker.startConnector(directory, "export", "orphaned", topic)) {
      return exporter.waitForExit().error();
    }
  }

  private static List<ConsumerRecord<String, String>> exportRecords(
      KafkaBroker target, String sink, int minRecordCount) throws Exception {
    try (ChildProcess exporter = target.startConnector(directory, "export", sink, sink)) {
      waitUntil(
          "the records are exported",
          () -> {
            exporter.checkRunning();
            return target.readCommitted(sink).size() >= minRecordCount;
          });
    }
    return target.readCommitted(sink);
  }
}
