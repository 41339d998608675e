package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import restarts after Kafka has deleted a slice whose transaction was not committed. */
class KafkaRetentionTest {
  private static final String PIPELINE =
      """
      pipeline: retention
      sources:
        refused: {fields: {id: {type: int64, min: 0}}}
        malformed: {fields: {id: int64}}
        saved: {fields: {id: int64}}
        recreated: {fields: {id: int64}, producers: [old-0, old-1]}
      sinks: [refused, malformed, saved, recreated]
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
  void stopsAtADeletedRefusalUntilTheOffsetIsSet() throws Exception {
    createDeletedSlice("refused", Map.of(0L, 0L, 1L, -1L, 2L, 2L));
    assertThat(runImport("refused")).contains("dead letters", "refused-0 to 3");

    setOffset("refused", 3);
    assertThat(runImport("refused")).isEmpty();
  }

  @Test
  void stopsAtADeletedOffsetThatNoEventHasUsed() throws Exception {
    createDeletedSlice("malformed", Map.of(1L, 1L, 2L, 2L));
    assertThat(runImport("malformed")).contains("dead letters", "malformed-0 to 3");
  }

  @Test
  void continuesIfEveryDeletedRecordWasSaved() throws Exception {
    createDeletedSlice("saved", Map.of(0L, 0L, 1L, 1L, 2L, 2L));
    assertThat(runImport("saved")).isEmpty();
  }

  @Test
  void importOfARecreatedTopicRemovesOnlyTheProducersOfTheDeletedOne() throws Exception {
    importNewTopic("cards", 2, "old-", 2);
    importNewTopic("other", 1, "other-", 3);
    assertThat(List.of("old-0", "old-1")).allMatch(KafkaRetentionTest::isMember);
    broker.deleteTopic("cards");

    importNewTopic("cards", 1, "new-", 4);

    assertThat(List.of("old-0", "old-1", "other-0", "new-0"))
        .filteredOn(KafkaRetentionTest::isMember)
        .containsExactly("other-0", "new-0");
  }

  /** Imports one record of each partition, until the sink has {@code totalCount} records. */
  private static void importNewTopic(
      String topic, int partitionCount, String prefix, int totalCount) throws Exception {
    broker.createTopic(topic, partitionCount);
    for (int partition = 0; partition < partitionCount; partition++) {
      broker.sendIds(topic, partition, 0, 1);
    }
    try (ChildProcess importer =
            broker.startConnector(
                directory,
                "import",
                "recreated",
                topic,
                "--no-seal",
                "--producer-prefix=" + prefix);
        SinkRecords records = pipeline.openSink("recreated")) {
      assertThat(records.readAtLeast(totalCount)).hasSize(totalCount);
      importer.checkRunning();
    }
  }

  private static boolean isMember(String name) {
    return pipeline.client.getAdminClient().describeProducer("recreated", name).join().isMember();
  }

  /** Leaves the committed offset 0, outcomes up to offset 2, and one record at offset 3. */
  private static void createDeletedSlice(String topic, Map<Long, Long> idsByOffset)
      throws Exception {
    broker.createTopic(topic, 1);
    broker.sendIds(topic, 0, 0, 4);
    setOffset(topic, 0);
    try (Producer producer = pipeline.openProducers(topic, 1).getFirst()) {
      for (long offset : idsByOffset.keySet().stream().sorted().toList()) {
        producer.send(offset, List.of(idsByOffset.get(offset))).exceptionally(_ -> offset).join();
      }
    }
    broker
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(3)))
        .all()
        .get();
  }

  /**
   * Returns the import's error, or an empty string once it has committed the record at offset 3.
   */
  private static String runImport(String topic) throws Exception {
    try (ChildProcess importer =
        broker.startConnector(directory, "import", topic, topic, "--no-seal")) {
      Conditions.waitUntil(
          "the import exits or commits", () -> !importer.isAlive() || getOffset(topic) > 3);
      return getOffset(topic) > 3 ? "" : importer.waitForExit().error();
    }
  }

  private static long getOffset(String topic) {
    return broker
        .admin
        .listConsumerGroupOffsets(getGroupId(topic))
        .partitionsToOffsetAndMetadata()
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .get(new TopicPartition(topic, 0))
        .offset();
  }

  private static void setOffset(String topic, long offset) throws Exception {
    var offsets = Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(offset));
    broker.admin.alterConsumerGroupOffsets(getGroupId(topic), offsets).all().get();
  }

  private static String getGroupId(String topic) {
    return String.join("-", "sealflow", pipeline.client.getClusterId(), topic, "0", topic);
  }
}
