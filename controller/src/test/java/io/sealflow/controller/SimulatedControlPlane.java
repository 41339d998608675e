package io.sealflow.controller;

import io.sealflow.api.Field;
import io.sealflow.api.FieldType;
import io.sealflow.api.Schema;
import io.sealflow.client.AdminClient;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.controller.agent.NodeAgent;
import io.sealflow.controller.consensus.InMemoryConsensusGroup;
import io.sealflow.controller.leader.LeaderContext;
import io.sealflow.controller.leader.LogCloser;
import io.sealflow.controller.leader.ProducerAdmission;
import io.sealflow.controller.log.LogCoordinator;
import io.sealflow.protocol.call.ControlRequest;
import io.sealflow.protocol.control.AdminRequests.Deploy;
import io.sealflow.protocol.control.AdminRequests.UploadChunk;
import io.sealflow.protocol.control.ShardStatus;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogGroup;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.log.ProducerProgress;
import io.sealflow.protocol.metadata.BundleChunk;
import io.sealflow.protocol.metadata.BundleEncoding;
import io.sealflow.protocol.metadata.ClusterIdentity;
import io.sealflow.protocol.metadata.ClusterMetadata;
import io.sealflow.protocol.metadata.Deployment;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.ShardPlacement;
import io.sealflow.protocol.seal.SealMap;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Feed;
import io.sealflow.protocol.topology.Output;
import io.sealflow.protocol.topology.ProducerGroup;
import io.sealflow.protocol.topology.SealSpec;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Source;
import io.sealflow.protocol.topology.Stage;
import io.sealflow.protocol.topology.Topology;
import io.sealflow.protocol.wire.Principal;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.simulator.ScriptedLoadLoop;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.FileJournal;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.storage.replica.IngestRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster with production controllers and agents. Ingest nodes run the production role
 * unless {@link #scriptedProgress} is set, and workers report what the test sets.
 */
final class SimulatedControlPlane {
  static final Duration TIMEOUT = Duration.ofSeconds(120);
  static final List<Integer> CONTROLLER_IDS = List.of(0, 1, 2);
  static final String SOURCE = "events";
  static final String SINK = "totals";
  static final LogGroup SOURCE_GROUP = new LogGroup(LogGroup.Kind.SOURCE, 0);
  static final LogGroup OUTPUT_GROUP = new LogGroup(LogGroup.Kind.OUTPUT, 0);
  static final SealSpec TIMED_SEAL = new SealSpec(List.of(0), 1, 1, 1);
  static final Schema SCHEMA =
      Schema.of(Field.of("key", FieldType.INT64), Field.of("time", FieldType.TIMESTAMP));
  static final Bundle BUNDLE = new Bundle("pipeline: test", Map.of(), List.of(), Map.of());

  final Simulation simulation;
  final InMemoryConsensusGroup consensus = new InMemoryConsensusGroup(CONTROLLER_IDS.size());
  final List<NodeSpec> specs = new ArrayList<>();

  /** By node id, a declaration with which the node starts only its agent. */
  final Map<Integer, NodeSpec> changedSpecs = new TreeMap<>();

  final Map<Integer, Long> heapBytesByNodeId = new TreeMap<>();
  final Map<Integer, NodeAgent> agents = new TreeMap<>();
  final Map<Integer, IngestRole> ingestRoles = new TreeMap<>();
  final AdminClient admin;
  final IntFunction<List<ProducerProgress>> scriptedProgress;

  /** Returns the status of a node's replica, or null to report none. */
  interface ShardScript {
    ShardStatus getStatus(int nodeId, ShardPlacement placement);
  }

  ShardScript shardScript = (_, placement) -> createStatus(placement, null, 0);

  /** By node id, the share of a worker's time that each of its replicas takes. */
  IntToDoubleFunction replicaBusyShare = _ -> 0;

  /** By node id, whether the worker's replicas report that they delay the output. */
  IntPredicate isDelayingOutput = _ -> false;

  BiConsumer<NodeContext, ControllerRole> onControllerStart = (_, _) -> {};

  LeaderContext leader;
  private final boolean isUpgrading;

  SimulatedControlPlane(long seed, int ingestCount, int workerCount) {
    this(seed, ingestCount, workerCount, null);
  }

  SimulatedControlPlane(
      long seed,
      int ingestCount,
      int workerCount,
      IntFunction<List<ProducerProgress>> scriptedProgress) {
    this(seed, ingestCount, workerCount, scriptedProgress, false);
  }

  /** {@code isUpgrading} starts the cluster at the lowest feature level, as a rolling upgrade. */
  SimulatedControlPlane(
      long seed,
      int ingestCount,
      int workerCount,
      IntFunction<List<ProducerProgress>> scriptedProgress,
      boolean isUpgrading) {
    this.scriptedProgress = scriptedProgress;
    this.isUpgrading = isUpgrading;
    simulation = new Simulation(seed);
    CONTROLLER_IDS.forEach(id -> specs.add(Simulation.createNodeSpec(id, NodeRole.CONTROLLER)));
    for (int index = 0; index < ingestCount + workerCount; index++) {
      specs.add(
          Simulation.createNodeSpec(
              specs.size(), index < ingestCount ? NodeRole.INGEST : NodeRole.WORKER));
    }
    specs.forEach(spec -> simulation.addNode(spec, this::startNode));
    admin = connect(simulation.addClient()).getAdminClient();
    waitFor(admin.waitUntilReady(TIMEOUT));
  }

  static Topology createTopology(
      SealSpec seal,
      int producerCount,
      long sessionTimeoutMillis,
      int shardCount,
      long retentionMillis) {
    List<String> producers = IntStream.range(0, producerCount).mapToObj(Integer::toString).toList();
    return new Topology(
        "test",
        List.of(new Source(SOURCE, SCHEMA, seal, producers, sessionTimeoutMillis, Map.of(), 0)),
        List.of(
            new Stage(
                "stage",
                Stage.Mode.SEAL,
                shardCount,
                List.of(),
                List.of(0),
                List.of(0),
                List.of(0))),
        List.of(new Feed(SOURCE_GROUP, 0, true)),
        List.of(new Output("output", 0, SCHEMA, true)),
        List.of(new Sink(SINK, SCHEMA, List.of(0), retentionMillis)));
  }

  static ShardStatus createStatus(
      ShardPlacement placement, ShardStatus.Checkpoint checkpoint, long outputOffset) {
    return createStatus(placement, checkpoint, outputOffset, 0);
  }

  static ShardStatus createStatus(
      ShardPlacement placement,
      ShardStatus.Checkpoint checkpoint,
      long outputOffset,
      long rebuildProgress) {
    List<LogPosition> outputs =
        List.of(new LogPosition(OUTPUT_GROUP.getLog(placement.shard()), outputOffset));
    return new ShardStatus(
        placement.stage(),
        placement.shard(),
        List.of(),
        0,
        outputs,
        null,
        false,
        checkpoint,
        rebuildProgress,
        0,
        null,
        null);
  }

  void deploy(int producerCount, long sessionTimeoutMillis) {
    deploy(createTopology(TIMED_SEAL, producerCount, sessionTimeoutMillis, 1, Sink.UNTIL_CONSUMED));
  }

  /** Deploys a source with {@code groups}, whose own session timeout is 10 s. */
  void deployGroups(List<ProducerGroup> groups) {
    Topology base = createTopology(TIMED_SEAL, 0, 10_000, 1, Sink.UNTIL_CONSUMED);
    List<String> names = groups.stream().flatMap(group -> group.members().stream()).toList();
    Source source =
        new Source(
            SOURCE,
            SCHEMA,
            TIMED_SEAL,
            names,
            10_000,
            Map.of(),
            0,
            List.of(),
            null,
            groups,
            0,
            List.of(),
            Map.of(),
            0,
            null,
            0);
    deploy(
        new Topology(
            base.name(),
            List.of(source),
            base.stages(),
            base.feeds(),
            base.outputs(),
            base.sinks()));
  }

  void deploy(Topology topology) {
    if (isUpgrading) {
      // AdminClient refuses to deploy below the highest feature level.
      BundleChunk chunk = BundleEncoding.createChunks(BUNDLE).getFirst();
      call(Principal.Role.ADMIN, new UploadChunk(chunk));
      call(Principal.Role.ADMIN, new Deploy(new Deployment(topology, chunk.fingerprint(), 1)));
    } else {
      waitFor(admin.deploy(BUNDLE, topology));
    }
    waitFor(admin.waitUntilReady(TIMEOUT));
  }

  SimulatedNode addWorker() {
    return simulation.addNode(simulation.getNodes().size(), NodeRole.WORKER, this::startNode);
  }

  SealflowClient connect(SimulatedClient process) {
    return new SealflowClient(process.getLoop(), process.getNetwork(), specs);
  }

  Producer openProducer(SimulatedClient process, String name) {
    return waitFor(connect(process).openProducer(ProducerOptions.of(SOURCE, name)));
  }

  Producer openProducer(String name) {
    return openProducer(simulation.addClient(), name);
  }

  /** Makes one call as {@code principal}. */
  <R> R call(Principal.Role role, ControlRequest<R> request) {
    SealflowClient client = connect(simulation.addClient(new Principal(role, "*")));
    CompletableFuture<R> result = new CompletableFuture<>();
    client
        .getLoop()
        .execute(
            () ->
                client
                    .getControllerClient()
                    .call(request, TIMEOUT, result::complete, result::completeExceptionally));
    return waitFor(result);
  }

  /** Returns the committed metadata of the latest leader. */
  ClusterMetadata getMetadata() {
    return leader.getMetadata();
  }

  SealMap getClosedRegion() {
    return getMetadata().getClosure(0).region();
  }

  <T> T waitFor(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT.multipliedBy(2));
  }

  /** Returns the simulated time that passed until {@code condition} held. */
  Duration waitUntil(BooleanSupplier condition) {
    long startNanos = simulation.getElapsedNanos();
    simulation.runUntil(condition, TIMEOUT);
    return Duration.ofNanos(simulation.getElapsedNanos() - startNanos);
  }

  void runForSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  private void startNode(NodeContext context) {
    int nodeId = context.node().id();
    if (changedSpecs.containsKey(nodeId)) {
      new NodeAgent(
          new NodeContext(
              changedSpecs.get(nodeId),
              context.incarnation(),
              context.loop(),
              context.network(),
              context.disk(),
              context.metrics()),
          CONTROLLER_IDS);
      return;
    }
    ScriptedLoadLoop loop = new ScriptedLoadLoop(context.loop());
    NodeAgent agent =
        new NodeAgent(
            loop.replaceLoop(context),
            CONTROLLER_IDS,
            List.of(),
            List.of(),
            heapBytesByNodeId.getOrDefault(nodeId, 0L));
    agents.put(nodeId, agent);
    Set<NodeRole> roles = context.node().roles();
    if (roles.contains(NodeRole.CONTROLLER)) {
      ControllerRole controller =
          new ControllerRole(
              context, agent, consensus.createMember(context), this::startLogCoordinator, specs);
      onControllerStart.accept(context, controller);
    } else if (roles.contains(NodeRole.WORKER)) {
      startWorker(nodeId, agent, loop);
    } else if (scriptedProgress != null) {
      agent.setProgressProvider(
          new ProducerProgress.Provider() {
            @Override
            public List<ProducerProgress> getProducerProgress() {
              return scriptedProgress.apply(nodeId);
            }

            @Override
            public void addMarkListener(Runnable listener) {
              context.loop().scheduleRepeating(Duration.ofMillis(50), listener);
            }
          });
    } else {
      FileJournal journal = FileJournal.open(context.loop(), context.disk(), JournalSettings.SMALL);
      IngestRole ingest =
          new IngestRole(context, agent.getMetadata(), agent.getControllerClient(), journal);
      ingestRoles.put(nodeId, ingest);
      agent.setProgressProvider(ingest);
    }
  }

  private void startWorker(int nodeId, NodeAgent agent, ScriptedLoadLoop loop) {
    Supplier<Stream<ShardPlacement>> placements =
        () ->
            agent.getMetadata().getShardPlacements().stream()
                .filter(placement -> placement.nodes().contains(nodeId));
    AtomicLong replicaBusyNanos = new AtomicLong();
    loop.scheduleRepeating(
        Duration.ofSeconds(1),
        () -> {
          long nanos = (long) (replicaBusyShare.applyAsDouble(nodeId) * 1e9);
          replicaBusyNanos.addAndGet(nanos);
          loop.addBusyNanos(nanos * placements.get().count());
        });
    agent.setWorkerStatusSource(
        () ->
            placements
                .get()
                .map(placement -> shardScript.getStatus(nodeId, placement))
                .filter(Objects::nonNull)
                .map(
                    status ->
                        withLoad(status, replicaBusyNanos.get(), isDelayingOutput.test(nodeId)))
                .toList());
  }

  private static ShardStatus withLoad(
      ShardStatus status, long busyNanos, boolean isDelayingOutput) {
    return new ShardStatus(
        status.stage(),
        status.shard(),
        status.inputs(),
        status.appliedStep(),
        status.outputs(),
        status.committedInput(),
        status.hasPendingWork(),
        status.checkpoint(),
        status.rebuildProgress(),
        busyNanos,
        status.poisonStop(),
        status.alarm(),
        status.cuts(),
        status.recordEnds(),
        isDelayingOutput,
        status.checkpointBytes(),
        status.isDeferringInput(),
        status.stepSliceCount(),
        false);
  }

  private LogCloser startLogCoordinator(LeaderContext context, ProducerAdmission admission) {
    leader = context;
    if (isUpgrading && context.getMetadata().getClusterId() == 0) {
      // Without a registered release, the first registration would raise the level.
      context
          .getStore()
          .commit(
              context
                  .getStore()
                  .beginTransaction()
                  .put(new ClusterIdentity(1, SoftwareRelease.CURRENT.minLevel()))
                  .put(new NodeRecord(specs.getFirst(), 0, false, false, 0)),
              _ -> {});
    }
    return new LogCoordinator(context, admission);
  }
}
