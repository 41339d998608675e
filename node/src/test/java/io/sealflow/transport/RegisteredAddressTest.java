package io.sealflow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.node.LoopbackPorts;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metadata of a restored copy holds the addresses of the original's nodes. */
class RegisteredAddressTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop("nodes", failures::add);
  private final Map<NodeSpec, NettyNetwork> networks = new HashMap<>();

  @AfterEach
  void stopNodes() {
    loop.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void aCopyDoesNotConnectToANodeOfTheOriginal() {
    NodeSpec originalWorker = startNode(1, NodeRole.WORKER, startNode(0, NodeRole.CONTROLLER));
    NodeSpec copiedController = startNode(0, NodeRole.CONTROLLER);

    assertThatThrownBy(() -> connectNode(copiedController, originalWorker).join())
        .hasMessageContaining("another copy of the cluster");
  }

  @Test
  void aCopyUsesTheAddressInItsOwnFile() {
    NodeSpec copiedController = startNode(0, NodeRole.CONTROLLER, startNode(1, NodeRole.WORKER));

    assertThat(connectNode(copiedController, createNode(1, NodeRole.WORKER)))
        .succeedsWithin(TIMEOUT);
  }

  @Test
  void addedAndMovedNodesAreReachedAtTheirRegisteredAddresses() {
    NodeSpec controller = startNode(0, NodeRole.CONTROLLER, createNode(1, NodeRole.WORKER));

    for (int nodeId : List.of(1, 2)) {
      assertThat(connectNode(controller, startNode(nodeId, NodeRole.WORKER, controller)))
          .succeedsWithin(TIMEOUT);
    }
  }

  private CompletableFuture<Void> connectNode(NodeSpec dialer, NodeSpec registered) {
    NettyNetwork network = networks.get(dialer);
    loop.execute(() -> network.addNode(registered));
    return network.connectToAny(List.of(registered.id()), TIMEOUT);
  }

  /** Starts a node whose cluster file declares itself and {@code otherNodes}. */
  private NodeSpec startNode(int nodeId, NodeRole role, NodeSpec... otherNodes) {
    NodeSpec node = createNode(nodeId, role);
    ClusterFile cluster =
        new ClusterFile(
            directory.resolve(ClusterFile.DEFAULT_NAME),
            Stream.concat(Stream.of(node), Stream.of(otherNodes)).toList(),
            Map.of());
    if (networks.isEmpty()) {
      CertificateAuthority.createClusterCredentials(cluster);
    }
    networks.put(
        node,
        NettyNetwork.listen(
            loop, cluster, node, Credential.read(cluster.getCredentialFile("node"))));
    return node;
  }

  private static NodeSpec createNode(int nodeId, NodeRole role) {
    int port = LoopbackPorts.findFreePorts(1).getFirst();
    return new NodeSpec(nodeId, "node-" + nodeId, "zone", "127.0.0.1", port, 0, Set.of(role));
  }
}
