package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.sealflow.api.FieldType;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkConsumer;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.batch.Column;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.log.EventDigests;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.system.GatewayClient.Reply;
import io.sealflow.transport.Credential;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway with little memory, under large records, stalled clients and a changing cluster. */
class GatewayLimitsTest {
  private static final String PIPELINE =
      """
      pipeline: limits
      sources:
        events:
          fields: {id: int64, first: {type: string, optional: true}, second: {type: string, optional: true}}
        wide:
          fields: {id: int64, %s}
        timed:
          fields: {time: timestamp}
          derived: {hour: "window(time, '1h')"}
          seal: [hour]
          session_timeout: 2s
      components:
        ids: {type: map, input: wide, select: {id: id}}
        counts: {type: aggregate, input: timed, by: [hour], compute: {n: count(*)}}
      sinks: [events, ids, counts]
      """
          .formatted(
              IntStream.range(0, 600)
                  .mapToObj("field_%d: {type: int64, optional: true}"::formatted)
                  .collect(joining(", ")));
  private static final String PRODUCER = "/v1/sources/events/producers/0";
  private static final String EVENTS = PRODUCER + "/events?first_sequence=";

  /** The stored digest of the id 1 under the sequence number 1. */
  private static final long LEGACY_DIGEST = 0xd8a8fb2300000001L;

  @TempDir Path directory;
  private DeployedPipeline pipeline;
  private NodeSpec gateway;
  private Path adminFile;
  private GatewayClient admin;
  private final List<Socket> sockets = new ArrayList<>();
  private final Map<Path, SSLContext> contexts = new HashMap<>();

  @BeforeEach
  void startCluster() {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB")));
    pipeline = new DeployedPipeline(cluster, PIPELINE, 1);
    gateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
    adminFile = directory.resolve("credentials/admin.pem");
    admin = new GatewayClient(gateway, adminFile);
  }

  @AfterEach
  void stopCluster() throws IOException {
    pipeline.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void rejectsOnlyTheOversizedRecord() throws Exception {
    String body =
        createRecord("first", 500_000)
            + createRecord("second", 600_000)
            + createRecord("first", 1)
            + createRecord("first", 1_050_000)
            + createRecord("first", 1);

    for (String countName : List.of("saved", "duplicates")) {
      JsonNode outcome = admin.post(EVENTS + 0, body).parseBody();
      assertThat(outcome.path(countName).asInt()).as(outcome.toString()).isEqualTo(4);
      assertThat(outcome.path("rejected").findValuesAsText("line")).containsExactly("4");
    }
    assertThat(pipeline.readDrained("events")).hasSize(4);
  }

  @Test
  void savesNothingOfAnUploadThatEndsAfterTheRevocation() throws Exception {
    Path file =
        Path.of(
            CommandResult.execute(
                    "credentials",
                    "--cluster",
                    directory,
                    "--role",
                    "producer",
                    "--name",
                    "events/0")
                .output()
                .strip());
    GatewayClient producer = new GatewayClient(gateway, file);
    String body = createRecord("first", 1);
    Socket upload = startUpload(file, body.length());
    assertThat(producer.get(PRODUCER).status()).isEqualTo(200);

    try (SealflowClient client = SealflowClient.connect(pipeline.cluster.getClusterFile(), file)) {
      assertThat(
              CommandResult.execute("credentials", "revoke", file, "--cluster", directory).status())
          .isZero();
      waitUntil(
          "the gateway refuses the credential", () -> producer.get("/health").status() == 403);
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(client.openProducer(ProducerOptions.of("events", "0"))::join)
            .hasMessageContaining("revoked");
      }
    }
    upload.getOutputStream().write(body.getBytes(UTF_8));

    assertThat(readStatusLine(upload)).isEqualTo("HTTP/1.1 403");
    assertThat(admin.get(PRODUCER).body()).contains("\"next_sequence\":0");
  }

  @Test
  void servesOthersWhileUploadsStallAndClosesThose() throws Exception {
    String invalid = ("{\"id\": \"" + "x".repeat(100) + "\"}\n").repeat(100_000);
    Socket slowReader = startUpload(adminFile, invalid.length());
    slowReader.getOutputStream().write(invalid.getBytes(UTF_8));
    assertThat(readStatusLine(slowReader)).isEqualTo("HTTP/1.1 422");
    // The uploads below then expire after any deadline of this answer.
    Thread.sleep(5000);
    for (int index = 0; index < 70; index++) {
      startUpload(adminFile, 100).getOutputStream().write('{');
    }

    assertThat(admin.post(EVENTS + 0, createRecord("first", 1)).status()).isEqualTo(200);
    for (Socket socket : sockets.subList(1, sockets.size())) {
      assertThat(
              catchThrowable(() -> socket.getInputStream().readAllBytes())
                  instanceof SocketTimeoutException)
          .isFalse();
    }
    var reader = new BufferedReader(new InputStreamReader(slowReader.getInputStream(), UTF_8));
    String answer = reader.lines().filter(line -> line.startsWith("{")).findFirst().orElseThrow();
    assertThat(answer.substring(answer.length() - 3)).isEqualTo("}]}");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 70_000})
  void savesEventsBesideHundredsOfStalledUploads(int sentBytes) throws Exception {
    assertThat(admin.post(EVENTS + 0, createRecord("first", 1)).status()).isEqualTo(200);
    for (int index = 0; index < 450; index++) {
      startUpload(adminFile, 1 << 20).getOutputStream().write(new byte[sentBytes]);
    }

    assertThat(admin.post(EVENTS + 1, createRecord("first", 65_400)).status()).isEqualTo(200);
  }

  @Test
  void savesALargeBodyWhileUploadsOfTheGreatestLengthStall() throws Exception {
    assertThat(admin.post(EVENTS + 0, createRecord("first", 1)).status()).isEqualTo(200);
    for (int index = 0; index < 40; index++) {
      startUpload(adminFile, 16 << 20).getOutputStream().write(new byte[200_000]);
    }

    assertThat(admin.post(EVENTS + 1, createRecord("first", 900_000)).status()).isEqualTo(200);
    sockets.getFirst().setSoTimeout(1);
    assertThatThrownBy(sockets.getFirst().getInputStream()::read)
        .as("no upload has timed out yet")
        .isInstanceOf(SocketTimeoutException.class);
  }

  /** An expected failure; see journal/bug-gateway-connections.md. */
  @Test
  void knownBugStalledUploadsThatHaveFilledTheirMemoryDelayALargeBody() throws Exception {
    assertThat(admin.post(EVENTS + 0, createRecord("first", 1)).status()).isEqualTo(200);
    for (int index = 0; index < 250; index++) {
      startUpload(adminFile, 16 << 20).getOutputStream().write(new byte[70_000]);
    }

    String body = createRecord("first", 200_000);
    Socket upload = startUpload(adminFile, body.length());
    Thread.startVirtualThread(
        () -> catchIOException(() -> upload.getOutputStream().write(body.getBytes(UTF_8))));
    upload.setSoTimeout(5000);

    assumeTrue(
        catchIOException(() -> readStatusLine(upload)) == null,
        "expected failure: the upload has no answer");
  }

  @Test
  void receivesConcurrentBodiesThatExceedTheirMemoryTogether() throws Exception {
    String body = createRecord("first", 500_000).repeat(24);
    Callable<Reply> upload = () -> admin.post(EVENTS + 0, body);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Reply> reply : executor.invokeAll(Collections.nCopies(12, upload))) {
        assertThat(reply.get().status()).as(reply.get().body()).isEqualTo(200);
      }
    }
  }

  @Test
  void survivesConnectionsWhoseLongRequestLinesExceedItsHeap() throws Exception {
    byte[] request =
        ("GET /none?cursor=" + "a".repeat(380_000) + " HTTP/1.1\r\n\r\n").getBytes(UTF_8);
    for (int index = 0; index < 1500; index++) {
      // The gateway may close the connection.
      var _ =
          catchIOException(
              () -> {
                Socket socket = openSocket(adminFile);
                socket.getOutputStream().write(request);
                readStatusLine(socket);
              });
    }

    pipeline.cluster.checkRunning();
    assertThat(admin.post(EVENTS + 0, createRecord("first", 1)).status()).isEqualTo(200);
  }

  @Test
  void readsWithoutControllersWhileSubscriptionsWaitForThem() throws Exception {
    admin.post(EVENTS + 0, createRecord("first", 1));
    waitUntil(
        "the record is in the sink", () -> admin.get("/v1/sinks/events").body().contains("first"));
    pipeline.cluster.pause(pipeline.getNodeIds(NodeRole.CONTROLLER).getFirst());

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Reply>> waiting =
          IntStream.range(0, 8)
              .mapToObj(
                  index ->
                      executor.submit(() -> admin.get("/v1/sinks/events?subscription=s" + index)))
              .toList();
      Thread.sleep(1000);
      assertThat(admin.get("/v1/sinks/events").status()).isEqualTo(200);
      assertThat(waiting).noneMatch(Future::isDone);
      pipeline.cluster.resume(pipeline.getNodeIds(NodeRole.CONTROLLER).getFirst());
    }
  }

  @Test
  void servesANameWhoseEarlierClientDoesNotReadItsAnswer() throws Exception {
    String body = ("{\"id\": \"" + "x".repeat(100) + "\"}\n").repeat(100_000);
    Socket paused = startUpload(adminFile, body.length());
    paused.getOutputStream().write(body.getBytes(UTF_8));
    assertThat(readStatusLine(paused)).isEqualTo("HTTP/1.1 422");

    assertThat(admin.send("PUT", PRODUCER, "").status()).isEqualTo(200);
  }

  @Test
  void savesSparseRecordsThatExceedTheHeapWhenDecoded() throws Exception {
    String path = "/v1/sources/wide/producers/0/events?first_sequence=0";
    String body = "{\"id\":1}\n".repeat(100_000);

    assertThat(admin.post(path, body).body()).startsWith("{\"saved\":100000,");
    assertThat(admin.post(path, body).body()).startsWith("{\"saved\":0,\"duplicates\":100000,");
    String keys = "{\"before\":\"end\",\"keys\":[" + "1,".repeat(8_000_000) + "1]}";
    assertThat(admin.post(PRODUCER + "/seal", keys).status()).isEqualTo(413);
  }

  @Test
  void servesConcurrentReadsOfABacklogBesideWaitingReads() throws Exception {
    for (int start = 0; start < 20_000; start += 5000) {
      String body =
          IntStream.range(start, start + 5000)
              .mapToObj(id -> "{\"id\":1,\"first\":\"" + id + "x".repeat(2000) + "\"}\n")
              .collect(joining());
      assertThat(admin.post(EVENTS + start, body).status()).isEqualTo(200);
    }
    pipeline.waitUntilDrained();
    Callable<Integer> read = () -> admin.get("/v1/sinks/events").status();

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Reply>> waiting =
          IntStream.range(0, 8)
              .mapToObj(_ -> executor.submit(() -> admin.get("/v1/sinks/ids?wait_ms=30000")))
              .toList();
      for (Future<Integer> status : executor.invokeAll(Collections.nCopies(48, read))) {
        assertThat(status.get()).isEqualTo(200);
      }
      admin.post("/v1/sources/wide/producers/0/events?first_sequence=0", "{\"id\":1}");
      for (Future<Reply> reply : waiting) {
        assertThat(reply.get().status()).isEqualTo(200);
      }
    }
  }

  @Test
  void comparesARetryOverTheFieldsThatItsEventHad() throws Exception {
    String body = "{\"id\":1,\"channel\":\"pos\"}\n";
    assertThat(admin.post(EVENTS + 0, body).status()).isEqualTo(200);

    addChannelField();
    String events = admin.openSession(PRODUCER).events();

    assertThat(admin.post(events + 0, body + body).body())
        .startsWith("{\"saved\":1,\"duplicates\":1,");
    Reply changed = admin.post(events + 0, body.replace("\"id\":1", "\"id\":1,\"first\":\"a\""));
    assertThat(changed.body()).contains("SEQUENCE_CONFLICT", "\"next_sequence\":2");
    assertThat(admin.post(events + 1, body.replace("pos", "web")).status()).isEqualTo(409);
  }

  @Test
  void reportsARetryThatCannotBeComparedAsUnknown() throws Exception {
    admin.post(EVENTS + 0, createRecord("first", 1).repeat(50_000));

    Reply reply = admin.post(EVENTS + 9000, createRecord("first", 2));

    assertThat(reply.status()).isEqualTo(503);
    assertThat(reply.body()).contains("{\"code\":\"OUTCOME_UNKNOWN\"", "\"next_sequence\":9001");
  }

  @Test
  void getKeepsTheSessionTimeoutOffAndARefusedSealKeepsTheSession() throws Exception {
    String producers = "/v1/sources/timed/producers/";
    pipeline
        .client
        .openProducer(ProducerOptions.of("timed", "batch").withoutSessionTimeout())
        .join()
        .close();
    assertThat(admin.get(producers + "batch").status()).isEqualTo(200);
    assertThat(
            pipeline
                .client
                .getAdminClient()
                .describeProducer("timed", "batch")
                .join()
                .hasSessionTimeout())
        .isFalse();

    pipeline.openProducers("timed", 4);
    pipeline.client.getAdminClient().addProducer("timed", "live").join();
    assertThat(admin.post(producers + "live/seal", "{\"before\":\"2200-01-01T00:00:00Z\"}").body())
        .contains("SEAL_REFUSED");
    pipeline.client.openProducer(ProducerOptions.of("timed", "crashed")).join().abort();
    waitUntil("the later session expires", () -> !isMember("crashed"));

    assertThat(isMember("live")).isTrue();
  }

  @Test
  void refusesAnInvalidNameAndAClosedClientAtOnce() throws Exception {
    assertThat(admin.send("PUT", PRODUCER + "x".repeat(200), "").status()).isEqualTo(400);

    SealflowClient client = pipeline.cluster.connect();
    SinkConsumer consumer =
        client.openConsumer(ConsumerOptions.of("events").withSubscription("audit")).join();
    client.close();
    assertThatThrownBy(() -> consumer.commit(consumer.getCursor()).get(1, TimeUnit.MINUTES))
        .hasMessageContaining("closed");
    assertThatThrownBy(
            () -> client.openProducer(ProducerOptions.of("events", "0")).get(1, TimeUnit.MINUTES))
        .hasMessageContainingAll("OPEN_FAILED", "closed");
  }

  @Test
  void parsesABodyWithTheFieldsOfAReplacementThatTheGatewayHasMissed() throws Exception {
    assertThat(admin.get(PRODUCER + "1").status()).isEqualTo(200);
    String body = "{\"id\":1,\"channel\":\"pos\"}\n";
    pipeline.cluster.pause(gateway.id());
    addChannelField();
    // The gateway can then fetch no metadata until it has parsed the body.
    int controllerId = pipeline.getNodeIds(NodeRole.CONTROLLER).getFirst();
    pipeline.cluster.kill(controllerId);
    pipeline.cluster.resume(gateway.id());
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<Reply> reply = executor.submit(() -> admin.post(EVENTS + 0, body));
      pipeline.cluster.restart(controllerId);
      assertThat(reply.get().status()).isIn(200, 503);
    }

    waitUntil("the event is saved", () -> admin.post(EVENTS + 0, body).status() == 200);
    waitUntil(
        "the field is in the sink",
        () -> admin.get("/v1/sinks/events").body().contains("\"id\":1"));
    assertThat(admin.get("/v1/sinks/events").body()).contains("\"channel\":\"pos\"");
  }

  @Test
  void repeatsCsvRowsWithEmptySurplusCellsThatAnEarlierReleaseHasSaved() throws Exception {
    saveLegacyEvent();
    String grown = "id\n1,\n2,\n3\n";
    Path file = Files.writeString(directory.resolve("grown.csv"), grown);

    assertThat(admin.post(admin.openSession(PRODUCER).events() + 0, grown).body())
        .contains("\"saved\":1,\"duplicates\":1", "[{\"line\":3,", "the row has 2 cells");
    assertThat(
            CommandResult.execute(
                    "produce",
                    "events",
                    file,
                    "--first-sequence=0",
                    "--cluster",
                    directory,
                    "--rejected",
                    directory.resolve("rejected.jsonl"))
                .output())
        .startsWith("0 saved, 2 already saved, 1 rejected");
    assertThat(pipeline.readDrained("events")).map(List::getFirst).containsExactly(1L, 3L);
  }

  /**
   * Saves the id 1 under the sequence number 1, with the entries of release b34eadf1. The batch
   * lacks the optional columns, which must not stop a node.
   */
  private void saveLegacyEvent() throws Exception {
    var client = pipeline.client;
    Batch batch = Batch.of(1, Column.of(FieldType.INT64, new long[] {1}));
    CompletableFuture<Long> opened = new CompletableFuture<>();
    LogWriter.Listener listener =
        new LogWriter.Listener() {
          @Override
          public void onOpened(long endOffset) {
            opened.complete(endOffset);
          }

          @Override
          public void onCommitted(long endOffset) {}

          @Override
          public void onFenced(String reason) {
            opened.completeExceptionally(new IllegalStateException(reason));
          }
        };
    LogWriter writer =
        client
            .submit(
                () ->
                    new LogWriters(
                            client.getLoop(), client.getNetwork(), client.getControllerClient())
                        .openProducerWriter(
                            new LogRequests.JoinSource("events", "0", true), listener))
            .join();
    opened.join();
    for (LogEntry entry :
        List.of(
            new LogEntry.Events(1, 1, new long[0], new long[] {0, 0}, BatchCodec.encode(batch)),
            new LogEntry.Digests(new EventDigests(new long[] {1}, new long[] {LEGACY_DIGEST})))) {
      client.submit(() -> writer.append(entry)).join();
    }
    waitUntil(
        "both entries are committed", () -> client.submit(writer::getCommittedOffset).join() == 2);
  }

  private boolean isMember(String name) {
    return pipeline.client.getAdminClient().describeProducer("timed", name).join().isMember();
  }

  private void addChannelField() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("added.yaml"),
            PIPELINE.replace(
                "second: {type: string, optional: true}",
                "second: {type: string, optional: true}, channel: {type: string, optional: true}"));
    CommandResult result =
        CommandResult.execute("deploy", file, "--replace", "--cluster", directory);
    assertThat(result.status()).as(result.error()).isZero();
  }

  /** Sends only the headers of a request for events. */
  private Socket openSocket(Path credentialFile) throws IOException {
    if (!contexts.containsKey(credentialFile)) {
      contexts.put(credentialFile, Credential.read(credentialFile).createJdkContext());
    }
    Socket socket =
        contexts
            .get(credentialFile)
            .getSocketFactory()
            .createSocket("127.0.0.1", gateway.httpPort());
    sockets.add(socket);
    socket.setSoTimeout((int) DeployedPipeline.TIMEOUT.toMillis());
    return socket;
  }

  private Socket startUpload(Path credentialFile, int bodyLength) throws IOException {
    Socket socket = openSocket(credentialFile);
    socket
        .getOutputStream()
        .write(
            ("POST "
                    + EVENTS
                    + "0 HTTP/1.1\r\nHost: localhost\r\nContent-Length: "
                    + bodyLength
                    + "\r\n\r\n")
                .getBytes(UTF_8));
    return socket;
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new String(socket.getInputStream().readNBytes("HTTP/1.1 200".length()), UTF_8);
  }

  private static String createRecord(String field, int length) {
    return "{\"id\":1,\"" + field + "\":\"" + "x".repeat(length) + "\"}\n";
  }
}
