package io.sealflow.system;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.planner.Bundles;
import io.sealflow.planner.plan.PlannerOptions;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.env.NodeSpec;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A pipeline on a cluster of real processes, with an administrator's client. */
final class DeployedPipeline implements AutoCloseable {
  /** Bounds every wait; far above the expected durations, also on a busy two-core machine. */
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  private static final Duration EXIT_CHECK_INTERVAL = Duration.ofMillis(500);

  final LocalCluster cluster;
  final SealflowClient client;
  final Topology topology;

  DeployedPipeline(Path directory, String pipelineText) {
    this(LocalCluster.start(directory, ClusterLayout.DEFAULT), pipelineText, 2);
  }

  DeployedPipeline(LocalCluster cluster, String pipelineText, int shardCount) {
    this.cluster = cluster;
    Bundle bundle = Bundles.create(pipelineText, Map.of(PlannerOptions.SHARDS, "" + shardCount));
    topology = new PipelineCompiler().compile(bundle).getTopology();
    client = cluster.connect();
    waitForResult(client.getAdminClient().deploy(bundle, topology));
  }

  List<Producer> openProducers(String source, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> client.openProducer(ProducerOptions.of(source, "" + index)))
        .toList()
        .stream()
        .map(this::waitForResult)
        .toList();
  }

  SinkRecords openSink(String sink) {
    return new SinkRecords(
        waitForResult(client.openConsumer(ConsumerOptions.of(sink))), cluster::checkRunning);
  }

  /** Waits until the saved events and marks have had all of their effects. */
  List<LogPosition> waitUntilDrained() {
    return waitForResult(client.getAdminClient().waitUntilDrained(TIMEOUT));
  }

  /** Joins {@code future}, but throws as soon as a node has exited by itself. */
  <T> T waitForResult(CompletableFuture<T> future) {
    while (!future.isDone()) {
      cluster.checkRunning();
      future
          .handle((_, _) -> true)
          .completeOnTimeout(false, EXIT_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    return future.join();
  }

  /** Returns all records of {@code sink} once the pipeline has drained. */
  List<List<Object>> readDrained(String sink) throws InterruptedException {
    List<LogPosition> ends = waitUntilDrained();
    try (SinkRecords records = openSink(sink)) {
      return records.readUpTo(ends);
    }
  }

  List<Integer> getNodeIds(NodeRole role) {
    return cluster.getNodes(role).stream().map(NodeSpec::id).toList();
  }

  @Override
  public void close() {
    try (cluster;
        client) {
      cluster.checkRunning();
    }
  }
}
