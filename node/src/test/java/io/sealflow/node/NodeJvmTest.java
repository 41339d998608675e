package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.simulator.Simulation;
import io.sealflow.transport.ClusterFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeJvmTest {
  /** Prints the distinct messages of many divisions by zero. */
  static final class Divisions {
    public static void main(String[] arguments) {
      Set<String> messages = new HashSet<>();
      for (int index = 0; index < 200_000; index++) {
        messages.add(divide(index, index % 5));
      }
      System.out.print(messages);
    }

    private static String divide(int dividend, int divisor) {
      try {
        return dividend / divisor < 0 ? "negative" : "/ by zero";
      } catch (ArithmeticException exception) {
        return exception.getMessage();
      }
    }
  }

  @Test
  void compiledCodeKeepsTheMessageOfAnException() throws Exception {
    NodeSpec worker = Simulation.createNodeSpec(1, NodeRole.WORKER);
    ClusterFile cluster =
        new ClusterFile(Path.of("cluster.yaml"), List.of(worker), Map.of("memory", "256MiB"));
    List<String> nodeCommand = NodeJvm.createCommand(cluster, worker, 1);
    List<String> command =
        new ArrayList<>(nodeCommand.subList(0, nodeCommand.indexOf(NodeMain.class.getName())));
    // The loop waits for each compilation, so the outcome does not depend on the machine's load.
    command.addAll(List.of("-Xbatch", "-Xlog:disable", Divisions.class.getName()));

    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();

    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .isEqualTo("[/ by zero]");
    assertThat(process.waitFor()).isZero();
  }
}
