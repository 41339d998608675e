package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.archive.ArchiveConfiguration;
import io.sealflow.protocol.control.ArchiveRequests.ArchiveStatus;
import io.sealflow.protocol.env.ObjectStore;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.SimulatedObjectStore;
import io.sealflow.simulator.Simulation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Assembled nodes with an archive, and a client that follows their restores. */
final class ArchivedCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  final Simulation simulation;
  final SimulatedObjectStore store;
  final AssembledCluster nodes;
  SealflowClient client;

  /** Starts three nodes with all roles. */
  ArchivedCluster(long seed) {
    this(seed, AssembledCluster::startCompact);
  }

  ArchivedCluster(long seed, Function<Simulation, AssembledCluster> nodeFactory) {
    simulation = new Simulation(seed);
    store = new SimulatedObjectStore(simulation);
    nodes = nodeFactory.apply(simulation);
    startOnEmptyDisks(_ -> store, false);
  }

  /** {@code storesByNodeId} returns each node's view of the archive. */
  void startOnEmptyDisks(IntFunction<ObjectStore> storesByNodeId, boolean restores) {
    nodes.setArchives(
        node ->
            new ArchiveConfiguration(
                storesByNodeId.apply(node.id()), ArchiveConfiguration.DEFAULT_PERIOD, 2, restores));
    nodes.restartOnEmptyDisks();
    client = nodes.connect(simulation.addClient());
  }

  void deployPipeline(String text) {
    Bundle bundle = Bundles.create(text, Map.of());
    waitFor(client.getAdminClient().waitUntilReady(TIMEOUT));
    waitFor(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
  }

  void stopNodes() {
    simulation.getNodes().forEach(SimulatedNode::crash);
    simulation.runFor(Duration.ofSeconds(1));
  }

  void startRestore() {
    stopNodes();
    store.setReachable(true);
    startOnEmptyDisks(_ -> store, true);
  }

  void restoreNodes() {
    startRestore();
    waitUntil(() -> getStatus().restore().downloadingNodes().isEmpty());
  }

  void createBackup() {
    waitFor(client.getAdminClient().createRestorePoint(TIMEOUT));
  }

  /** Returns whether a backup is confirmed within {@code timeout}. */
  boolean tryBackup(Duration timeout) {
    return waitFor(
        client.getAdminClient().createRestorePoint(timeout).handle((_, error) -> error == null));
  }

  ArchiveStatus getStatus() {
    return waitFor(client.getAdminClient().getArchiveStatus(TIMEOUT));
  }

  void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getElapsedNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(simulation.getElapsedNanos()).isLessThan(deadlineNanos);
      simulation.runFor(Duration.ofMillis(100));
    }
  }

  <T> T waitFor(CompletableFuture<T> future) {
    simulation.runUntil(future::isDone, TIMEOUT);
    return future.join();
  }
}
