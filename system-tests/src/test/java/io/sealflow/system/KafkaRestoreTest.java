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
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export that has written records which a restore from the archive loses. */
class KafkaRestoreTest {
  private static final String PIPELINE =
      """
      pipeline: restored
      sources:
        events: {fields: {id: int64}}
      sinks: [events]
      """;
  private static final String ACCEPT_OPTION = "--accept-repeated-records";

  @TempDir Path directory;

  @Test
  void exportContinuesAtTheRestorePointOnlyIfRepeatsAreAccepted() throws Exception {
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Map<String, String> settings = Map.of("archive", archive.toUri().toString());
    try (KafkaBroker broker = new KafkaBroker(directory)) {
      try (LocalCluster cluster =
          LocalCluster.start(
              directory, new ClusterLayout(1, 3, 3, 0, settings).withSharedNodes())) {
        runCommand("deploy", Files.writeString(directory.resolve("pipeline.yaml"), PIPELINE));
        produceEvent(1);
        exportRecords(broker, 1);
        runCommand("cluster", "backup");
        // Without its archive directory, the cluster adds no further restore point.
        Path movedArchive = Files.move(archive, directory.resolve("moved-archive"));
        produceEvent(2);
        exportRecords(broker, 2);
        cluster.getNodes().forEach(node -> cluster.kill(node.id()));
        cluster.getNodes().forEach(node -> cluster.wipe(node.id()));
        // An upload in progress may have created the directory again.
        DirectoryTrees.delete(archive);
        Files.move(movedArchive, archive);
      }
      try {
        runCommand("cluster", "start", "--restore");
        produceEvent(2);
        produceEvent(3);

        try (ChildProcess refused =
            broker.startConnector(directory, "export", "events", "events")) {
          assertThat(refused.waitForExit().error()).contains("restore point", ACCEPT_OPTION);
        }
        assertThat(broker.readCommitted("events")).hasSize(2);
        exportRecords(broker, 4, ACCEPT_OPTION);
        produceEvent(4);
        exportRecords(broker, 5);

        assertThat(broker.readCommitted("events"))
            .map(ConsumerRecord::value)
            .map(value -> value.replaceAll("\\D", ""))
            .containsExactlyInAnyOrder("1", "2", "2", "3", "4");
      } finally {
        CommandResult.execute("cluster", "stop", "--cluster", directory);
      }
    }
  }

  private void produceEvent(int id) throws Exception {
    Path file = Files.writeString(directory.resolve(id + ".jsonl"), "{\"id\":" + id + "}\n");
    runCommand("produce", "events", file);
    assertThat(runCommand("consume", "events")).contains(":" + id + "}");
  }

  private void exportRecords(KafkaBroker broker, int recordCount, String... options)
      throws Exception {
    try (ChildProcess exporter =
        broker.startConnector(directory, "export", "events", "events", options)) {
      waitUntil(
          recordCount + " records are exported",
          () -> {
            exporter.checkRunning();
            return broker.readCommitted("events").size() >= recordCount;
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
