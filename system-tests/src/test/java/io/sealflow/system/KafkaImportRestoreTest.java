package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.DirectoryTrees;
import io.sealflow.node.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import repeats records that a restore from the archive has lost. */
class KafkaImportRestoreTest {
  private static final String PIPELINE =
      """
      pipeline: restored
      sources:
        events:
          fields: {id: int64, time: timestamp}
          derived: {hour: "window(time, '1h')"}
          seal: [hour]
      components:
        totals: {type: aggregate, input: events, by: [hour], compute: {total: "count(*)"}}
      sinks: [totals]
      """;
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);

  /** Several slices, at one event a second. */
  private static final int EVENT_COUNT = 8 * 3600;

  @TempDir Path directory;

  /** The first import's lateness stands for slices in which no record happens to be late. */
  @Test
  void recordsKeepTheOutcomesOfTheLostHistory() throws Exception {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Map<String, String> settings = Map.of("archive", archive.toUri().toString());
    try (KafkaBroker broker = new KafkaBroker(directory)) {
      broker.createTopic("events", 1);
      sendEvents(broker, listEventSeconds());
      String group;
      try (LocalCluster cluster =
              LocalCluster.start(
                  directory, new ClusterLayout(1, 3, 3, 0, settings).withSharedNodes());
          var client = cluster.connect()) {
        runCommand("deploy", Files.writeString(directory.resolve("pipeline.yaml"), PIPELINE));
        group = "sealflow-" + client.getClusterId() + "-events-0-events";
        runCommand("cluster", "backup");
        // Without its archive directory, the cluster adds no further restore point.
        Path movedArchive = Files.move(archive, directory.resolve("moved-archive"));
        importEvents(broker, group, "3h", EVENT_COUNT);
        cluster.getNodes().forEach(node -> cluster.kill(node.id()));
        cluster.getNodes().forEach(node -> cluster.wipe(node.id()));
        // An upload in progress may have created the directory again.
        DirectoryTrees.delete(archive);
        Files.move(movedArchive, archive);
      }
      assertThat(broker.readCommitted("events.dead-letter")).isEmpty();
      // The lost history has closed the window of this event.
      sendEvents(broker, List.of(3600));

      try {
        runCommand("cluster", "start", "--restore");
        try (ChildProcess refused = startImport(broker, "5s")) {
          assertThat(refused.waitForExit().error()).contains(group, "{events-0=0}");
        }
        broker
            .admin
            .alterConsumerGroupOffsets(group, Map.of(PARTITION, new OffsetAndMetadata(0)))
            .all()
            .get();
        // A transaction marker has taken one offset.
        importEvents(broker, group, "5s", EVENT_COUNT + 2);

        assertThat(broker.readCommitted("events.dead-letter"))
            .singleElement()
            .matches(deadLetter -> deadLetter.value().startsWith("{\"id\": 3600,"));
        assertThat(runCommand("consume", "totals").lines())
            .hasSize(7)
            .allMatch(line -> line.contains("\"total\":3600"));
      } finally {
        CommandResult.execute("cluster", "stop", "--cluster", directory);
      }
    }
  }

  @Test
  void importWithoutSealsConfirmsThatItHasNothingToResend() throws Exception {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Map<String, String> settings = Map.of("archive", archive.toUri().toString());
    try (KafkaBroker broker = new KafkaBroker(directory)) {
      broker.createTopic("events", 1);
      try (LocalCluster cluster =
          LocalCluster.start(
              directory, new ClusterLayout(1, 3, 3, 0, settings).withSharedNodes())) {
        String pipeline =
            """
            pipeline: restored
            sources:
              events: {fields: {id: int64}, seal: [id]}
            sinks: [events]
            """;
        runCommand("deploy", Files.writeString(directory.resolve("pipeline.yaml"), pipeline));
        broker.sendIds("events", 0, 0, 1);
        try (var _ = broker.startConnector(directory, "import", "events", "events", "--no-seal")) {
          waitUntil("the record is saved", () -> !runCommand("consume", "events").isEmpty());
        }
        runCommand("cluster", "backup");
        cluster.getNodes().forEach(node -> cluster.kill(node.id()));
        cluster.getNodes().forEach(node -> cluster.wipe(node.id()));
      }

      try {
        runCommand("cluster", "start", "--restore");
        waitUntil("the status names the producer", this::isResendPending);
        try (var _ = broker.startConnector(directory, "import", "events", "events", "--no-seal")) {
          runCommand("cluster", "status", "--wait=2m");
        }
      } finally {
        CommandResult.execute("cluster", "stop", "--cluster", directory);
      }
    }
  }

  private boolean isResendPending() {
    CommandResult status = CommandResult.execute("cluster", "status", "--cluster", directory);
    return (status.output() + status.error()).contains("events/0");
  }

  /** Every 100th event is sent two hours after its time. */
  private static List<Integer> listEventSeconds() {
    List<Integer> seconds = new ArrayList<>();
    for (int second = 0; second < EVENT_COUNT + 7200; second++) {
      int eventSecond = second % 100 == 0 ? second - 7200 : second;
      if (eventSecond >= 0 && eventSecond < EVENT_COUNT) {
        seconds.add(eventSecond);
      }
    }
    return seconds;
  }

  private static void sendEvents(KafkaBroker broker, List<Integer> seconds) {
    try (var producer = broker.createTransactionalProducer("events")) {
      producer.beginTransaction();
      for (int second : seconds) {
        long time = CardEvents.START + 1000L * second;
        producer.send(
            new ProducerRecord<>("events", "{\"id\": %d, \"time\": %d}".formatted(second, time)));
      }
      producer.commitTransaction();
    }
  }

  private ChildProcess startImport(KafkaBroker broker, String maxLateness) throws Exception {
    return broker.startConnector(
        directory, "import", "events", "events", "--max-lateness=" + maxLateness);
  }

  private void importEvents(KafkaBroker broker, String group, String maxLateness, long endOffset)
      throws Exception {
    try (ChildProcess importer = startImport(broker, maxLateness)) {
      waitUntil(
          "all offsets are committed",
          () -> {
            importer.checkRunning();
            var offsets = broker.admin.listConsumerGroupOffsets(group);
            var committed = offsets.partitionsToOffsetAndMetadata().get().get(PARTITION);
            return committed != null && committed.offset() >= endOffset;
          });
    }
  }

  private String runCommand(Object... arguments) {
    List<Object> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.add("--cluster=" + directory);
    CommandResult result = CommandResult.execute(allArguments.toArray());
    assertThat(result.status()).as(result.error()).isZero();
    return result.output();
  }
}
