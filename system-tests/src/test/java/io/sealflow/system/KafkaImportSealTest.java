package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The seals of an import behind jumps in event time. */
class KafkaImportSealTest {
  private static final String PIPELINE =
      """
      pipeline: seals
      sources:
        sparse: {fields: {time: timestamp}, seal: [time], producers: 1}
        steady: {fields: {time: timestamp}, seal: [time], producers: 1}
      sinks: [sparse, steady]
      """;
  private static final int RECORD_COUNT = 40;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long START_MILLIS = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;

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

  /** The last record would count after 30 s, and the first import is killed before that. */
  @Test
  void restartedImportSealsBehindTheLastRecordOfASparseBacklog() throws Exception {
    broker.createTopic("sparse", 1);
    try (var producer = broker.createTransactionalProducer("sparse")) {
      sendRecords(
          producer,
          "sparse",
          LongStream.range(0, RECORD_COUNT).map(hour -> START_MILLIS + hour * HOUR_MILLIS));
    }
    long lastTime = START_MILLIS + (RECORD_COUNT - 1) * HOUR_MILLIS;
    try (ChildProcess importer = startImport("sparse")) {
      waitUntil(
          "the import has committed all records",
          () -> {
            importer.checkRunning();
            return getCommittedOffset("sparse") >= RECORD_COUNT;
          });
    }

    try (ChildProcess importer = startImport("sparse")) {
      waitUntil(
          "the import has sealed behind the last record",
          () -> {
            importer.checkRunning();
            return isTimeSealed("sparse", lastTime - 2_000);
          });
    }

    assertThat(isTimeSealed("sparse", lastTime)).isFalse();
  }

  /** Each record follows the delivery of its predecessor, sooner than a fetch times out. */
  @Test
  void jumpOfASteadyFeedCountsByTheClock() throws Exception {
    broker.createTopic("steady", 1);
    long jumpTime = START_MILLIS + 24 * HOUR_MILLIS;
    AtomicInteger sentCount = new AtomicInteger(RECORD_COUNT);
    try (var producer = broker.createTransactionalProducer("steady");
        ChildProcess importer = startImport("steady");
        SinkRecords records = pipeline.openSink("steady")) {
      sendRecords(producer, "steady", LongStream.range(START_MILLIS, START_MILLIS + RECORD_COUNT));
      waitUntil(
          "the import has sealed behind the jump",
          () -> {
            importer.checkRunning();
            records.readAtLeast(sentCount.get());
            records.readFor(Duration.ofMillis(100));
            sendRecords(producer, "steady", LongStream.of(jumpTime + sentCount.getAndIncrement()));
            return isTimeSealed("steady", jumpTime - 2_000);
          });
    }

    assertThat(isTimeSealed("steady", jumpTime + sentCount.get())).isFalse();
  }

  private static void sendRecords(
      KafkaProducer<String, String> producer, String topic, LongStream times) {
    producer.beginTransaction();
    times.forEach(time -> producer.send(new ProducerRecord<>(topic, "{\"time\": " + time + "}")));
    producer.commitTransaction();
  }

  private static ChildProcess startImport(String topic) throws IOException {
    return broker.startConnector(directory, "import", topic, topic, "--max-lateness=1s");
  }

  /** Returns -1 if the import of {@code topic} has no offset. */
  private static long getCommittedOffset(String topic) throws Exception {
    String group = String.join("-", "sealflow", pipeline.client.getClusterId(), topic, "0", topic);
    var offsets = broker.admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    var committed = offsets.get().get(new TopicPartition(topic, 0));
    return committed == null ? -1 : committed.offset();
  }

  private static boolean isTimeSealed(String source, long time) {
    return pipeline.client.getAdminClient().explainSeal(source, null, time).join().closed();
  }
}
