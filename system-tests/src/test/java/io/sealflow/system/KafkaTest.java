package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.gateway.kafka.KafkaImporter;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.log.ProducerState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The connectors as processes, between a real broker and a real cluster. */
class KafkaTest {
  private static final String PIPELINE =
      """
      pipeline: kafka
      sources:
        cards:
          fields: {id: {type: int64, min: 0}, time: timestamp}
          derived:
            second: window(time, '1s')
          seal: [second]
          producers: 3
        notes:
          fields: {id: int64}
          producers: 1
        memos:
          fields: {id: int64}
          producers: 1
        scans:
          fields: {id: {type: int64, min: 0}, time: timestamp}
          seal: [time]
          producers: 1
        drafts: {fields: {id: int64}}
        forms: {fields: {id: int64}}
        restored: {fields: {id: int64}}
        unlabeled: {fields: {id: int64}}
        extended: {fields: {id: int64}}
        reserved: {fields: {id: int64}}
        shared: {fields: {id: int64}}
        letters: {fields: {text: string}}
      components:
        copies: {type: map, input: cards, select: {id: id}}
        counts: {type: aggregate, input: cards, by: [second], compute: {n: count(*)}}
        note_copies: {type: map, input: notes, select: {id: id}}
        memo_copies: {type: map, input: memos, select: {id: id}}
        scan_copies: {type: map, input: scans, select: {id: id}}
      sinks: [copies, counts, note_copies, memo_copies, scan_copies, drafts, forms, letters, restored, unlabeled, extended, shared, reserved]
      """;
  private static final int PARTITION_COUNT = 3;
  private static final int KILL_COUNT = 3;
  private static final int EVENTS_PER_ROUND = 60;
  private static final long START_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;

  /** The origin and the code of each record that must become a dead letter. */
  private final List<String> expectedDeadLetters = new ArrayList<>();

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    pipeline =
        new DeployedPipeline(
            LocalCluster.start(directory, new ClusterLayout(1, 3, 3)), PIPELINE, 2);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = pipeline) {}
  }

  @Test
  void killsUnderLoadNeitherLoseNorDuplicateRecordsOrDeadLetters() throws Exception {
    broker.createTopic("cards", PARTITION_COUNT);
    broker.createTopic("copies", 2);
    pipeline
        .client
        .openConsumer(ConsumerOptions.of("copies").withSubscription("test"))
        .join()
        .close();
    AtomicBoolean isStopped = new AtomicBoolean();
    int roundCount;
    try (var producer = broker.createTransactionalProducer("load")) {
      CompletableFuture<Integer> load =
          CompletableFuture.supplyAsync(
              () -> sendRounds(producer, isStopped), Thread.ofPlatform().daemon()::start);
      try {
        killConnectorsRepeatedly();
      } finally {
        isStopped.set(true);
        roundCount = load.join();
      }
    }

    int eventCount = roundCount * EVENTS_PER_ROUND;
    try (ChildProcess importer = startImport();
        ChildProcess exporter = startExport()) {
      waitUntil(
          "all records have been exported",
          () -> {
            importer.checkRunning();
            exporter.checkRunning();
            return broker.readCommitted("copies").size() >= eventCount
                && broker.readCommitted("cards.dead-letter").size() >= expectedDeadLetters.size();
          });
      try (SinkRecords counts = pipeline.openSink("counts")) {
        // Each round is one second, and the last two are within --max-lateness of the highest time.
        assertThat(counts.readAtLeast(roundCount - 2))
            .hasSize(roundCount - 2)
            .allMatch(row -> row.getLast().equals((long) EVENTS_PER_ROUND));
      }
    }

    assertThat(expectedDeadLetters).anyMatch(text -> text.endsWith("WINDOW_SEALED"));
    assertThat(pipeline.readDrained("copies")).hasSize(eventCount);
    assertThat(broker.readCommitted("copies").stream().map(ConsumerRecord::value).sorted().toList())
        .isEqualTo(
            LongStream.range(0, eventCount).mapToObj("{\"id\":%d}"::formatted).sorted().toList());
    assertThat(broker.readCommitted("cards.dead-letter"))
        .map(
            record ->
                getHeader(record, "sealflow-origin") + " " + getHeader(record, "sealflow-code"))
        .containsExactlyInAnyOrderElementsOf(expectedDeadLetters);
  }

  @Test
  void stopsWithTheCauseIfTheTopicIsAbsentOrHasLostRecords() throws Exception {
    assertThat(importNotes("absent").error()).contains("the Kafka topic 'absent' does not exist");
    assertThat(broker.admin.listTopics().names().get()).doesNotContain("absent.dead-letter");

    broker.createTopic("notes", 1);
    try (var producer = broker.createTransactionalProducer("notes");
        Producer earlierImport = pipeline.openProducers("notes", 1).getFirst()) {
      producer.beginTransaction();
      for (long id = 0; id < 5; id++) {
        producer.send(new ProducerRecord<>("notes", "{\"id\": " + id + "}"));
      }
      producer.commitTransaction();
      earlierImport.send(0, List.of(0L)).join();
    }
    broker
        .admin
        .deleteRecords(Map.of(new TopicPartition("notes", 0), RecordsToDelete.beforeOffset(3)))
        .all()
        .get();

    CommandResult result = importNotes("notes");

    assertThat(result.status()).isEqualTo(1);
    assertThat(result.error()).contains("must continue at offset 1 of notes-0", "from 3");
  }

  @Test
  void importsAnAddedPartitionAndRefusesARecreatedTopic() throws Exception {
    broker.createTopic("memos", 1);
    try (ChildProcess importer = startConnector("import", "memos", "memos", "--no-seal");
        SinkRecords copies = pipeline.openSink("memo_copies")) {
      broker.sendIds("memos", 0, 0, 1);
      assertThat(copies.readAtLeast(1)).hasSize(1);
      broker.admin.createPartitions(Map.of("memos", NewPartitions.increaseTo(2))).all().get();
      broker.sendIds("memos", 1, 0, 1);
      assertThat(copies.readAtLeast(2)).hasSize(2);
      importer.checkRunning();
    }
    broker.deleteTopic("memos");
    broker.createTopic("memos", 1);
    broker.sendIds("memos", 0, 0, 5);

    try (ChildProcess importer = startConnector("import", "memos", "memos", "--no-seal")) {
      assertThat(importer.waitForExit().error()).contains("memos-0", "--producer-prefix");
    }
  }

  /**
   * A dead letter that exceeds its topic's limit stops the import between saving and committing.
   */
  @Test
  void restartAfterThousandsOfRefusalsListsNoSavedRecordAsADeadLetter() throws Exception {
    int recordCount = 20_000;
    broker.createTopic("scans", 1);
    broker
        .admin
        .createTopics(
            List.of(
                new NewTopic("scans.small", 1, (short) 1)
                    .configs(Map.of("max.message.bytes", "100"))))
        .all()
        .get();
    try (var producer = broker.createTransactionalProducer("scans")) {
      producer.beginTransaction();
      for (long id = 0; id < recordCount; id++) {
        producer.send(
            new ProducerRecord<>("scans", formatEvent(id % 2 == 0 ? id : -1, START_MILLIS + id)));
      }
      producer.commitTransaction();
    }
    try (ChildProcess importer =
        startConnector(
            "import", "scans", "scans", "--no-seal", "--dead-letter-topic=scans.small")) {
      assertThat(importer.waitForExit().status()).isNotZero();
    }
    try (Producer producer =
        pipeline
            .client
            .openProducer(
                ProducerOptions.of("scans", "0").withOwner(KafkaImporter.getOwner("scans")))
            .join()) {
      assertThat(producer.getLastSavedSequence())
          .isGreaterThan(2 * ProducerState.MAX_REFUSED_RANGES);
      producer.seal(START_MILLIS + producer.getLastSavedSequence()).join();
    }

    try (ChildProcess importer = startConnector("import", "scans", "scans", "--no-seal")) {
      waitUntil(
          "the dead letters are written",
          () -> {
            importer.checkRunning();
            return broker.readCommitted("scans.dead-letter").size() >= recordCount / 2;
          });
    }

    assertThat(broker.readCommitted("scans.dead-letter"))
        .hasSize(recordCount / 2)
        .allMatch(record -> getHeader(record, "sealflow-code").equals("INVALID_EVENT"));
    assertThat(pipeline.readDrained("scan_copies")).hasSize(recordCount / 2);
  }

  @Test
  void stopsWithoutSkippingARecordWhenTheTopicIsRecreatedDuringAPause() throws Exception {
    broker.createTopic("drafts", 1);
    try (ChildProcess importer = startConnector("import", "drafts", "drafts", "--no-seal");
        SinkRecords copies = pipeline.openSink("drafts")) {
      broker.sendIds("drafts", 0, 0, 3);
      assertThat(copies.readAtLeast(3)).hasSize(3);
      importer.sendSignal("STOP");
      broker.deleteTopic("drafts");
      broker.createTopic("drafts", 1);
      broker.sendIds("drafts", 0, 100, 20);
      importer.sendSignal("CONT");

      assertThat(importer.waitForExit().error()).contains("--producer-prefix");
    }
    assertThat(pipeline.readDrained("drafts")).hasSize(3);

    try (ChildProcess importer =
            startConnector("import", "drafts", "drafts", "--no-seal", "--producer-prefix=new");
        SinkRecords copies = pipeline.openSink("drafts")) {
      assertThat(copies.readAtLeast(23)).hasSize(23);
      broker.deleteTopic("drafts");

      assertThat(importer.waitForExit().error()).contains("'drafts' was deleted");
    }
  }

  @Test
  void exportsLargeRecordsAndDivertsThoseAboveTheLimitOfAnExistingTopic() throws Exception {
    broker.createTopic("letters.small", 1);
    try (Producer producer = pipeline.openProducers("letters", 1).getFirst()) {
      for (String text : List.of("first", "\u0001".repeat(1 << 20), "last")) {
        producer.send(List.of(text)).join();
      }
    }
    pipeline
        .client
        .openConsumer(ConsumerOptions.of("letters").withSubscription("test"))
        .join()
        .close();

    try (ChildProcess toNewTopic = startConnector("export", "letters", "letters");
        ChildProcess toSmallTopic = startConnector("export", "letters", "letters.small")) {
      waitUntil(
          "all records have been exported",
          () -> {
            toNewTopic.checkRunning();
            toSmallTopic.checkRunning();
            return broker.getEndOffset("letters", 0) > 0
                && broker.getEndOffset("letters.small.sealflow-oversized", 0) > 0
                && broker.readCommitted("letters").size() == 3
                && broker.readCommitted("letters.small").size() == 2
                && !broker.readCommitted("letters.small.sealflow-oversized").isEmpty();
          });
    }

    assertThat(broker.readCommitted("letters.small.sealflow-oversized"))
        .map(ConsumerRecord::value)
        .containsExactly(broker.readCommitted("letters").get(1).value());
  }

  @Test
  void commitsLeaderEpochsAndStopsWhenSavedOffsetsHoldOtherRecords() throws Exception {
    broker.createTopic("forms", 1);
    broker.sendIds("forms", 0, 0, 3);
    String group = "sealflow-" + pipeline.client.getClusterId() + "-forms-0-forms";
    TopicPartition partition = new TopicPartition("forms", 0);
    try (ChildProcess importer = startConnector("import", "forms", "forms", "--no-seal")) {
      waitUntil(
          "an offset is committed with its leader epoch",
          () -> {
            importer.checkRunning();
            var offsets = broker.admin.listConsumerGroupOffsets(group);
            var committed = offsets.partitionsToOffsetAndMetadata().get().get(partition);
            return committed != null && committed.leaderEpoch().isPresent();
          });
    }
    broker.deleteTopic("forms");
    broker.createTopic("forms", 1);
    broker.sendIds("forms", 0, 100, 6);
    broker
        .admin
        .alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(0)))
        .all()
        .get();

    try (ChildProcess importer = startConnector("import", "forms", "forms", "--no-seal")) {
      assertThat(importer.waitForExit().error()).contains("replaced imported records", "forms-0@0");
    }
  }

  /** The offsets that one prefix has committed are, for another, those of a lost history. */
  @Test
  void stopsIfTheClusterLacksRecordsBeforeTheCommittedOffset() throws Exception {
    broker.createTopic("restored", 1);
    broker.sendIds("restored", 0, 0, 3);
    OffsetAndMetadata committed = importUntilCommitted("restored", "earlier", 3);
    TopicPartition partition = new TopicPartition("restored", 0);
    String group = getGroup("restored", "");
    broker.admin.alterConsumerGroupOffsets(group, Map.of(partition, committed)).all().get();

    try (ChildProcess importer = startConnector("import", "restored", "restored", "--no-seal")) {
      assertThat(importer.waitForExit().error()).contains("restore", group, "{restored-0=0}");
    }

    broker
        .admin
        .alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(0)))
        .all()
        .get();
    assertThat(importUntilCommitted("restored", "", 3).metadata()).isEqualTo(committed.metadata());
  }

  @Test
  void stopsIfAnAddedPartitionHasLostRecords() throws Exception {
    broker.createTopic("extended", 1);
    importUntilCommitted("extended", "", 0);
    broker.admin.createPartitions(Map.of("extended", NewPartitions.increaseTo(2))).all().get();
    broker.sendIds("extended", 1, 0, 5);
    broker
        .admin
        .deleteRecords(Map.of(new TopicPartition("extended", 1), RecordsToDelete.beforeOffset(3)))
        .all()
        .get();

    try (ChildProcess importer = startConnector("import", "extended", "extended", "--no-seal")) {
      assertThat(importer.waitForExit().error()).contains("at offset 0 of extended-1", "from 3");
    }
  }

  @Test
  void nameOfAPartitionIsReservedUntilItsProducerIsRemoved() throws Exception {
    broker.createTopic("reserved", 1);
    importUntilCommitted("reserved", "", 0);
    Path file = Files.writeString(directory.resolve("corrections.csv"), "id\n-1\n");
    Object[] command = {"produce", "reserved", file, "--cluster", directory};

    assertThat(CommandResult.execute(command).error())
        .contains("reserved for the import of the Kafka topic 'reserved'");

    broker.sendIds("reserved", 0, 0, 1);
    importUntilCommitted("reserved", "", 1);
    pipeline.client.getAdminClient().removeProducer("reserved", "0").join();
    assertThat(CommandResult.execute(command).output()).startsWith("1 saved");
  }

  @Test
  void importThatIsRefusedForAUsedNameAddsNoMember() throws Exception {
    broker.createTopic("shared", 2);
    broker.sendIds("shared", 0, 0, 3);
    Path file = Files.writeString(directory.resolve("shared.csv"), "id\n-1\n");
    assertThat(CommandResult.execute("produce", "shared", file, "--cluster", directory).output())
        .startsWith("1 saved");

    try (ChildProcess importer = startConnector("import", "shared", "shared", "--no-seal")) {
      assertThat(importer.waitForExit().error()).contains("has no offset there");
    }

    assertThat(pipeline.client.getAdminClient().describeProducer("shared", "1").join().isMember())
        .isFalse();
  }

  @Test
  void checksAnOffsetOfAnEarlierReleaseAgainstTheRecordsBeforeIt() throws Exception {
    broker.createTopic("unlabeled", 1);
    broker.sendIds("unlabeled", 0, 0, 3);
    String label = importUntilCommitted("unlabeled", "intact", 3).metadata();
    TopicPartition partition = new TopicPartition("unlabeled", 0);

    for (String metadata : List.of("", label.substring(0, label.indexOf(':')))) {
      // Offset 3 is a transaction marker, which uses no sequence number.
      var offsets = Map.of(partition, new OffsetAndMetadata(4, metadata));
      for (String prefix : List.of("", "intact")) {
        broker.admin.alterConsumerGroupOffsets(getGroup("unlabeled", prefix), offsets).all().get();
      }
      try (ChildProcess importer =
          startConnector("import", "unlabeled", "unlabeled", "--no-seal")) {
        assertThat(importer.waitForExit().error()).contains("restore", "{unlabeled-0=0}");
      }
    }

    broker.sendIds("unlabeled", 0, 3, 1);
    assertThat(importUntilCommitted("unlabeled", "intact", 5).metadata()).endsWith(":4");

    // An earlier definition of the source may have found the records malformed.
    try (var writer = broker.createTransactionalProducer("unlabeled")) {
      writer.beginTransaction();
      for (int offset = 0; offset < 3; offset++) {
        var deadLetter = new ProducerRecord<String, String>("unlabeled.dead-letter", "{}");
        deadLetter.headers().add("sealflow-origin", ("unlabeled-0@" + offset).getBytes(UTF_8));
        writer.send(deadLetter);
      }
      writer.commitTransaction();
    }
    assertThat(importUntilCommitted("unlabeled", "", 5).metadata()).endsWith(":4");
  }

  private static String getGroup(String topic, String prefix) {
    return String.join("-", "sealflow", pipeline.client.getClusterId(), topic, prefix + 0, topic);
  }

  /** Imports {@code topic} into the source of that name, and returns the offset of partition 0. */
  private static OffsetAndMetadata importUntilCommitted(String topic, String prefix, long minOffset)
      throws Exception {
    Callable<OffsetAndMetadata> readOffset =
        () ->
            broker
                .admin
                .listConsumerGroupOffsets(getGroup(topic, prefix))
                .partitionsToOffsetAndMetadata()
                .get()
                .get(new TopicPartition(topic, 0));
    try (ChildProcess importer =
        startConnector("import", topic, topic, "--no-seal", "--producer-prefix=" + prefix)) {
      waitUntil(
          "the offset is committed",
          () -> {
            importer.checkRunning();
            OffsetAndMetadata committed = readOffset.call();
            return committed != null && committed.offset() >= minOffset;
          });
    }
    return readOffset.call();
  }

  private void killConnectorsRepeatedly() throws Exception {
    Random random = new Random(1);
    for (int kill = 0; kill < KILL_COUNT; kill++) {
      long exportEnd = broker.getEndOffset("copies", 0) + broker.getEndOffset("copies", 1);
      long deadLetterEnd = broker.getEndOffset("cards.dead-letter", 0);
      try (ChildProcess importer = startImport();
          ChildProcess exporter = startExport()) {
        waitUntil(
            "a window has closed, and both connectors have written records",
            () -> {
              importer.checkRunning();
              exporter.checkRunning();
              return isEverythingSealedBefore(START_MILLIS + 1000)
                  && broker.getEndOffset("cards.dead-letter", 0) > deadLetterEnd + 2
                  && broker.getEndOffset("copies", 0) + broker.getEndOffset("copies", 1)
                      > exportEnd + 4;
            });
        Thread.sleep(random.nextInt(1500));
      }
    }
  }

  /** Returns the number of rounds. Aborted records and transaction markers leave offset gaps. */
  private int sendRounds(KafkaProducer<String, String> producer, AtomicBoolean isStopped) {
    int round = 0;
    for (boolean isLast = false; !isLast; round++) {
      isLast = isStopped.get() && round >= 10;
      long time = START_MILLIS + round * 1000L;
      if (round % 5 == 0) {
        producer.beginTransaction();
        sendValue(producer, round, formatEvent(0, time)).join();
        producer.abortTransaction();
      }
      producer.beginTransaction();
      for (int index = 0; index < EVENTS_PER_ROUND; index++) {
        sendValue(
            producer, index, formatEvent((long) round * EVENTS_PER_ROUND + index, time + index));
      }
      String invalid = createInvalidValue(round, time);
      expectedDeadLetters.add(sendValue(producer, round, invalid).join() + " INVALID_EVENT");
      if (round > 0 && isEverythingSealedBefore(START_MILLIS + 1000)) {
        String late = formatEvent(0, START_MILLIS);
        expectedDeadLetters.add(sendValue(producer, round, late).join() + " WINDOW_SEALED");
      }
      producer.commitTransaction();
      LockSupport.parkNanos(10_000_000);
    }
    return round;
  }

  private static boolean isEverythingSealedBefore(long time) {
    return pipeline.client.getAdminClient().explainSeal("cards", null, time).join().closed();
  }

  private static String createInvalidValue(int round, long time) {
    if (round == 7) {
      // Its dead letter exceeds Kafka's default size limit.
      return "x".repeat((1 << 20) - 100);
    }
    return switch (round % 3) {
      case 0 -> "{\"id\": 1, ";
      case 1 -> formatEvent(-1, time);
      default -> null;
    };
  }

  private static String formatEvent(long id, long time) {
    return "{\"id\": %d, \"time\": %d}".formatted(id, time);
  }

  /** Returns the record's origin, as a dead letter names it. */
  private static CompletableFuture<String> sendValue(
      KafkaProducer<String, String> producer, int index, String value) {
    CompletableFuture<String> origin = new CompletableFuture<>();
    producer.send(
        new ProducerRecord<>("cards", index % PARTITION_COUNT, null, value),
        (metadata, failure) -> {
          if (failure == null) {
            origin.complete("cards-" + metadata.partition() + "@" + metadata.offset());
          } else {
            origin.completeExceptionally(failure);
          }
        });
    return origin;
  }

  private static String getHeader(ConsumerRecord<String, String> record, String name) {
    return new String(record.headers().lastHeader(name).value(), UTF_8);
  }

  private static ChildProcess startImport() throws IOException {
    return startConnector("import", "cards", "cards", "--max-lateness=1s");
  }

  private static ChildProcess startExport() throws IOException {
    return startConnector("export", "copies", "copies");
  }

  private static CommandResult importNotes(String topic) throws Exception {
    try (ChildProcess importer = startConnector("import", "notes", topic, "--no-seal")) {
      return importer.waitForExit();
    }
  }

  private static ChildProcess startConnector(
      String direction, String stream, String topic, String... options) throws IOException {
    return broker.startConnector(directory, direction, stream, topic, options);
  }
}
