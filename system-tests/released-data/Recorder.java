import com.fasterxml.jackson.databind.ObjectMapper;
import io.sealflow.node.LocalCluster;
import io.sealflow.node.LoopbackPorts;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.Replacement.Phase;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Records the data directories of one cluster. The expected results come from an uninterrupted run
 * of the same release.
 */
final class Recorder {
  /** Nodes may dial a stored address until its node registers again, so no test listens here. */
  private static final String HOST = "127.83.70.1";

  private static final int ZONE_COUNT = 3;
  private static final int RAFT_SNAPSHOT_ENTRY_COUNT = 4_096;
  private static final long CHECKPOINT_WAIT_MILLIS = 8_000;

  /** The state in which the recorded cluster ends. */
  private enum Kind {
    STOPPED,
    CRASHED,
    SWITCHING,
    ACTIVATED,
    SPILLED,
    POISONED,
    TABLES,
    ARCHIVED
  }

  private final Map<String, List<String>> expectedRecords = new TreeMap<>();
  private final Kind kind;
  private final Scenario scenario;
  private final Path jar;
  private final Path outputDirectory;

  private Recorder(Kind kind, Path jar, Path outputDirectory) {
    this.kind = kind;
    this.jar = jar;
    this.outputDirectory = outputDirectory;
    scenario =
        switch (kind) {
          case SPILLED -> Scenario.createWithSpilledWindows();
          case POISONED -> Scenario.createWithPoisonRecords();
          case TABLES, ARCHIVED -> Scenario.createWithEventTimeRules();
          default -> Scenario.createWithAllStageModes();
        };
  }

  /** Takes the fixture's name, the jar of the components, and the output directory. */
  public static void main(String[] arguments) throws Exception {
    Kind kind = Kind.valueOf(arguments[0].toUpperCase(Locale.ROOT));
    Recorder recorder = new Recorder(kind, Path.of(arguments[1]), Path.of(arguments[2]));
    recorder.runUninterrupted();
    recorder.recordCluster(arguments[0]);
  }

  private void runUninterrupted() throws Exception {
    try (LocalCluster cluster = startCluster("uninterrupted", true);
        Session session = new Session(cluster, createBundle(1))) {
      session.sendCalls(scenario.checkpointedCalls());
      session.sendCalls(scenario.processedCalls());
      session.sendCalls(scenario.savedCalls());
      session.sendCalls(scenario.remainingCalls());
      session.readAllOutput();
      session.deliveries.forEach((sink, records) -> expectedRecords.put(sink, getTexts(records)));
    }
  }

  private void recordCluster(String name) throws Exception {
    Path directory = outputDirectory.resolve(name);
    try (LocalCluster cluster = startCluster(name, kind == Kind.STOPPED);
        Session session = new Session(cluster, createBundle(kind == Kind.STOPPED ? 2 : 3))) {
      session.sendCalls(scenario.checkpointedCalls());
      session.readAllOutput();
      Map<String, Integer> committedCounts = session.commitSubscriptions();
      if (kind == Kind.STOPPED) {
        session.repeatCommit(RAFT_SNAPSHOT_ENTRY_COUNT);
      }
      Thread.sleep(CHECKPOINT_WAIT_MILLIS);
      // Input after a pause causes a checkpoint at once, which delays the next one.
      List<Input.Call> calls = scenario.processedCalls();
      session.sendCalls(calls.subList(0, calls.size() / 3));
      session.readAllOutput();
      Thread.sleep(CHECKPOINT_WAIT_MILLIS / 8);
      Map<Path, byte[]> manifests = readManifests(directory);
      session.sendCalls(calls.subList(calls.size() / 3, calls.size()));
      session.readAllOutput();
      if (kind == Kind.CRASHED || kind == Kind.SPILLED || kind == Kind.TABLES) {
        cluster.getNodes(NodeRole.WORKER).forEach(node -> cluster.pause(node.id()));
      }
      session.sendCalls(scenario.savedCalls());
      endCluster(cluster, session, directory, manifests);
      Map<String, Object> sinks = new TreeMap<>();
      session.deliveries.forEach(
          (sink, records) -> sinks.put(sink, describeSink(sink, records, committedCounts.get(sink))));
      Map<String, Object> fixture =
          Map.of(
              "subscription", Session.SUBSCRIPTION,
              "lastSequences", session.lastSequences,
              "remainingCalls", scenario.remainingCalls(),
              "sinks", sinks,
              "tableRecords", findTableRecords());
      new ObjectMapper().writeValue(directory.resolve("fixture.json").toFile(), fixture);
    }
  }

  private void endCluster(
      LocalCluster cluster, Session session, Path directory, Map<Path, byte[]> manifests)
      throws Exception {
    switch (kind) {
      case STOPPED -> {
        session.readAllOutput();
        Thread.sleep(CHECKPOINT_WAIT_MILLIS);
        cluster.close();
      }
      case CRASHED -> {
        killNodes(cluster);
        requireOutputAfterCheckpoints(manifests);
      }
      case SWITCHING, ACTIVATED -> {
        session.replaceUntilPhase(
            createBundle(2), kind == Kind.SWITCHING ? Phase.CHECKPOINTING : Phase.ACTIVATED);
        killNodes(cluster);
        if (!manifests.keySet().containsAll(readManifests(directory).keySet())) {
          throw new IllegalStateException("a new shard checkpointed before the crash; run again");
        }
      }
      case SPILLED -> {
        killNodes(cluster);
        requireSpilledWindows(directory);
      }
      case TABLES -> killNodes(cluster);
      case ARCHIVED -> {
        session.createRestorePoint();
        killNodes(cluster);
      }
      case POISONED -> {
        session.waitForPoisonRecords(Scenario.STOPPED_SHARD_COUNT);
        killNodes(cluster);
      }
    }
  }

  /** Returns the last record of each account in the keyed sink, which has them in log order. */
  private Map<String, String> findTableRecords() {
    Map<String, String> records = new TreeMap<>();
    if (kind == Kind.TABLES || kind == Kind.ARCHIVED) {
      for (String record : expectedRecords.get("totals")) {
        records.put(record.replaceFirst(".*account_id=(\\d+).*", "$1"), record);
      }
    }
    return records;
  }

  private static void killNodes(LocalCluster cluster) {
    cluster.getNodes().parallelStream().forEach(node -> cluster.kill(node.id()));
  }

  private static void requireSpilledWindows(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      if (paths.noneMatch(
          path ->
              path.getFileName().toString().startsWith("sorted-")
                  && Files.exists(path.resolveSibling("manifest")))) {
        throw new IllegalStateException("no shard with a checkpoint has spilled a window");
      }
    }
  }

  /** Stores a cursor halfway through the delivered records that the subscription has not passed. */
  private Map<String, Object> describeSink(
      String sink, List<Session.Delivery> delivered, int committedCount) {
    Map<String, Object> description = new TreeMap<>();
    description.put("afterSubscription", subtractRecords(sink, delivered.subList(0, committedCount)));
    int cursorIndex = (committedCount + delivered.size()) / 2;
    if (cursorIndex < delivered.size()) {
      description.put("cursor", delivered.get(cursorIndex).cursor());
      description.put("afterCursor", subtractRecords(sink, delivered.subList(0, cursorIndex + 1)));
    }
    System.out.printf(
        "%s: %d committed, %d delivered, %d in all%n",
        sink, committedCount, delivered.size(), expectedRecords.get(sink).size());
    return description;
  }

  private List<String> subtractRecords(String sink, List<Session.Delivery> delivered) {
    List<String> remaining = new ArrayList<>(expectedRecords.get(sink));
    for (String record : getTexts(delivered)) {
      if (!remaining.remove(record)) {
        throw new IllegalStateException("the uninterrupted run lacks " + record + " in " + sink);
      }
    }
    return remaining;
  }

  private Bundle createBundle(int shardCount) throws IOException {
    return Bundles.load(scenario.pipelineFile(), List.of(jar), Map.of("shards", "" + shardCount));
  }

  private LocalCluster startCluster(String name, boolean sharesWorkerNodes) throws IOException {
    int nodeCount = sharesWorkerNodes ? ZONE_COUNT : 2 * ZONE_COUNT;
    Iterator<Integer> ports = LoopbackPorts.findFreePorts(2 * nodeCount).iterator();
    List<NodeSpec> nodes = new ArrayList<>();
    for (int id = 1; id <= nodeCount; id++) {
      Set<NodeRole> roles = EnumSet.noneOf(NodeRole.class);
      if (id <= ZONE_COUNT) {
        roles.addAll(List.of(NodeRole.CONTROLLER, NodeRole.INGEST, NodeRole.SEQUENCER));
      }
      if (id > nodeCount - ZONE_COUNT) {
        roles.add(NodeRole.WORKER);
      }
      String zone = "zone-" + id % ZONE_COUNT;
      nodes.add(new NodeSpec(id, "node-" + id, zone, HOST, ports.next(), ports.next(), roles));
    }
    Path file = Files.createDirectories(outputDirectory.resolve(name)).resolve("cluster.yaml");
    Map<String, String> settings = new TreeMap<>(Map.of("memory", scenario.memory()));
    if (kind == Kind.ARCHIVED) {
      settings.put("archive", file.resolveSibling("archive").toUri().toString());
    }
    new ClusterFile(file, nodes, settings).write();
    return LocalCluster.start(file);
  }

  private static Map<Path, byte[]> readManifests(Path directory) throws IOException {
    Map<Path, byte[]> manifests = new TreeMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(path -> path.endsWith("manifest")).toList()) {
        manifests.put(path, Files.readAllBytes(path));
      }
    }
    return manifests;
  }

  /** A replica checkpoints a second after its input has stopped, which can precede the crash. */
  private static void requireOutputAfterCheckpoints(Map<Path, byte[]> manifests)
      throws IOException {
    int changedCount = 0;
    for (Map.Entry<Path, byte[]> manifest : manifests.entrySet()) {
      if (!Arrays.equals(Files.readAllBytes(manifest.getKey()), manifest.getValue())) {
        changedCount++;
      }
    }
    System.out.printf("%d of %d manifests changed%n", changedCount, manifests.size());
    if (changedCount > manifests.size() / 3) {
      throw new IllegalStateException("too many replicas checkpointed before the crash; run again");
    }
  }

  private static List<String> getTexts(List<Session.Delivery> deliveries) {
    return deliveries.stream().map(Session.Delivery::record).toList();
  }
}
