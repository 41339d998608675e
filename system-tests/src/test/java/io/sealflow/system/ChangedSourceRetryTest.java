package io.sealflow.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Unchanged input is repeated after a replacement has changed how its source reads it. */
class ChangedSourceRetryTest {
  private static final String PIPELINE =
      """
      pipeline: changes
      sources:
        widened: {fields: {amount: {type: int64, max: %d}}}
        extended: {fields: {id: int64%s}}
        shifted: {fields: {time: {type: timestamp, time_zone: %s}}}
      components:
        positive: {type: filter, input: widened, where: "amount > 0"}
      sinks: [positive, extended, shifted]
      """;
  private static final Map<String, String> INPUTS =
      Map.of(
          "widened",
          IntStream.range(0, 30_000)
              .mapToObj(row -> row % 10 == 0 ? "50\n" : "1\n")
              .collect(joining("", "amount\n", "")),
          "extended",
          "id,score\nx,1\n1,n/a\n2,7\n",
          "shifted",
          "time\n2026-01-01 12:00:00\n");

  @TempDir Path directory;

  @Test
  void retriesKeepTheirOutcomesOrGetUnknownOnes() throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB")));
    try (var _ = new DeployedPipeline(cluster, PIPELINE.formatted(10, "", "UTC"), 1)) {
      GatewayClient gateway =
          new GatewayClient(
              cluster.getNodes(NodeRole.GATEWAY).getFirst(),
              directory.resolve("credentials/admin.pem"));
      assertThat(produceFile("widened")).startsWith("27000 saved");
      assertThat(produceFile("extended")).startsWith("2 saved");
      assertThat(produceFile("shifted")).startsWith("1 saved");
      assertThat(postInput(gateway, "extended")).containsExactly("INVALID_EVENT");
      assertThat(postInput(gateway, "shifted")).isEmpty();

      Path file =
          Files.writeString(
              directory.resolve("changed.yaml"),
              PIPELINE.formatted(100, ", score: {type: int64, optional: true}", "Europe/Paris"));
      CommandResult result =
          CommandResult.execute("deploy", file, "--replace", "--cluster", directory);
      assertThat(result.status()).as(result.error()).isZero();

      assertThat(produceFile("widened")).startsWith("0 saved, 27000 already saved, 3000 rejected");
      assertThat(produceFile("extended")).startsWith("0 saved, 2 already saved, 1 rejected");
      assertThat(produceFile("shifted")).startsWith("0 saved, 1 already saved, 0 rejected");
      assertThat(postInput(gateway, "extended"))
          .containsExactly("INVALID_EVENT", "OUTCOME_UNKNOWN");
      assertThat(postInput(gateway, "shifted")).containsExactly("OUTCOME_UNKNOWN");
    }
  }

  /** {@code RetryResolverTest} covers the events that release 0.4.0 may have saved. */
  @Test
  void eventThatOnlyAddsValuesOfPathsIsAConflictInANewCluster() throws Exception {
    String text =
        """
        pipeline: paths
        sources:
          cards:
            fields:
              id: int64
              card: {type: string, optional: true, path: card.id}
              shop: {type: int64, optional: true, path: shop.id}
              city: {type: string, optional: true, path: shop.city}
        sinks: [cards]
        """;
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 1, Map.of()).withSharedNodes());
    try (var _ = new DeployedPipeline(cluster, text, 1)) {
      GatewayClient gateway =
          new GatewayClient(
              cluster.getNodes(NodeRole.GATEWAY).getFirst(),
              directory.resolve("credentials/admin.pem"));
      String path = "/v1/sources/cards/producers/web/events?first_sequence=0";
      assertThat(gateway.post(path, "id,shop.id\n1,5\n").status()).isEqualTo(200);

      assertThat(gateway.post(path, "id,Card.ID,shop.id,Shop.City\n1,c1,5,Oslo\n").body())
          .contains("SEQUENCE_CONFLICT");
      assertThat(gateway.post(path, "id,shop.id\n1,5\n").status()).isEqualTo(200);
      assertThat(gateway.post(path, "id,Card.ID,shop.id\n1,c1,6\n").body())
          .contains("SEQUENCE_CONFLICT");
    }
  }

  @Test
  void linesThatAreParsedDifferentlyKeepTheirOutcomesAndAdvanceNoSeal() throws Exception {
    String template =
        """
        pipeline: changes
        sources:
          cards:
            fields: {time: {type: timestamp%s}, note: {type: string, optional: %s}}
            seal: [time]
        components:
          noted: {type: filter, input: cards, where: "note = 'x'"}
        sinks: [noted]
        """;
    String first =
        "time,note\n2026-01-01 18:00:00,x\n2026-01-01T10:00:00Z,\n"
            + "2026-01-01 19:00:00,x\n".repeat(2)
            + "n/a,x\n";
    String second = "time,note\n" + "2026-01-01T10:00:01Z,x\n".repeat(5);
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes());
    try (var pipeline = new DeployedPipeline(cluster, template.formatted("", false), 1)) {
      assertThat(produceText("cards", first, "--max-lateness=1s")).startsWith("1 saved");
      assertThat(produceText("cards", second, "--max-lateness=1s")).startsWith("5 saved");
      Path file =
          Files.writeString(
              directory.resolve("changed.yaml"), template.formatted(", time_zone: UTC", true));
      CommandResult result =
          CommandResult.execute("deploy", file, "--replace", "--cluster", directory);
      assertThat(result.status()).as(result.error()).isZero();

      assertThat(produceText("cards", first, "--max-lateness=1s"))
          .startsWith("0 saved, 1 already saved, 4 rejected");
      assertThat(pipeline.openProducers("cards", 1).getFirst().getSealedRegion().getMinTime())
          .isEqualTo(Instant.parse("2026-01-01T10:00:00Z").toEpochMilli());
    }
  }

  @Test
  void repeatedFileAdvancesTheSealAfterAStringBecomesOptional() throws Exception {
    String template =
        """
        pipeline: changes
        sources:
          cards:
            fields: {time: timestamp, note: {type: string, optional: %s}}
            seal: [time]
        components:
          noted: {type: filter, input: cards, where: "note = 'x'"}
        sinks: [noted]
        """;
    String text = "time,note\n2026-01-01T10:00:00Z,x\n2026-01-01T11:00:01Z,\n";
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes());
    try (var pipeline = new DeployedPipeline(cluster, template.formatted(false), 1)) {
      assertThat(produceText("cards", text, "--producer=0")).startsWith("2 saved");
      replacePipeline(template.formatted(true));

      assertThat(produceText("cards", text, "--max-lateness=1s"))
          .startsWith("0 saved, 2 already saved");
      assertThat(pipeline.openProducers("cards", 1).getFirst().getSealedRegion().getMinTime())
          .isEqualTo(Instant.parse("2026-01-01T11:00:00Z").toEpochMilli());
    }
  }

  /** An unrecorded replacement by b34eadf1 counts as the same change of formats. */
  @Test
  void checksumsConfirmForgottenLateLinesAfterAFormatChange() throws Exception {
    String template =
        """
        pipeline: changes
        sources:
          equal: {fields: {time: {type: timestamp, time_zone: %1$s}}, seal: [time]}
          shifted: {fields: {time: {type: timestamp, time_zone: %1$s}}, seal: [time]}
        sinks: [equal, shifted]
        """;
    String withOffsets =
        IntStream.range(0, 160_000)
            .mapToObj(
                row -> Instant.ofEpochSecond(1_600_000_000L + (row % 50 == 0 ? 0 : row)) + "\n")
            .collect(joining("", "time\n", ""));
    String withoutOffsets = withOffsets.replace("Z", "");
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes());
    try (var _ = new DeployedPipeline(cluster, template.formatted("UTC"), 1)) {
      assertThat(produceText("equal", withOffsets, "--max-lateness=1s"))
          .startsWith("158111 saved, 0 already saved, 1889 rejected");
      assertThat(produceText("shifted", withoutOffsets, "--max-lateness=1s"))
          .startsWith("158111 saved");
      replacePipeline(template.formatted("Europe/Paris"));

      assertThat(produceText("equal", withOffsets, "--max-lateness=1s"))
          .startsWith("0 saved, 158111 already saved, 1889 rejected");
      Path rejectionFile = directory.resolve("rejected.jsonl");
      assertThat(Files.readString(rejectionFile).contains("OUTCOME_UNKNOWN")).isFalse();
      assertThat(produceText("shifted", withoutOffsets, "--max-lateness=1s")).startsWith("0 saved");
      assertThat(Files.readString(rejectionFile).contains("OUTCOME_UNKNOWN")).isTrue();
    }
  }

  @Test
  void csvRetryIsReadAfterASimilarlyNamedFieldIsAdded() throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB")));
    try (var _ = new DeployedPipeline(cluster, PIPELINE.formatted(10, "", "UTC"), 1)) {
      GatewayClient gateway =
          new GatewayClient(
              cluster.getNodes(NodeRole.GATEWAY).getFirst(),
              directory.resolve("credentials/admin.pem"));
      assertThat(produceFile("extended")).startsWith("2 saved");
      assertThat(postInput(gateway, "extended")).containsExactly("INVALID_EVENT");
      replacePipeline(PIPELINE.formatted(10, ", scores: {type: int64, optional: true}", "UTC"));

      assertThat(postInput(gateway, "extended"))
          .containsExactly("INVALID_EVENT", "OUTCOME_UNKNOWN", "OUTCOME_UNKNOWN");
      assertThat(produceFile("extended")).startsWith("0 saved, 2 already saved, 1 rejected");
      String producers = "/v1/sources/extended/producers/";
      for (String path :
          List.of(
              gateway.openSession(producers + "http").events(),
              producers + "unused/events?first_sequence=")) {
        assertThat(gateway.post(path + 4, INPUTS.get("extended")).status()).isEqualTo(400);
      }
      assertThat(gateway.get(producers + "unused").body()).contains("\"member\":false");
    }
  }

  @Test
  void invalidHeaderAtAnUnusedSequenceLeavesTheInputInterrupted() throws Exception {
    String template =
        """
        pipeline: changes
        sources:
          cards:
            fields: {id: int64%s}
        components:
          ids: {type: filter, input: cards, where: "id > 0"}
        sinks: [ids]
        """;
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes());
    try (var _ = new DeployedPipeline(cluster, template.formatted(""), 1)) {
      assertThat(produceText("cards", "id,score\n1,1\n", "--producer=0")).startsWith("1 saved");
      replacePipeline(template.formatted(", scores: {type: int64, optional: true}"));

      Path file = Files.writeString(directory.resolve("day.csv"), "id,score\n1,1\n2,1\n");
      String rejectedOption = "--rejected=" + directory.resolve("day-rejected.jsonl");
      assertThat(
              CommandResult.execute(
                      "produce",
                      "cards",
                      file,
                      "--first-sequence=0",
                      rejectedOption,
                      "--cluster",
                      directory)
                  .error())
          .contains("the column 'score'");
      Files.writeString(file, "id,ignored\n1,1\n2,1\n");
      assertThat(
              CommandResult.execute(
                      "produce", "cards", file, rejectedOption, "--cluster", directory)
                  .error())
          .contains("--first-sequence 0");
    }
  }

  @Test
  void forgottenMisspellingsAreNotConfirmedAfterTheirKeyBecomesAField() throws Exception {
    String template =
        """
        pipeline: changes
        sources:
          cards: {fields: {id: int64, refund: {type: int64, optional: true}%s}}
        sinks: [cards]
        """;
    String text =
        """
        {"id":1,"refunds":2}
        {"id":2,"refund":null,"refunds":2}
        {"id":3}
        """
            .repeat(10_000);
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes());
    try (var _ = new DeployedPipeline(cluster, template.formatted(""), 1)) {
      assertThat(produceText("cards", text, "--producer=0")).startsWith("20000 saved");
      replacePipeline(template.formatted(", refunds: {type: int64, optional: true}"));

      assertThat(produceText("cards", text, "--producer=0"))
          .startsWith("0 saved, 20000 already saved, 10000 rejected");
      assertThat(produceText("cards", text, "--producer=1")).startsWith("30000 saved");
      assertThat(produceText("cards", text, "--producer=1"))
          .startsWith("0 saved, 30000 already saved");
    }
  }

  @Test
  void fileWithoutAFinalLineBreakIsKnownAfterItsRetriesGotUnknownOutcomes() throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3).withSharedNodes());
    try (var _ = new DeployedPipeline(cluster, PIPELINE.formatted(10, "", "UTC"), 1)) {
      Path inbox = Files.createDirectory(directory.resolve("inbox"));
      Files.writeString(inbox.resolve("1.csv"), "time\n2026-01-01 12:00:00");
      Path second = Files.writeString(inbox.resolve("2.csv"), "time\n\"2026-01-02");
      Object[] arguments = {
        "produce",
        "shifted",
        inbox,
        "--cluster",
        directory,
        "--rejected",
        directory.resolve("rejected.jsonl")
      };
      assertThat(CommandResult.execute(arguments).error()).contains("not closed");
      replacePipeline(PIPELINE.formatted(10, "", "Europe/Paris"));
      Files.writeString(second, "time\n\"2026-01-02 12:00:00\"\n");
      Files.writeString(inbox.resolve("3.csv"), "time\n2026-01-03 12:00:00\n");

      assertThat(CommandResult.execute(arguments).output()).startsWith("2 saved");
    }
  }

  private void replacePipeline(String text) throws Exception {
    Path file = Files.writeString(directory.resolve("changed.yaml"), text);
    CommandResult result =
        CommandResult.execute("deploy", file, "--replace", "--cluster", directory);
    assertThat(result.status()).as(result.error()).isZero();
  }

  private String produceFile(String source) throws Exception {
    return produceText(source, INPUTS.get(source), "--producer=0");
  }

  private String produceText(String source, String text, String option) throws Exception {
    Path file = Files.writeString(directory.resolve(source + text.hashCode() + ".csv"), text);
    return CommandResult.execute(
            "produce",
            source,
            file,
            option,
            "--cluster",
            directory,
            "--rejected",
            directory.resolve("rejected.jsonl"))
        .output();
  }

  /** Sends in a new session, and returns the codes of the rejections. */
  private static List<String> postInput(GatewayClient gateway, String source) throws Exception {
    String path = "/v1/sources/" + source + "/producers/http";

    return gateway
        .post(gateway.openSession(path).events() + 0, INPUTS.get(source))
        .parseBody()
        .required("rejected")
        .findValuesAsText("code");
  }
}
