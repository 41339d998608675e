package io.sealflow.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealflow.api.FieldType;
import io.sealflow.client.Producer;
import io.sealflow.client.ProducerOptions;
import io.sealflow.protocol.batch.Batch;
import io.sealflow.protocol.batch.Column;
import io.sealflow.simulator.Simulation;
import io.sealflow.storage.journal.JournalSettings;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster with an archive, whose journals hold about three seconds of input. */
class SmallJournalTest {
  private static final int BATCH_ROW_COUNT = 500;
  private static final Duration BATCH_PERIOD = Duration.ofMillis(50);
  private static final long BATCHES_PER_SECOND = Duration.ofSeconds(1).dividedBy(BATCH_PERIOD);

  /** An event takes 16 bytes with its digest. */
  private static final long BUDGET_BYTES = 3 * BATCHES_PER_SECOND * BATCH_ROW_COUNT * 16;

  private static final String PIPELINE =
      """
      pipeline: totals
      sources:
        events:
          fields: {event_time: timestamp, payload: int64}
          derived: {second: "window(event_time, '1s')"}
          seal: [second]
          session_timeout: never
      components:
        totals: {type: aggregate, input: events, by: [second], compute: {n: count(*)}}
      sinks: [totals]
      """;

  private final SplittableRandom random = new SplittableRandom(1);
  private ArchivedCluster cluster;
  private Producer producer;
  private long startNanos;
  private long savedBatchCount;
  private long lastSaveNanos;
  private long maxSaveGapNanos;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void backlogOfAnOutageShrinks(long seed) {
    startLoad(seed);
    cluster.store.setReachable(false);
    cluster.simulation.runFor(Duration.ofSeconds(20));
    cluster.store.setReachable(true);
    assertThat(getBacklogBatchCount()).isGreaterThan(10 * BATCHES_PER_SECOND);

    cluster.waitUntil(() -> getBacklogBatchCount() < BATCHES_PER_SECOND);

    verifyRestore();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void stalledRequestsStopNoProducer(long seed) {
    startLoad(seed);

    cluster.store.setStallProbability(0.005);
    cluster.simulation.runFor(Duration.ofSeconds(100));
    cluster.store.setStallProbability(0);

    cluster.waitUntil(() -> getBacklogBatchCount() < BATCHES_PER_SECOND);
    assertThat(Duration.ofNanos(maxSaveGapNanos)).isLessThan(Duration.ofSeconds(8));
    verifyRestore();
  }

  private void startLoad(long seed) {
    cluster = new ArchivedCluster(seed, SmallJournalTest::startNodes);
    cluster.deployPipeline(PIPELINE);
    cluster.createBackup();
    producer = openProducer();
    startNanos = cluster.simulation.getElapsedNanos();
    lastSaveNanos = startNanos;
    sendBatch();
  }

  private static AssembledCluster startNodes(Simulation simulation) {
    AssembledCluster nodes = AssembledCluster.startCompact(simulation);
    nodes.setJournalSettings(JournalSettings.SMALL.withBudgetBytes(BUDGET_BYTES));
    return nodes;
  }

  private Producer openProducer() {
    ProducerOptions options = ProducerOptions.of("events", "0").withoutCreditTimeout();
    return cluster.waitFor(cluster.client.openProducer(options));
  }

  private long getBacklogBatchCount() {
    return (cluster.simulation.getElapsedNanos() - startNanos) / BATCH_PERIOD.toNanos()
        - savedBatchCount;
  }

  private void sendBatch() {
    if (getBacklogBatchCount() <= 0) {
      cluster.simulation.schedule(BATCH_PERIOD, this::sendBatch);
      return;
    }
    long timeMillis = savedBatchCount / BATCHES_PER_SECOND * 1000;
    if (savedBatchCount % BATCHES_PER_SECOND == 0) {
      var _ = producer.seal(timeMillis);
    }
    long[] times = LongStream.generate(() -> timeMillis).limit(BATCH_ROW_COUNT).toArray();
    Batch batch =
        Batch.of(
            BATCH_ROW_COUNT,
            Column.of(FieldType.TIMESTAMP, times),
            Column.of(FieldType.INT64, random.longs(BATCH_ROW_COUNT).toArray()));
    var _ = producer.sendBatch(batch).thenRun(this::handleSave);
  }

  private void handleSave() {
    long nowNanos = cluster.simulation.getElapsedNanos();
    maxSaveGapNanos = Math.max(maxSaveGapNanos, nowNanos - lastSaveNanos);
    lastSaveNanos = nowNanos;
    savedBatchCount++;
    sendBatch();
  }

  private void verifyRestore() {
    long backedUpCount = savedBatchCount * BATCH_ROW_COUNT;
    cluster.createBackup();
    cluster.restoreNodes();
    assertThat(cluster.getStatus().restore().warnings()).isEmpty();
    assertThat(openProducer().getLastSavedSequence() + 1).isGreaterThanOrEqualTo(backedUpCount);
  }
}
