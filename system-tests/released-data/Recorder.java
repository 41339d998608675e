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
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Records a stopped cluster, a crashed one, and two that crashed during a replacement. The expected
 * results come from an uninterrupted run of the same release.
 */
final class Recorder {
  /** Nodes may dial a stored address until its node registers again, so no test listens here. */
  private static final String HOST = "127.83.70.1";

  private static final int ZONE_COUNT = 3;
  private static final int RAFT_SNAPSHOT_ENTRY_COUNT = 4_096;
  private static final long CHECKPOINT_WAIT_MILLIS = 8_000;
  private static final Map<String, String> SETTINGS = Map.of("memory", "256MiB");

  private final Input input = new Input();
  private final List<Input.Call> checkpointedCalls =
      input.addLimits().addMinutes(50).addLimits().addReadings(90_000).addMinutes(45).takeCalls();
  private final List<Input.Call> processedCalls = input.addReadings(900).addMinutes(45).takeCalls();
  private final List<Input.Call> savedCalls = input.addReadings(900).addMinutes(12).takeCalls();
  private final List<Input.Call> remainingCalls =
      input.addMinutes(9).addLimits().addReadings(900).addMinutes(30).addFinalSeals().takeCalls();
  private final Map<String, List<String>> expectedRecords = new TreeMap<>();
  private final Path pipelineFile;
  private final Path jar;
  private final Path outputDirectory;

  private Recorder(Path pipelineFile, Path jar, Path outputDirectory) {
    this.pipelineFile = pipelineFile;
    this.jar = jar;
    this.outputDirectory = outputDirectory;
  }

  /** Takes the pipeline file, the jar of its components, and the output directory. */
  public static void main(String[] arguments) throws Exception {
    Recorder recorder =
        new Recorder(Path.of(arguments[0]), Path.of(arguments[1]), Path.of(arguments[2]));
    recorder.runUninterrupted();
    recorder.recordCluster("stopped", 2, false, null);
    recorder.recordCluster("crashed", 3, true, null);
    recorder.recordCluster("switching", 3, true, Phase.CHECKPOINTING);
    recorder.recordCluster("activated", 3, true, Phase.ACTIVATED);
  }

  private void runUninterrupted() throws Exception {
    try (LocalCluster cluster = startCluster("uninterrupted", true);
        Session session = new Session(cluster, createBundle(1))) {
      Stream.of(checkpointedCalls, processedCalls, savedCalls, remainingCalls)
          .forEach(session::sendCalls);
      session.readAllOutput();
      session.deliveries.forEach((sink, records) -> expectedRecords.put(sink, getTexts(records)));
    }
  }

  /** Unless {@code crashPhase} is null, the crash interrupts a replacement in that phase. */
  private void recordCluster(String name, int shardCount, boolean crashes, Phase crashPhase)
      throws Exception {
    Path directory = outputDirectory.resolve(name);
    try (LocalCluster cluster = startCluster(name, !crashes);
        Session session = new Session(cluster, createBundle(shardCount))) {
      session.sendCalls(checkpointedCalls);
      session.readAllOutput();
      Map<String, Integer> committedCounts = session.commitSubscriptions();
      if (!crashes) {
        session.repeatCommit(RAFT_SNAPSHOT_ENTRY_COUNT);
      }
      Thread.sleep(CHECKPOINT_WAIT_MILLIS);
      Map<Path, byte[]> manifests = readManifests(directory);
      session.sendCalls(processedCalls);
      session.readAllOutput();
      if (crashPhase != null) {
        session.sendCalls(savedCalls);
        session.replaceUntilPhase(createBundle(shardCount - 1), crashPhase);
        cluster.getNodes().parallelStream().forEach(node -> cluster.kill(node.id()));
        if (!manifests.keySet().containsAll(readManifests(directory).keySet())) {
          throw new IllegalStateException("a new shard checkpointed before the crash; run again");
        }
      } else if (crashes) {
        cluster.getNodes(NodeRole.WORKER).forEach(node -> cluster.pause(node.id()));
        session.sendCalls(savedCalls);
        cluster.getNodes().forEach(node -> cluster.kill(node.id()));
        requireUnchanged(manifests);
      } else {
        session.sendCalls(savedCalls);
        session.readAllOutput();
        Thread.sleep(CHECKPOINT_WAIT_MILLIS);
        cluster.close();
      }
      Map<String, Object> sinks = new TreeMap<>();
      session.deliveries.forEach(
          (sink, records) -> sinks.put(sink, describeSink(sink, records, committedCounts.get(sink))));
      Map<String, Object> fixture =
          Map.of(
              "subscription", Session.SUBSCRIPTION,
              "lastSequences", session.lastSequences,
              "remainingCalls", remainingCalls,
              "sinks", sinks);
      new ObjectMapper().writeValue(directory.resolve("fixture.json").toFile(), fixture);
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
    return Bundles.load(pipelineFile, List.of(jar), Map.of("shards", "" + shardCount));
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
    new ClusterFile(file, nodes, SETTINGS).write();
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

  /** A busy machine can delay the crash until replicas have checkpointed their last output. */
  private static void requireUnchanged(Map<Path, byte[]> manifests) throws IOException {
    for (Map.Entry<Path, byte[]> manifest : manifests.entrySet()) {
      if (!Arrays.equals(Files.readAllBytes(manifest.getKey()), manifest.getValue())) {
        throw new IllegalStateException(manifest.getKey() + " changed before the crash; run again");
      }
    }
  }

  private static List<String> getTexts(List<Session.Delivery> deliveries) {
    return deliveries.stream().map(Session.Delivery::record).toList();
  }
}
