package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka lists a broker that an import cannot reach, and that holds nothing which it needs. */
class KafkaUnreachableBrokerTest {
  private static final String PIPELINE =
      """
      pipeline: unreachable
      sources:
        events: {fields: {id: int64}}
      sinks: [events]
      """;

  @TempDir Path directory;

  @Test
  void importStartsAndFencesAnOverlappingShare() throws Exception {
    try (var broker = new KafkaBroker(directory);
        var pipeline =
            new DeployedPipeline(
                LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes()),
                PIPELINE,
                1)) {
      broker.createTopic("events", 1);
      broker.createTopic("events.dead-letter", 1);
      broker.sendIds("events", 0, 0, 3);
      // This creates the topic of the offsets on the first broker.
      broker.admin.listConsumerGroupOffsets("any").partitionsToOffsetAndMetadata().get();
      String group = "sealflow-" + pipeline.client.getClusterId() + "-events-0-events";
      try (var overlapping = broker.createTransactionalProducer(group + ":import:6#0/2")) {
        broker.addUnreachableBroker(directory);

        try (ChildProcess importer =
            broker.startConnector(directory, "import", "events", "events", "--no-seal")) {
          waitUntil(
              "the records are imported",
              () -> {
                importer.checkRunning();
                return pipeline.readDrained("events").size() >= 3;
              });
        }

        assertThat(pipeline.readDrained("events")).hasSize(3);
        assertThatThrownBy(
                () -> {
                  overlapping.beginTransaction();
                  overlapping.send(new ProducerRecord<>("events.dead-letter", "malformed"));
                  overlapping.commitTransaction();
                })
            .isInstanceOf(KafkaException.class);
      }
    }
  }

  /** An expected failure; see journal/bug-kafka-simultaneous-shares.md. */
  @Test
  void knownBugImportWaitsForTheCoordinatorOfOtherTransactions() throws Exception {
    try (var broker = new KafkaBroker(directory);
        var pipeline =
            new DeployedPipeline(
                LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes()),
                PIPELINE,
                1)) {
      broker.createTopic("events", 1);
      broker.createTopic("events.dead-letter", 1);
      broker.sendIds("events", 0, 0, 3);
      broker.admin.listConsumerGroupOffsets("any").partitionsToOffsetAndMetadata().get();
      broker.addUnreachableBroker(directory);
      // The first broker keeps the partition count of its start, and so coordinates every id.
      var added = NewPartitions.increaseTo(2, List.of(List.of(1)));
      broker.admin.createPartitions(Map.of("__transaction_state", added)).all().get();

      try (ChildProcess importer =
          broker.startConnector(directory, "import", "events", "events", "--no-seal")) {
        waitUntil(
            "the import reports the coordinator",
            () -> {
              importer.checkRunning();
              return importer.readError().contains("the brokers [1] have not listed");
            });
        assertThat(pipeline.readDrained("events")).isEmpty();
      }
    }
  }
}
