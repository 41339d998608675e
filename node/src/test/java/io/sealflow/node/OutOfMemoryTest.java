package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutOfMemoryTest {
  /** Stands in for a worker whose component state grows without a limit. */
  static final class GrowingState {
    private static final List<byte[]> STATE = new ArrayList<>();

    private GrowingState() {}

    public static void main(String[] arguments) {
      Thread.setDefaultUncaughtExceptionHandler((_, failure) -> NodeServer.haltProcess(failure));
      NodeServer.configureLogging();
      HeapMonitor monitor = new HeapMonitor(1);
      while (STATE.add(new byte[1 << 16])) {
        monitor.checkUsage();
      }
    }
  }

  /** Keeps a small part of what it allocates, and prints how much once the monitor notices it. */
  static final class SlowlyGrowingState {
    private SlowlyGrowingState() {}

    public static void main(String[] arguments) {
      HeapMonitor monitor = new HeapMonitor(1);
      List<byte[]> state = new ArrayList<>();
      while (monitor.getLiveRatio() < 0.8) {
        state.add(new byte[1 << 16]);
        for (int count = 0; count < 20; count++) {
          state.set(0, new byte[1 << 16]);
        }
        monitor.checkUsage();
      }
      System.out.print(Math.round(100 * monitor.getLiveRatio()));
    }
  }

  @Test
  void stateThatLeavesNoGarbageIsNoticedBeforeTheHeapIsFull() throws Exception {
    Process process = startJvm(SlowlyGrowingState.class, "-Xmn4m");
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(Integer.parseInt(output.lines().toList().getLast())).isBetween(80, 95);
  }

  private static Process startJvm(Class<?> mainClass, String... options) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of(options));
    command.addAll(List.of("-XX:+UseSerialGC", "-Xmx64m", "-cp"));
    command.addAll(List.of(System.getProperty("java.class.path"), mainClass.getName()));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullHeapEndsTheProcessWithTheCauseAndTheRemedy(boolean isWorker) throws Exception {
    List<String> options = isWorker ? List.of() : NodeJvm.OUT_OF_MEMORY_OPTIONS;
    Process process = startJvm(GrowingState.class, options.toArray(String[]::new));
    String log = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).isEqualTo(3);
    assertThat(log.substring(log.lastIndexOf(NodeServer.FAILURE_PREFIX)).lines())
        .hasSize(2)
        .satisfiesExactly(
            line -> assertThat(line).contains("out of memory", HeapMonitor.REMEDY),
            line -> assertThat(line).contains("OutOfMemoryError"));
  }
}
