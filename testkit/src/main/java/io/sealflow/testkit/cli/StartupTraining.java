package io.sealflow.testkit.cli;

import io.sealflow.cli.ExitStatus;
import io.sealflow.cli.Main;
import io.sealflow.node.ClusterLayout;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The training run for the JVM's ahead-of-time cache. It starts three nodes in this process and
 * runs commands against them, so that the classes of both are recorded.
 */
public final class StartupTraining {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String SMALL_LOAD =
      "--rate=2000 --producers=2 --merchants=100 --time-scale=3600";

  private StartupTraining() {}

  /** Takes an empty directory and the pipeline file of one of the examples. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path path = Path.of(arguments[0], ClusterFile.DEFAULT_NAME).toAbsolutePath();
    List<NodeSpec> nodes = ClusterLayout.DEFAULT.withSharedNodes().createNodes();
    new ClusterFile(path, nodes, Map.of()).write();
    String clusterOption = "--cluster=" + path;
    createCredentials(clusterOption);
    for (NodeSpec node : nodes) {
      Thread.ofPlatform().daemon().start(() -> runCommand("node", clusterOption, node.name()));
    }
    runCommand("analyze", arguments[1]);
    runCommand("--help");
    Thread.ofPlatform()
        .daemon()
        .start(
            () ->
                runLoad(
                    Path.of(arguments[0]),
                    Path.of(arguments[1]).resolveSibling(".."),
                    clusterOption))
        .join(TIMEOUT);
    System.exit(ExitStatus.SUCCESS);
  }

  /**
   * Uses another JVM. A cached class that refers to Bouncy Castle makes every start verify its
   * signed jars.
   */
  private static void createCredentials(String clusterOption)
      throws IOException, InterruptedException {
    new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName(),
            "credentials",
            clusterOption)
        .inheritIO()
        .start()
        .waitFor();
  }

  private static void runLoad(Path directory, Path examples, String clusterOption) {
    // The first attempt can come before the nodes listen.
    if (runCommand("cluster status", clusterOption) != ExitStatus.SUCCESS) {
      runCommand("cluster status", clusterOption);
    }
    runCommand("bench --warm-up=0 --duration=1 " + SMALL_LOAD, clusterOption);
    for (String format : List.of("csv", "jsonl")) {
      Path events = directory.resolve(format);
      runCommand(
          "generate --events=10 --format=" + format + " " + SMALL_LOAD, "--output=" + events);
      runCommand(
          "produce card_events",
          events.toString(),
          clusterOption,
          "--rejected=" + directory.resolve("rejected"));
    }
    runCommand("consume hourly_totals --limit=1", clusterOption);
    // A switch would otherwise load and link its code on all ingest nodes at the same moment.
    Path pipeline = examples.resolve("merchant-risk/pipeline.yaml");
    runCommand("deploy --replace --shards=2", pipeline.toString(), clusterOption);
  }

  /** Splits {@code words} at spaces, and passes {@code arguments} as they are. */
  private static int runCommand(String words, String... arguments) {
    PrintWriter log = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
    return Main.execute(
        new PrintWriter(Writer.nullWriter()),
        log,
        Stream.concat(Stream.of(words.split(" ")), Stream.of(arguments)).toArray(String[]::new));
  }
}
