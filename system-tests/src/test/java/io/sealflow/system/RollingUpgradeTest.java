package io.sealflow.system;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.cli.Main;
import io.sealflow.node.LoopbackPorts;
import io.sealflow.protocol.wire.SoftwareRelease;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades three nodes to the {@link NextRelease} as the manual says, with a load from each. */
class RollingUpgradeTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final String OLD = System.getProperty("java.class.path");

  /** Has stages without coordination, with seals and with an order. */
  private static final String PIPELINE =
      """
      pipeline: upgraded
      sources:
        events:
          fields: {sender: string, id: int64, time: timestamp}
          derived: {second: "window(time, '1s')"}
          seal: [sender, second]
          producers: [old, next]
      components:
        unique: {type: distinct, input: events, by: [sender, id, time, second]}
        numbered: {type: sequence, input: events, by: [sender]}
        totals: {type: aggregate, input: events, by: [sender, second], compute: {event_count: count(*)}}
      sinks: [unique, numbered, totals]
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final List<ChildProcess> processes = new ArrayList<>();
  private final Map<String, ChildProcess> nodes = new HashMap<>();
  private String next = "";

  @AfterEach
  void stopProcesses() {
    processes.forEach(ChildProcess::close);
  }

  @Test
  void nodesGoBackUntilTheUpgradeIsFinishedAndNoEventIsLost() throws Exception {
    next = NextRelease.build(directory.resolve("next"), NextRelease.LEVEL - 1);
    createCluster();
    ChildProcess oldLoad = startLoad(OLD, "old");
    ChildProcess nextLoad = startLoad(next, "next");
    assertThat(runCommand(next, "cluster upgrade --finish").output()).contains("no upgrade");

    restartNode("a", next);
    assertThat(runCommand(next, "cluster status").output())
        .contains("An upgrade is in progress")
        .containsPattern("(?m)^[bc] .*\\(leader\\)");
    restartNode("b", next);
    restartNode("c", OLD);
    assertThat(runCommand(OLD, "cluster status").output())
        .containsPattern("(?m)^[ab] .*\\(leader\\)");
    assertThat(runCommand(next, "cluster upgrade --finish").error())
        .contains("c runs " + SoftwareRelease.CURRENT);
    Path edited =
        Files.writeString(
            directory.resolve("edited.yaml"), PIPELINE.replace("sinks: [", "sinks: [events, "));
    assertThat(runCommand(next, "deploy --replace " + edited).error())
        .contains("needs the feature level " + NextRelease.LEVEL);

    // Each release reads the other's journal and checkpoints, and b copies them from both.
    waitForCheckpoint("a");
    restartNode("a", OLD);
    stopNode("b");
    Files.move(directory.resolve("data/b"), directory.resolve("lost-disk"));
    startNode("b", OLD);
    waitUntilLive();
    assertThat(runCommand(OLD, "cluster upgrade").output()).contains("no upgrade");
    for (String name : NODES) {
      restartNode(name, next);
    }

    assertThat(runCommand(next, "cluster upgrade --finish").error()).contains("clients above");
    long oldCount = stopLoad(oldLoad, "old");
    assertThat(runCommand(next, "cluster upgrade --finish").output()).contains("Raised");
    waitForCheckpoint("a");
    assertOldReleaseIsRefused();
    requireCommand(next, "deploy --replace " + edited);
    long nextCount = stopLoad(nextLoad, "next");

    nodes.values().forEach(ChildProcess::close);
    for (String name : NODES) {
      startNode(name, next);
    }
    waitUntilLive();
    assertSinks(Map.of("old", oldCount, "next", nextCount));
  }

  @Test
  void releaseWithoutRunningLevelConvertsNoDirectoryBeforeFullStop() throws Exception {
    next = OLD;
    createCluster();
    String later = NextRelease.build(directory.resolve("later"), NextRelease.LEVEL);
    stopNode("a");
    Path identityFile = directory.resolve("data/a/identity");
    String identity = Files.readString(identityFile);

    assertThat(runCommand(later, "node a").error()).contains("feature level", "is unchanged");
    assertThat(identityFile).hasContent(identity);
    startNode("a", OLD);
    waitUntilLive();

    nodes.values().forEach(ChildProcess::close);
    next = later;
    for (String name : NODES) {
      startNode(name, later);
    }
    waitUntilLive();
    assertThat(Files.readString(identityFile)).isNotEqualTo(identity);
  }

  @Test
  void nodesGoBackAfterRestoreWithNextRelease() throws Exception {
    next = NextRelease.build(directory.resolve("next"), NextRelease.LEVEL - 1);
    createCluster("archive: '" + directory.resolve("archive").toUri() + "'");
    Path events =
        Files.writeString(directory.resolve("events.csv"), "sender,id,time\nold,7,1000\n");
    requireCommand(OLD, "produce events " + events + " --producer old");
    requireCommand(OLD, "cluster backup");
    for (String name : NODES) {
      stopNode(name);
    }
    Files.move(directory.resolve("data"), directory.resolve("lost-disks"));
    for (String name : NODES) {
      nodes.put(name, startCommand(next, "node " + name + " --restore"));
    }
    waitUntilJoined();
    // Until these members resend or are removed, the restored cluster is not healthy.
    requireCommand(next, "producers remove events old next");
    // An open window without a producer would become a problem of the status after 30 s.
    requireCommand(next, "seal events --before 1970-01-01T00:00:02Z");
    waitUntilLive();

    for (String name : NODES) {
      restartNode(name, OLD);
    }

    assertThat(runCommand(OLD, "cluster upgrade").output()).contains("no upgrade");
    assertThat(getValues(readSink("unique"), "old", "id")).containsExactly(7L);
  }

  private void assertOldReleaseIsRefused() throws Exception {
    String reason = "too old for the cluster's feature level " + NextRelease.LEVEL;
    assertThat(runCommand(OLD, "cluster status").error()).contains(reason);
    stopNode("a");
    assertThat(runCommand(OLD, "node a").error()).contains("The upgrade was finished", reason);
    Files.move(directory.resolve("data/a"), directory.resolve("kept-disk"));
    assertThat(runCommand(OLD, "node a").error()).contains(reason);
    Files.move(directory.resolve("data/a"), directory.resolve("empty-disk"));
    Files.move(directory.resolve("kept-disk"), directory.resolve("data/a"));
    startNode("a", next);
    waitUntilLive();
  }

  private void assertSinks(Map<String, Long> counts) throws Exception {
    List<JsonNode> unique = readSink("unique");
    List<JsonNode> numbered = readSink("numbered");
    List<JsonNode> totals = readSink("totals");
    counts.forEach(
        (sender, count) -> {
          long[] ids = LongStream.range(0, count).toArray();
          assertThat(count).isPositive();
          assertThat(getValues(unique, sender, "id").sorted().toArray()).isEqualTo(ids);
          assertThat(getValues(numbered, sender, "id").toArray()).isEqualTo(ids);
          assertThat(getValues(numbered, sender, "sequence_number").map(n -> n - 1).toArray())
              .isEqualTo(ids);
          assertThat(getValues(totals, sender, "event_count").sum()).isEqualTo(count);
        });
  }

  private void createCluster(String... settings) throws Exception {
    String settingsText =
        Stream.concat(Stream.of("memory: 512MiB"), Stream.of(settings)).collect(joining(", "));
    StringBuilder file = new StringBuilder("settings: {" + settingsText + "}\nnodes:\n");
    List<Integer> ports = LoopbackPorts.findFreePorts(2 * NODES.size());
    for (int index = 0; index < NODES.size(); index++) {
      file.append(
          "- {id: %d, name: %s, zone: %2$s, port: %d, http_port: %d, roles: [controller, ingest, worker, sequencer]}\n"
              .formatted(
                  index + 1, NODES.get(index), ports.get(2 * index), ports.get(2 * index + 1)));
    }
    Files.writeString(directory.resolve("cluster.yaml"), file);
    requireCommand(OLD, "credentials");
    for (String name : NODES) {
      startNode(name, OLD);
    }
    waitUntilLive();
    Path pipeline = Files.writeString(directory.resolve("pipeline.yaml"), PIPELINE);
    requireCommand(OLD, "deploy " + pipeline);
  }

  private ChildProcess startLoad(String classPath, String name) throws IOException {
    Path stopFile = directory.resolve("stop-" + name);
    return startJava(classPath, UpgradeLoad.class, List.of("" + directory, name, "" + stopFile));
  }

  private long stopLoad(ChildProcess load, String name) throws Exception {
    load.checkRunning();
    Files.createFile(directory.resolve("stop-" + name));
    CommandResult result = load.waitForExit();
    assertThat(result.status()).as(result.error()).isZero();
    return Long.parseLong(result.output().strip());
  }

  private void restartNode(String name, String classPath) throws Exception {
    stopNode(name);
    startNode(name, classPath);
    waitUntilLive();
  }

  private void stopNode(String name) throws Exception {
    nodes.get(name).sendSignal("TERM");
    nodes.get(name).waitForExit();
  }

  private void startNode(String name, String classPath) throws Exception {
    nodes.put(name, startCommand(classPath, "node " + name));
  }

  private void waitUntilLive() throws Exception {
    waitUntilJoined();
    requireCommand(next, "cluster status --wait 150s");
  }

  private void waitUntilJoined() throws Exception {
    for (ChildProcess node : nodes.values()) {
      Conditions.waitUntil(
          "the node has joined",
          () -> {
            nodes.values().forEach(ChildProcess::checkRunning);
            return node.readError().contains("has joined the cluster");
          });
    }
  }

  /** Waits until the running process of the node has replaced a manifest. */
  private void waitForCheckpoint(String name) throws Exception {
    long startMillis = System.currentTimeMillis();
    Path shards = directory.resolve("data/" + name + "/shards");
    Conditions.waitUntil(
        name + " has written a checkpoint",
        () -> {
          try (Stream<Path> replicas = Files.list(shards)) {
            return replicas.anyMatch(
                replica -> replica.resolve("manifest").toFile().lastModified() > startMillis);
          }
        });
  }

  private List<JsonNode> readSink(String sink) throws Exception {
    return new ObjectMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(requireCommand(next, "consume " + sink))
        .readAll();
  }

  private static LongStream getValues(List<JsonNode> records, String sender, String field) {
    return records.stream()
        .filter(record -> record.get("sender").asText().equals(sender))
        .mapToLong(record -> record.get(field).asLong());
  }

  private String requireCommand(String classPath, String command) throws Exception {
    CommandResult result = runCommand(classPath, command);
    assertThat(result.status()).as(result.output() + result.error()).isZero();
    return result.output();
  }

  private CommandResult runCommand(String classPath, String command) throws Exception {
    return startCommand(classPath, command).waitForExit();
  }

  private ChildProcess startCommand(String classPath, String command) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
    arguments.addAll(List.of("--cluster", directory.toString()));
    return startJava(classPath, Main.class, arguments);
  }

  private ChildProcess startJava(String classPath, Class<?> mainClass, List<String> arguments)
      throws IOException {
    List<String> command = new ArrayList<>(ChildProcess.createJavaCommand(mainClass.getName()));
    command.set(command.indexOf("-cp") + 1, classPath);
    command.addAll(arguments);
    processes.add(new ChildProcess(directory, new ProcessBuilder(command)));
    return processes.getLast();
  }
}
