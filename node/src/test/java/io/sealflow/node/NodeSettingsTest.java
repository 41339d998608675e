package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.simulator.Simulation;
import io.sealflow.transport.ClusterFile;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeSettingsTest {
  @Test
  void appliesSizesAndPathsRelativeToTheClusterFile() {
    ClusterFile cluster =
        createCluster(
            Map.of(
                "memory", "512MiB",
                "disk_budget", "2 GiB",
                "data_directory", "state",
                "java_options", " -Da=1  -Db=2"));
    NodeSettings settings = NodeSettings.parse(cluster);

    assertThat(settings.diskBudgetBytes()).isEqualTo(2L << 30);
    assertThat(settings.dataDirectory()).isEqualTo(Path.of("/etc/sealflow/state"));
    assertThat(NodeJvm.createCommand(cluster, cluster.nodes().getFirst(), 1))
        .containsSubsequence("-Xmx" + (512 << 20), "-Da=1", "-Db=2");
  }

  @ParameterizedTest
  @CsvSource({
    "memroy, 1GiB, unknown setting 'memroy'",
    "memory, 1000, the setting memory must be a size",
    "memory, 1MiB, at least 64MiB",
    "disk_budget, -1GiB, the setting disk_budget must be a size"
  })
  void namesAnInvalidSetting(String key, String value, String expectedMessage) {
    assertThatThrownBy(() -> NodeSettings.parse(createCluster(Map.of(key, value))))
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 8GiB, -XX:+UseSerialGC",
    "2, 1GiB, -XX:+UseParallelGC",
    "4, 256MiB, -XX:+UseSerialGC",
    "5, 256MiB, -XX:+UseParallelGC"
  })
  void selectsTheCollectorByTheNodeCountAndHeapOfTheProcess(
      int nodeCount, String memory, String expectedOption) {
    List<NodeSpec> nodes =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(
                id ->
                    new NodeSpec(
                        id, "node-" + id, "a", "127.0.0.1", 0, 0, Set.of(NodeRole.WORKER), "all"))
            .toList();
    ClusterFile cluster = new ClusterFile(Path.of("cluster.yaml"), nodes, Map.of("memory", memory));

    assertThat(NodeJvm.createCommand(cluster, nodes.getFirst(), nodeCount))
        .containsOnlyOnce(expectedOption);
  }

  private static ClusterFile createCluster(Map<String, String> settings) {
    return new ClusterFile(
        Path.of("/etc/sealflow/cluster.yaml"),
        List.of(Simulation.createNodeSpec(1, NodeRole.WORKER)),
        settings);
  }
}
