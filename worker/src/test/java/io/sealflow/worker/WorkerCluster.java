package io.sealflow.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.logclient.feed.FeedClient;
import io.sealflow.logclient.feed.Feeds;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.ProducerState;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ProducerSet;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.metadata.WrittenLogRecord;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.seal.SealStep;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.feed.FeedServer;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.sequencer.SequencerRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Four workers and three sequencers that run {@link FakePipeline} on real journals and feeds, with
 * fake written logs and controllers. Whatever any worker exposes as committed is compared with what
 * was exposed before.
 */
final class WorkerCluster {
  static final List<Integer> INGEST_NODES = List.of(0, 1, 2);
  static final List<Integer> WORKER_NODES = List.of(3, 4, 5, 6);
  static final List<Integer> SEQUENCER_NODES = List.of(7, 8, 9);
  static final int PRODUCER_COUNT = 4;
  static final int STAGE_COUNT = FakePipeline.TOPOLOGY.stages().size();
  static final WorkerSettings SETTINGS =
      new WorkerSettings(1 << 20, Duration.ofMillis(500), 4 << 10, 64, 0);

  /** One start of a worker; {@code earlierOffsets} were committed before it. */
  private record Worker(
      WorkerRole role, Map<LogId, Long> comparedOffsets, Map<LogId, Integer> earlierOffsets) {}

  final Simulation simulation;
  final FakeControlPlane control = new FakeControlPlane();
  final FakeWrittenLogs writtenLogs;
  private final Map<Integer, Worker> workers = new TreeMap<>();
  private final Map<Integer, FakePipeline.OutputFilter> filters = new HashMap<>();
  private final Map<LogId, List<LogEntry>> computedEntries = new TreeMap<>();
  private final List<FakeRow> events = new ArrayList<>();
  private FakePipeline.OutputFilter runtimeFilter;
  private boolean isTruncating = true;
  private long closedTime;

  WorkerCluster(long seed) {
    simulation = new Simulation(seed);
    writtenLogs = new FakeWrittenLogs(simulation, control.getMetadata());
    deployPipeline();
    INGEST_NODES.forEach(id -> addNode(id, NodeRole.INGEST, this::bootIngest));
    WORKER_NODES.forEach(id -> addNode(id, NodeRole.WORKER, this::bootWorker));
    SEQUENCER_NODES.forEach(id -> addNode(id, NodeRole.SEQUENCER, this::bootSequencer));
    EventLoop observer = simulation.addClient().getLoop();
    observer.scheduleRepeating(Duration.ofMillis(20), this::compareComputedLogs);
    observer.scheduleRepeating(Duration.ofMillis(200), this::truncateLogs);
  }

  static Stream<LogId> getOutputLogs(int stage) {
    return IntStream.range(0, FakePipeline.getShardCount(stage))
        .mapToObj(FakePipeline.getOutput(stage)::getLog);
  }

  static LogId getCutLog(int stage) {
    return new LogGroup(LogGroup.Kind.CUTS, stage).getLog(0);
  }

  List<FakeRow> getEvents() {
    return events;
  }

  void setTruncating(boolean truncating) {
    isTruncating = truncating;
  }

  void setOutputFilter(int nodeId, FakePipeline.OutputFilter filter) {
    filters.put(nodeId, filter);
  }

  /** Sets the behavior with the runtime's libraries, for the workers that start from now on. */
  void setRuntimeFilter(FakePipeline.OutputFilter filter) {
    runtimeFilter = filter;
  }

  List<Integer> getShardNodes(int stage) {
    return control.getMetadata().getShardNodes(stage, 0);
  }

  WorkerRole getWorker(int nodeId) {
    return workers.get(nodeId).role;
  }

  void addEvents(int producer, int count) {
    RandomGenerator random = simulation.getRandom();
    for (int index = 0; index < count; index++) {
      events.add(
          new FakeRow(random.nextInt(4), events.size() + 1, closedTime + random.nextInt(3), 0));
    }
    byte[] batch = FakeRow.encode(events.subList(events.size() - count, events.size()));
    writtenLogs
        .getEntries(FakePipeline.SOURCE.getLog(producer))
        .add(new LogEntry.Events(0, 0, new long[0], new long[0], batch));
  }

  /** Closes the next {@code duration} units of event time; events span three units. */
  void sealTime(int duration) {
    closedTime += duration;
    List<LogPosition> positions =
        IntStream.range(0, PRODUCER_COUNT)
            .mapToObj(FakePipeline.SOURCE::getLog)
            .map(log -> new LogPosition(log, writtenLogs.getCommittedOffset(log)))
            .toList();
    control.addStep(new SealStep.SourceAdvance(0, SealMap.ofAllKeys(closedTime), 1, positions));
  }

  /** Adds events unevenly across producers, with steps of this source and of another. */
  void runLoad(Duration duration, boolean withSteps) {
    RandomGenerator random = simulation.getRandom();
    for (long millis = 0; millis < duration.toMillis(); millis += 20) {
      addEvents(random.nextInt(1 + random.nextInt(PRODUCER_COUNT)), random.nextInt(1, 8));
      int choice = withSteps ? random.nextInt(12) : -1;
      if (choice == 0) {
        control.addStep(new SealStep.SourceAdvance(1, SealMap.EMPTY, 1, List.of()));
      } else if (choice == 1 || choice == 2) {
        sealTime(1);
      }
      simulation.runFor(Duration.ofMillis(20));
    }
  }

  void runLoad(Duration duration) {
    runLoad(duration, true);
  }

  /** Runs until {@code condition} holds, testing it every 100 ms for at most a minute. */
  void waitUntil(BooleanSupplier condition) {
    for (int count = 0; count < 600 && !condition.getAsBoolean(); count++) {
      simulation.runFor(Duration.ofMillis(100));
    }
    assertThat(condition.getAsBoolean())
        .withFailMessage(() -> "Seed " + simulation.getSeed() + ": " + describeProgress())
        .isTrue();
  }

  /** Returns the statuses of the replicas on running nodes that the metadata still lists. */
  List<ShardStatus> getStatuses() {
    return WORKER_NODES.stream().flatMap(nodeId -> getStatuses(nodeId).stream()).toList();
  }

  List<ShardStatus> getStatuses(int nodeId) {
    ClusterMetadata metadata = control.getMetadata();
    return !simulation.getNode(nodeId).isRunning()
        ? List.of()
        : getWorker(nodeId).getShardStatuses().stream()
            .filter(s -> metadata.getShardNodes(s.stage(), s.shard()).contains(nodeId))
            .toList();
  }

  List<String> getAlarms() {
    return getStatuses().stream().map(ShardStatus::alarm).filter(Objects::nonNull).toList();
  }

  /** Returns whether every shard has three replicas with a usable checkpoint. */
  boolean isFullyReplicated() {
    return getStatuses().stream().filter(status -> control.isUsable(status.checkpoint())).count()
        == 3L * control.getMetadata().getShardPlacements().size();
  }

  /** Returns every entry that has ever been committed to {@code log}. */
  List<LogEntry> getEntries(LogId log) {
    return isComputed(log)
        ? computedEntries.computeIfAbsent(log, _ -> new ArrayList<>())
        : writtenLogs.getEntries(log);
  }

  List<FakeRow> getRows(LogId log) {
    return getEntries(log).stream()
        .flatMap(
            entry ->
                entry instanceof LogEntry.Rows rows
                    ? FakeRow.decode(rows.batch()).stream()
                    : Stream.empty())
        .toList();
  }

  List<FakeRow> getRows(int stage) {
    return getOutputLogs(stage).flatMap(log -> getRows(log).stream()).toList();
  }

  /** Returns whether {@code status} shows a replica that has nothing left to do. */
  boolean isDrained(ShardStatus status) {
    boolean readsOwnLog = status.stage() == FakePipeline.INHERITED;
    return !status.hasPendingWork()
        && status.appliedStep() == control.getMetadata().getLastStep()
        && status.outputs().stream().allMatch(end -> end.offset() == getEntries(end.log()).size())
        && status.inputs().stream()
            .allMatch(
                input ->
                    IntStream.range(0, getLogCount(input.group()))
                        .filter(index -> !readsOwnLog || index == status.shard())
                        .allMatch(
                            index ->
                                input.getOffset(index)
                                    == getEntries(input.group().getLog(index)).size()));
  }

  private int getLogCount(LogGroup group) {
    return control.getMetadata().createLogLocator(null).getLogCount(group);
  }

  private String describeProgress() {
    StringBuilder text = new StringBuilder("timeout; alarms " + getAlarms());
    for (int nodeId : WORKER_NODES) {
      for (ShardStatus status : getStatuses(nodeId)) {
        text.append(
            "%nnode %d shard %d/%d: drained %s, pending %s, step %d, inputs %s, outputs %s"
                .formatted(
                    nodeId,
                    status.stage(),
                    status.shard(),
                    isDrained(status),
                    status.hasPendingWork(),
                    status.appliedStep(),
                    status.inputs().stream().map(in -> Arrays.toString(in.offsets())).toList(),
                    status.outputs()));
      }
    }
    return text.toString();
  }

  private static boolean isComputed(LogId log) {
    return log.group().kind() == LogGroup.Kind.OUTPUT
        && FakePipeline.TOPOLOGY.stages().get(log.group().index()).mode() != Stage.Mode.ARRIVAL;
  }

  private static List<LogGroup> getGroups() {
    List<LogGroup> groups = new ArrayList<>(List.of(FakePipeline.SOURCE));
    IntStream.range(0, STAGE_COUNT).mapToObj(FakePipeline::getOutput).forEach(groups::add);
    groups.add(getCutLog(FakePipeline.ORDERED).group());
    groups.add(getCutLog(FakePipeline.ORDERED_CYCLE).group());
    return groups;
  }

  private void deployPipeline() {
    control.putRecord(new Deployment(FakePipeline.TOPOLOGY, "fingerprint", 0));
    control.putRecord(new ProducerSet(0, 1, PRODUCER_COUNT));
    List<Integer> nodes = new ArrayList<>(WORKER_NODES);
    for (int stage = 0; stage < STAGE_COUNT; stage++) {
      for (int shard = 0; shard < FakePipeline.getShardCount(stage); shard++) {
        control.putRecord(new ShardPlacement(stage, shard, List.copyOf(nodes.subList(0, 3))));
        Collections.rotate(nodes, 1);
      }
    }
    getGroups().stream()
        .flatMap(group -> IntStream.range(0, getLogCount(group)).mapToObj(group::getLog))
        .filter(log -> !isComputed(log))
        .forEach(log -> placeLog(log, INGEST_NODES));
  }

  /** Makes readers look for the written {@code log} only on {@code nodeIds}. */
  void placeLog(LogId log, List<Integer> nodeIds) {
    List<WrittenLog.Replica> replicas =
        nodeIds.stream().map(id -> new WrittenLog.Replica(id, 1)).toList();
    List<WrittenLog.Segment> segments =
        List.of(new WrittenLog.Segment(0, 1, 0, WrittenLog.Segment.NO_END, replicas));
    control.putRecord(
        new WrittenLogRecord(
            new WrittenLog(
                log, 1, 1, WrittenLog.Status.OPEN, 1, segments, 0, ProducerState.INITIAL)));
  }

  private void addNode(int id, NodeRole role, Consumer<NodeContext> boot) {
    control.putRecord(new NodeRecord(Simulation.createNodeSpec(id, role), 1, true, false, 0));
    simulation.addNode(id, role, boot);
  }

  private void bootIngest(NodeContext node) {
    FakePipeline pipeline = new FakePipeline(FakePipeline.OutputFilter.IDENTITY);
    new FeedServer(
        node,
        writtenLogs,
        () -> pipeline,
        new ClusterMetadata(),
        FeedServer.DEFAULT_PEERS_PER_TICK,
        node.loop());
  }

  private void bootWorker(NodeContext node) {
    int id = node.node().id();
    FakePipeline pipeline =
        new FakePipeline(
            (stage, row) ->
                filters.getOrDefault(id, FakePipeline.OutputFilter.IDENTITY).filterRow(stage, row),
            runtimeFilter);
    ClusterMetadata metadata = control.followMetadata(node.loop());
    WorkerRole role =
        new WorkerRole(
            node,
            metadata,
            createFeeds(node, metadata),
            FileJournal.open(node.loop(), node.disk(), JournalSettings.SMALL),
            writtenLogs.createFactory(node),
            () -> pipeline,
            SETTINGS,
            node.loop());
    new FeedServer(
        node, role, () -> pipeline, metadata, FeedServer.DEFAULT_PEERS_PER_TICK, node.loop());
    Map<LogId, Integer> earlierOffsets = new HashMap<>();
    computedEntries.forEach((log, entries) -> earlierOffsets.put(log, entries.size()));
    workers.put(id, new Worker(role, new HashMap<>(), earlierOffsets));
  }

  private void bootSequencer(NodeContext node) {
    ClusterMetadata metadata = control.followMetadata(node.loop());
    new SequencerRole(node, metadata, createFeeds(node, metadata), writtenLogs.createFactory(node));
  }

  private static Feeds createFeeds(NodeContext node, ClusterMetadata metadata) {
    return new FeedClient(
        node.loop(), node.network(), metadata.createLogLocator(node.node().zone()));
  }

  private void compareComputedLogs() {
    workers.forEach(
        (nodeId, worker) -> {
          if (simulation.getNode(nodeId).isRunning()) {
            IntStream.range(0, STAGE_COUNT)
                .boxed()
                .flatMap(WorkerCluster::getOutputLogs)
                .filter(WorkerCluster::isComputed)
                .forEach(log -> compareComputedLog(worker, log));
          }
        });
  }

  private void compareComputedLog(Worker worker, LogId log) {
    if (!worker.role.isRecovering(log)
        && worker.role.getCommittedOffset(log) < worker.earlierOffsets.getOrDefault(log, 0)) {
      throw new AssertionError("a restarted replica of " + log + " reports too early an end");
    }
    List<LogEntry> recorded = getEntries(log);
    long offset =
        Math.max(
            worker.comparedOffsets.getOrDefault(log, 0L),
            control.getMetadata().getTruncationOffset(log));
    for (LogEntry entry; (entry = worker.role.readCommitted(log, offset)) != null; offset++) {
      if (offset == recorded.size()) {
        recorded.add(entry);
      }
      RecordCodec<LogEntry> codec = RecordCodec.of(LogEntry.class);
      if (!Arrays.equals(codec.encode(entry), codec.encode(recorded.get((int) offset)))) {
        throw new AssertionError("entry " + offset + " of " + log + " was committed twice");
      }
    }
    worker.comparedOffsets.put(log, offset);
  }

  private void truncateLogs() {
    if (!isTruncating) {
      return;
    }
    Map<LogGroup, long[]> limits = new LinkedHashMap<>();
    for (LogGroup group : getGroups()) {
      long[] offsets = new long[getLogCount(group)];
      // The first output is a sink whose consumer has not started.
      if (!group.equals(FakePipeline.getOutput(FakePipeline.SEALED))) {
        Arrays.setAll(offsets, index -> getEntries(group.getLog(index)).size());
      }
      limits.put(group, offsets);
    }
    control.truncateLogs(getStatuses(), limits);
  }
}
