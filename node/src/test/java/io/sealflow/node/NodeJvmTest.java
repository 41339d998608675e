package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.simulator.Simulation;
import io.sealflow.transport.ClusterFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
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

  static final class HeapInfo {
    public static void main(String[] arguments) throws ReflectiveOperationException {
      System.out.print(HeapPrefaulter.readHeapInfo());
    }
  }

  @Test
  void compiledCodeKeepsTheMessageOfAnException() throws Exception {
    assertThat(runInNodeJvm(Divisions.class)).isEqualTo("[/ by zero]");
  }

  @Test
  void prefaulterReadsTheAddressesOfTheGenerations() throws Exception {
    assertThat(runInNodeJvm(HeapInfo.class)).containsPattern("(?s)DefNew .*\\[0x.*Tenured .*\\[0x");
  }

  /** The launcher creates the AOT cache, which a JVM with other module options ignores. */
  @Test
  void launcherHasTheModuleOptionsOfANode() throws Exception {
    assertThat(Files.readString(Path.of("../bin/sealflow")))
        .contains(createCommand().stream().filter(option -> option.startsWith("--add-")).toList());
  }

  private static List<String> createCommand() {
    NodeSpec worker = Simulation.createNodeSpec(1, NodeRole.WORKER);
    ClusterFile cluster =
        new ClusterFile(Path.of("cluster.yaml"), List.of(worker), Map.of("memory", "256MiB"));
    return NodeJvm.createCommand(cluster, worker, 1);
  }

  private static String runInNodeJvm(Class<?> mainClass) throws Exception {
    List<String> nodeCommand = createCommand();
    List<String> command =
        new ArrayList<>(nodeCommand.subList(0, nodeCommand.indexOf(NodeMain.class.getName())));
    // A loop waits for each compilation, so the outcome does not depend on the machine's load.
    command.addAll(List.of("-Xbatch", "-Xlog:disable", mainClass.getName()));

    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();

    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).isZero();
    return output;
  }
}
