package io.sealflow.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.LoopbackPorts;
import io.sealflow.protocol.control.ClusterStatus;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Replaces all controllers of a running cluster, whose nodes and clients keep their old file. */
class ControllerChangeTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private ControlledCluster cluster;
  private Producer producer;
  private long sealedTime;

  @Test
  void newControllersKeepTheMetadataAndNeedNoRemovedOne() throws Exception {
    try (ControlledCluster started = new ControlledCluster(directory);
        SealflowClient idleClient = started.nodes.connect()) {
      cluster = started;
      producer = cluster.openProducer("first");
      closeNextSecond();
      List<NodeSpec> original = cluster.nodes.getNodes(NodeRole.CONTROLLER);
      cluster.nodes.kill(original.getLast().id());

      try (LocalCluster added = startControllers(List.of(101, 102, 103))) {
        assertThat(getControllerIds()).hasSize(6);
        for (NodeSpec node : original) {
          cluster.runCommand(0, "cluster drain " + node.name());
          closeNextSecond();
        }
        Conditions.waitUntil(
            "only the added controllers remain",
            () -> getControllerIds().equals(List.of(101, 102, 103)));
        Conditions.waitUntil(
            "the idle client knows the added controllers",
            () ->
                idleClient
                    .submit(() -> idleClient.getControllerClient().getControllerIds().contains(101))
                    .join());
        assertThat(cluster.runCommand(0, "cluster status"))
            .containsPattern("controller-1 .* drained");
        original.subList(0, 2).forEach(node -> cluster.nodes.kill(node.id()));
        closeNextSecond();

        List.of(101, 102, 103).forEach(added::kill);
        added.wipe(101);
        List.of(101, 102, 103).forEach(added::restart);
        added.waitUntilReady();
        assertThat(cluster.getClosedTime()).isEqualTo(sealedTime);
        producer =
            idleClient.openProducer(ProducerOptions.of(ControlledCluster.SOURCE, "first")).join();
        closeNextSecond();
      }
    }
  }

  @Test
  void threeControllersGrowToFiveThatSurviveRestartBesideSilentOne() throws Exception {
    try (ControlledCluster started = new ControlledCluster(directory)) {
      cluster = started;
      producer = cluster.openProducer("first");
      closeNextSecond();
      List<Integer> originalIds = cluster.getControllerIds();
      try (LocalCluster _ = startControllers(List.of(101, 102))) {
        cluster.runCommand(0, "cluster status --wait 120s");
        assertThat(getControllerIds()).hasSize(5);
        int leaderId = cluster.admin.getStatus().join().leaderId();
        int silentId = originalIds.contains(leaderId) ? leaderId : originalIds.getFirst();
        int restartedId = originalIds.get((originalIds.indexOf(silentId) + 1) % originalIds.size());

        cluster.nodes.pause(silentId);
        cluster.nodes.kill(restartedId);
        cluster.nodes.restart(restartedId);
        closeNextSecond();

        cluster.nodes.resume(silentId);
        cluster.runCommand(0, "cluster status --wait 120s");
        closeNextSecond();
      }
    }
  }

  private LocalCluster startControllers(List<Integer> nodeIds) {
    List<NodeSpec> added = new ArrayList<>();
    List<Integer> ports = LoopbackPorts.findFreePorts(2 * nodeIds.size());
    for (int index = 0; index < nodeIds.size(); index++) {
      added.add(
          new NodeSpec(
              nodeIds.get(index),
              "added-" + index,
              "zone-" + (index + 1),
              "127.0.0.1",
              ports.get(2 * index),
              ports.get(2 * index + 1),
              Set.of(NodeRole.CONTROLLER)));
    }
    ClusterFile original = ClusterFile.read(directory);
    ClusterFile extended =
        new ClusterFile(
            original.path(),
            Stream.concat(original.nodes().stream(), added.stream()).toList(),
            original.settings());
    extended.write();
    return LocalCluster.start(extended, added);
  }

  private List<Integer> getControllerIds() {
    return cluster.admin.getStatus().join().nodes().stream()
        .filter(ClusterStatus.Node::controller)
        .map(node -> node.record().spec().id())
        .toList();
  }

  private void closeNextSecond() {
    sealedTime += 1000;
    producer.seal(sealedTime).join();
    cluster.waitUntilClosed(null, sealedTime);
  }
}
