package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.system.GatewayClient.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that wait for the controllers must leave permits to the open producers. */
class GatewayOutageTest {
  private static final String PIPELINE =
      """
      pipeline: outage
      sources: {events: {fields: {id: int64}}}
      sinks: [events]
      """;
  private static final String EVENT = "{\"id\":1}";
  private static final String LARGE_BODY = (EVENT + "\n").repeat(10_000);
  private static final int REQUEST_COUNT = 80;
  private static final ClusterLayout LAYOUT =
      new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB"));
  private static final int READ_PERMIT_COUNT = 64;
  private static final int MAX_WAITING_COUNT = 32;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, REQUEST_COUNT})
  void refusesTheRequestsBehindStalledOpenings(int nameCount) throws Exception {
    checkOutage((gateway, index) -> gateway.post(getPath("new-" + index % nameCount, 0), EVENT));
  }

  @Test
  void refusesTheReadsBehindStalledControllerCalls() throws Exception {
    checkOutage((gateway, _) -> gateway.get("/v1/sinks/events?subscription=reader"));
  }

  @Test
  void refusesTheLargeRequestsWhoseMemoryOthersNeed() throws Exception {
    checkOutage((gateway, index) -> gateway.post(getPath("new-" + index, 0), LARGE_BODY));
  }

  @Test
  void refusesTheReportsBehindStalledControllerCalls() throws Exception {
    checkOutage((gateway, _) -> gateway.get("/report"));
  }

  @Test
  void timeInTheQueueCountsTowardTheWaitOfARead() throws Exception {
    Duration wait = Duration.ofSeconds(30);
    String path = "/v1/sinks/events?wait_ms=" + wait.toMillis();
    LocalCluster cluster = LocalCluster.start(directory, LAYOUT);
    try (var _ = new DeployedPipeline(cluster, PIPELINE, 1);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      GatewayClient gateway = createClient(cluster);
      Callable<Reply> read = () -> gateway.get(path);
      long startNanos = System.nanoTime();

      for (var reply : executor.invokeAll(Collections.nCopies(READ_PERMIT_COUNT + 1, read))) {
        assertThat(reply.get().status()).isEqualTo(200);
      }

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(wait.multipliedBy(2));
    }
  }

  @Test
  void readsThatWaitForRecordsDoNotBlockTheirProducer() throws Exception {
    LocalCluster cluster = LocalCluster.start(directory, LAYOUT);
    try (var _ = new DeployedPipeline(cluster, PIPELINE, 1);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      GatewayClient gateway = createClient(cluster);
      Callable<Reply> read = () -> gateway.get("/v1/sinks/events?wait_ms=30000");
      var replies =
          Collections.nCopies(REQUEST_COUNT, read).stream().map(executor::submit).toList();

      // Each of these enters the queue behind the reads that have arrived so far.
      for (int index = 0; index < 3; index++) {
        assertThat(gateway.get("/v1/sinks/events").status()).isEqualTo(200);
      }
      assertThat(gateway.post(getPath("open", 0), EVENT).status()).isEqualTo(200);

      for (var reply : replies) {
        assertThat(reply.get().body()).contains(EVENT);
      }
    }
  }

  @Test
  void refusesTheReadsBehindOneOfAnUnavailableSink() throws Exception {
    LocalCluster cluster = LocalCluster.start(directory, LAYOUT);
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    try (var pipeline = new DeployedPipeline(cluster, PIPELINE, 1)) {
      GatewayClient gateway = createClient(cluster);
      assertThat(gateway.post(getPath("open", 0), EVENT).status()).isEqualTo(200);
      assertThat(gateway.get("/v1/sinks/events?wait_ms=30000").body()).contains(EVENT);
      pipeline.getNodeIds(NodeRole.INGEST).forEach(cluster::kill);

      var replies = new ExecutorCompletionService<Reply>(executor);
      for (int index = 0; index < 4; index++) {
        replies.submit(() -> gateway.get("/v1/sinks/events"));
      }

      assertThat(replies.take().get().body()).contains("UNAVAILABLE", "still waiting");
    } finally {
      executor.shutdownNow();
    }
  }

  private GatewayClient createClient(LocalCluster cluster) {
    return new GatewayClient(
        cluster.getNodes(NodeRole.GATEWAY).getFirst(), directory.resolve("credentials/admin.pem"));
  }

  private interface RequestSender {
    Reply sendRequest(GatewayClient gateway, int index) throws Exception;
  }

  private void checkOutage(RequestSender sender) throws Exception {
    LocalCluster cluster = LocalCluster.start(directory, LAYOUT);
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    try (var pipeline = new DeployedPipeline(cluster, PIPELINE, 1)) {
      GatewayClient gateway = createClient(cluster);
      assertThat(gateway.post(getPath("open", 0), EVENT).status()).isEqualTo(200);
      assertThat(gateway.get("/v1/sinks/events?wait_ms=30000").body()).contains(EVENT);
      pipeline.getNodeIds(NodeRole.CONTROLLER).forEach(cluster::kill);

      var replies = new ExecutorCompletionService<Reply>(executor);
      for (int index = 0; index < REQUEST_COUNT; index++) {
        int requestIndex = index;
        replies.submit(() -> sender.sendRequest(gateway, requestIndex));
      }

      for (int count = MAX_WAITING_COUNT; count < REQUEST_COUNT; count++) {
        assertThat(replies.take().get().body()).contains("UNAVAILABLE", "still waiting");
      }
      assertThat(gateway.post(getPath("open", 1), EVENT).status()).isEqualTo(200);
      assertThat(gateway.post(getPath("open", 2), LARGE_BODY).status()).isEqualTo(200);
      assertThat(gateway.get("/v1/sinks/events?wait_ms=30000").body()).contains(EVENT);
    } finally {
      executor.shutdownNow();
    }
  }

  private static String getPath(String name, int firstSequence) {
    return "/v1/sources/events/producers/%s/events?first_sequence=%d"
        .formatted(name, firstSequence);
  }
}
