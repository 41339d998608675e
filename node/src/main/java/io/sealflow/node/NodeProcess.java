package io.sealflow.node;

import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The successive processes of one JVM's nodes in a {@link LocalCluster}. */
final class NodeProcess {
  /** A session of its own keeps the terminal's signals from a node that will be detached. */
  private static final String START_SCRIPT = "trap '' INT HUP; exec $(command -v setsid) \"$@\"";

  /** Resumes the node when its input ends, so that a paused node also ends with the launcher. */
  private static final String PAUSE_SCRIPT =
      "trap '' INT HUP; kill -STOP $0; echo; read line; kill -CONT $0";

  /** A status above 128 means that {@code read} has timed out, and so that its input is open. */
  private static final String HALF_SPEED_SCRIPT =
      "trap '' INT HUP; echo; while kill -STOP $0; read -t 0.01; kill -CONT $0; read -t 0.01; (($? > 128)); do :; done";

  private final List<NodeSpec> nodes;
  private final List<String> command;
  private final NodeSettings settings;
  private final Path logFile;
  private @Nullable Process process;
  private @Nullable Process pauser;
  private Duration earlierCpuTime = Duration.ZERO;
  private Duration cpuTime = Duration.ZERO;
  private long logStartPosition;

  NodeProcess(ClusterFile cluster, NodeSpec spec, int localNodeCount) {
    nodes = HostNodes.getProcessNodes(cluster, spec.process());
    command = new ArrayList<>(List.of("sh", "-c", START_SCRIPT, "sh"));
    command.addAll(NodeJvm.createCommand(cluster, spec, localNodeCount));
    settings = NodeSettings.parse(cluster);
    logFile = cluster.path().resolveSibling("logs").resolve(spec.process() + ".log");
  }

  String getName() {
    return nodes.getFirst().process();
  }

  int getNodeCount() {
    return nodes.size();
  }

  Path getLogFile() {
    return logFile;
  }

  /** Starts a process, killing the previous one. */
  synchronized void start() {
    kill();
    try {
      Files.createDirectories(Objects.requireNonNull(logFile.getParent()));
      logStartPosition = logFile.toFile().length();
      process =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
              .start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  synchronized boolean isRunning() {
    return process != null && process.isAlive();
  }

  synchronized boolean isReady() {
    return isRunning()
        && nodes.stream().allMatch(node -> settings.getDataDirectory(node).isReady(getProcessId()));
  }

  synchronized long getProcessId() {
    return getProcess().pid();
  }

  /** Returns the CPU time of all starts. */
  synchronized Duration getCpuTime() {
    if (isRunning()) {
      cpuTime = getProcess().info().totalCpuDuration().orElse(cpuTime);
    }
    return earlierCpuTime.plus(cpuTime);
  }

  /** Sends SIGTERM, so that profilers can write their output. The nodes make no handover. */
  synchronized void requestExit() {
    resume();
    if (process != null) {
      if (isReady()) {
        nodes.forEach(node -> settings.getDataDirectory(node).clearReady());
      }
      process.toHandle().destroy();
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  synchronized void kill() {
    earlierCpuTime = getCpuTime();
    cpuTime = Duration.ZERO;
    if (pauser != null) {
      killProcess(pauser);
      pauser = null;
    }
    if (process != null) {
      killProcess(process);
      process = null;
    }
  }

  void pause() {
    startPauser("sh", PAUSE_SCRIPT);
  }

  /** Suspends the process for every other 10 ms, until {@link #resume}. */
  void halveSpeed() {
    startPauser("bash", HALF_SPEED_SCRIPT);
  }

  private synchronized void startPauser(String shell, String script) {
    if (pauser == null && isRunning()) {
      try {
        pauser = new ProcessBuilder(shell, "-c", script, "" + getProcessId()).start();
        var _ = pauser.getInputStream().read();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  synchronized void resume() {
    if (pauser != null) {
      try {
        pauser.getOutputStream().close();
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
      pauser.onExit().join();
      pauser = null;
    }
  }

  /** Lets the process outlive this one, and stops managing it. */
  synchronized void detach() {
    try (OutputStream input = getProcess().getOutputStream()) {
      input.write(NodeMain.DETACH_BYTE);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    process = null;
  }

  /** Throws {@link ClusterException} if the process has ended without {@link #kill}. */
  synchronized void checkRunning() {
    if (process != null && !process.isAlive()) {
      throw new ClusterException(
          "node %s exited with status %d: %s (log: %s)"
              .formatted(getName(), process.exitValue(), readFailureReason(), logFile));
    }
  }

  private String readFailureReason() {
    try (InputStream input = Files.newInputStream(logFile)) {
      input.skipNBytes(logStartPosition);
      String log = new String(input.readAllBytes(), StandardCharsets.UTF_8);
      int index = log.lastIndexOf(NodeServer.FAILURE_PREFIX);
      return index >= 0
          ? log.substring(index + NodeServer.FAILURE_PREFIX.length()).lines().findFirst().orElse("")
          : log.lines().reduce("no output", (previous, line) -> line);
    } catch (IOException exception) {
      return exception.toString();
    }
  }

  private Process getProcess() {
    if (process == null) {
      throw new IllegalStateException("node " + getName() + " is not running");
    }
    return process;
  }

  private static void killProcess(Process process) {
    // Process.destroyForcibly would also close the input, on which the node exits by itself.
    process.toHandle().destroyForcibly();
    // The id of a process that has exited may be reused, and onExit would wait for that.
    if (process.isAlive()) {
      process.onExit().join();
    }
    process.destroy();
  }
}
