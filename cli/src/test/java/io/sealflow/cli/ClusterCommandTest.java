package io.sealflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.node.HostNodes;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandTest {
  private record Result(int exitStatus, String output, String error) {}

  @TempDir Path directory;

  @Test
  void startsInspectsAndStopsADetachedCluster() {
    try {
      assertThat(runCommand("cluster", "start", "--controllers=1", "--gateways=0").output())
          .contains("Started 7 nodes");
      assertThat(runCommand("cluster", "status"))
          .matches(result -> result.exitStatus() == ExitStatus.SUCCESS)
          .matches(
              result ->
                  result.output().lines().filter(line -> line.contains(" live ")).count() == 7);
      assertThat(runCommand("cluster", "stop", "--node=worker-2").output()).contains("Stopped 1");
      assertThat(runCommand("cluster", "start").output()).contains("Started 1 node of");
      assertThat(runCommand("cluster", "start", "--workers=4").exitStatus())
          .isEqualTo(ExitStatus.USAGE);
    } finally {
      assertThat(runCommand("cluster", "stop").output()).contains("Stopped 7");
    }
    Result status = runCommand("cluster", "status");
    assertThat(status.exitStatus()).isEqualTo(ExitStatus.CLUSTER_FAILURE);
    assertThat(status.error()).startsWith("error: the cluster is unreachable").hasLineCount(1);
  }

  @Test
  void statusWaitsUntilTheNodesListen() {
    try {
      runCommand("cluster", "start", "--controllers=1", "--gateways=0");
      runCommand("cluster", "stop");
      CompletableFuture<Result> waitingStatus =
          CompletableFuture.supplyAsync(() -> runCommand("cluster", "status", "--wait=3m"));
      // Meanwhile, the first connection attempt of waitingStatus fails too.
      assertThat(runCommand("cluster", "status", "--wait=5s").error())
          .startsWith("error: the cluster is unreachable");

      runCommand("cluster", "start");

      assertThat(waitingStatus.join().exitStatus()).isEqualTo(ExitStatus.SUCCESS);
    } finally {
      runCommand("cluster", "stop");
    }
  }

  @Test
  void stopSignalsNoProcessThatOnlyHasTheIdOfANode() throws IOException {
    runCommand("cluster", "start", "--controllers=1", "--gateways=0");
    Path lockFile = directory.resolve("data/worker-1/lock");
    String nodeProcessId = Files.readString(lockFile);
    Process unrelated = new ProcessBuilder("cat").start();
    try {
      // As if the node ran in another PID namespace.
      Files.writeString(lockFile, "" + unrelated.pid());

      Result result = runCommand("cluster", "stop");

      assertThat(unrelated.isAlive()).isTrue();
      assertThat(result.error()).contains("[worker-1] run in another container");
    } finally {
      unrelated.destroy();
      Files.writeString(lockFile, nodeProcessId);
      assertThat(runCommand("cluster", "stop").output()).contains("Stopped 1 node");
    }
  }

  @Test
  void deployRefusesALookupTableThatANodeCannotHold() throws IOException {
    Files.write(
        directory.resolve("table.csv"),
        IntStream.range(-1, 1_000_000)
            .mapToObj(key -> key < 0 ? "key,name" : key + ",name " + key)
            .toList());
    Path pipeline =
        Files.writeString(
            directory.resolve("pipeline.yaml"),
            """
            pipeline: names
            sources: {events: {fields: {key: int64}}}
            components: {named: {type: lookup, input: events, table: table.csv, fields: {key: int64, name: string}, on: [key]}}
            sinks: [named]
            """);
    try {
      runCommand("cluster", "start", "--controllers=1", "--gateways=0", "--setting=memory=192MiB");

      assertThat(runCommand("deploy", pipeline.toString()).error())
          .contains("Raise the setting 'memory'");
      assertThat(runCommand("cluster", "status").output())
          .contains("No pipeline is deployed", "healthy");
    } finally {
      runCommand("cluster", "stop");
    }
  }

  @Test
  void leavesNoProcessWhenTheLauncherIsKilled() throws Exception {
    Process launcher =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "cluster",
                "start",
                "--foreground",
                "--controllers=1",
                "--gateways=0",
                "--cluster=" + directory)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<ProcessHandle> nodes;
    try {
      assertThat(launcher.inputReader().readLine()).startsWith("Started 7 nodes");
      nodes = launcher.descendants().toList();
    } finally {
      launcher.toHandle().destroyForcibly();
    }

    assertThat(nodes).hasSize(7);
    ClusterFile cluster = ClusterFile.read(directory);
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(60).toNanos();
    for (NodeSpec node : cluster.nodes()) {
      while (HostNodes.isRunning(cluster, node)) {
        assertThat(System.nanoTime()).as("exit of %s", node.name()).isLessThan(deadlineNanos);
        Thread.sleep(20);
      }
    }
  }

  @Test
  void namesAnInvalidSettingAndCreatesNothing() {
    Result result = runCommand("cluster", "start", "--setting=memory=much");

    assertThat(result.exitStatus()).isEqualTo(ExitStatus.INVALID_INPUT);
    assertThat(result.error()).contains("the setting memory must be a size");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void suggestsACommandForATypo() {
    Result result = runCommand("clustr");

    assertThat(result.exitStatus()).isEqualTo(ExitStatus.USAGE);
    assertThat(result.error()).contains("Did you mean: sealflow cluster");
  }

  private Result runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    String[] allArguments =
        Stream.concat(Stream.of(arguments), Stream.of("--cluster=" + directory))
            .toArray(String[]::new);
    int exitStatus = Main.execute(new PrintWriter(output), new PrintWriter(error), allArguments);
    return new Result(exitStatus, output.toString(), error.toString());
  }
}
