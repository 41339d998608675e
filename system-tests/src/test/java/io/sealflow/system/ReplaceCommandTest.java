package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplaceCommandTest {
  private static final String EVENTS = "/v1/sources/events/producers/0/events?first_sequence=";
  private static final String FIRST =
      """
      pipeline: payments
      sources:
        events:
          fields:
            time: timestamp
            merchant: int64
            amount: int64
          derived:
            hour: window(time, '1h')
          seal: [hour]
          producers: 1
          session_timeout: never
      components:
        totals:
          type: aggregate
          input: events
          by: [merchant, hour]
          compute: {total: sum(amount)}
          having: total >= 100
        counts: {type: aggregate, input: events, by: [hour], compute: {event_count: count(*)}}
      sinks: [totals, counts]
      """;
  private static final String SECOND =
      FIRST
          .replace("amount: int64", "amount: int64\n      tip: {type: int64, optional: true}")
          .replace(">= 100", ">= 10")
          .replace("counts: {", "tips: {")
          .replace("event_count: count(*)", "tip_total: sum(tip)")
          .replace("counts]", "tips]");

  @TempDir Path directory;

  @Test
  void keepsOpenWindowsSequenceNumbersAndCursors() throws Exception {
    Path second = Files.writeString(directory.resolve("second.yaml"), SECOND);
    try (var cluster =
        LocalCluster.start(directory.resolve("cluster"), new ClusterLayout(1, 3, 3, 1, Map.of()))) {
      Path first = Files.writeString(directory.resolve("first.yaml"), FIRST);
      assertThat(execute("deploy", first, "--replace").output()).startsWith("Deployed");
      assertThat(execute("deploy", first, "--replace").output()).contains("nothing was changed");
      GatewayClient gateway =
          new GatewayClient(
              cluster.getNodes(NodeRole.GATEWAY).getFirst(),
              directory.resolve("cluster/credentials/admin.pem"));
      String events =
          formatEvent(0, 1, 200, "") + formatEvent(0, 2, 20, "") + formatEvent(1, 1, 7, "");
      assertThat(gateway.post(EVENTS + 0, events).status()).isEqualTo(200);
      seal(gateway, 1);
      CommandResult earlier = execute("consume", "totals");
      assertThat(earlier.output()).contains("\"total\":200").hasLineCount(1);

      assertThat(execute("deploy", second).error()).contains("--replace");
      CommandResult refused = execute("deploy", second, "--replace");
      assertThat(refused.status()).isEqualTo(1);
      assertThat(refused.error()).contains("--accept counts");
      assertThat(execute("deploy", second, "--replace", "--accept", "counts", "--dry-run").output())
          .contains(
              "changed  totals",
              "new      tips",
              "dropped  counts",
              "hour = 2026-01-01T02:00:00Z",
              "[tip]");
      assertThat(execute("cluster", "status").output()).contains("version 1");
      CommandResult replaced =
          execute("deploy", second, "--replace", "--accept", "counts", "--shards", 3);
      assertThat(replaced.output())
          .as(replaced.error())
          .contains("Version 2 of payments is active");

      assertThat(execute("deploy", first, "--dry-run").status()).isEqualTo(2);
      reshardToTwo(second);

      events += formatEvent(1, 1, 8, ", \"tip\": 1") + formatEvent(2, 1, 1, ", \"tip\": 5");
      assertThat(gateway.post(EVENTS + 0, events).parseBody().get("saved").asInt()).isEqualTo(2);
      seal(gateway, 3);
      cluster.getNodes().forEach(node -> cluster.kill(node.id()));
      cluster.getNodes().forEach(node -> cluster.restart(node.id()));
      cluster.waitUntilReady();

      String cursor = earlier.error().strip().substring("cursor: ".length());
      String credential =
          execute("credentials", "--role", "consumer", "--name", "reader").output().strip();
      assertThat(
              execute("consume", "totals", "--cursor", cursor, "--credential", credential).output())
          .contains("\"total\":15")
          .hasLineCount(1);
      assertThat(execute("consume", "tips").output()).contains("\"tip_total\":5").hasLineCount(1);
      assertThat(execute("consume", "counts", "--credential", credential).output())
          .contains("\"event_count\":2")
          .hasLineCount(1);
      assertThat(execute("cluster", "status").output()).contains("version 2");
    }
  }

  private void reshardToTwo(Path file) {
    assertThat(execute("deploy", file, "--shards", 3).status()).isZero();
    assertThat(execute("deploy", file, "--replace", "--shards", 2).output())
        .contains("from 3 to 2 shards", "Version 2 continues");
    assertThat(execute("deploy", file, "--replace").output()).contains("nothing was changed");
    assertThat(execute("deploy", file, "--shards", 2).status()).isZero();
    assertThat(execute("deploy", file, "--shards", 3).error()).contains("--replace");
  }

  @Test
  void retentionChangesWithoutANewVersionAndNewReadersLearnOfItsDeletions() throws Exception {
    Path first = Files.writeString(directory.resolve("first.yaml"), FIRST);
    Path second =
        Files.writeString(
            directory.resolve("second.yaml"),
            FIRST.replace("[totals,", "[{stream: totals, retention: 1s},"));
    try (var cluster =
        LocalCluster.start(directory.resolve("cluster"), new ClusterLayout(1, 3, 3, 1, Map.of()))) {
      assertThat(execute("deploy", first).status()).isZero();
      GatewayClient gateway =
          new GatewayClient(
              cluster.getNodes(NodeRole.GATEWAY).getFirst(),
              directory.resolve("cluster/credentials/admin.pem"));
      assertThat(gateway.post(EVENTS + 0, formatEvent(0, 1, 200, "")).status()).isEqualTo(200);
      seal(gateway, 1);
      assertThat(execute("consume", "totals").error()).doesNotContain("missed");

      assertThat(execute("deploy", second).error()).contains("--replace");
      assertThat(execute("deploy", second, "--replace").output()).contains("Version 1 continues");
      assertThat(execute("deploy", second, "--replace").output()).contains("nothing was changed");
      assertThat(execute("deploy", second).status()).isZero();
      assertThat(execute("deploy", first).error()).contains("another retention");

      String header = "Sealflow-Missed-Before";
      Conditions.waitUntil(
          "the record is deleted",
          () -> gateway.get("/v1/sinks/totals").headers().firstValue(header).isPresent());
      assertThat(gateway.get("/v1/sinks/totals?subscription=late").headers().firstValue(header))
          .isPresent();
      assertThat(
              gateway
                  .send("PUT", "/v1/sinks/totals/subscriptions/late", "")
                  .headers()
                  .firstValue(header))
          .isPresent();
      assertThat(gateway.get("/v1/sinks/totals?subscription=late").headers().firstValue(header))
          .isEmpty();
      assertThat(gateway.get("/v1/sinks/counts").headers().firstValue(header)).isEmpty();
      assertThat(execute("consume", "totals").error())
          .startsWith("missed: the sink 'totals' has deleted");
    }
  }

  private static String formatEvent(int hour, int merchant, int amount, String furtherFields) {
    return "{\"time\": \"2026-01-01T0%d:30:00Z\", \"merchant\": %d, \"amount\": %d%s}\n"
        .formatted(hour, merchant, amount, furtherFields);
  }

  private static void seal(GatewayClient gateway, int hour) throws Exception {
    String body = "{\"before\": \"2026-01-01T0%d:00:00Z\"}".formatted(hour);
    assertThat(gateway.post("/v1/sources/events/producers/0/seal", body).status()).isEqualTo(200);
  }

  private CommandResult execute(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory.resolve("cluster")))
            .toArray());
  }
}
