package io.sealflow.system;

import static io.sealflow.system.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.system.GatewayClient.Reply;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Reads of a sink with one unavailable shard must not accumulate in the gateway. */
class GatewayShardOutageTest {
  private static final String PIPELINE =
      """
      pipeline: outage
      sources: {events: {fields: {id: int64}, seal: [id]}}
      components:
        totals: {type: aggregate, input: events, by: [id], compute: {event_count: count(*)}}
      sinks: [events, totals]
      """;
  private static final String PRODUCER = "/v1/sources/events/producers/0";
  private static final int RECORD_COUNT = 100;
  private static final int READ_COUNT = 60;

  @TempDir Path directory;

  @Test
  void refusesQueuedReadsAlthoughOneShardAnswers() throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 6, 1, Map.of("memory", "512MiB")));
    try (var pipeline = new DeployedPipeline(cluster, PIPELINE, 2);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      GatewayClient gateway =
          new GatewayClient(
              cluster.getNodes(NodeRole.GATEWAY).getFirst(),
              directory.resolve("credentials/admin.pem"));
      String events =
          IntStream.range(0, RECORD_COUNT)
              .mapToObj("{\"id\":%d}\n"::formatted)
              .collect(Collectors.joining());
      assertThat(gateway.post(PRODUCER + "/events?first_sequence=0", events).status())
          .isEqualTo(200);
      assertThat(gateway.post(PRODUCER + "/seal", "{\"before\":\"end\"}").status()).isEqualTo(200);
      assertThat(pipeline.readDrained("totals")).hasSize(RECORD_COUNT);
      Reply commit = gateway.send("PUT", "/v1/sinks/totals/subscriptions/reader", "");
      String path = "/v1/sinks/totals?cursor=" + commit.parseBody().get("cursor").asText();
      var placements = pipeline.client.getAdminClient().getStatus().join().placements();
      placements.getFirst().nodes().forEach(cluster::kill);

      Callable<Reply> read = () -> gateway.get(path + "&wait_ms=30000");
      Callable<Reply> limitedRead = () -> gateway.get(path + "&limit=1");
      var replies =
          executor.invokeAll(
              IntStream.range(0, READ_COUNT)
                  .mapToObj(index -> index % 4 == 3 ? limitedRead : read)
                  .toList());

      assertThat(replies)
          .map(Future::resultNow)
          .anyMatch(reply -> reply.body().contains("still waiting for the replicas"));
      assertThat(gateway.get("/v1/sinks/events").body().lines()).hasSize(RECORD_COUNT);
      waitUntil("the other shard is read", () -> read.call().body().contains("event_count"));
    }
  }
}
