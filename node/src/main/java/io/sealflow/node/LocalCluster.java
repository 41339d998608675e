package io.sealflow.node;

import io.sealflow.client.SealflowClient;
import io.sealflow.node.security.CertificateAuthority;
import io.sealflow.protocol.env.DurableFiles;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.transport.ClusterException;
import io.sealflow.transport.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The node processes of a cluster on this host. They end when it is closed or when this process
 * ends, even by SIGKILL. A signal or a restart reaches all nodes of a process. All methods may be
 * called from any thread.
 */
public final class LocalCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration START_TIMEOUT_PER_NODE = Duration.ofSeconds(3);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_START_ATTEMPTS = 3;

  private final ClusterFile cluster;
  private final Map<Integer, NodeSpec> nodesById = new LinkedHashMap<>();
  private final Map<String, NodeProcess> processes = new LinkedHashMap<>();
  private final Thread shutdownHook = new Thread(this::stopProcesses, "stop-cluster");

  private LocalCluster(ClusterFile cluster, List<NodeSpec> nodes) {
    this.cluster = cluster;
    int localNodeCount = Math.max(nodes.size(), HostNodes.findLocalNodes(cluster).size());
    for (NodeSpec node : nodes) {
      nodesById.put(node.id(), node);
      processes.computeIfAbsent(
          node.process(), _ -> new NodeProcess(cluster, node, localNodeCount));
    }
  }

  /**
   * Starts the cluster in {@code directory}, generating its file from {@code layout} if there is
   * none, and waits until every node has joined.
   */
  public static LocalCluster start(Path directory, ClusterLayout layout) {
    Path path = directory.toAbsolutePath().resolve(ClusterFile.DEFAULT_NAME);
    if (Files.exists(path)) {
      return start(path);
    }
    for (int attempt = 1; ; attempt++) {
      ClusterFile cluster = new ClusterFile(path, layout.createNodes(), layout.settings());
      boolean hadData = Files.exists(NodeSettings.parse(cluster).dataDirectory());
      createDirectory(directory);
      cluster.write();
      try {
        return start(path);
      } catch (ClusterException exception) {
        // Another process can bind a port between its selection and the node's start.
        boolean isPortTaken = String.valueOf(exception.getMessage()).contains("cannot listen on");
        if (!isPortTaken || hadData || attempt == MAX_START_ATTEMPTS) {
          throw exception;
        }
        DirectoryTrees.delete(NodeSettings.parse(cluster).dataDirectory());
      }
    }
  }

  /** Creates the credentials of a cluster that is later generated in {@code directory}. */
  public static void createLoopbackCredentials(Path directory) {
    Path path = directory.toAbsolutePath().resolve(ClusterFile.DEFAULT_NAME);
    CertificateAuthority.createClusterCredentials(
        new ClusterFile(path, ClusterLayout.DEFAULT.createNodes(), Map.of()));
  }

  /** Starts this host's nodes of a cluster file, and waits until each has joined. */
  public static LocalCluster start(Path clusterPath) {
    ClusterFile cluster = ClusterFile.read(clusterPath);
    return start(cluster, HostNodes.findLocalNodes(cluster));
  }

  /** Starts {@code nodes}, and waits until each has joined the cluster. */
  public static LocalCluster start(ClusterFile cluster, List<NodeSpec> nodes) {
    LocalCluster started = new LocalCluster(cluster, nodes);
    // A host of a larger cluster must use the cluster's credentials and not create its own.
    if (HostNodes.findLocalNodes(cluster).size() == cluster.nodes().size()
        && Files.notExists(cluster.getCredentialFile("node"))) {
      CertificateAuthority.createClusterCredentials(cluster);
    }
    Runtime.getRuntime().addShutdownHook(started.shutdownHook);
    try {
      started.processes.values().forEach(NodeProcess::start);
      started.waitUntilReady();
      return started;
    } catch (RuntimeException exception) {
      started.close();
      throw exception;
    }
  }

  public Path getClusterFile() {
    return cluster.path();
  }

  /** Connects as the administrator. The caller closes the client. */
  public SealflowClient connect() {
    return SealflowClient.connect(cluster.path());
  }

  public List<NodeSpec> getNodes() {
    return List.copyOf(nodesById.values());
  }

  public List<NodeSpec> getNodes(NodeRole role) {
    return getNodes().stream().filter(node -> node.roles().contains(role)).toList();
  }

  /** Returns whether the node's process exists, even if it is paused. */
  public boolean isRunning(int nodeId) {
    return getProcess(nodeId).isRunning();
  }

  public long getProcessId(int nodeId) {
    return getProcess(nodeId).getProcessId();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill(int nodeId) {
    getProcess(nodeId).kill();
  }

  /** Sends SIGSTOP. */
  public void pause(int nodeId) {
    getProcess(nodeId).pause();
  }

  /** Lets the node run for half of the time, until {@link #resume}. */
  public void halveSpeed(int nodeId) {
    getProcess(nodeId).halveSpeed();
  }

  public void resume(int nodeId) {
    getProcess(nodeId).resume();
  }

  /** Starts the node, killing it first if it runs. Does not wait until it has joined. */
  public void restart(int nodeId) {
    getProcess(nodeId).start();
  }

  /** Kills the node and deletes its data. */
  public void wipe(int nodeId) {
    kill(nodeId);
    DirectoryTrees.delete(getDataDirectory(nodeId));
  }

  /** Copies the node's data for {@link #rollBack}, pausing the node during the copy. */
  public void saveSnapshot(int nodeId) {
    pause(nodeId);
    try {
      DirectoryTrees.copy(getDataDirectory(nodeId), getSnapshotDirectory(nodeId));
    } finally {
      resume(nodeId);
    }
  }

  /** Kills the node and returns its data to the last {@link #saveSnapshot}. */
  public void rollBack(int nodeId) {
    kill(nodeId);
    DirectoryTrees.copy(getSnapshotDirectory(nodeId), getDataDirectory(nodeId));
  }

  /** Returns the user and system time of all starts, divided among the nodes of the process. */
  public Duration getCpuTime(int nodeId) {
    return getProcess(nodeId).getCpuTime().dividedBy(getProcess(nodeId).getNodeCount());
  }

  public Path getLogFile(int nodeId) {
    return getProcess(nodeId).getLogFile();
  }

  public Path getDataDirectory(int nodeId) {
    return NodeSettings.parse(cluster).getDataDirectory(getNode(nodeId)).getPath();
  }

  /**
   * Throws {@link ClusterException}, with the cause from its log, if a node has ended by itself.
   */
  public void checkRunning() {
    processes.values().forEach(NodeProcess::checkRunning);
  }

  /** Waits until every running node has joined the cluster since its latest start. */
  public void waitUntilReady() {
    Duration timeout = START_TIMEOUT.plus(START_TIMEOUT_PER_NODE.multipliedBy(nodesById.size()));
    if (!Polling.waitUntil(() -> findUnreadyNodeNames().isEmpty(), timeout)) {
      throw new ClusterException(
          "the nodes %s have not joined the cluster within %d s; their logs are in %s"
              .formatted(
                  findUnreadyNodeNames(),
                  timeout.toSeconds(),
                  cluster.path().resolveSibling("logs")));
    }
  }

  /** Leaves the nodes running after {@link #close} and after the end of this process. */
  public void detach() {
    processes.values().forEach(NodeProcess::detach);
  }

  /** Stops the nodes. Their data stays. */
  @Override
  public void close() {
    stopProcesses();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException shuttingDown) {
      // The hook is running, and finds the processes stopped.
    }
  }

  private void stopProcesses() {
    processes.values().forEach(NodeProcess::requestExit);
    Polling.waitUntil(
        () -> processes.values().stream().noneMatch(NodeProcess::isRunning), EXIT_TIMEOUT);
    processes.values().forEach(NodeProcess::kill);
  }

  private List<String> findUnreadyNodeNames() {
    List<String> names =
        processes.values().stream()
            .filter(process -> process.isRunning() && !process.isReady())
            .map(NodeProcess::getName)
            .toList();
    checkRunning();
    return names;
  }

  private Path getSnapshotDirectory(int nodeId) {
    Path dataDirectory = getDataDirectory(nodeId);
    return dataDirectory.resolveSibling(dataDirectory.getFileName() + "@snapshot");
  }

  private NodeProcess getProcess(int nodeId) {
    return Objects.requireNonNull(processes.get(getNode(nodeId).process()));
  }

  private NodeSpec getNode(int nodeId) {
    NodeSpec node = nodesById.get(nodeId);
    if (node == null) {
      throw new IllegalArgumentException("nodeId " + nodeId + " is not in " + nodesById.keySet());
    }
    return node;
  }

  private static void createDirectory(Path directory) {
    try {
      DurableFiles.createDirectories(directory);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
