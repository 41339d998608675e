package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each way of sending to a source whose time is assigned at ingest. None of them seals. */
class AssignedTimeInterfacesTest {
  private static final String PIPELINE =
      """
      pipeline: arrivals
      sources:
        events:
          fields:
            arrival_time: {type: timestamp, assigned: ingest}
            id: int64
            note: {type: string, optional: true}
          session_timeout: 1h
      components:
        counts:
          type: aggregate
          input: events
          by: [id]
          session: {time: arrival_time, gap: 500ms}
          compute: {event_count: count(*)}
      sinks: [counts]
      """;

  @TempDir static Path directory;
  private static DeployedPipeline pipeline;
  private final long startMillis = System.currentTimeMillis();

  @BeforeAll
  static void startCluster() {
    var layout = new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB"));
    pipeline = new DeployedPipeline(LocalCluster.start(directory, layout), PIPELINE, 1);
  }

  @AfterAll
  static void stopCluster() {
    pipeline.close();
  }

  @Test
  void httpIgnoresASentTimeAndRecognizesARetry() throws Exception {
    var gateway =
        new GatewayClient(
            pipeline.cluster.getNodes(NodeRole.GATEWAY).getFirst(), issueCredential("web"));
    String path = "/v1/sources/events/producers/web/events?first_sequence=0";

    assertThat(gateway.post(path, "{\"id\":1,\"arrival_time\":\"2001-01-01T00:00:00Z\"}").body())
        .contains("\"saved\":1");
    assertCountedOnce(1);
    assertThat(gateway.post(path, "id\n1\n").status()).isEqualTo(409);
    assertThat(gateway.post(path, "{\"id\":1}").body()).contains("\"duplicates\":1");
    assertThat(gateway.post(path, "{\"id\":2}").body()).contains("SEQUENCE_CONFLICT");
  }

  @Test
  void produceLeavesNoWindowOpenAndRecognizesItsFile() throws Exception {
    Path file = Files.writeString(directory.resolve("events.csv"), "note,id\nfirst,10\n,11\n");
    Object[] command = {
      "produce",
      "events",
      file,
      "--cluster=" + directory,
      "--credential=" + issueCredential("files"),
      "--producer=files",
      "--max-lateness=1h",
      "--rejected=" + directory.resolve("rejected.jsonl")
    };

    assertThat(CommandResult.execute(command).output()).startsWith("2 saved, 0 already");
    assertCountedOnce(10);
    assertThat(CommandResult.execute(command).output()).startsWith("0 saved, 2 already");
    Files.writeString(file, Files.readString(file) + "third,12\n");
    assertThat(CommandResult.execute(command).output()).startsWith("1 saved");
    assertCountedOnce(12);
    assertThat(CommandResult.execute("consume", "counts", "--cluster=" + directory).output())
        .contains("\"id\":12");
    assertThat(CommandResult.execute("explain", "counts", "--cluster=" + directory).output())
        .containsAnyOf("seals itself", "The clock sealed it");
  }

  @Test
  void kafkaImportNeedsNoLatenessAndContinuesAfterItsEnd() throws Exception {
    try (KafkaBroker broker = new KafkaBroker(directory)) {
      broker.createTopic("events", 2);
      for (long id = 20; id < 22; id++) {
        broker.sendIds("events", 0, id, 1);
        try (ChildProcess importer =
            broker.startConnector(
                directory, "import", "events", "events", "--producer-prefix=topic-")) {
          assertCountedOnce(id);
          importer.checkRunning();
        }
      }
      assertCountedOnce(20);
    } finally {
      // A killed import would hold the time of the other tests for the session timeout.
      Stream.of("topic-0", "topic-1")
          .forEach(name -> pipeline.client.getAdminClient().removeProducer("events", name).join());
    }
  }

  @Test
  void replacementKeepsTheFieldAssigned() throws Exception {
    Path file = directory.resolve("pipeline.yaml");
    Files.writeString(
        file,
        PIPELINE
            .replace(", assigned: ingest}", "}")
            .replace("session_timeout: 1h", "seal: [arrival_time]"));

    CommandResult result =
        CommandResult.execute("deploy", file, "--replace", "--cluster=" + directory);

    assertThat(result.status()).isNotZero();
    assertThat(result.output() + result.error()).contains("'arrival_time' is no longer assigned");
  }

  @Test
  void runEndsWithItsFiles(@TempDir Path output) throws Exception {
    Path file = Files.writeString(output.resolve("pipeline.yaml"), PIPELINE.replace("500ms", "1d"));
    Path input = Files.writeString(output.resolve("events.jsonl"), "{\"id\":5}\n{\"id\":5}\n");

    CommandResult result =
        CommandResult.execute(
            "run", file, "--input=events=" + input, "--output=" + output.resolve("results"));

    assertThat(result.status()).as(result.error()).isZero();
    assertThat(Files.readAllLines(output.resolve("results/counts.jsonl")))
        .singleElement()
        .asString()
        .contains("\"event_count\":2");
  }

  private void assertCountedOnce(long id) throws Exception {
    waitUntil("the session of " + id + " has closed", () -> !readCounts(id).isEmpty());
    assertThat(readCounts(id))
        .singleElement()
        .satisfies(
            row -> {
              assertThat((Long) row.get(1)).isBetween(startMillis, System.currentTimeMillis());
              assertThat(row.getLast()).isEqualTo(1L);
            });
  }

  private static List<List<Object>> readCounts(long id) throws InterruptedException {
    return pipeline.readDrained("counts").stream()
        .filter(row -> row.getFirst().equals(id))
        .toList();
  }

  private static Path issueCredential(String producer) {
    Path file = directory.resolve(producer + ".pem");
    CommandResult result =
        CommandResult.execute(
            "credentials",
            "--cluster=" + directory,
            "--role=producer",
            "--name=events/" + producer,
            "--output=" + file);
    assertThat(result.status()).as(result.error()).isZero();
    return file;
  }
}
