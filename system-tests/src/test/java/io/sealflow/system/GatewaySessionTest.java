package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.log.SessionStart;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.system.GatewayClient.Reply;
import io.sealflow.system.GatewayClient.SessionPaths;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sessions of HTTP producers at two gateways. A gateway cannot tell a request that a test sends
 * late from one that the network has delayed. Each test has its own producer name.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GatewaySessionTest {
  private static final String PIPELINE =
      """
      pipeline: sessions
      sources:
        events:
          fields: {producer: string, id: int64, time: timestamp}
          derived: {second: "window(time, '1s')"}
          seal: [second]
          session_timeout: never
        sealed:
          fields: {producer: string, id: int64, time: timestamp}
          seal: [time]
          producers: 0
        expiring:
          fields: {producer: string, id: int64, time: timestamp}
          seal: [time]
          producers: 1
          session_timeout: 2s
      sinks: [events, sealed, expiring]
      """;
  private static final String SEAL = "{\"before\": \"2026-01-01T00:00:00Z\"}";
  private static final long EVENT_MILLIS = 1_800_000_000_000L;

  private DeployedPipeline pipeline;
  private GatewayClient first;
  private GatewayClient second;
  private int nameCount;
  private String name;
  private String producerPath;
  private SessionPaths tokenless;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 2, Map.of("memory", "512MiB")));
    pipeline = new DeployedPipeline(cluster, PIPELINE, 1);
    Path credentialFile = directory.resolve("credentials/admin.pem");
    first = new GatewayClient(cluster.getNodes(NodeRole.GATEWAY).getFirst(), credentialFile);
    second = new GatewayClient(cluster.getNodes(NodeRole.GATEWAY).getLast(), credentialFile);
  }

  @AfterAll
  void stopCluster() {
    pipeline.close();
  }

  @BeforeEach
  void chooseName() {
    name = "name-" + nameCount++;
    producerPath = "/v1/sources/events/producers/" + name;
    tokenless = new SessionPaths(producerPath + "/events?first_sequence=", producerPath + "/seal");
  }

  @Test
  void tokenIsValidAtEveryGatewayAndGetReadsEachAcknowledgedRequest() throws Exception {
    SessionPaths session = first.openSession(producerPath);
    for (int id = 0; id < 6; id++) {
      GatewayClient writer = id % 3 == 0 ? second : first;
      assertThat(writer.post(session.events() + id, formatEvents("" + id)).status()).isEqualTo(200);
      assertThat(second.get(producerPath).body())
          .contains("\"next_sequence\":" + (id + 1), "\"epoch\":1")
          .doesNotContain("session");
    }
    assertThat(second.post(session.seal(), SEAL).body()).contains("\"next_sequence\":6");

    assertThat(first.get(producerPath).body())
        .contains("\"sealed_before\":\"2026-01-01T00:00:00Z\"");
    assertThat(readSavedIds()).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void requestsOfEarlierEpochsHaveNoEffectAtAnyGateway() throws Exception {
    assertThat(first.post(tokenless.events() + 0, formatEvents("0")).status()).isEqualTo(200);
    SessionPaths earlier = second.openSession(producerPath);
    assertRefused(tokenless, "SESSION_REQUIRED");
    SessionPaths later = first.openSession(producerPath);

    assertRefused(earlier, "PRODUCER_FENCED");
    assertRefused(tokenless, "SESSION_REQUIRED");

    assertThat(first.post(later.events() + 1, formatEvents("1")).status()).isEqualTo(200);
    assertThat(first.get(producerPath).body()).contains("\"sealed_before\":\"start\"");
    assertThat(readSavedIds()).containsExactly(0L, 1L);
  }

  @Test
  void javaSessionOutlastsGetsAndOutdatedRequests() throws Exception {
    SessionPaths earlier = first.openSession(producerPath);
    try (Producer successor =
        pipeline.client.openProducer(ProducerOptions.of("events", name)).join()) {
      assertRefused(earlier, "PRODUCER_FENCED");
      assertRefused(tokenless, "SESSION_REQUIRED");
      assertThat(first.send("PUT", producerPath + "?previous_epoch=1", "").body())
          .contains("PRODUCER_FENCED");
      assertThat(first.get(producerPath).body()).contains("\"epoch\":2");

      assertThat(successor.send(List.of(name, 7L, EVENT_MILLIS)).join()).isZero();
    }
    assertThat(first.send("PUT", producerPath + "?previous_epoch=2", "").body())
        .contains("\"next_sequence\":1", "\"epoch\":3");
  }

  @Test
  void refusedRequestAddsNoMember() throws Exception {
    SessionPaths earlier = first.openSession(producerPath);
    second.openSession(producerPath);
    pipeline.client.getAdminClient().removeProducer("events", name).join();

    assertRefused(earlier, "PRODUCER_FENCED");
    assertRefused(tokenless, "SESSION_REQUIRED");
    assertThat(first.post(tokenless.seal() + "?session=null", SEAL).status()).isEqualTo(400);

    assertThat(first.get(producerPath).body()).contains("\"member\":false");
  }

  @Test
  void requestThatWasFencedWhileItWaitedDoesNotRunAgain() throws Exception {
    int gatewayId = pipeline.getNodeIds(NodeRole.GATEWAY).getFirst();
    assertThat(first.post(tokenless.events() + 0, formatEvents("0")).status()).isEqualTo(200);
    pipeline.getNodeIds(NodeRole.INGEST).forEach(pipeline.cluster::kill);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Reply> abandoned =
          executor.submit(() -> first.post(tokenless.events() + 0, formatEvents("0 1")));
      Thread.sleep(1000);
      pipeline.cluster.pause(gatewayId);
      pipeline.getNodeIds(NodeRole.INGEST).forEach(pipeline.cluster::restart);
      Producer successor = pipeline.client.openProducer(ProducerOptions.of("events", name)).join();
      pipeline.cluster.resume(gatewayId);

      assertThat(successor.getLastSavedSequence()).isZero();
      assertThat(abandoned.get().status()).isIn(409, 503);
    }
    assertThat(readSavedIds()).containsExactly(0L);
  }

  /** Both requests start at the number 1; either may be the one that a GET has overtaken. */
  @ParameterizedTest
  @CsvSource({"2, 1 2", "1 2, 3 4 1", "2, malformed 2", "2, blank 2", "1 3, 1 2 3"})
  void reusedNumbersNeverSaveARecordTwice(String firstIds, String secondIds) throws Exception {
    assertThat(first.post(tokenless.events() + 0, formatEvents("0")).status()).isEqualTo(200);
    assertThat(second.get(producerPath).body()).contains("\"next_sequence\":1");
    assertThat(second.post(tokenless.events() + 1, formatEvents(firstIds)).status()).isEqualTo(200);

    for (GatewayClient gateway : List.of(second, second, first)) {
      Reply reply = gateway.post(tokenless.events() + 1, formatEvents(secondIds));
      assertThat(reply.status()).isEqualTo(409);
      assertThat(reply.body()).startsWith("{\"code\":\"SEQUENCE_CONFLICT\",\"saved\":0,");
      assertThat(reply.parseBody().findValuesAsText("line"))
          .contains("" + secondIds.split(" ", -1).length);
    }

    assertThat(readSavedIds())
        .map(String::valueOf)
        .containsExactly(("0 " + firstIds).split(" ", -1));
  }

  @Test
  void partlySavedRequestIsCompletedAfterAGet() throws Exception {
    assertThat(first.post(tokenless.events() + 0, formatEvents("0 malformed blank 1")).status())
        .isEqualTo(422);
    assertThat(second.get(producerPath).status()).isEqualTo(200);

    assertThat(first.post(tokenless.events() + 0, formatEvents("0 malformed blank 1 2")).body())
        .contains("\"saved\":1,\"duplicates\":2,");
    String csv = "producer,id,time\n%s,3,%d".formatted(name, EVENT_MILLIS);
    assertThat(first.post(tokenless.events() + 4, csv).body())
        .as("a header under a used number")
        .startsWith("{\"saved\":1,");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /events?first_sequence=0 | {"producer": "", "id": "text", "time": 0} | 422
          /events?first_sequence=0 | {"producer": "", "id": 1, "time": 1700000000000} | 409
          /seal | {"before": "2200-01-01T00:00:00Z"} | 422
          /seal | {"before": "2020-01-01T00:00:00Z"} | 200
          """)
  void requestThatSavesNothingAddsNoMember(String suffix, String body, int status)
      throws Exception {
    AdminClient admin = pipeline.client.getAdminClient();
    String path = "/v1/sources/sealed/producers/" + name;
    admin.sealSource("sealed", SealMap.ofAllKeys(1_750_000_000_000L)).join();

    Reply reply = first.post(path + suffix, body);
    assertThat(reply.status()).as(reply.body()).isEqualTo(status);
    assertThat(admin.describeProducer("sealed", name).join().isMember()).isFalse();

    assertThat(first.post(path + "/events?first_sequence=1", formatEvents("1")).status())
        .isEqualTo(200);
    second.post(path + suffix, body);
    assertThat(admin.describeProducer("sealed", name).join().isMember()).isTrue();
    admin.removeProducer("sealed", name).join();
  }

  @Test
  void expiredProducerReturnsWithALateEventButNotWithAMalformedOne() throws Exception {
    AdminClient admin = pipeline.client.getAdminClient();
    String events = "/v1/sources/expiring/producers/" + name + "/events?first_sequence=";
    String event = "{\"producer\": \"\", \"id\": 1, \"time\": %d}";
    long startMillis = System.currentTimeMillis() - 60_000;
    try (Producer declared =
        pipeline.client.openProducer(ProducerOptions.of("expiring", "0")).join()) {
      pipeline
          .client
          .openProducer(ProducerOptions.of("expiring", name), new SessionStart.Continuation(null))
          .join()
          .close();
      declared.seal(startMillis).join();
      waitUntil(
          "the name has expired",
          () -> admin.describeProducer("expiring", name).join().sealedBefore() > 0);

      assertThat(first.post(events + 0, "{\"id\": \"text\"}").status()).isEqualTo(422);
      assertThat(admin.describeProducer("expiring", name).join().isMember()).isFalse();
      assertThat(first.post(events + 1, event.formatted(startMillis - 1)).status()).isEqualTo(409);
      assertThat(admin.describeProducer("expiring", name).join().isMember()).isTrue();

      declared.seal(startMillis + 8000).join();
      assertThat(first.post(events + 2, event.formatted(startMillis)).status()).isEqualTo(200);
    }
  }

  @Test
  void removalEndsTheTokenAtEveryGateway() throws Exception {
    SessionPaths session = first.openSession(producerPath);
    pipeline.client.getAdminClient().removeProducer("events", name).join();

    assertRefused(session, "PRODUCER_FENCED");

    assertThat(first.get(producerPath).body()).contains("\"member\":false");
    assertThat(first.post(first.openSession(producerPath).events() + 0, formatEvents("1")).status())
        .isEqualTo(200);
  }

  /** The header of the second request lies on the number that the first one has used. */
  @ParameterizedTest
  @CsvSource({"1, 1", "1, 1 2", "1, 2 1", "1 2, 2 1"})
  void csvHeaderOnAUsedNumberSavesNoRecordTwice(String firstIds, String secondIds)
      throws Exception {
    assertThat(second.post(tokenless.events() + 0, formatEvents(firstIds)).status()).isEqualTo(200);
    String csv =
        Stream.of(secondIds.split(" "))
            .map(id -> "%s,%s,%d".formatted(name, id, EVENT_MILLIS))
            .collect(Collectors.joining("\n", "producer,id,time\n", ""));

    assertThat(first.post(tokenless.events() + 0, csv).body())
        .startsWith("{\"code\":\"SEQUENCE_CONFLICT\",\"saved\":0,");

    assertThat(readSavedIds()).map(String::valueOf).containsExactly(firstIds.split(" "));
  }

  private void assertRefused(SessionPaths session, String expectedCode) throws Exception {
    for (GatewayClient gateway : List.of(first, second)) {
      for (Reply reply :
          List.of(
              gateway.post(session.events() + 5, formatEvents("99")),
              gateway.post(session.seal(), SEAL))) {
        assertThat(reply.status()).as(reply.body()).isEqualTo(409);
        assertThat(reply.parseBody().path("code").asText()).isEqualTo(expectedCode);
      }
    }
  }

  private String formatEvents(String ids) {
    return Stream.of(ids.split(" ", -1))
        .map(
            id ->
                id.equals("blank")
                    ? ""
                    : "{\"producer\":\"%s\",\"id\":%s,\"time\":%d}"
                        .formatted(name, id, EVENT_MILLIS))
        .collect(Collectors.joining("\n"));
  }

  private List<Object> readSavedIds() throws InterruptedException {
    return pipeline.readDrained("events").stream()
        .filter(row -> name.equals(row.getFirst()))
        .map(row -> (Object) row.get(1))
        .toList();
  }
}
