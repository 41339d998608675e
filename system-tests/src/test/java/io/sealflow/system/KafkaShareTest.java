package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Several import processes divide one topic. */
class KafkaShareTest {
  private static final String PIPELINE =
      """
      pipeline: shares
      sources:
        cards:
          fields: {id: int64, time: timestamp}
          seal: [time]
          producers: 4
          session_timeout: 2s
        scans: {fields: {id: int64, time: timestamp}, seal: [time], producers: 1}
        taps: {fields: {id: int64, time: timestamp}, seal: [time], producers: 4}
      sinks: [cards, scans, taps]
      """;
  private static final int PARTITION_COUNT = 4;
  private static final int EVENTS_PER_ROUND = 400;

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;

  private int roundCount;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    pipeline =
        new DeployedPipeline(
            LocalCluster.start(directory, new ClusterLayout(1, 3, 3)), PIPELINE, 1);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = pipeline) {}
  }

  @Test
  void changingTheCountNeitherLosesNorDuplicatesRecordsOrDeadLetters() throws Exception {
    broker.createTopic("cards", PARTITION_COUNT);
    sendRound();
    try (ChildProcess even = startImport("cards", "0/2")) {
      waitForDeadLetters(PARTITION_COUNT / 2, even);
      assertThat(pipeline.readDrained("cards")).hasSize(EVENTS_PER_ROUND / 2);
      // The partitions of the other share outlast their session timeout.
      Thread.sleep(3000);
      try (ChildProcess odd = startImport("cards", "1/2")) {
        sendRound();
        waitForDeadLetters(2 * PARTITION_COUNT, even, odd);
        try (ChildProcess whole = startImport("cards", "0/1")) {
          // Without new records, only their transactions can tell them that they are fenced.
          assertThat(even.waitForExit().status()).isNotZero();
          assertThat(odd.waitForExit().status()).isNotZero();
          sendRound();
          waitForDeadLetters(3 * PARTITION_COUNT, whole);
          sendRound();
        }
      }
    }
    try (ChildProcess first = startImport("cards", "0/3");
        ChildProcess second = startImport("cards", "1/3");
        ChildProcess third = startImport("cards", "2/3")) {
      sendRound();
      waitForDeadLetters(5 * PARTITION_COUNT, first, second, third);
    }

    assertThat(pipeline.readDrained("cards").stream().map(List::getFirst).sorted().toList())
        .isEqualTo(LongStream.range(0, 5 * EVENTS_PER_ROUND).boxed().toList());
    assertThat(broker.readCommitted("cards.dead-letter").stream().map(ConsumerRecord::value))
        .hasSize(5 * PARTITION_COUNT)
        .doesNotHaveDuplicates()
        .allMatch(value -> value.startsWith("malformed"));
  }

  @Test
  void fencesAnOverlappingShareBeforeItsFirstCommit() throws Exception {
    broker.createTopic("taps", PARTITION_COUNT);
    String group = "sealflow-" + pipeline.client.getClusterId() + "-taps-0-taps";
    // Two imports that have started, and committed nothing.
    try (var overlapping = broker.createTransactionalProducer(group + ":import:4#2/4");
        var disjoint = broker.createTransactionalProducer(group + ":import:4#1/4");
        ChildProcess importer = startImport("taps", "0/2")) {
      broker.sendIds("taps", 2, 0, 1);
      waitUntil(
          "the import has written the dead letter",
          () -> {
            importer.checkRunning();
            return broker.getEndOffset("taps.dead-letter", 0) > 0;
          });

      assertThatThrownBy(() -> commitDeadLetter(overlapping)).isInstanceOf(KafkaException.class);
      commitDeadLetter(disjoint);
    }
  }

  private static void commitDeadLetter(KafkaProducer<String, String> producer) {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>("taps.dead-letter", "malformed"));
    producer.commitTransaction();
  }

  @Test
  void refusesSharesThatCouldMakeRecordsLateOrHaveNoPartition() throws Exception {
    broker.createTopic("scans", 2);

    assertThat(readFailure("0/2")).contains("would otherwise close without the producer '1'");
    assertThat(readFailure("0/3")).contains("needs at least 3 partitions");
    assertThat(readFailure("2/2")).contains("an index from 0 to COUNT - 1");
  }

  /** Sends events with ascending times, and then a malformed value to each partition. */
  private void sendRound() {
    try (var producer = broker.createTransactionalProducer("load")) {
      producer.beginTransaction();
      for (int index = 0; index < EVENTS_PER_ROUND + PARTITION_COUNT; index++) {
        long id = (long) roundCount * EVENTS_PER_ROUND + index;
        String value =
            index < EVENTS_PER_ROUND
                ? "{\"id\": %d, \"time\": %d}".formatted(id, CardEvents.START + 100 * id)
                : "malformed " + id;
        producer.send(new ProducerRecord<>("cards", index % PARTITION_COUNT, null, value));
      }
      producer.commitTransaction();
    }
    roundCount++;
  }

  private static void waitForDeadLetters(int count, ChildProcess... imports) throws Exception {
    waitUntil(
        count + " dead letters are committed",
        () -> {
          List.of(imports).forEach(ChildProcess::checkRunning);
          return broker.readCommitted("cards.dead-letter").size() >= count;
        });
  }

  private static String readFailure(String share) throws Exception {
    try (ChildProcess importer = startImport("scans", share)) {
      CommandResult result = importer.waitForExit();
      assertThat(result.status()).isNotZero();
      return result.error();
    }
  }

  private static ChildProcess startImport(String name, String share) throws IOException {
    return broker.startConnector(
        directory, "import", name, name, "--max-lateness=1s", "--share=" + share);
  }
}
