package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sealflow.client.LookupAnswer;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkTable;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LookupTest {
  private static final String PRODUCER = "/v1/sources/events/producers/0";
  private static final String PIPELINE =
      """
      pipeline: payments
      sources:
        events:
          fields:
            time: timestamp
            merchant: int64
            label: {type: string, optional: true}
            amount: {type: decimal, scale: 2}
          derived:
            hour: window(time, '1h')
          seal: [merchant, hour]
          producers: 1
          session_timeout: never
      components:
        totals: {type: aggregate, input: events, by: [merchant, hour], compute: {total: sum(amount)}}
        counts: {type: aggregate, input: events, by: [hour], compute: {event_count: count(*)}}
        labels: {type: map, input: events, select: {label: label, amount: amount, merchant: merchant}}
      sinks:
        - {stream: totals, key: [merchant]}
        - {stream: labels, key: [label, amount]}
        - counts
        - events
      """;

  @TempDir Path directory;

  @Test
  void answersThroughEveryInterfaceAcrossAReplacementAndARestart() throws Exception {
    try (var cluster =
        LocalCluster.start(directory.resolve("cluster"), new ClusterLayout(1, 3, 3, 1, Map.of()))) {
      assertThat(deploy(PIPELINE).status()).isZero();
      GatewayClient gateway =
          new GatewayClient(
              cluster.getNodes(NodeRole.GATEWAY).getFirst(),
              directory.resolve("cluster/credentials/admin.pem"));
      assertThat(lookUp(gateway, "totals/keys/7").get("complete_before").asText())
          .isEqualTo("0001-01-01T00:00:00Z");
      sendEvents(gateway);
      checkAnswers(gateway);
      checkErrors(gateway);
      replaceTables(gateway);

      String cursor = lookUp(gateway, "totals/keys/7").get("cursor").asText();
      cluster.getNodes().forEach(node -> cluster.kill(node.id()));
      cluster.getNodes().forEach(node -> cluster.restart(node.id()));
      cluster.waitUntilReady();
      assertThat(execute("get", "totals", 7, "--wait", "60s").output()).contains("\"total\":2.50");
      assertThat(execute("get", "counts", "2026-01-01T01:00:00Z", "--wait", "60s").output())
          .contains("\"event_count\":2");
      assertThat(execute("consume", "totals", "--cursor", cursor).output()).isEmpty();
    }
  }

  private static void sendEvents(GatewayClient gateway) throws Exception {
    String events =
        """
        {"time": "2026-01-01T00:30:00Z", "merchant": 7, "label": "a/b +c", "amount": 1.5}
        {"time": "2026-01-01T01:30:00Z", "merchant": 7, "amount": 2.5}
        {"time": "2026-01-01T01:40:00Z", "merchant": 8, "label": "", "amount": 3}
        """;
    assertThat(gateway.post(PRODUCER + "/events?first_sequence=0", events).status()).isEqualTo(200);
    for (String seal :
        List.of(
            "{\"before\": \"2026-01-01T02:00:00Z\"}",
            "{\"before\": \"2026-01-01T05:00:00Z\", \"keys\": [9]}")) {
      assertThat(gateway.post(PRODUCER + "/seal", seal).status()).isEqualTo(200);
    }
  }

  private void checkAnswers(GatewayClient gateway) throws Exception {
    JsonNode clear = lookUp(gateway, "totals/keys/9?complete_before=2026-01-01T05:00:00Z");
    assertThat(clear.get("record").isNull()).isTrue();
    assertThat(execute("get", "totals", 7, "--cursor", clear.get("cursor").asText()).output())
        .startsWith(
            "{\"record\":{\"merchant\":7,\"hour\":\"2026-01-01T01:00:00Z\",\"total\":2.50},"
                + "\"complete_before\":\"2026-01-01T02:00:00Z\",\"cursor\":\"");

    String cursor = execute("consume", "labels").error().strip().substring("cursor: ".length());
    JsonNode label = lookUp(gateway, "labels/keys/a%2Fb%20+c/1.50?cursor=" + cursor);
    assertThat(label.at("/record/merchant").asInt()).isEqualTo(7);
    assertThat(label.get("complete_before").isNull()).isTrue();
    assertThat(lookUp(gateway, "labels/keys//3").at("/record/merchant").asInt()).isEqualTo(8);
    JsonNode batch =
        gateway
            .post(
                "/v1/sinks/labels/keys",
                "{\"keys\": [[null, 2.5], [\"x\", 1], [\"\", \"3\"]], \"wait_ms\": 30000}")
            .parseBody();
    assertThat(
            batch.get("answers").valueStream().map(answer -> answer.at("/record/merchant").asInt()))
        .containsExactly(7, 0, 8);

    try (SealflowClient client = SealflowClient.connect(directory.resolve("cluster"))) {
      SinkTable totals =
          client
              .openTable("totals")
              .join()
              .withCompleteBefore(Instant.parse("2026-01-01T02:00:00Z"));
      List<LookupAnswer> answers =
          totals.lookUpKeys(LongStream.range(0, 25_000).boxed().toList()).join();
      assertThat(answers)
          .filteredOn(LookupAnswer::isPresent)
          .containsExactly(answers.get(7), answers.get(8));
      assertThat(answers.get(8).getRecord()).containsEntry("total", new BigDecimal("3.00"));
    }
  }

  private void checkErrors(GatewayClient gateway) throws Exception {
    String otherCursor = lookUp(gateway, "labels/keys/x/1").get("cursor").asText();
    Map<String, String> errors =
        Map.of(
            "total/keys/7",
            "404 UNKNOWN_SINK",
            "counts/keys/7",
            "400 NO_KEY",
            "totals/keys/seven",
            "400 INVALID_KEY",
            "totals/keys/7/8",
            "400 INVALID_KEY",
            "totals/keys/7?cursor=" + otherCursor,
            "400 INVALID_CURSOR",
            "labels/keys/x/1?complete_before=2026-01-01T00:00:00Z",
            "400 INVALID_REQUEST",
            "totals/keys/7?complete_before=2026-01-01T03:00:00Z&wait_ms=0",
            "503 UNAVAILABLE");
    for (Map.Entry<String, String> error : errors.entrySet()) {
      GatewayClient.Reply reply = gateway.get("/v1/sinks/" + error.getKey());
      assertThat(reply.status() + " " + reply.parseBody().path("code").asText())
          .as(reply.body())
          .isEqualTo(error.getValue());
    }
    assertThat(
            execute("get", "totals", 7, "--complete-before", "2027-01-01T00:00:00Z", "--wait", "1s")
                .status())
        .isEqualTo(3);

    String credential =
        execute("credentials", "--role", "consumer", "--name", "authorizer", "--sink", "totals")
            .output()
            .strip();
    assertThat(execute("get", "totals", 8, "--credential", credential).output()).contains("3.00");
    assertThat(execute("get", "labels", "", 3, "--credential", credential).error())
        .contains("may not read");
  }

  private void replaceTables(GatewayClient gateway) throws Exception {
    for (String sink : List.of("events", "totals")) {
      assertThat(execute("consume", sink, "--subscription", "reader").status()).isZero();
      Conditions.waitUntil(
          "the records are deleted",
          () ->
              gateway
                  .get("/v1/sinks/" + sink)
                  .headers()
                  .firstValue("Sealflow-Missed-Before")
                  .isPresent());
    }
    String next =
        PIPELINE
            .replace("- counts", "- {stream: counts, key: [hour]}")
            .replace("- events", "- {stream: events, key: [merchant]}");
    assertThat(deploy(next).error()).contains("--accept events").doesNotContain("--accept counts");
    assertThat(deploy(PIPELINE.replace(", key: [merchant]", "")).error())
        .contains("--accept totals");
    CommandResult replaced = deploy(next, "--accept", "events", "--shards", 3);
    assertThat(replaced.status()).as(replaced.error()).isZero();

    JsonNode count = lookUp(gateway, "counts/keys/2026-01-01T00:00:00Z");
    assertThat(count.at("/record/event_count").asInt()).isEqualTo(1);
    assertThat(count.get("complete_before").asText()).isEqualTo("2026-01-01T02:00:00Z");
    assertThat(lookUp(gateway, "totals/keys/8").at("/record/total").asInt()).isEqualTo(3);
  }

  private static JsonNode lookUp(GatewayClient gateway, String path) throws Exception {
    GatewayClient.Reply reply =
        gateway.get("/v1/sinks/" + path + (path.contains("?") ? "&" : "?") + "wait_ms=30000");
    assertThat(reply.status()).as(reply.body()).isEqualTo(200);
    return reply.parseBody();
  }

  private CommandResult deploy(String pipeline, Object... options) throws IOException {
    Path file = Files.writeString(directory.resolve("pipeline.yaml"), pipeline);
    return execute(
        Stream.concat(Stream.of("deploy", file, "--replace"), Stream.of(options)).toArray());
  }

  private CommandResult execute(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster", directory.resolve("cluster")))
            .toArray());
  }
}
