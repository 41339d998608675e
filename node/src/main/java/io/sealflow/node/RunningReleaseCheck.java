package io.sealflow.node;

import io.sealflow.columnar.bytes.WireWriter;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.NettyEventLoop;
import io.sealflow.transport.NettyNetwork;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a release from converting a data directory while the cluster still runs at an earlier
 * feature level. That node could neither join nor go back.
 */
final class RunningReleaseCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_ASKED_NODE_COUNT = 16;

  private RunningReleaseCheck() {}

  /** Throws {@link ClusterException} if {@code directory} needs a conversion that is premature. */
  static void checkCluster(ClusterFile cluster, Credential credential, DataDirectory directory) {
    if (directory.findFeatureLevel().orElse(WireWriter.BASE_REVISION)
        >= SoftwareRelease.CURRENT.minLevel()) {
      return;
    }
    List<Integer> nodeIds =
        cluster.nodes().stream()
            .sorted(Comparator.comparing(node -> !node.roles().contains(NodeRole.CONTROLLER)))
            .map(NodeSpec::id)
            .limit(MAX_ASKED_NODE_COUNT)
            .toList();
    CompletableFuture<String> mismatch = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("release-check", NodeServer::haltProcess)) {
      NettyNetwork network = NettyNetwork.createClient(loop, cluster, credential);
      network.setMismatchListener(mismatch::complete);
      network.dialOnce(nodeIds, TIMEOUT).join();
    }
    if (mismatch.isDone()) {
      throw new ClusterException(
          "%s. The data directory %s is unchanged".formatted(mismatch.join(), directory.getPath()));
    }
  }
}
