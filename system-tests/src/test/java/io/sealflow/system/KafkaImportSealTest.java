package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The seals of an import across its restart. */
class KafkaImportSealTest {
  private static final String PIPELINE =
      """
      pipeline: seals
      sources:
        readings: {fields: {time: timestamp}, seal: [time], producers: 1}
      sinks: [readings]
      """;
  private static final int RECORD_COUNT = 40;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final long LAST_TIME = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();

  @TempDir Path directory;

  /** The last record would count after 30 s, and the first import is killed before that. */
  @Test
  void restartedImportSealsBehindTheLastRecordOfASparseBacklog() throws Exception {
    try (var broker = new KafkaBroker(directory);
        var pipeline =
            new DeployedPipeline(
                LocalCluster.start(directory, new ClusterLayout(1, 3, 3)), PIPELINE, 1)) {
      sendHourlyRecords(broker);
      String group = "sealflow-" + pipeline.client.getClusterId() + "-readings-0-readings";
      try (ChildProcess importer = startImport(broker)) {
        waitUntil(
            "the import has committed all records",
            () -> {
              importer.checkRunning();
              return getCommittedOffset(broker, group) >= RECORD_COUNT;
            });
      }

      try (ChildProcess importer = startImport(broker)) {
        waitUntil(
            "the import has sealed behind the last record",
            () -> {
              importer.checkRunning();
              return isTimeSealed(pipeline, LAST_TIME - 2_000);
            });
      }

      assertThat(isTimeSealed(pipeline, LAST_TIME)).isFalse();
    }
  }

  private static void sendHourlyRecords(KafkaBroker broker) throws Exception {
    broker.createTopic("readings", 1);
    try (var producer = broker.createTransactionalProducer("readings")) {
      producer.beginTransaction();
      for (int hourCount = RECORD_COUNT - 1; hourCount >= 0; hourCount--) {
        String value = "{\"time\": %d}".formatted(LAST_TIME - hourCount * HOUR_MILLIS);
        producer.send(new ProducerRecord<>("readings", value));
      }
      producer.commitTransaction();
    }
  }

  private ChildProcess startImport(KafkaBroker broker) throws IOException {
    return broker.startConnector(directory, "import", "readings", "readings", "--max-lateness=1s");
  }

  /** Returns -1 if {@code group} has no offset. */
  private static long getCommittedOffset(KafkaBroker broker, String group) throws Exception {
    var offsets = broker.admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    var committed = offsets.get().get(new TopicPartition("readings", 0));
    return committed == null ? -1 : committed.offset();
  }

  private static boolean isTimeSealed(DeployedPipeline pipeline, long time) {
    return pipeline.client.getAdminClient().explainSeal("readings", null, time).join().closed();
  }
}
