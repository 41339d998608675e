package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import repeats offsets whose earlier outcomes the cluster cannot confirm. */
class KafkaRepeatedOffsetsTest {
  private static final String PIPELINE =
      """
      pipeline: repeated
      sources:
        upgraded: {fields: {id: int64}}
        lost: {fields: {id: int64, time: timestamp}, seal: [time]}
        restored: {fields: {id: int64, time: timestamp}, seal: [time]}
        legacy: {fields: {id: int64, time: timestamp}, seal: [time]}
        shared: {fields: {id: int64, time: timestamp}, seal: [time]}
        widened: {fields: {id: int64, time: timestamp}, seal: [time]}
        revalidated: {fields: {id: int64, time: timestamp}, seal: [time]}
        blocked: {fields: {id: int64, time: timestamp}, seal: [time]}
      sinks: [upgraded, lost, restored, legacy, shared, widened, revalidated, blocked]
      """;

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    pipeline =
        new DeployedPipeline(
            LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes()),
            PIPELINE,
            1);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = pipeline) {}
  }

  /** Events under the first offsets stand for what the parser of release 0.4.0 has made of them. */
  @Test
  void recordsThatAnEarlierReleaseHasReadDifferentlyStayAsSaved() throws Exception {
    broker.createTopic("upgraded", 1);
    try (var producer = pipeline.openProducers("upgraded", 1).getFirst()) {
      producer.send(List.of(-1L)).join();
      producer.send(List.of(-2L)).join();
    }
    sendValues("upgraded", "{\"id\": 1}", "{\"id\": 2}", "{\"id\": 3}", "malformed");
    var topic = broker.admin.describeTopics(List.of("upgraded")).allTopicNames().get();
    setOffset("upgraded", "upgraded", topic.get("upgraded").topicId() + "/upgraded:-1");

    importRecords("upgraded", "upgraded", 4, "--no-seal");

    assertThat(pipeline.readDrained("upgraded"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder(-1L, -2L, 3L);
    assertThat(broker.readCommitted("upgraded.dead-letter"))
        .map(ConsumerRecord::value)
        .containsExactly("malformed");
  }

  /** The source {@code restored} stands for {@code lost} after a restore to its start. */
  @Test
  void lateRecordIsNotSavedWhenItsOffsetIsImportedAgain() throws Exception {
    broker.createTopic("payments", 1);
    pipeline.waitForResult(pipeline.openProducers("lost", 1).getFirst().seal(CardEvents.START));
    String lateValue = formatEvent(1, -1000);
    sendValues("payments", formatEvent(0, 0), lateValue, formatEvent(2, 1000));
    importRecords("lost", "payments", 3, "--max-lateness=5s");
    var deadLetter = broker.readCommitted("payments.dead-letter").getFirst();
    assertThat(deadLetter.headers().lastHeader("sealflow-group").value())
        .asString(UTF_8)
        .isEqualTo(getGroup("lost", "payments"));
    var headers = List.of(deadLetter.headers().toArray());
    try (var writer = broker.createTransactionalProducer("copy")) {
      writer.beginTransaction();
      var own = new ProducerRecord<>(deadLetter.topic(), null, "", lateValue, headers);
      own.headers().add("sealflow-group", getGroup("restored", "payments").getBytes(UTF_8));
      writer.send(own);
      // The dead letter of another import does not count.
      var foreign =
          new ProducerRecord<>(deadLetter.topic(), null, "", formatEvent(2, 1000), headers);
      foreign.headers().add("sealflow-origin", "payments-0@2".getBytes(UTF_8));
      foreign.headers().add("sealflow-group", getGroup("lost", "payments").getBytes(UTF_8));
      writer.send(foreign);
      writer.commitTransaction();
    }
    setOffset("restored", "payments", "");

    importRecords("restored", "payments", 3, "--max-lateness=5s");

    assertThat(pipeline.readDrained("restored"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder(0L, 2L);
    assertThat(broker.readCommitted("payments.dead-letter")).hasSize(3);
  }

  @Test
  void lateRecordOfAnEarlierReleaseIsKnownByTheSourceInItsReason() throws Exception {
    createTopics("legacy");
    sendLateDeadLetter("legacy", 1, "legacy", null);
    sendLateDeadLetter("legacy", 2, "other", null);

    importRecords("legacy", "legacy", 3, "--max-lateness=5s");

    assertThat(pipeline.readDrained("legacy"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder(0L, 2L);
  }

  @Test
  void lateRecordOfAnEarlierReleaseIsSavedIfAnotherClusterMayHaveRefusedIt() throws Exception {
    createTopics("shared");
    sendLateDeadLetter("shared", 1, "shared", null);
    var offsets = Map.of(new TopicPartition("shared", 0), new OffsetAndMetadata(3));
    broker.admin.alterConsumerGroupOffsets("sealflow-other-shared-0-shared", offsets).all().get();

    importRecords("shared", "shared", 3, "--max-lateness=5s");

    assertThat(pipeline.readDrained("shared")).hasSize(3);
  }

  @Test
  void lateRecordIsFoundBehindAnOpenTransaction() throws Exception {
    createTopics("blocked");
    // Kafka aborts the transaction after its timeout, which outlasts the start of the import.
    try (var open =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers", broker.address,
                "transactional.id", "open",
                "transaction.timeout.ms", "20000"),
            new StringSerializer(),
            new StringSerializer())) {
      open.initTransactions();
      open.beginTransaction();
      open.send(new ProducerRecord<>("blocked.dead-letter", "aborted")).get();
      sendLateDeadLetter("blocked", 1, "blocked", getGroup("blocked", "blocked"));

      importRecords("blocked", "blocked", 3, "--max-lateness=5s");
    }

    assertThat(pipeline.readDrained("blocked"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder(0L, 2L);
  }

  /** The dead letter stands for a record that only an earlier definition has refused. */
  @Test
  void invalidRecordStaysADeadLetterAfterARestore() throws Exception {
    createTopics("widened");
    sendDeadLetter("widened", 1, "INVALID_EVENT", "too large", getGroup("widened", "widened"));
    setStoredEnd("widened", ":replay", 3);

    importRecords("widened", "widened", 3, "--max-lateness=5s");

    assertThat(pipeline.readDrained("widened"))
        .map(List::getFirst)
        .containsExactlyInAnyOrder(0L, 2L);
    assertThat(broker.readCommitted("widened.dead-letter")).hasSize(1);
  }

  /** The offset 1 was validated again before a restore, and the offset 2 is so after it. */
  @Test
  void invalidRecordIsSavedAfterAResetThatNoRestoreHasCaused() throws Exception {
    createTopics("revalidated");
    String group = getGroup("revalidated", "revalidated");
    sendDeadLetter("revalidated", 1, "INVALID_EVENT", "too large", group);
    sendDeadLetter("revalidated", 2, "INVALID_EVENT", "too large", group);
    setStoredEnd("revalidated", ":revalidated", 2);
    setStoredEnd("revalidated", ":replay", 2);

    importRecords("revalidated", "revalidated", 3, "--max-lateness=5s");

    assertThat(pipeline.readDrained("revalidated")).hasSize(3);
    var ends = broker.admin.listConsumerGroupOffsets(group + ":revalidated");
    assertThat(ends.partitionsToOffsetAndMetadata().get().values())
        .map(OffsetAndMetadata::offset)
        .containsExactly(3L);
  }

  private static void setStoredEnd(String topic, String groupSuffix, long offset) throws Exception {
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
    broker
        .admin
        .alterConsumerGroupOffsets(getGroup(topic, topic) + groupSuffix, offsets)
        .all()
        .get();
  }

  /** Sends three events to {@code topic}, and sets the offset of its import as after a restore. */
  private static void createTopics(String topic) throws Exception {
    broker.createTopic(topic, 1);
    broker.createTopic(topic + ".dead-letter", 1);
    sendValues(topic, formatEvent(0, 0), formatEvent(1, 0), formatEvent(2, 0));
    setOffset(topic, topic, "");
  }

  /** {@code group} is null for a dead letter of release 0.4.0. */
  private static void sendLateDeadLetter(String topic, int offset, String source, String group) {
    String reason = "partition (time=2026-01-01T00:00:00Z) of source '" + source + "' is sealed";
    sendDeadLetter(topic, offset, "WINDOW_SEALED", reason, group);
  }

  private static void sendDeadLetter(
      String topic, int offset, String code, String reason, String group) {
    var record = new ProducerRecord<String, String>(topic + ".dead-letter", formatEvent(offset, 0));
    record
        .headers()
        .add("sealflow-origin", (topic + "-0@" + offset).getBytes(UTF_8))
        .add("sealflow-code", code.getBytes(UTF_8))
        .add("sealflow-reason", reason.getBytes(UTF_8));
    if (group != null) {
      record.headers().add("sealflow-group", group.getBytes(UTF_8));
    }
    try (var writer = broker.createTransactionalProducer(record.topic())) {
      writer.beginTransaction();
      writer.send(record);
      writer.commitTransaction();
    }
  }

  private static String formatEvent(int id, long offsetMillis) {
    return "{\"id\": %d, \"time\": %d}".formatted(id, CardEvents.START + offsetMillis);
  }

  private static void sendValues(String topic, String... values) {
    try (var producer = broker.createTransactionalProducer(topic)) {
      producer.beginTransaction();
      List.of(values).forEach(value -> producer.send(new ProducerRecord<>(topic, value)));
      producer.commitTransaction();
    }
  }

  private static String getGroup(String source, String topic) {
    return String.join("-", "sealflow", pipeline.client.getClusterId(), source, "0", topic);
  }

  private static void setOffset(String source, String topic, String metadata) throws Exception {
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0, metadata));
    broker.admin.alterConsumerGroupOffsets(getGroup(source, topic), offsets).all().get();
  }

  private static void importRecords(String source, String topic, long endOffset, String option)
      throws Exception {
    try (ChildProcess importer =
        broker.startConnector(directory, "import", source, topic, option)) {
      waitUntil(
          "the offset " + endOffset + " is committed",
          () -> {
            importer.checkRunning();
            var offsets = broker.admin.listConsumerGroupOffsets(getGroup(source, topic));
            var committed =
                offsets.partitionsToOffsetAndMetadata().get().get(new TopicPartition(topic, 0));
            return committed != null && committed.offset() >= endOffset;
          });
    }
  }
}
