package io.sealflow.testkit.bench;

import io.sealflow.api.Schema;
import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.gateway.format.JsonLinesWriter;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Times the Java client and the gateway against a cluster that runs examples/sequence. */
public final class ClientBenchmark {
  private static final int BATCH_ROW_COUNT = 4096;
  private static final int AWAITED_CALL_COUNT = 500;

  private interface Task {
    /** Returns the number of records. */
    long run() throws IOException, InterruptedException;
  }

  private final SealflowClient client;
  private final ClusterFile cluster;
  private final HttpClient http;
  private final List<List<Object>> events;
  private long sentCount;

  private ClientBenchmark(SealflowClient client, ClusterFile cluster, Random random) {
    this.client = client;
    this.cluster = cluster;
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(Credential.read(cluster.getCredentialFile("admin")).createJdkContext())
            .build();
    events = IntStream.range(0, BATCH_ROW_COUNT).mapToObj(id -> createEvent(id, random)).toList();
  }

  /** Takes the cluster file and a seed. Fails unless the sink gets one record for each event. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path path = Path.of(arguments[0]);
    try (SealflowClient client = SealflowClient.connect(path)) {
      new ClientBenchmark(client, ClusterFile.read(path), new Random(Long.parseLong(arguments[1])))
          .measureAll();
    }
  }

  private void measureAll() throws IOException, InterruptedException {
    long earlierCount = readSink();
    try (Producer producer =
        client.openProducer(ProducerOptions.of("card_events", "java")).join()) {
      BatchBuilder builder = new BatchBuilder(producer.getSchema());
      events.forEach(builder::addRow);
      Batch batch = builder.build();
      IntFunction<CompletableFuture<?>> sendEvent =
          index -> producer.send(events.get(index % BATCH_ROW_COUNT));
      measureSends(
          "send, awaited",
          AWAITED_CALL_COUNT,
          1,
          index -> CompletableFuture.completedFuture(sendEvent.apply(index).join()));
      measureSends("send", 5_000_000, 1, sendEvent);
      measureSends("sendBatch", 4000, BATCH_ROW_COUNT, _ -> producer.sendBatch(batch));
      measureGateway(producer.getSchema(), batch);
    }
    client.getAdminClient().waitUntilDrained(Duration.ofMinutes(1)).join();
    long recordCount = measureTask("poll", this::readSink);
    if (recordCount != earlierCount + sentCount) {
      throw new IllegalStateException(
          "%d events were sent, but the sink has %d new records"
              .formatted(sentCount, recordCount - earlierCount));
    }
  }

  private static List<Object> createEvent(long id, Random random) {
    return List.of(
        id,
        1_577_836_800_000L + id,
        random.nextLong(300_000),
        random.nextLong(20_000_000),
        random.nextLong(100_000),
        "USD",
        "US",
        5411L,
        "pos",
        "approved");
  }

  private void measureSends(
      String name, int callCount, int rowsPerCall, IntFunction<CompletableFuture<?>> call)
      throws IOException, InterruptedException {
    sentCount +=
        measureTask(
            name,
            () -> {
              CompletableFuture<?> last = call.apply(0);
              for (int index = 1; index < callCount; index++) {
                last = call.apply(index);
              }
              last.join();
              return (long) callCount * rowsPerCall;
            });
  }

  private void measureGateway(Schema schema, Batch batch) throws IOException, InterruptedException {
    // Opens the connection and the session.
    postEvents(formatEvents(schema, batch, 1), 1, 1);
    for (int[] shape : new int[][] {{1, 300}, {1000, 100}, {80_000, 10}}) {
      byte[] body = formatEvents(schema, batch, shape[0]);
      measureTask("POST of " + shape[0], () -> postEvents(body, shape[0], shape[1]));
    }
    measureTask(
        "GET of 100000",
        () -> {
          String cursor = "";
          for (int request = 0; request < 10; request++) {
            HttpResponse<byte[]> response =
                sendRequest(createRequest("sinks/event_numbers?limit=100000" + cursor));
            cursor = "&cursor=" + response.headers().firstValue("Sealflow-Cursor").orElseThrow();
          }
          return 1_000_000;
        });
  }

  private static byte[] formatEvents(Schema schema, Batch batch, int eventCount)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonLinesWriter writer = new JsonLinesWriter(body, schema)) {
      for (int index = 0; index < eventCount; index++) {
        writer.writeRow(batch, index % BATCH_ROW_COUNT);
      }
    }
    return body.toByteArray();
  }

  private long postEvents(byte[] body, int eventCount, int requestCount)
      throws IOException, InterruptedException {
    for (int request = 0; request < requestCount; request++) {
      sendRequest(
          createRequest("sources/card_events/producers/http/events?first_sequence=" + sentCount)
              .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
      sentCount += eventCount;
    }
    return (long) eventCount * requestCount;
  }

  private HttpRequest.Builder createRequest(String path) {
    NodeSpec gateway =
        cluster.nodes().stream()
            .filter(node -> node.roles().contains(NodeRole.GATEWAY))
            .findFirst()
            .orElseThrow();
    return HttpRequest.newBuilder(
        URI.create("https://%s:%d/v1/%s".formatted(gateway.host(), gateway.httpPort(), path)));
  }

  private HttpResponse<byte[]> sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    HttpResponse<byte[]> response =
        http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    if (response.statusCode() != 200) {
      throw new IOException(response + ": " + new String(response.body(), StandardCharsets.UTF_8));
    }
    return response;
  }

  private long readSink() throws InterruptedException {
    long rowCount = 0;
    try (SinkConsumer consumer = client.openConsumer(ConsumerOptions.of("event_numbers")).join()) {
      while (!consumer.hasCaughtUp()) {
        SinkBatch batch = consumer.poll(Duration.ofMillis(20));
        rowCount += batch == null ? 0 : batch.getRows().rowCount();
      }
    }
    return rowCount;
  }

  private static long measureTask(String name, Task task) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long recordCount = task.run();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "%s: %d in %.2f s, %.0f/s%n", name, recordCount, seconds, recordCount / seconds);
    return recordCount;
  }
}
