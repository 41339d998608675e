package io.sealflow.node;

import static java.util.Objects.requireNonNull;

import io.sealflow.client.SealflowClient;
import io.sealflow.controller.ratis.RatisConsensus;
import io.sealflow.controller.replacement.UpgradePlanner;
import io.sealflow.controller.store.ReplayedMetadata;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.gateway.http.GatewayHandler;
import io.sealflow.logclient.writer.FailoverWarmUp;
import io.sealflow.migration.LegacyBundles;
import io.sealflow.migration.LegacySnapshots;
import io.sealflow.node.pipeline.CurrentRulesPlanner;
import io.sealflow.node.pipeline.ReplacementWarmUp;
import io.sealflow.node.security.CredentialGuard;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.engine.CompiledPipeline;
import io.sealflow.protocol.env.Disk;
import io.sealflow.protocol.env.EventLoop;
import io.sealflow.protocol.env.Metrics;
import io.sealflow.protocol.env.NodeContext;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.metadata.Handover;
import io.sealflow.protocol.metadata.MetadataChange;
import io.sealflow.protocol.metadata.NodeRecord;
import io.sealflow.protocol.metadata.RecordKey;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.wire.SoftwareRelease;
import io.sealflow.storage.feed.FeedServer;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import io.sealflow.transport.Credential;
import io.sealflow.transport.FeatureLevel;
import io.sealflow.transport.NettyEventLoop;
import io.sealflow.transport.NettyNetwork;
import io.sealflow.worker.WorkerSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs a node in this process, on real sockets and files. Any failure halts the process. */
public final class NodeServer {
  private static final Duration READINESS_POLL_DELAY = Duration.ofMillis(20);
  private static final Duration HEAP_CHECK_PERIOD = Duration.ofSeconds(1);

  /** Precedes the reason for an exit in the log. */
  static final String FAILURE_PREFIX = "error: ";

  static final String OUT_OF_MEMORY_MESSAGE =
      FAILURE_PREFIX
          + "the node is out of memory, and a restart alone will not help. "
          + HeapMonitor.REMEDY;

  /** Encoded in advance, because it is written while the heap is full. */
  private static final byte[] OUT_OF_MEMORY_LINE =
      (OUT_OF_MEMORY_MESSAGE + "\n").getBytes(StandardCharsets.UTF_8);

  private static final int FAILURE_EXIT_STATUS = 3;

  private final ClusterFile cluster;
  private final NodeSpec node;
  private final NodeSettings settings;
  private final DataDirectory directory;
  private final NettyEventLoop loop;
  private final int processNodeCount;
  private final NodeMetrics metrics = new NodeMetrics();
  private final HeapMonitor heapMonitor;
  private @Nullable NodeAssembly assembly;

  private NodeServer(
      ClusterFile cluster, NodeSpec node, int processNodeCount, HeapMonitor heapMonitor) {
    this.processNodeCount = processNodeCount;
    this.heapMonitor = heapMonitor;
    loop =
        new NettyEventLoop(processNodeCount == 1 ? "node" : node.name(), NodeServer::haltProcess);
    this.cluster = cluster;
    this.node = node;
    settings = NodeSettings.parse(cluster);
    directory = settings.getDataDirectory(node);
  }

  /** Sets the log levels of a node; called before the first logger is created. */
  public static void configureLogging() {
    Properties properties = System.getProperties();
    properties.putIfAbsent("org.slf4j.simpleLogger.log.io.sealflow", "info");
  }

  /**
   * Runs the nodes of the process or node {@code name}, each on its own event loop, until the
   * process ends. Throws only if one cannot start.
   */
  public static void run(ClusterFile cluster, String name)
      throws IOException, InterruptedException {
    JdkRelease.requireSupportedVersion(Runtime.version());
    NodeJvm.detectWideVectors();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltProcess(failure));
    List<NodeSpec> nodes = HostNodes.getProcessNodes(cluster, name);
    HeapMonitor heapMonitor = new HeapMonitor(nodes.size());
    List<NodeServer> servers =
        nodes.stream()
            .map(node -> new NodeServer(cluster, node, nodes.size(), heapMonitor))
            .toList();
    Credential credential = Credential.read(cluster.getCredentialFile("node"));
    servers.forEach(
        server -> RunningReleaseCheck.checkCluster(cluster, credential, server.directory));
    long restoredBytes = 0;
    for (NodeServer server : servers) {
      server.directory.claim(credential.getClusterId(), server.node.id());
      restoredBytes += RestoreEstimate.estimateHeapBytes(server.directory.getPath());
    }
    if (nodes.stream().anyMatch(NodeServer::holdsData)) {
      HeapPrefaulter.startThread(restoredBytes);
    }
    for (NodeServer server : servers) {
      server.start(credential);
    }
    Runtime.getRuntime().addShutdownHook(new Thread(() -> handOver(servers), "graceful-stop"));
    Thread.currentThread().join();
  }

  /** Runs after SIGTERM. The process ends when this returns. */
  private static void handOver(List<NodeServer> servers) {
    CompletableFuture.allOf(
            servers.stream()
                .filter(server -> server.directory.isReady(ProcessHandle.current().pid()))
                .map(NodeServer::startHandover)
                .toArray(CompletableFuture<?>[]::new))
        .completeOnTimeout(null, GracefulStop.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private CompletableFuture<Void> startHandover() {
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(_ -> Objects.requireNonNull(assembly).handOver(), loop);
  }

  /** Ends the process at once, so that nothing more is acknowledged after {@code failure}. */
  static void haltProcess(Throwable failure) {
    try {
      if (failure instanceof OutOfMemoryError) {
        System.err.write(OUT_OF_MEMORY_LINE, 0, OUT_OF_MEMORY_LINE.length);
        System.err.println(failure);
      } else {
        LoggerFactory.getLogger(NodeServer.class).error("The node stops", failure);
        System.err.println(FAILURE_PREFIX + failure);
      }
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_STATUS);
    }
  }

  private static boolean holdsData(NodeSpec node) {
    return node.roles().contains(NodeRole.WORKER) || node.roles().contains(NodeRole.INGEST);
  }

  private void start(Credential credential) throws IOException {
    CredentialGuard guard = new CredentialGuard(cluster, credential, directory.getPath());
    FeatureLevel level =
        new FeatureLevel(
            SoftwareRelease.CURRENT,
            directory.findFeatureLevel().orElseThrow(),
            directory::storeFeatureLevel);
    NettyNetwork network = openNetwork(credential, guard, level);
    ExecutorService backgroundThreads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("background-", 0).daemon().factory());
    if (node.roles().contains(NodeRole.INGEST)) {
      backgroundThreads.execute(FailoverWarmUp::linkMessageCode);
    }
    Disk disk = openDisk(backgroundThreads, level);
    long incarnation = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    NodeContext context = new NodeContext(node, incarnation, loop, network, disk, metrics);
    JournalSettings journalSettings =
        JournalSettings.DEFAULT
            .shareMemory(processNodeCount)
            .withBudgetBytes(settings.diskBudgetBytes())
            .fitToDisk(Files.getFileStore(directory.getPath()).getTotalSpace());
    Path raftDirectory = directory.getPath().resolve("raft");
    NodeAssembly.Configuration configuration =
        new NodeAssembly.Configuration(
            cluster.nodes(),
            _ ->
                new RatisConsensus(
                    context,
                    cluster.nodes(),
                    raftDirectory,
                    new TmpfsMemory(TmpfsMemory.DEFAULT_DIRECTORY, raftDirectory),
                    ReplayedMetadata::new),
            this::compilePipeline,
            backgroundThreads,
            journalSettings,
            WorkerSettings.DEFAULT
                .shareMemory(processNodeCount)
                .fitToJournal(journalSettings)
                .withCallbackTimeout(settings.callbackTimeout()),
            FeedServer.DEFAULT_PEERS_PER_TICK,
            settings.upgradesRules()
                ? new CurrentRulesPlanner(backgroundThreads)
                : UpgradePlanner.NONE,
            openArchive());
    metrics.addCollector(samples -> collectMetrics(samples, disk));
    startHttpServer(credential, guard);

    loop.execute(
        () -> {
          assembly = new NodeAssembly(context, configuration);
          assembly.findStatePool().ifPresent(heapMonitor::limitCache);
          assembly.setDeclaredNodes(new DeclaredNodes(cluster));
          assembly.getMetadata().addListener(change -> handleMetadataChange(change, network));
          guard.start(context, assembly.getMetadata(), assembly.getControllerClient(), network);
          pollReadiness(loop);
          loop.scheduleRepeating(HEAP_CHECK_PERIOD, heapMonitor::checkUsage);
        });
  }

  private NettyNetwork openNetwork(
      Credential credential, CredentialGuard guard, FeatureLevel level) {
    NettyNetwork network =
        NettyNetwork.listen(
            loop,
            cluster,
            node,
            credential,
            guard.getRevocations(),
            guard::areRevocationsKnown,
            level);
    network.setMismatchListener(reason -> haltProcess(new ClusterException(reason)));
    return network;
  }

  private Disk openDisk(Executor backgroundThreads, FeatureLevel level) throws IOException {
    Path path = directory.getPath();
    new StartReserve(path).startRestoring(loop, backgroundThreads);
    return new FileDisk(
        path,
        loop,
        backgroundThreads,
        NodeServer::haltProcess,
        level::get,
        new DiskClaimFiles(path, System::nanoTime));
  }

  private @Nullable ArchiveConfiguration openArchive() {
    ArchiveSettings archive = settings.archive();
    return archive == null
        ? null
        : archive.openArchive(
            Runtime.getRuntime().maxMemory() / processNodeCount,
            RestoreRequest.exists(directory.getPath()));
  }

  private void startHttpServer(Credential credential, CredentialGuard guard) throws IOException {
    GatewayHandler gateway =
        node.roles().contains(NodeRole.GATEWAY)
            ? new GatewayHandler(
                () -> SealflowClient.connect(cluster, credential, List.of(node.id())),
                bundle -> Bundles.analyze(LegacyBundles.addMissingPlan(bundle)),
                guard::findRefusal,
                guard::areRevocationsCurrent)
            : null;
    var _ =
        new NodeHttpServer(guard, loop, metrics, this::isReady, gateway)
            .start(cluster, node, credential);
  }

  private CompiledPipeline compilePipeline(Bundle bundle) {
    CompiledPipeline compiled =
        new PipelineCompiler(new LegacySnapshots()).compile(LegacyBundles.addMissingPlan(bundle));
    if (node.roles().contains(NodeRole.INGEST)) {
      try {
        ReplacementWarmUp.linkReplacementCode(compiled);
      } catch (RuntimeException failure) {
        LoggerFactory.getLogger(NodeServer.class).warn("Cannot rehearse a replacement", failure);
      }
    }

    return compiled;
  }

  private void handleMetadataChange(MetadataChange change, NettyNetwork network) {
    if (change.affects(RecordKey.Kind.ARCHIVE_RESTORE)
        || change.affects(RecordKey.Kind.PENDING_DOWNLOADS)
        || change.affects(RecordKey.Kind.CLUSTER_IDENTITY)) {
      RestoreRequest.deleteIfFinished(directory.getPath(), requireNonNull(assembly).getMetadata());
    }
    for (NodeRecord record : change.getUpdated(NodeRecord.class)) {
      network.addNode(record.spec());
    }
    // The worker role, which listens first, has dropped the state of the replaced version.
    if (node.roles().contains(NodeRole.WORKER) && !change.getUpdated(Handover.class).isEmpty()) {
      heapMonitor.collectDroppedState(Objects.requireNonNull(assembly).getRetainedBytes());
    }
  }

  private void pollReadiness(EventLoop loop) {
    if (!isReady()) {
      loop.schedule(READINESS_POLL_DELAY, () -> pollReadiness(loop));
    } else {
      directory.markReady();
      LoggerFactory.getLogger(NodeServer.class)
          .info("Node {} has joined the cluster as {}", node.name(), node.roles());
    }
  }

  private boolean isReady() {
    return assembly != null && assembly.isReady();
  }

  private void collectMetrics(Metrics.Samples samples, Disk disk) {
    samples.add("sealflow_node_ready", Map.of(), isReady() ? 1 : 0);
    samples.add("sealflow_heap_live_ratio", Map.of(), heapMonitor.getLiveRatio());
    samples.add("sealflow_disk_free_bytes", Map.of(), (double) disk.getFreeBytes());
  }
}
