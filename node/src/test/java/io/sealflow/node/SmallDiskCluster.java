package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedClient;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Three servers with small disks, which requires throughout that no disk runs out of space. */
final class SmallDiskCluster {
  static final long RESERVE_BYTES = 1 << 20;
  static final Duration TIMEOUT = Duration.ofMinutes(10);
  static final JournalSettings JOURNAL =
      new JournalSettings(64 << 10, 16 << 10, 64L << 30, RESERVE_BYTES, Duration.ofMillis(2));

  private static final int SERVER_COUNT = 3;
  private static final Duration READ_DURATION = Duration.ofSeconds(5);
  private static final Duration CHECK_PERIOD = Duration.ofMillis(20);

  /** How the nodes of a server use its disks. */
  enum Layout {
    ONE_NODE(1, 0),
    ONE_WORKER(1, 1),
    SEVERAL_NODES(2, 2),
    /** The worker has a second disk of the same size. */
    SEPARATE_DISKS(1, 1);

    final int ingestCount;
    final int separateWorkerCount;

    Layout(int ingestCount, int separateWorkerCount) {
      this.ingestCount = ingestCount;
      this.separateWorkerCount = separateWorkerCount;
    }
  }

  private final Simulation simulation;
  private final AssembledCluster cluster;
  private final SealflowClient client;

  SmallDiskCluster(
      Simulation simulation,
      Layout layout,
      long diskBytes,
      long memoryBudgetBytes,
      JournalSettings journal) {
    this.simulation = simulation;
    List<NodeSpec> nodes = new ArrayList<>();
    for (int index = 0; index < layout.ingestCount + layout.separateWorkerCount; index++) {
      for (int server = 0; server < SERVER_COUNT; server++) {
        nodes.add(Simulation.createNodeSpec(nodes.size(), getRoles(layout, index)));
      }
    }
    WorkerSettings workers =
        new WorkerSettings(memoryBudgetBytes, Duration.ofSeconds(5), 1 << 20, 1 << 12, 0)
            .fitToJournal(journal);
    cluster = new AssembledCluster(simulation, nodes, workers, journal);
    for (SimulatedNode node : simulation.getNodes()) {
      if (node.getSpec().id() >= SERVER_COUNT && layout != Layout.SEPARATE_DISKS) {
        node.getDisk()
            .shareFileSystem(simulation.getNode(node.getSpec().id() % SERVER_COUNT).getDisk());
      }
      node.getDisk().setCapacityBytes(diskBytes);
    }
    client = connect(simulation.addClient());
  }

  private static NodeRole[] getRoles(Layout layout, int index) {
    if (layout == Layout.ONE_NODE) {
      return new NodeRole[] {NodeRole.CONTROLLER, NodeRole.INGEST, NodeRole.WORKER};
    }
    return index == 0
        ? new NodeRole[] {NodeRole.CONTROLLER, NodeRole.INGEST}
        : new NodeRole[] {index < layout.ingestCount ? NodeRole.INGEST : NodeRole.WORKER};
  }

  SealflowClient connect(SimulatedClient process) {
    return cluster.connect(process);
  }

  void deployPipeline(String pipeline, int shardCount) {
    Bundle bundle = Bundles.create(pipeline, Map.of(PlannerOptions.SHARDS, "" + shardCount));
    waitFor(client.getAdminClient().waitUntilReady(TIMEOUT));
    waitFor(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  /** Returns the nodes that have no role but that of a worker. */
  List<SimulatedNode> getSeparateWorkers() {
    return simulation.getNodes().stream()
        .filter(node -> node.getSpec().roles().equals(Set.of(NodeRole.WORKER)))
        .toList();
  }

  List<String> getStorageAlarms() {
    return waitFor(client.getAdminClient().getStorageAlarms());
  }

  /** Returns the sum of the field {@code n} in {@code sink}, once the pipeline has drained. */
  long sumCounts(String sink) {
    List<LogPosition> ends = waitFor(client.getAdminClient().waitUntilDrained(TIMEOUT));
    return sumCountsUntil(sink, consumer -> consumer.hasReached(ends));
  }

  /** As {@link #sumCounts}, for what a consumer receives within {@link #READ_DURATION}. */
  long sumAvailableCounts(String sink) {
    long endNanos = simulation.getElapsedNanos() + READ_DURATION.toNanos();
    return sumCountsUntil(sink, _ -> simulation.getElapsedNanos() >= endNanos);
  }

  private long sumCountsUntil(String sink, Predicate<SinkConsumer> isComplete) {
    long[] sum = {0};
    try (SinkConsumer consumer = waitFor(client.openConsumer(ConsumerOptions.of(sink)))) {
      waitUntil(
          () -> {
            for (SinkBatch batch; (batch = HourlyTotalsJob.pollBatch(consumer)) != null; ) {
              sum[0] += Arrays.stream(batch.getColumn("n").values(), 0, batch.getRowCount()).sum();
            }
            return isComplete.test(consumer);
          });
    }
    return sum[0];
  }

  <T> T waitFor(CompletableFuture<T> future) {
    waitUntil(future::isDone);
    return future.join();
  }

  void runFor(Duration duration) {
    long endNanos = simulation.getElapsedNanos() + duration.toNanos();
    while (simulation.getElapsedNanos() < endNanos) {
      runPeriod();
    }
  }

  void waitUntil(BooleanSupplier condition) {
    long endNanos = simulation.getElapsedNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getElapsedNanos())
          .withFailMessage(() -> "no progress within " + TIMEOUT + ":\n" + describeDisks())
          .isLessThan(endNanos);
      runPeriod();
    }
  }

  private void runPeriod() {
    simulation.runFor(CHECK_PERIOD);
    for (SimulatedNode node : simulation.getNodes()) {
      assertThat(node.isRunning() && node.getDisk().getFreeBytes() >= RESERVE_BYTES / 16)
          .withFailMessage(() -> node + " has run out of disk space:\n" + describeDisks())
          .isTrue();
    }
  }

  private String describeDisks() {
    return simulation.getNodes().stream()
        .map(SmallDiskCluster::describeDisk)
        .collect(Collectors.joining("\n"));
  }

  private static String describeDisk(SimulatedNode node) {
    Map<String, Long> bytesByKind = new TreeMap<>();
    node.getDisk()
        .getFileSizes()
        .forEach(
            (path, size) -> bytesByKind.merge(path.replaceAll("-[^/]*$", ""), size, Long::sum));
    bytesByKind.values().removeIf(size -> size < 4096);
    return "%s: %d bytes free, %s, %s"
        .formatted(
            node,
            node.getDisk().getFreeBytes(),
            node.getDisk().getClaims().getTotalClaim(),
            bytesByKind);
  }
}
