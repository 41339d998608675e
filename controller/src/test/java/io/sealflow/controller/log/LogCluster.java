package io.sealflow.controller.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.controller.ControllerRole;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.controller.consensus.InMemoryConsensusGroup;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.store.Transaction;
import io.sealflow.logclient.control.ControllerClient;
import io.sealflow.logclient.writer.LogWriter;
import io.sealflow.logclient.writer.LogWriters;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.BatchCodec;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogId;
import io.sealflow.protocol.log.LogEntry;
import io.sealflow.protocol.log.LogRequests;
import io.sealflow.protocol.log.WrittenLog;
import io.sealflow.protocol.log.WrittenLog.Segment;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.MetadataRecord;
import io.sealflow.protocol.metadata.ProducerSet;
import io.sealflow.protocol.metadata.Truncation;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.RecordCodec;
import io.sealflow.simulator.ScriptedLoadLoop;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.storage.replica.IngestRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Simulated controllers and ingest nodes. Each ingest node keeps serving its committed entries to
 * this class, which fails if two of them ever differ at an offset.
 */
final class LogCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final String SOURCE = "events";
  static final List<Integer> CONTROLLER_IDS = List.of(100, 101, 102);
  static final LogId FIRST_LOG = new LogGroup(LogGroup.Kind.SOURCE, 0).getLog(0);
  static final LogId CUT_LOG = new LogGroup(LogGroup.Kind.CUTS, 0).getLog(0);
  static final Schema SCHEMA =
      Schema.of(
          Field.of("id", FieldType.INT64),
          Field.of("time", FieldType.TIMESTAMP),
          new Field("key", FieldType.INT64, false, 0L, 1000L));
  static final long WINDOW_MILLIS = 100;
  private static final RecordCodec<LogEntry> ENTRY_CODEC = RecordCodec.of(LogEntry.class);

  final Simulation simulation;
  final InMemoryConsensusGroup consensus = new InMemoryConsensusGroup(CONTROLLER_IDS.size());
  final List<SimulatedNode> ingestNodes = new ArrayList<>();
  private final JournalSettings journalSettings;
  private final Map<Integer, IngestRole> roles = new HashMap<>();
  private final Map<LogId, TreeMap<Long, LogEntry>> servedEntries = new TreeMap<>();
  private final Map<Integer, NodeAgent> agents = new HashMap<>();
  private LeaderContext leader;

  /** By node id, the busy share that the event loop of an ingest node reports. */
  IntToDoubleFunction busyShare = _ -> 0;

  IntPredicate isDelayingReaders = _ -> false;

  LogCluster(long seed, int ingestCount) {
    this(seed, ingestCount, JournalSettings.SMALL, Source.NO_TIMEOUT);
  }

  LogCluster(long seed, int ingestCount, JournalSettings journalSettings, long sessionTimeout) {
    this(
        seed,
        ingestCount,
        journalSettings,
        new Source(
            SOURCE,
            SCHEMA,
            new SealSpec(List.of(2), 1, WINDOW_MILLIS, 1),
            List.of(),
            sessionTimeout,
            Map.of(),
            0));
  }

  LogCluster(long seed, int ingestCount, JournalSettings journalSettings, Source source) {
    this.journalSettings = journalSettings;
    simulation = new Simulation(seed);
    CONTROLLER_IDS.forEach(id -> simulation.addNode(id, NodeRole.CONTROLLER, this::bootController));
    IntStream.range(0, ingestCount).forEach(_ -> addIngestNode());
    runUntil(() -> leader != null && getMetadata().getNodes().size() == ingestCount + 3);
    // A stage that no worker runs keeps the controllers from truncating by themselves.
    Stage stage =
        new Stage("idle", Stage.Mode.ORDER, 1, List.of(), List.of(), List.of(), List.of());
    Topology topology =
        new Topology("test", List.of(source), List.of(stage), List.of(), List.of(), List.of());
    while (getMetadata().getTopology() == null) {
      putRecords(new Deployment(topology, "test", 0), new ProducerSet(0, 1, 0));
      runFor(100);
    }
    runUntil(
        () ->
            agents.values().stream().allMatch(agent -> agent.getMetadata().getTopology() != null));
  }

  SimulatedNode addIngestNode() {
    SimulatedNode node = simulation.addNode(ingestNodes.size(), NodeRole.INGEST, this::bootIngest);
    ingestNodes.add(node);
    return node;
  }

  SealflowClient connect(SimulatedClient process) {
    return new SealflowClient(
        process.getLoop(),
        process.getNetwork(),
        simulation.getNodes().stream().map(SimulatedNode::getSpec).toList());
  }

  Producer openProducer(SimulatedClient process, ProducerOptions options) {
    return await(connect(process).openProducer(options));
  }

  Producer openProducer(SimulatedClient process) {
    return openProducer(process, ProducerOptions.of(SOURCE, "first"));
  }

  Producer openProducer() {
    return openProducer(simulation.addClient());
  }

  static LogWriters createWriters(SimulatedClient process) {
    return new LogWriters(
        process.getLoop(),
        process.getNetwork(),
        new ControllerClient(process.getLoop(), process.getNetwork(), CONTROLLER_IDS));
  }

  LogWriters createWritersOnNode(int nodeId) {
    SimulatedNode node = simulation.getNode(nodeId);
    return new LogWriters(
        node.getLoop(), node.getNetwork(), agents.get(nodeId).getControllerClient());
  }

  AdminClient createAdmin() {
    SimulatedClient process = simulation.addClient();
    return new AdminClient(
        process.getLoop(), process.getNetwork(), connect(process).getControllerClient());
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }

  void runUntil(BooleanSupplier condition) {
    for (long waited = 0; !condition.getAsBoolean(); waited += 20) {
      assertThat(waited)
          .as(() -> "seed %d: %s".formatted(simulation.getSeed(), getMetadata().getWrittenLogs()))
          .isLessThan(TIMEOUT.toMillis());
      runFor(20);
    }
  }

  void runFor(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  ClusterMetadata getMetadata() {
    return leader.getMetadata();
  }

  ClusterMetadata getNodeMetadata(int nodeId) {
    return agents.get(nodeId).getMetadata();
  }

  WrittenLog getRecord(LogId log) {
    return getMetadata().getWrittenLog(log);
  }

  IngestRole getRole(int nodeId) {
    return roles.get(nodeId);
  }

  /** Asks the latest leader to commit {@code records}; it may not. */
  void putRecords(MetadataRecord... records) {
    runOnLeader(transaction -> Arrays.stream(records).forEach(transaction::put));
  }

  /** Asks the latest leader to delete {@code records}; it may not. */
  void deleteRecords(List<? extends MetadataRecord> records) {
    runOnLeader(transaction -> records.forEach(record -> transaction.delete(record.getKey())));
  }

  /** Asks the latest leader to truncate the logs of {@code group} behind what has been served. */
  void truncateLogs(LogGroup group, int logCount, int retainedCount) {
    runOnLeader(
        transaction -> {
          long[] offsets = new long[logCount];
          for (int index = 0; index < logCount; index++) {
            LogId log = group.getLog(index);
            offsets[index] =
                Math.max(getMetadata().getTruncationOffset(log), getServedEnd(log) - retainedCount);
          }
          transaction.put(new Truncation(group, offsets));
        });
  }

  /** Returns the end of the contiguous entries that some node has served. */
  long getServedEnd(LogId log) {
    long offset = 0;
    while (getServedEntries(log).containsKey(offset)) {
      offset++;
    }
    return offset;
  }

  TreeMap<Long, LogEntry> getServedEntries(LogId log) {
    return servedEntries.computeIfAbsent(log, _ -> new TreeMap<>());
  }

  /** Returns the ids of the served events; fails if one of them follows a mark that covers it. */
  List<Long> getServedIds(LogId log) {
    List<Long> ids = new ArrayList<>();
    SealMap marks = SealMap.EMPTY;
    for (LogEntry entry : getServedEntries(log).values()) {
      if (entry instanceof LogEntry.Mark mark) {
        marks = marks.union(mark.region());
      } else if (entry instanceof LogEntry.Events events) {
        Batch batch = BatchCodec.decode(events.batch());
        for (int row = 0; row < batch.rowCount(); row++) {
          long sealedTime = marks.getTime(batch.getColumn(2).values()[row]);
          assertThat(batch.getColumn(1).values()[row]).isGreaterThanOrEqualTo(sealedTime);
          ids.add(batch.getColumn(0).values()[row]);
        }
      }
    }
    return ids;
  }

  /** Returns whether three running nodes serve each untruncated entry below {@code endOffset}. */
  boolean isFullyReplicated(LogId log, long endOffset) {
    for (long offset = getMetadata().getTruncationOffset(log); offset < endOffset; offset++) {
      List<Integer> nodeIds = getRecord(log).getReplicaNodes(offset);
      for (int nodeId : nodeIds) {
        if (!simulation.getNode(nodeId).isRunning() || !serveEntry(getRole(nodeId), log, offset)) {
          return false;
        }
      }
      if (nodeIds.size() != 3) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the open segment lists the present incarnations of running nodes. */
  boolean hasCurrentReplicas(LogId log) {
    Segment open = getRecord(log).getOpenSegment();
    return open != null
        && open.replicas().stream()
            .allMatch(
                replica ->
                    simulation.getNode(replica.nodeId()).isRunning()
                        && simulation.getNode(replica.nodeId()).getContext().incarnation()
                            == replica.incarnation());
  }

  private void runOnLeader(Consumer<Transaction> change) {
    LeaderContext current = leader;
    current
        .getLoop()
        .execute(
            () -> {
              Transaction transaction = current.getStore().beginTransaction();
              if (current.equals(leader)) {
                change.accept(transaction);
                current.getStore().commit(transaction, _ -> {});
              }
            });
  }

  private void bootController(NodeContext context) {
    new ControllerRole(
        context,
        new NodeAgent(context, CONTROLLER_IDS),
        consensus.createMember(context),
        (leaderContext, admission) -> {
          leader = leaderContext;
          return new LogCoordinator(leaderContext, admission);
        },
        List.of());
  }

  private void bootIngest(NodeContext simulatedContext) {
    ScriptedLoadLoop loop = new ScriptedLoadLoop(simulatedContext.loop());
    NodeContext context = loop.replaceLoop(simulatedContext);
    loop.scheduleRepeating(
        Duration.ofMillis(100),
        () -> loop.addBusyNanos((long) (busyShare.applyAsDouble(context.node().id()) * 1e8)));
    NodeAgent agent = new NodeAgent(context, CONTROLLER_IDS);
    FileJournal journal = FileJournal.open(context.loop(), context.disk(), journalSettings);
    IngestRole role =
        new IngestRole(context, agent.getMetadata(), agent.getControllerClient(), journal);
    agent.setProgressProvider(role);
    agent.setIngestLoadSource(
        () -> role.pollLoad().withDelayedReaders(isDelayingReaders.test(context.node().id())));
    roles.put(context.node().id(), role);
    agents.put(context.node().id(), agent);
    Map<LogId, Long> readOffsets = new HashMap<>();
    context
        .loop()
        .scheduleRepeating(
            Duration.ofMillis(20),
            () -> {
              for (WrittenLog log : agent.getMetadata().getWrittenLogs()) {
                long endOffset = role.getCommittedOffset(log.id());
                long firstUnread = endOffset;
                long startOffset =
                    Math.max(
                        readOffsets.getOrDefault(log.id(), 0L),
                        agent.getMetadata().getTruncationOffset(log.id()));
                for (long offset = startOffset; offset < endOffset; offset++) {
                  if (!serveEntry(role, log.id(), offset)
                      && log.getReplicaNodes(offset).contains(context.node().id())) {
                    firstUnread = Math.min(firstUnread, offset);
                  }
                }
                readOffsets.put(log.id(), firstUnread);
              }
            });
  }

  private boolean serveEntry(IngestRole role, LogId log, long offset) {
    LogEntry entry = role.readCommitted(log, offset);
    if (role.containsCommitted(log, offset) != (entry != null)) {
      throw new AssertionError(
          "a probe and a read disagree on entry %d of log %s".formatted(offset, log));
    }
    LogEntry previous = entry == null ? null : getServedEntries(log).putIfAbsent(offset, entry);
    if (previous != null
        && !Arrays.equals(ENTRY_CODEC.encode(entry), ENTRY_CODEC.encode(previous))) {
      throw new AssertionError(
          "entry %d of log %s was served twice, differently".formatted(offset, log));
    }
    return entry != null;
  }

  /** Opens the log of the producer "first". */
  LogWriter openWriter() {
    CompletableFuture<Long> opened = new CompletableFuture<>();
    LogWriter writer =
        createWriters(simulation.addClient())
            .openProducerWriter(
                new LogRequests.JoinSource(SOURCE, "first", true),
                new LogWriter.Listener() {
                  @Override
                  public void onOpened(long endOffset) {
                    opened.complete(endOffset);
                  }

                  @Override
                  public void onCommitted(long endOffset) {}

                  @Override
                  public void onFenced(String reason) {}
                });
    await(opened);
    return writer;
  }

  /** Commits {@code rows} as the first entries of the first producer, without credit. */
  void appendEventsWithoutDigests(Batch rows) {
    LogWriter writer = openWriter();
    for (int start = 0; start < rows.rowCount(); start += 8192) {
      int end = Math.min(rows.rowCount(), start + 8192);
      byte[] batch = BatchCodec.encode(rows.slice(start, end));
      writer.append(new LogEntry.Events(start, end - 1, new long[0], new long[0], batch));
    }
    runUntil(() -> writer.getCommittedOffset() == writer.getNextOffset());
  }
}
