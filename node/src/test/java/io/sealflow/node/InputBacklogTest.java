package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.client.ConsumerOptions;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.client.SealflowClient;
import io.sealflow.client.SinkBatch;
import io.sealflow.client.SinkConsumer;
import io.sealflow.engine.PipelineCompiler;
import io.sealflow.planner.Bundles;
import io.sealflow.protocol.batch.BatchBuilder;
import io.sealflow.protocol.env.NodeRole;
import io.sealflow.protocol.id.LogPosition;
import io.sealflow.protocol.topology.Bundle;
import io.sealflow.simulator.SimulatedNode;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import io.sealflow.worker.WorkerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One chunk for each stream of a worker exceeds that worker's memory for input. */
class InputBacklogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final long MEMORY_BYTES = 256 << 10;
  private static final int BATCH_ROW_COUNT = 500;
  private static final int ROW_COUNT = 20_000;
  private static final String PIPELINE =
      """
      pipeline: backlog
      sources:
        events: {fields: {id: int64, label: string}, producers: 2}
      components:
        results: %s
      sinks: [{stream: results, key: [label]}]
      """;

  private final Simulation simulation = new Simulation(1);
  private final SealflowClient client =
      new AssembledCluster(
              simulation,
              ClusterLayout.DEFAULT.createNodes(),
              new WorkerSettings(MEMORY_BYTES, Duration.ofSeconds(2), 1 << 20, 1 << 10, 0),
              JournalSettings.SMALL)
          .connect(simulation.addClient());
  private final List<SimulatedNode> workers =
      simulation.getNodes().stream()
          .filter(node -> node.getSpec().roles().contains(NodeRole.WORKER))
          .toList();
  private double maxHeapBytes;
  private double maxDiskBytes;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {type: sequence, input: events, by: [label]} | false
          {type: sequence, input: events, by: [label]} | true
          {type: distinct, input: events, by: [id, label]} | false
          {type: distinct, input: events, by: [id, label]} | true
          """)
  void backlogWaitsOnDiskAndIsAppliedOnce(String component, boolean corruptsFiles)
      throws InterruptedException {
    Bundle bundle = Bundles.create(PIPELINE.formatted(component), Map.of("shards", "8"));
    await(
        client
            .getAdminClient()
            .deploy(bundle, new PipelineCompiler().compile(bundle).getTopology()));
    workers.forEach(SimulatedNode::crash);
    sendRows();

    // The last worker also has a backlog of its peers' output.
    for (List<SimulatedNode> started : List.of(workers.subList(0, 2), workers.subList(2, 3))) {
      started.forEach(SimulatedNode::restart);
      observeInput(started, corruptsFiles);
    }

    workers.getFirst().crash();
    assertThat(readIds()).isEqualTo(LongStream.range(0, ROW_COUNT).boxed().toList());
    assertThat(maxHeapBytes).isLessThan(1.25 * MEMORY_BYTES);
    assertThat(maxDiskBytes).isGreaterThan(MEMORY_BYTES);
    for (SimulatedNode worker : workers.subList(1, 3)) {
      assertThat(worker.getMetric("sealflow_worker_input_memory_bytes")).isZero();
      assertThat(worker.getDisk().getFileSizes().keySet()).noneMatch(InputBacklogTest::isInputFile);
    }
  }

  private void sendRows() {
    for (int name = 0; name < 2; name++) {
      Producer producer = await(client.openProducer(ProducerOptions.of("events", "" + name)));
      for (int from = name * BATCH_ROW_COUNT; from < ROW_COUNT; from += 2 * BATCH_ROW_COUNT) {
        BatchBuilder rows = new BatchBuilder(producer.getSchema());
        LongStream.range(from, from + BATCH_ROW_COUNT)
            .forEach(id -> rows.addRow(List.of(id, "%0150d".formatted(id))));
        await(producer.sendBatch(rows.build()));
      }
    }
  }

  /** Runs for 20 s. Corrupts the files of each worker the first time that it has many. */
  private void observeInput(List<SimulatedNode> started, boolean corruptsFiles) {
    List<SimulatedNode> intact = new ArrayList<>(corruptsFiles ? started : List.of());
    long endNanos = simulation.getElapsedNanos() + Duration.ofSeconds(20).toNanos();
    simulation.runUntil(
        () -> {
          for (SimulatedNode worker : started) {
            long diskBytes = measureInputFiles(worker);
            maxDiskBytes = Math.max(maxDiskBytes, (double) diskBytes);
            if (diskBytes > 0) {
              maxHeapBytes =
                  Math.max(maxHeapBytes, worker.getMetric("sealflow_worker_input_memory_bytes"));
            }
            if (diskBytes > MEMORY_BYTES && intact.remove(worker)) {
              corruptInputFiles(worker);
            }
          }
          return simulation.getElapsedNanos() >= endNanos;
        },
        TIMEOUT);
    assertThat(intact).isEmpty();
  }

  private static long measureInputFiles(SimulatedNode worker) {
    var disk = worker.getContext().disk();
    return disk.listNames().contains("input-buffer")
        ? disk.openDirectory("input-buffer").measureUsedBytes()
        : 0;
  }

  private static void corruptInputFiles(SimulatedNode worker) {
    worker.getDisk().getFileSizes().entrySet().stream()
        .filter(file -> isInputFile(file.getKey()))
        .forEach(
            file -> {
              for (long position = 0; position < file.getValue(); position += 1000) {
                worker.getDisk().corrupt(file.getKey(), position);
              }
            });
  }

  private static boolean isInputFile(String path) {
    return path.startsWith("input-buffer/");
  }

  private List<Long> readIds() throws InterruptedException {
    List<LogPosition> ends = await(client.getAdminClient().waitUntilDrained(TIMEOUT));
    SinkConsumer consumer = await(client.openConsumer(ConsumerOptions.of("results")));
    simulation.runFor(Duration.ofSeconds(1));
    List<Long> ids = new ArrayList<>();
    for (int round = 0; round < 100 && !consumer.hasReached(ends); round++) {
      for (SinkBatch batch; (batch = consumer.poll(Duration.ZERO)) != null; ) {
        for (int row = 0; row < batch.getRowCount(); row++) {
          ids.add(batch.getColumn("id").values()[row]);
        }
      }
      simulation.runFor(Duration.ofMillis(200));
    }
    return ids.stream().sorted().toList();
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.runUntilDone(future, TIMEOUT);
  }
}
