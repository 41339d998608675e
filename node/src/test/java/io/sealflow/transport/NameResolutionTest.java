package io.sealflow.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.simulator.Simulation;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NameResolutionTest {
  @TempDir Path directory;

  @Test
  void blockedLookupLeavesTheLoopRunningAndItsFailureIsReported() throws Exception {
    ClusterFile cluster =
        new ClusterFile(
            directory.resolve(ClusterFile.DEFAULT_NAME),
            List.of(Simulation.createNodeSpec(0, NodeRole.INGEST)),
            Map.of());
    CertificateAuthority.createClusterCredentials(cluster);
    CompletableFuture<Boolean> lookupStarted = new CompletableFuture<>();
    CompletableFuture<InetSocketAddress> lookupResult = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("client", lookupStarted::completeExceptionally)) {
      NettyNetwork network =
          NettyNetwork.createClient(
              loop, cluster, Credential.read(cluster.getCredentialFile("admin")));
      network.setResolver(
          _ -> {
            lookupStarted.complete(true);
            return lookupResult.join();
          });
      CompletableFuture<Void> connected = network.connectToAny(List.of(0), Duration.ofSeconds(60));
      lookupStarted.get(60, SECONDS);

      assertThat(CompletableFuture.supplyAsync(connected::isDone, loop).get(60, SECONDS)).isFalse();

      lookupResult.complete(InetSocketAddress.createUnresolved("localhost", 1));
      assertThatThrownBy(connected::join).hasMessageContaining("cannot resolve");
    }
  }
}
