package io.sealflow.testkit.bench;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.node.ClusterLayout;
import io.sealflow.node.LocalCluster;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.protocol.topology.Sink;
import io.sealflow.protocol.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs a pipeline of {@link ShapeEvents} on twelve local nodes with two shards. Prints the server
 * CPU time per event of two minutes of event time, and a checksum of the sinks. Arguments: the
 * file, the seconds of event time per second, a seed, the cluster's directory, and the seconds of
 * event time before the measurement.
 */
public final class ShapeClusterBenchmark {
  private static final int MEASURED_SECONDS = 120;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private ShapeClusterBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Bundle bundle = Bundles.load(Path.of(arguments[0]), List.of(), Map.of("shards", "2"));
    Topology topology = new PipelineCompiler().compile(bundle).getTopology();
    ClusterLayout layout = new ClusterLayout(3, 3, 6, 0, Map.of("memory", "3GiB"));
    try (LocalCluster cluster = LocalCluster.start(Path.of(arguments[3]), layout);
        SealflowClient client = cluster.connect()) {
      client.getAdminClient().deploy(bundle, topology).join();
      client.getAdminClient().waitUntilReady(TIMEOUT).join();
      List<Producer> producers =
          topology.sources().stream()
              .map(source -> client.openProducer(ProducerOptions.of(source.name(), "0")).join())
              .toList();
      ShapeEvents events = new ShapeEvents(Long.parseLong(arguments[2]));
      int warmUpSeconds = Integer.parseInt(arguments[4]);
      long periodNanos = 1_000_000_000L / Integer.parseInt(arguments[1]);
      sendSeconds(producers, events, 0, warmUpSeconds, periodNanos);
      long startCount = events.getEventCount();
      long startNanos = getCpuNanos(cluster);
      sendSeconds(producers, events, warmUpSeconds, MEASURED_SECONDS, periodNanos);
      client.getAdminClient().waitUntilDrained(TIMEOUT).join();
      double nanos =
          (double) (getCpuNanos(cluster) - startNanos) / (events.getEventCount() - startCount);
      producers.forEach(producer -> producer.sealAll().join());
      client.getAdminClient().waitUntilDrained(TIMEOUT).join();
      System.out.printf(
          "%.0f ns per event; checksum %016x%n", nanos, computeChecksum(client, topology));
    }
  }

  private static void sendSeconds(
      List<Producer> producers, ShapeEvents events, int first, int count, long periodNanos) {
    long startNanos = System.nanoTime();
    List<CompletableFuture<?>> outcomes = new ArrayList<>();
    for (int second = first; second < first + count; second++) {
      for (Producer producer : producers) {
        events
            .generateSecond(producer.getSource(), second)
            .forEach(batch -> outcomes.add(producer.sendBatch(batch)));
        outcomes.add(producer.seal(second * 1000L));
      }
      LockSupport.parkNanos(startNanos + (second - first + 1) * periodNanos - System.nanoTime());
    }
    outcomes.forEach(CompletableFuture::join);
  }

  private static long getCpuNanos(LocalCluster cluster) {
    return cluster.getNodes().stream()
        .mapToLong(node -> cluster.getCpuTime(node.id()).toNanos())
        .sum();
  }

  private static long computeChecksum(SealflowClient client, Topology topology)
      throws InterruptedException {
    long checksum = 0;
    for (Sink sink : topology.sinks()) {
      try (SinkConsumer consumer = client.openConsumer(ConsumerOptions.of(sink.name())).join()) {
        while (!consumer.hasCaughtUp()) {
          SinkBatch batch = consumer.poll(Duration.ofMillis(100));
          for (int row = 0; batch != null && row < batch.getRowCount(); row++) {
            checksum += ShapeEvents.hashRow(batch.getRows().getRow(row));
          }
        }
      }
    }
    return checksum;
  }
}
