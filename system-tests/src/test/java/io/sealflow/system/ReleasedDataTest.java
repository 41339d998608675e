package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SealflowClient;
import io.sealflow.node.LocalCluster;
import io.sealflow.protocol.control.SubscriptionRequests.CheckHistory;
import io.sealflow.protocol.control.SubscriptionRequests.HistoryCheck;
import io.sealflow.protocol.metadata.HistoryPosition;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the data directories of earlier releases on real nodes, and sends the rest of their input.
 * The results must be those of an uninterrupted run of the release that wrote the data.
 */
final class ReleasedDataTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "c5113af/stopped.zip",
        "c5113af/crashed.zip",
        "b34eadf1/stopped.zip",
        "b34eadf1/crashed.zip",
        "b34eadf1/switching.zip",
        "b34eadf1/activated.zip",
        "25aab069/stopped.zip",
        "25aab069/crashed.zip",
        "25aab069/switching.zip",
        "25aab069/activated.zip",
        "25aab069/spilled.zip",
        "25aab069/poisoned.zip"
      })
  void continuesWithEveryRecordAndCursor(String archive) throws Exception {
    ReleasedCluster released =
        ReleasedCluster.extract(Path.of("released-data", archive), directory);
    try (LocalCluster cluster = LocalCluster.start(released.clusterFile());
        SealflowClient client = cluster.connect()) {
      ReleasedClients.finishAndCheck(client, released.fixture());
      assertRefusesReleasedCursorAtEnds(client);
      cluster.checkRunning();
    }
  }

  private static void assertRefusesReleasedCursorAtEnds(SealflowClient client) {
    Duration timeout = Duration.ofMinutes(1);
    var request =
        new CheckHistory(
            HistoryPosition.UNKNOWN, client.getAdminClient().waitUntilDrained(timeout).join());
    CompletableFuture<HistoryCheck> reply = new CompletableFuture<>();
    client
        .getLoop()
        .execute(
            () ->
                client
                    .getControllerClient()
                    .call(request, timeout, reply::complete, reply::completeExceptionally));
    assertThat(reply.join().isContained()).isFalse();
  }
}
