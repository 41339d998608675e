package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.system.GatewayClient.Reply;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Events that wait for a full journal must leave permits to the requests that free it. */
class GatewayBackpressureTest {
  private static final String PIPELINE =
      """
      pipeline: backpressure
      sources:
        events: {fields: {time: timestamp, text: string}, seal: [time]}
      sinks: [events]
      """;
  private static final String PRODUCERS = "/v1/sources/events/producers/";
  private static final String EVENT =
      "{\"time\":\"2026-01-01T10:00:00Z\",\"text\":\"" + "x".repeat(200_000) + "\"}";

  /** Blank lines count toward the estimated size of a request, and take no disk space. */
  private static final String PADDING = "\n".repeat(25_000);

  private static final String PERMIT_REFUSAL = "still waiting for the ingest nodes";
  private static final int WRITE_PERMIT_COUNT = 64;

  /** Three of these are less than the gateway's timeout of 30 s. */
  private static final int CLIENT_TIMEOUT_SECONDS = 8;

  private static final ClusterLayout LAYOUT =
      new ClusterLayout(1, 3, 3, 1, Map.of("memory", "1GiB", "disk_budget", "64MiB"));

  @TempDir Path directory;
  private final Set<String> refusals = ConcurrentHashMap.newKeySet();

  /** About 107 of these requests fit in the memory for those that wait without permits. */
  @Test
  void sealsAndCommitsPassEventsThatWaitForDiskSpace() throws Exception {
    checkBackpressure(177, EVENT);
  }

  @Test
  void eventsThatWaitForDiskSpaceLeavePermitsToOtherProducers() throws Exception {
    checkBackpressure(70, EVENT);

    assertThat(refusals).noneMatch(refusal -> refusal.contains(PERMIT_REFUSAL));
  }

  /** About 12 of these requests fit in the memory for decoded records. */
  @Test
  void largeRequestsThatWaitForDiskSpaceLeaveMemoryToOtherProducers() throws Exception {
    checkBackpressure(40, EVENT + PADDING);
  }

  /** Unlike those without credit, events that wait for an acknowledgement keep their permits. */
  @Test
  void commitsPassEventsThatHaveExhaustedTheirPermits() throws Exception {
    int producerCount = WRITE_PERMIT_COUNT;
    String body = EVENT.replace("xx", "");
    LocalCluster cluster = LocalCluster.start(directory, LAYOUT);
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    try (var pipeline = new DeployedPipeline(cluster, PIPELINE, 1)) {
      GatewayClient gateway = createClient(cluster);
      for (int index = 0; index < producerCount; index++) {
        String path = PRODUCERS + "stalled-" + index + "/events?first_sequence=0";
        waitUntil("the session is open", () -> gateway.post(path, body).status() == 200);
      }
      pipeline.getNodeIds(NodeRole.INGEST).forEach(cluster::kill);

      var replies = new ExecutorCompletionService<Reply>(executor);
      for (int index = 0; index < producerCount; index++) {
        String path = PRODUCERS + "stalled-" + index + "/events?first_sequence=1";
        replies.submit(() -> gateway.post(path, body));
      }

      assertThat(replies.take().get().body()).contains(PERMIT_REFUSAL);
      assertThat(gateway.send("PUT", "/v1/sinks/events/subscriptions/reader", "").status())
          .isEqualTo(200);
    } finally {
      executor.shutdownNow();
    }
  }

  /** The first abandoned request waits within its session, and the second before it. */
  @Test
  void sealDoesNotWaitForTheTimeoutOfAnAbandonedRequest() throws Exception {
    LocalCluster cluster = LocalCluster.start(directory, LAYOUT);
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    try (var _ = new DeployedPipeline(cluster, PIPELINE, 1)) {
      GatewayClient gateway = createClient(cluster);
      int sequence = 0;
      for (int hour = 1; hour <= 2; ) {
        String path = PRODUCERS + "0/events?first_sequence=" + sequence;
        Future<Reply> reply = executor.submit(() -> gateway.post(path, EVENT));
        try {
          sequence += reply.get(CLIENT_TIMEOUT_SECONDS, TimeUnit.SECONDS).status() == 200 ? 1 : 0;
        } catch (TimeoutException _) {
          reply.cancel(true);
          String seal = "{\"before\":\"2026-01-01T0%d:00:00Z\"}".formatted(hour++);
          long startNanos = System.nanoTime();
          waitUntil(
              "the abandoned request has ended",
              () -> !gateway.post(PRODUCERS + "0/seal", seal).body().contains("earlier request"));
          assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
              .isLessThan(Duration.ofSeconds(2 * CLIENT_TIMEOUT_SECONDS));
          assertThat(gateway.post(PRODUCERS + "0/seal", seal).status()).isEqualTo(200);
        }
      }
    } finally {
      executor.shutdownNow();
    }
  }

  private GatewayClient createClient(LocalCluster cluster) {
    return new GatewayClient(
        cluster.getNodes(NodeRole.GATEWAY).getFirst(), directory.resolve("credentials/admin.pem"));
  }

  private void checkBackpressure(int producerCount, String body) throws Exception {
    LocalCluster cluster = LocalCluster.start(directory, LAYOUT);
    var executor = Executors.newVirtualThreadPerTaskExecutor();
    try (var _ = new DeployedPipeline(cluster, PIPELINE, 1)) {
      GatewayClient gateway = createClient(cluster);
      var firstRefusal = new CountDownLatch(1);
      for (int index = 0; index < producerCount; index++) {
        String name = "stalled-" + index;
        var _ = executor.submit(() -> postEvents(gateway, name, body, firstRefusal));
      }

      assertThat(firstRefusal.await(5, TimeUnit.MINUTES)).isTrue();
      String laggingBody = body.replace("xx", "").replace("T10", "T09");
      AtomicInteger savedCount = new AtomicInteger();
      waitUntil(
          "a producer with credit has saved 20 requests",
          () ->
              gateway
                          .post(PRODUCERS + "0/events?first_sequence=" + savedCount, laggingBody)
                          .status()
                      == 200
                  && savedCount.incrementAndGet() == 20);
      waitUntil(
          "the seal is saved",
          () -> gateway.post(PRODUCERS + "0/seal", "{\"before\":\"end\"}").status() == 200);
      waitUntil(
          "the subscription is stored",
          () -> gateway.send("PUT", "/v1/sinks/events/subscriptions/reader", "").status() == 200);
    } finally {
      executor.shutdownNow();
    }
  }

  /** Repeats failed requests until the thread is interrupted. */
  private int postEvents(
      GatewayClient gateway, String name, String body, CountDownLatch firstRefusal)
      throws Exception {
    int sequence = 0;
    while (!Thread.currentThread().isInterrupted()) {
      Reply reply = gateway.post(PRODUCERS + name + "/events?first_sequence=" + sequence, body);
      if (reply.status() == 200) {
        sequence++;
        continue;
      }
      refusals.add(reply.body());
      if (reply.body().contains("no disk space")) {
        firstRefusal.countDown();
      }
      Thread.sleep(1000);
    }
    return sequence;
  }
}
