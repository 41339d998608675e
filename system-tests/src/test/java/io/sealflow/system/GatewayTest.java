package io.sealflow.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.system.GatewayClient.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The HTTP API of two gateway processes. Each test has a source of its own. */
class GatewayTest {
  private static final List<String> SOURCES =
      List.of("roles", "limits", "retries", "rejections", "ranges", "pages", "names");
  private static final String SOURCE =
      """
        %s:
          fields: {id: {type: int64, min: 0}, time: timestamp}
          derived:
            hour: window(time, '1h')
          seal: [id, hour]
          producers: 1
          session_timeout: never
      """;
  private static final String COUNTS =
      "  %1$s_counts: {type: aggregate, input: %1$s, by: [id, hour], compute: {n: count(*)}}\n";
  private static final String SEAL_ALL = "{\"before\": \"end\"}";

  @TempDir static Path directory;
  private static DeployedPipeline pipeline;
  private static List<NodeSpec> gateways;
  private static GatewayClient admin;

  @BeforeAll
  static void startCluster() {
    String text =
        "pipeline: gateway\nsources:\n%scomponents:\n%ssinks: [%s_counts]\n"
            .formatted(
                SOURCES.stream().map(SOURCE::formatted).collect(joining()),
                SOURCES.stream().map(COUNTS::formatted).collect(joining()),
                String.join("_counts, ", SOURCES));
    LocalCluster cluster = LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 2, Map.of()));
    pipeline = new DeployedPipeline(cluster, text, 2);
    gateways = cluster.getNodes(NodeRole.GATEWAY);
    admin = new GatewayClient(gateways.getFirst(), directory.resolve("credentials/admin.pem"));
  }

  @AfterAll
  static void stopCluster() {
    pipeline.close();
  }

  @Test
  void limitsEachCredentialToItsRole() throws Exception {
    GatewayClient producer = createClient("producer", "roles/0");
    GatewayClient consumer = createClient("consumer", "reader");
    String subscription = "/v1/sinks/roles_counts/subscriptions/audit";

    assertThat(
            producer
                .post(getPath("roles", "/events?first_sequence=0"), createEvents(0, 1))
                .status())
        .isEqualTo(200);
    assertThat(consumer.get("/v1/sinks/roles_counts").status()).isEqualTo(200);
    assertThat(consumer.get("/v1/status").status()).isEqualTo(200);
    for (Reply reply :
        List.of(
            producer.post("/v1/sources/roles/producers/1/seal", SEAL_ALL),
            producer.post(getPath("limits", "/events?first_sequence=0"), createEvents(0, 1)),
            producer.get("/v1/sinks/roles_counts"),
            producer.send("PUT", subscription, ""),
            producer.send("DELETE", subscription, ""),
            producer.get("/"),
            producer.get("/v1/status"),
            consumer.get(getPath("roles", "")),
            consumer.post(getPath("roles", "/events?first_sequence=1"), createEvents(1, 2)),
            consumer.post(getPath("roles", "/seal"), SEAL_ALL),
            admin.send(
                "POST", getPath("roles", "/seal"), SEAL_ALL, "Sec-Fetch-Site", "cross-site"))) {
      checkFailure(reply, 403, "PERMISSION_DENIED");
    }
    assertThat(admin.get(getPath("roles", "")).body())
        .isEqualTo("{\"next_sequence\":1,\"sealed_before\":\"start\"}\n");
  }

  @Test
  void savesNothingOfAnOversizedOrInvalidRequest() throws Exception {
    String path = getPath("limits", "/events");
    String events = path + "?first_sequence=0";
    String seal = getPath("limits", "/seal");

    checkFailure(admin.post(events, createEvents(0, 100_001)), 413, "BODY_TOO_LARGE");
    checkFailure(
        admin.post(events, createEvents(0, 1) + (" ".repeat(1023) + "\n").repeat(24 << 10)),
        413,
        "BODY_TOO_LARGE");
    for (Reply reply :
        List.of(
            admin.post(events, "[" + createEvents(0, 1) + "]"),
            admin.post(path + "?first_sequense=0", createEvents(0, 1)),
            admin.post(path + "?first_sequence=-1", createEvents(0, 1)),
            admin.post(path + "?first_sequence=", createEvents(0, 1)),
            admin.post(path, createEvents(0, 1)),
            admin.post(seal, ""),
            admin.post(seal, "{\"before\": \"noon\"}"),
            admin.post(seal, "{\"before\": \"end\", \"key\": [1]}"),
            admin.post(seal, "{\"before\": \"end\", \"keys\": null}"),
            admin.post(seal, "{\"before\": \"end\"} {\"keys\": [1]}"),
            admin.post(seal, "{\"before\": \"end\", \"keys\": [[1, 2]]}"),
            admin.post(seal, "{\"before\": \"end\", \"ranges\": [[5, 1]]}"))) {
      checkFailure(reply, 400, "INVALID_REQUEST");
    }
    checkFailure(admin.get("/v1/sinks/limits_counts?cursor=x"), 400, "INVALID_CURSOR");
    checkFailure(admin.get("/v1/sinks/absent"), 404, "UNKNOWN_SINK");
    checkFailure(admin.post(getPath("absent", "/events?first_sequence=0"), ""), 404, "NOT_FOUND");
    assertThat(admin.get(getPath("limits", "")).body())
        .isEqualTo("{\"next_sequence\":0,\"sealed_before\":\"start\"}\n");
    checkCounts(admin.post(events, createEvents(0, 100_000)), 100_000, 0);
  }

  @Test
  void savesARetryOnceAtAnyGatewayAndAfterAKill() throws Exception {
    NodeSpec second = gateways.getLast();
    GatewayClient other = new GatewayClient(second, directory.resolve("credentials/admin.pem"));
    String events = getPath("retries", "/events?first_sequence=");

    checkCounts(admin.post(events + 0, createEvents(0, 10)), 10, 0);
    checkCounts(other.post(events + 0, createEvents(0, 20)), 10, 10);
    assertThat(admin.get(getPath("retries", "")).parseBody().path("next_sequence").asInt())
        .as("the progress at a gateway that holds a fenced session")
        .isEqualTo(20);
    checkCounts(other.post(events + 10, createEvents(10, 30)), 10, 10);
    pipeline.cluster.restart(second.id());
    pipeline.cluster.waitUntilReady();
    other = new GatewayClient(second, directory.resolve("credentials/admin.pem"));
    checkCounts(other.post(events + 20, createEvents(20, 40)), 10, 10);
    assertThat(admin.post(getPath("retries", "/seal"), SEAL_ALL).status()).isEqualTo(200);

    assertThat(pipeline.readDrained("retries_counts"))
        .hasSize(40)
        .allMatch(row -> row.getLast().equals(1L));
  }

  @Test
  void listsRejectedLinesAndRepeatsThemOnARetry() throws Exception {
    admin.post(getPath("rejections", "/seal"), "{\"before\": \"2026-01-01T10:00:00Z\"}");
    String body =
        """
        id;time
        1;2026-01-01T10:15:00Z
        2;2026-01-01T09:15:00Z
        x;2026-01-01T10:15:00Z
        -1;2026-01-01T10:15:00Z
        """;
    String events = getPath("rejections", "/events?first_sequence=0");

    Reply reply = admin.post(events, body);
    Reply retry = admin.post(events, body);

    checkFailure(reply, 409, "WINDOW_SEALED");
    JsonNode rejected = reply.parseBody().path("rejected");
    assertThat(rejected.findValuesAsText("line")).containsExactly("3", "4", "5");
    assertThat(rejected.findValuesAsText("code"))
        .containsExactly("WINDOW_SEALED", "INVALID_EVENT", "INVALID_EVENT");
    assertThat(rejected.get(0).toString())
        .contains("\"partition\":{\"id\":2,", "\"sealed_before\":\"2026-01-01T10:00:00Z\"");
    assertThat(retry.body())
        .isEqualTo(
            reply.body().replace("\"saved\":1,\"duplicates\":0", "\"saved\":0,\"duplicates\":1"));
    checkFailure(
        admin.post(getPath("rejections", "/events?first_sequence=5"), "{\"id\": 1}"),
        422,
        "INVALID_EVENT");
  }

  @Test
  void describesAnUnknownOrFormerProducerWithoutAddingIt() throws Exception {
    String nonMember = "/v1/sources/names/producers/guest";
    assertThat(admin.get(nonMember).body())
        .isEqualTo("{\"next_sequence\":0,\"sealed_before\":\"start\",\"member\":false}\n");
    assertThat(pipeline.client.getAdminClient().explainSeal("names", null, 0).join().producers())
        .hasSize(1);

    String eventsPath = admin.openSession(nonMember).events();
    assertThat(admin.get(nonMember).body()).doesNotContain("member");
    checkCounts(admin.post(eventsPath + 0, createEvents(0, 3)), 3, 0);
    pipeline.client.getAdminClient().removeProducer("names", "guest").join();
    assertThat(admin.get(nonMember).body()).contains("\"next_sequence\":3,", "\"member\":false");

    admin.post(getPath("names", "/seal"), SEAL_ALL);
    assertThat(pipeline.readDrained("names_counts")).hasSize(3);
  }

  @Test
  void sealsOnlyTheNamedKeys() throws Exception {
    admin.post(getPath("ranges", "/events?first_sequence=0"), createEvents(0, 10));
    admin.post(
        getPath("ranges", "/seal"),
        "{\"before\": \"2026-01-01T11:00:00Z\", \"keys\": [1], \"ranges\": [[5, 7]]}");

    assertThat(pipeline.readDrained("ranges_counts").stream().map(List::getFirst))
        .containsExactlyInAnyOrder(1L, 5L, 6L, 7L);
    JsonNode outcome =
        admin.post(getPath("ranges", "/events?first_sequence=10"), createEvents(0, 10)).parseBody();
    assertThat(outcome.findValuesAsText("id")).containsExactly("1", "5", "6", "7");
    assertThat(outcome.path("saved").asInt()).isEqualTo(6);
  }

  @Test
  void readsEachRecordOnceByCursorAndBySubscription() throws Exception {
    String sink = "/v1/sinks/pages_counts";
    assertThat(admin.send("PUT", sink + "/subscriptions/retainer", "").status()).isEqualTo(200);
    admin.post(getPath("pages", "/events?first_sequence=0"), createEvents(0, 250));
    admin.post(getPath("pages", "/seal"), SEAL_ALL);
    pipeline.waitUntilDrained();

    List<String> byCursor = new ArrayList<>();
    List<String> bySubscription = new ArrayList<>();
    String cursor = "";
    for (int expectedCount : List.of(70, 70, 70, 40, 0)) {
      Reply page = admin.get(sink + "?limit=70&cursor=" + cursor);
      assertThat(page.body().lines()).hasSize(expectedCount);
      byCursor.addAll(page.body().lines().toList());
      cursor = page.cursor();
      page = admin.get(sink + "?limit=70&subscription=report");
      bySubscription.addAll(page.body().lines().toList());
      assertThat(
              admin
                  .send("PUT", sink + "/subscriptions/report?cursor=" + page.cursor(), "")
                  .status())
          .isEqualTo(200);
    }

    assertThat(byCursor)
        .doesNotHaveDuplicates()
        .contains("{\"id\":249,\"hour\":\"2026-01-01T10:00:00Z\",\"n\":1}")
        .containsExactlyInAnyOrderElementsOf(bySubscription);
    assertThat(admin.send("DELETE", sink + "/subscriptions/report", "").status()).isEqualTo(200);
    assertThat(admin.get(sink + "?subscription=report").body().lines()).hasSize(250);
  }

  private static GatewayClient createClient(String role, String name) {
    CommandResult result =
        CommandResult.execute(
            "credentials", "--cluster", directory, "--role", role, "--name", name);
    return new GatewayClient(gateways.getFirst(), Path.of(result.output().strip()));
  }

  private static String getPath(String source, String suffix) {
    return "/v1/sources/" + source + "/producers/0" + suffix;
  }

  private static String createEvents(int fromId, int toId) {
    return IntStream.range(fromId, toId)
        .mapToObj("{\"id\": %d, \"time\": \"2026-01-01T10:15:00Z\"}\n"::formatted)
        .collect(joining());
  }

  private static void checkCounts(Reply reply, int savedCount, int duplicateCount) {
    assertThat(reply.body())
        .startsWith("{\"saved\":%d,\"duplicates\":%d,".formatted(savedCount, duplicateCount));
  }

  private static void checkFailure(Reply reply, int status, String code) throws IOException {
    assertThat(reply.status()).as(reply.body()).isEqualTo(status);
    assertThat(reply.parseBody().path("code").asText()).as(reply.body()).isEqualTo(code);
  }
}
