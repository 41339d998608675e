package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ProducerOptions;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.system.GatewayClient.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The producer names and the consumer group of an import belong to one topic and one source. */
class KafkaImportNamesTest {
  private static final String PIPELINE =
      """
      pipeline: names
      sources:
        a-b: {fields: {id: int64}}
        a: {fields: {id: int64}}
        empty: {fields: {id: int64}}
        reused: {fields: {id: int64}}
        reserved: {fields: {id: int64}}
      sinks: [a-b, a, empty, reused, reserved]
      """;

  @TempDir static Path directory;
  private static KafkaBroker broker;
  private static DeployedPipeline pipeline;

  @BeforeAll
  static void startServers() throws Exception {
    broker = new KafkaBroker(directory);
    var layout = new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB"));
    pipeline = new DeployedPipeline(LocalCluster.start(directory, layout), PIPELINE, 1);
  }

  @AfterAll
  static void stopServers() {
    try (var _ = broker;
        var _ = pipeline) {}
  }

  @Test
  void importsWhoseNamesJoinToTheSameTextRunConcurrently() throws Exception {
    broker.createTopic("cards", 1);
    broker.sendIds("cards", 0, 0, 1);
    try (ChildProcess first = startImport("a-b", "", "cards")) {
      awaitEndOffset(first, "a-b-0-cards", "cards");
      for (int id = 1; id <= 2; id++) {
        broker.sendIds("cards", 0, id, 1);
        try (ChildProcess second = startImport("a", "b-", "cards")) {
          awaitEndOffset(second, "a-b-0-cards:1", "cards");
          awaitEndOffset(first, "a-b-0-cards", "cards");
        }
      }
    }

    for (String sink : List.of("a-b", "a")) {
      assertThat(pipeline.readDrained(sink)).map(List::getFirst).containsExactly(0L, 1L, 2L);
    }
  }

  @Test
  void importOfAnEmptyTopicDoesNotContinueInARecreatedOne() throws Exception {
    broker.createTopic("empty", 1);
    runImport("empty", "old-");
    broker.deleteTopic("empty");
    broker.createTopic("empty", 1);
    broker.sendIds("empty", 0, 0, 1);

    checkOldImportStops();
    runImport("empty", "new-");
    checkOldImportStops();

    assertThat(isMember("empty", "old-0")).isFalse();
    assertThat(pipeline.readDrained("empty")).hasSize(1);
  }

  @Test
  void importOfARecreatedTopicKeepsAReleasedNameThatAnotherProducerUses() throws Exception {
    broker.createTopic("reused", 1);
    runImport("reused", "old-");
    pipeline.client.getAdminClient().removeProducer("reused", "old-0").join();
    broker.deleteTopic("reused");
    broker.createTopic("reused", 1);

    try (var _ = pipeline.client.openProducer(ProducerOptions.of("reused", "old-0")).join()) {
      runImport("reused", "new-");

      assertThat(isMember("reused", "old-0")).isTrue();
    }
  }

  @Test
  void gatewayRefusesAReservedNameWithoutAdvisingARetry() throws Exception {
    broker.createTopic("reserved", 1);
    runImport("reserved", "");
    GatewayClient gateway =
        new GatewayClient(
            pipeline.cluster.getNodes(NodeRole.GATEWAY).getFirst(),
            directory.resolve("credentials/admin.pem"));
    String path = "/v1/sources/reserved/producers/0";

    for (Reply reply :
        List.of(
            gateway.send("PUT", path, ""),
            gateway.post(path + "/events?first_sequence=0", "{\"id\":1}"))) {
      assertThat(reply.status()).isEqualTo(400);
      assertThat(reply.body()).contains("reserved for the import");
    }
    pipeline.client.getAdminClient().removeProducer("reserved", "0").join();
    assertThat(gateway.send("PUT", path, "").status()).isEqualTo(200);
  }

  private static void checkOldImportStops() throws Exception {
    try (ChildProcess importer = startImport("empty", "old-", "empty")) {
      waitUntil(
          "the import exits or commits",
          () -> !importer.isAlive() || getOffset("empty-old-0-empty", "empty") > 0);
      assertThat(getOffset("empty-old-0-empty", "empty")).isNotPositive();
      assertThat(importer.waitForExit().error()).contains("recreated", "--producer-prefix");
    }
  }

  private static boolean isMember(String source, String name) {
    return pipeline.client.getAdminClient().describeProducer(source, name).join().isMember();
  }

  /** Imports {@code topic} into the source of the same name, up to its end. */
  private static void runImport(String topic, String prefix) throws Exception {
    try (ChildProcess importer = startImport(topic, prefix, topic)) {
      awaitEndOffset(importer, String.join("-", topic, prefix + 0, topic), topic);
    }
  }

  private static ChildProcess startImport(String source, String prefix, String topic)
      throws IOException {
    return broker.startConnector(
        directory, "import", source, topic, "--no-seal", "--producer-prefix=" + prefix);
  }

  private static void awaitEndOffset(ChildProcess importer, String groupSuffix, String topic)
      throws Exception {
    long endOffset = broker.getEndOffset(topic, 0);
    waitUntil(
        "the import has committed offset " + endOffset,
        () -> {
          importer.checkRunning();
          return getOffset(groupSuffix, topic) >= endOffset;
        });
  }

  /** Returns -1 if the group has no offset. */
  private static long getOffset(String groupSuffix, String topic) throws Exception {
    String group = String.join("-", "sealflow", pipeline.client.getClusterId(), groupSuffix);
    var offsets = broker.admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    var committed = offsets.get().get(new TopicPartition(topic, 0));
    return committed == null ? -1 : committed.offset();
  }
}
