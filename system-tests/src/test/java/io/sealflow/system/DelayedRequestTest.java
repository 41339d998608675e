package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SubscriptionCreation;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.env.NodeRole;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** For a gateway, a request on an idle connection equals one that the network has delayed. */
class DelayedRequestTest {
  private static final String PIPELINE =
      """
      pipeline: delays
      sources: {events: {fields: {id: int64}}}
      sinks: [events]
      """;
  private static final String PRODUCER = "/v1/sources/events/producers/0";
  private static final String EVENTS = PRODUCER + "/events?first_sequence=";
  private static final String SUBSCRIPTION = "/v1/sinks/events/subscriptions/report";

  @TempDir Path directory;
  private DeployedPipeline pipeline;
  private GatewayClient delayed;
  private GatewayClient successor;

  @BeforeEach
  void startCluster() throws Exception {
    LocalCluster cluster =
        LocalCluster.start(directory, new ClusterLayout(1, 3, 3, 1, Map.of("memory", "512MiB")));
    pipeline = new DeployedPipeline(cluster, PIPELINE, 1);
    var gateway = cluster.getNodes(NodeRole.GATEWAY).getFirst();
    delayed = new GatewayClient(gateway, directory.resolve("credentials/admin.pem"));
    successor = new GatewayClient(gateway, directory.resolve("credentials/admin.pem"));
    assertThat(delayed.post(EVENTS + 0, formatEvents(0)).status()).isEqualTo(200);
  }

  @AfterEach
  void stopCluster() {
    pipeline.close();
  }

  @Test
  void deletionThatItsRetryHasOvertakenKeepsARecreatedSubscription() throws Exception {
    for (String method : new String[] {"PUT", "DELETE", "PUT"}) {
      assertThat(successor.send(method, SUBSCRIPTION, "").status()).isEqualTo(200);
    }

    int status = delayed.send("DELETE", SUBSCRIPTION, "").status();

    assertThat(hasSubscription()).isTrue();
    assertThat(status).isEqualTo(503);
    assertThat(delayed.send("DELETE", SUBSCRIPTION, "").status()).isEqualTo(200);
    assertThat(hasSubscription()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"PUT," + SUBSCRIPTION, "GET,/v1/sinks/events?subscription=report"})
  void requestThatADeletionHasOvertakenCreatesNoSubscription(String method, String path)
      throws Exception {
    assertThat(successor.send("PUT", SUBSCRIPTION, "").status()).isEqualTo(200);
    assertThat(successor.send("DELETE", SUBSCRIPTION, "").status()).isEqualTo(200);

    int status = delayed.send(method, path, "").status();

    assertThat(
            pipeline.client.openConsumer(
                ConsumerOptions.of("events").withSubscription("report"),
                new SubscriptionCreation(false, null, null)))
        .failsWithin(DeployedPipeline.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining("no subscription");
    assertThat(status).isEqualTo(503);
    assertThat(delayed.send(method, path, "").status()).isEqualTo(200);
  }

  @Test
  void commitThatADeletionHasOvertakenDoesNotAdvanceARecreatedSubscription() throws Exception {
    String readPath = "/v1/sinks/events?wait_ms=30000&subscription=";
    String commitPath = SUBSCRIPTION + "?cursor=" + successor.get(readPath + "archive").cursor();
    assertThat(successor.send("PUT", commitPath, "").status()).isEqualTo(200);
    assertThat(successor.send("DELETE", SUBSCRIPTION, "").status()).isEqualTo(200);
    assertThat(successor.send("PUT", SUBSCRIPTION, "").status()).isEqualTo(200);

    int status = delayed.send("PUT", commitPath, "").status();

    assertThat(status).isEqualTo(503);
    assertThat(successor.get(readPath + "report").body()).contains("\"id\":0");
    assertThat(delayed.send("PUT", commitPath, "").status()).isEqualTo(200);
  }

  @Test
  void connectionThatDeletedASubscriptionCreatesItAgainForAllConnections() throws Exception {
    for (int round = 0; round < 20; round++) {
      assertThat(successor.send("DELETE", SUBSCRIPTION, "").status()).isEqualTo(200);
      assertThat(successor.send("PUT", SUBSCRIPTION, "").status()).isEqualTo(200);
    }

    assertThat(delayed.get("/v1/sinks/events?subscription=report").status()).isEqualTo(200);
  }

  @Test
  void firstDeletionSucceedsOnAnIdleConnection() throws Exception {
    assertThat(successor.send("PUT", SUBSCRIPTION, "").status()).isEqualTo(200);
    assertThat(successor.send("DELETE", SUBSCRIPTION + "-2", "").status()).isEqualTo(200);

    assertThat(delayed.send("DELETE", SUBSCRIPTION, "").status()).isEqualTo(200);
    assertThat(hasSubscription()).isFalse();
  }

  private static String formatEvents(int... ids) {
    return IntStream.of(ids).mapToObj("{\"id\":%d}\n"::formatted).collect(Collectors.joining());
  }

  private boolean hasSubscription() {
    return pipeline
        .client
        .getAdminClient()
        .findCommittedCursor("events", "report")
        .join()
        .isPresent();
  }
}
